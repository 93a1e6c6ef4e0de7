"""The overload fault: tenants outside the recorded workload saturate one server."""

import contextlib
from collections.abc import Iterator, Sequence

from tenantshift.verification.checks.violation import Violation
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.polling import retry_while_unavailable
from tenantshift.verification.write_load import (
    LoadWrite,
    WriteLoad,
    check_final_values,
    check_load_responses,
    run_write_load,
)

_TENANTS_PER_SERVER = 3
_VALUE_BYTES = 256 << 10
_CONNECTION_COUNT = 800
"""Their values exceed the routers' queues, however fast the machine is."""


class OverloadInjector:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._tenants: list[SeededTenant] = []
        self._writes: list[LoadWrite] = []
        self._violations: list[Violation] = []
        self.checks_responses = True
        """Other faults cause unknown outcomes, so only the final values are checked with them."""

    def seed_tenants(self, servers: Sequence[str]) -> None:
        self._tenants = [
            SeededTenant(f"heavy-{server}-{index}", server, 1, 1000)
            for server in servers
            for index in range(_TENANTS_PER_SERVER)
        ]
        self._cluster.seed_tenants(self._tenants)

    @contextlib.contextmanager
    def overload_server(self, server: str | None) -> Iterator[None]:
        """If `server` has no heavy tenant at this time, the load goes to all of them."""
        admin, names = self._cluster.create_admin_client(), [item.name for item in self._tenants]
        views = retry_while_unavailable(lambda: admin.list_items("/v1/tenants"))
        placed = {view["name"] for view in views if view["server"] == server}
        load = WriteLoad(
            tenants=[name for name in names if name in placed] or names,
            value_bytes=_VALUE_BYTES,
            connection_count=_CONNECTION_COUNT,
        )
        with run_write_load(self._cluster.get_endpoints(), load) as writes:
            yield
        self._writes += writes
        if self.checks_responses:
            self._violations += check_load_responses(writes)

    def list_violations(self) -> list[Violation]:
        return self._violations + check_final_values(self._cluster.get_endpoints(), self._writes)
