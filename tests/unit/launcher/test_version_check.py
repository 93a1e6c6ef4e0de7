import pytest

from tenantshift.launcher import version_check
from tenantshift.launcher.state import StateDirectory
from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.rpc import client


async def test_restart_is_refused_only_across_rpc_versions(create_cluster, monkeypatch):
    state = StateDirectory(create_cluster(1, app_server_count=0).state_directory)
    await version_check.check_running_version(state)
    for module in (client, version_check):
        monkeypatch.setattr(module, "PROTOCOL_VERSION", 99)
    with pytest.raises(RefusedError, match="without RPC version 99"):
        await version_check.check_running_version(state)
