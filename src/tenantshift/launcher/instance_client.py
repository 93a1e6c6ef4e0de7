"""Calls the supervisors of the PostgreSQL instances that `up` starts."""

import contextlib
from collections.abc import Iterator

from tenantshift.launcher.deployment import read_deployment
from tenantshift.launcher.state import ProcessRecord, StateDirectory
from tenantshift.postgres.instance.settings import PlanRestart, ProbeInstance
from tenantshift.protocol.errors import RefusedError, TenantshiftError
from tenantshift.runtime.credentials import read_credentials
from tenantshift.runtime.rpc import TcpNetwork
from tenantshift.runtime.tls import create_client_context

SUPERVISOR_MODULE = "tenantshift.postgres.instance"
PROBE_TIMEOUT_SECONDS = 10.0
PLAN_TIMEOUT_SECONDS = 300.0
"""The supervisor lists every database's directory."""


@contextlib.contextmanager
def open_network(state: StateDirectory) -> Iterator[TcpNetwork]:
    token = read_credentials(state.credentials_file).cluster_tokens[0]
    uses_tls = read_deployment(state).fleet.uses_tls
    tls = create_client_context(state.tls_directory) if uses_tls else None
    with contextlib.closing(TcpNetwork(lambda: token, tls)) as network:
        yield network


async def plan_instance_restart(state: StateDirectory, record: ProcessRecord) -> float:
    """Prepare the restart of `record`, and return how many more seconds its shutdown may need."""
    if SUPERVISOR_MODULE not in record.argv:
        return 0.0
    with open_network(state) as network:
        try:
            await network.call(record.rpc_address, ProbeInstance(), PROBE_TIMEOUT_SECONDS)
        except TenantshiftError:  # A restart is the remedy for a supervisor that does not answer.
            return 0.0
        try:
            return await network.call(record.rpc_address, PlanRestart(), PLAN_TIMEOUT_SECONDS)
        except TenantshiftError as error:
            raise RefusedError(
                f"restarting {record.name} could empty its unlogged tables, because a standby "
                f"does not wait for it: {error}. Repair that first"
            ) from None
