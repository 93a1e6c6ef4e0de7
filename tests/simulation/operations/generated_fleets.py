"""Small regions with uneven tenants, whose loads are measured with the error of real traffic."""

import asyncio
import contextlib
import functools
from unittest import mock

import numpy as np
from msgspec.structs import replace

from tenantshift.dbserver.serving.driver import StandinDriver
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.types import LOAD_WINDOW_SECONDS, CopyRole, DriverName
from tests.simulation import nodes
from tests.simulation.operations.region import Region

MEAN_FILE_COUNT = 40
RESAMPLING_SECONDS = 10
SERVER_FILE_COUNT = 30
"""About the files that a stand-in server needs besides its tenants' tables."""


class GeneratedRegion(Region):
    """Each of `hot_count` tenants has 0.5 to 3 times the other tenants' load per server."""

    def __init__(self, seed, server_count, tenant_count, *, hot_count=0, spare_count=0, **options):
        random = np.random.default_rng(seed)
        counts = [len(part) for part in np.array_split(range(tenant_count), server_count)]
        file_counts = np.ceil(MEAN_FILE_COUNT * random.lognormal(-0.18, 0.6, tenant_count))
        totals = [part.sum() for part in np.array_split(file_counts + 3, server_count)]
        budget = max(sum(totals) / server_count / options.pop("file_use", 0.5), *totals)
        super().__init__(
            counts + [0] * spare_count, file_budget=int(budget) + SERVER_FILE_COUNT, **options
        )
        self.tenants = [
            replace(tenant, file_count=int(count))
            for tenant, count in zip(self.tenants, file_counts, strict=True)
        ]
        rates = random.lognormal(0, 1, tenant_count)
        rates *= 100 * server_count / rates.sum()
        rates[random.choice(tenant_count, hot_count, replace=False)] = random.uniform(
            50, 300, hot_count
        )
        self.rates = {tenant.name: rate for tenant, rate in zip(self.tenants, rates, strict=True)}
        self._rate_generator = random

    def run_with_load(self, scenario, *, can_stage):
        traits = replace(DRIVERS[DriverName.STANDIN], can_stage=can_stage)
        with (
            self._report_rates(),
            mock.patch.dict(DRIVERS, {DriverName.STANDIN: traits}),
            mock.patch.object(nodes, "run_hook", self.run_hook),
        ):
            self.run_scenario(scenario)

    async def count_moves(self):
        views = await self.call_admin(lambda api: api.operations.list_operations())
        return sum(view.succeeded_move_count for view in views)

    @contextlib.contextmanager
    def _report_rates(self):
        get_usage = StandinDriver.get_tenant_usage

        @functools.cache
        def draw_rate(tenant, _period):
            mean_count = self.rates[tenant] * LOAD_WINDOW_SECONDS
            return self._rate_generator.poisson(mean_count) / LOAD_WINDOW_SECONDS

        def measure_rate(copy):
            return draw_rate(copy.tenant, asyncio.get_running_loop().time() // RESAMPLING_SECONDS)

        def get_tenant_usage(driver, copy):
            rate = measure_rate(copy)
            return replace(
                get_usage(driver, copy), request_rate=rate, observed_seconds=LOAD_WINDOW_SECONDS
            )

        def get_request_rate(driver):
            copies = driver.ledger.state.copies.items()
            return sum(measure_rate(c) for c, entry in copies if entry.role is CopyRole.ACTIVE)

        with mock.patch.multiple(
            StandinDriver, get_tenant_usage=get_tenant_usage, get_request_rate=get_request_rate
        ):
            yield
