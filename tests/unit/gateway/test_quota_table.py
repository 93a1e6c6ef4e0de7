"""The division of a connection budget, with lost messages, silent gateways and new agents."""

import copy
import random
from dataclasses import dataclass

import pytest

from tenantshift.postgres.routing.quota_table import QUOTA_SECONDS, QuotaTable, divide_fairly
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.gateways import BackendUsage, GatewayAddress, RenewQuota

BUDGET = 60


@dataclass
class SimulatedGateway:
    index: int
    demand: int = 0
    backend_count: int = 0
    count: int = 0
    reserved_count: int = 0
    expiry: float = 0.0
    sequence: int = 0
    is_partitioned: bool = False

    def get_limit(self, now):
        return self.count if now < self.expiry else self.reserved_count

    def adjust_backends(self, now):
        kept_count = min(self.backend_count, self.demand, self.count)
        self.backend_count = max(kept_count, min(self.demand, self.get_limit(now)))

    def build_request(self, now):
        self.sequence += 1
        return RenewQuota(
            GatewayAddress(f"host-{self.index}:1", f"host-{self.index}:2"),
            self.index,
            self.sequence,
            0,
            max(self.get_limit(now), self.backend_count),
            self.reserved_count,
            BackendUsage(self.backend_count, demand=self.demand),
            [],
            server="db-0",
            incarnation=1,
        )

    def apply_grant(self, grant, now):
        (self.count, self.reserved_count), self.expiry = grant, now + QUOTA_SECONDS
        self.adjust_backends(now)


def renew_quotas(table, gateways, now=0.0):
    for gateway in gateways * 4:
        gateway.apply_grant(table.renew_quota(gateway.build_request(now), now), now)
    return [gateway.backend_count for gateway in gateways]


def limit_expired_charges(table, gateways, now):
    for record in list(table.records.values()):
        if record.is_expired(now):
            table.limit_charge(record, gateways[record.process_id].backend_count)


def simulate_peak_count(seed, stores_quotas=True):
    generator, gateways = random.Random(seed), [SimulatedGateway(0)]
    table, stored_records, delayed_requests, peak_count = QuotaTable(BUDGET, [], 0), [], [], 0
    for step in range(1500):
        now, gateway, draw = step / 20, generator.choice(gateways), generator.random()
        if draw < 0.005 and len(gateways) < 6:
            gateways.append(SimulatedGateway(len(gateways)))
        elif draw < 0.02:
            gateway.is_partitioned = not gateway.is_partitioned
        elif draw < 0.03:
            table = QuotaTable(BUDGET, copy.deepcopy(stored_records), now)
        elif draw < 0.2:
            gateway.demand = generator.choice([0, 5, BUDGET, 2 * BUDGET])
        elif draw < 0.25:
            delayed_requests.append(gateway.build_request(now))
        elif not gateway.is_partitioned:
            is_delayed = draw < 0.3 and delayed_requests
            request = delayed_requests.pop(0) if is_delayed else gateway.build_request(now)
            try:
                count, reserved_count = table.renew_quota(request, now)
            except UnavailableError:
                continue
            is_increase = count > request.held_count or reserved_count > request.reserved_count
            if is_increase and stores_quotas:
                stored_records = copy.deepcopy(list(table.records.values()))
            if not is_delayed and draw > 0.4:
                gateway.apply_grant((count, reserved_count), now)
        limit_expired_charges(table, gateways, now)
        gateway.adjust_backends(now)
        peak_count = max(peak_count, sum(item.backend_count for item in gateways))
    return peak_count


def test_gateways_reach_the_budget_and_never_exceed_it():
    peak_count, seed = max((simulate_peak_count(seed), seed) for seed in range(30))
    assert peak_count == BUDGET, f"{seed=}"


def test_simulation_detects_an_agent_that_forgets_the_quotas():
    assert max(simulate_peak_count(seed, stores_quotas=False) for seed in range(5)) > BUDGET


@pytest.mark.parametrize(
    ("demands", "expected"),
    [([100], [60]), ([100, 100], [30, 30]), ([100, 10, 100], [25, 10, 25]), ([100, 0], [58, 0])],
)
def test_unused_shares_go_to_the_busy_gateways(demands, expected):
    gateways = [SimulatedGateway(*item) for item in enumerate(demands)]
    assert renew_quotas(QuotaTable(BUDGET, [], 0), gateways) == expected


def test_silent_gateway_keeps_its_backends_and_then_only_its_reserve():
    table, gateways = QuotaTable(BUDGET, [], 0), [SimulatedGateway(i, BUDGET) for i in range(2)]
    silent, added = gateways
    renew_quotas(table, [silent])
    limit_expired_charges(table, gateways, now=100)
    assert renew_quotas(table, [added], now=100) == [0]
    silent.backend_count = 0
    limit_expired_charges(table, gateways, now=100)
    assert renew_quotas(table, [added], now=100) == [BUDGET - silent.reserved_count] == [30]


def test_remainder_of_a_division_is_used():
    assert divide_fairly(7, [9, 9, 9]) == [2, 2, 3]
