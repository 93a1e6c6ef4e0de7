"""Reports an instance that runs without its Patroni. It serves, but takes part in no failover."""

import contextlib
from collections.abc import Mapping
from typing import Any

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.sql.hosts import PrimaryHost, connect_with_timeout
from tenantshift.postgres.sql.session import SessionLostError
from tenantshift.postgres.sql.settings_check import read_settings_manager
from tenantshift.protocol.problems import Problem

PROBE_TIMEOUT_SECONDS = 5.0


class PatroniMonitor:
    def __init__(self, host: PrimaryHost, problems: ProblemBoard) -> None:
        self._instances = {str(host): host.parameters, **host.other_hosts}
        self._problems = problems
        self._failed_addresses: set[str] = set()

    async def monitor_instances(self) -> None:
        """Report an instance after two probes in a row, so that a restart is no problem."""
        if len(self._instances) == 1:
            return
        results = await gather_all(map(_lacks_patroni, self._instances.values()))
        failed = {item for item, lacks in zip(self._instances, results, strict=True) if lacks}
        problems = [
            Problem(
                kind="patroni_not_running",
                message=f"the Patroni of {address} does not run, so that instance cannot fail over",
                next_step="read the log of that instance, which restarts Patroni",
                subject=address,
            )
            for address in sorted(failed & self._failed_addresses)
        ]
        self._failed_addresses = failed
        self._problems.set_problems("patroni", problems)


async def _lacks_patroni(parameters: Mapping[str, Any]) -> bool:
    parameters = {**parameters, "target_session_attrs": "any"}
    with contextlib.suppress(SessionLostError):
        async with connect_with_timeout(parameters, PROBE_TIMEOUT_SECONDS) as session:
            manager = await read_settings_manager(session)
            return manager.is_launched and manager.patroni_scope is None
    return False
