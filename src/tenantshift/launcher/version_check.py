"""Refuses a rolling restart across a change of the RPC version."""

import contextlib

from tenantshift.launcher.processes import find_processes
from tenantshift.launcher.state import StateDirectory
from tenantshift.protocol.errors import RefusedError, TenantshiftError
from tenantshift.protocol.membership import RefreshAssignment
from tenantshift.runtime.credentials import read_credentials
from tenantshift.runtime.rpc import PROTOCOL_VERSION, TcpNetwork
from tenantshift.runtime.tls import create_client_context

PROBE_TIMEOUT_SECONDS = 2.0


async def check_running_version(state: StateDirectory) -> None:
    """Raise `RefusedError` if a running process of this host refuses this program's RPC version."""
    cluster, running_names = state.read_cluster_file(), find_processes(state).keys()
    record = next((item for item in cluster.processes if item.name in running_names), None)
    if record is None:
        return
    token = read_credentials(state.credentials_file).cluster_tokens[0]
    tls = create_client_context(state.tls_directory) if cluster.ca_file else None
    with contextlib.closing(TcpNetwork(lambda: token, tls)) as network:
        try:
            await network.call(record.rpc_address, RefreshAssignment(), PROBE_TIMEOUT_SECONDS)
        except TenantshiftError as error:
            if f"RPC version {PROTOCOL_VERSION} is not supported" in str(error):
                raise RefusedError(
                    f"{record.name} runs a release without RPC version {PROTOCOL_VERSION}, so "
                    "restarting one process at a time cannot work: run `tenantshift down` on "
                    "every host of the region, then `tenantshift up`"
                ) from None
