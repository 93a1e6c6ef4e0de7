from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.launcher.cluster import Cluster
from tenantshift.launcher.deployment import apply_fleet
from tenantshift.launcher.fleet import FleetConfig, HostConfig, ServerConfig
from tenantshift.launcher.layout import Layout
from tenantshift.launcher.ports import allocate_loopback_port
from tenantshift.launcher.process_specs import build_process_specs
from tenantshift.launcher.registration import build_server_update
from tenantshift.launcher.secret_files import (
    RotationStep,
    TokenKind,
    apply_rotation_step,
    create_local_secrets,
    issue_host_secrets,
)
from tenantshift.launcher.state import StateDirectory
from tenantshift.protocol.admin import ServerSpec, ServerUpdate
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.types import DriverName
from tenantshift.runtime.credentials import read_credentials

HOSTS = tuple(
    HostConfig(name=name, catalog=True, orchestrator_count=1, app_server_count=2)
    for name in ("a.test", "b.test", "c.test")
)


def create_fleet(*server_names, hosts=(), **server_keys):
    host_names = tuple(host.name for host in hosts)
    servers = (ServerConfig(name=name, hosts=host_names, **server_keys) for name in server_names)
    return FleetConfig(catalog="etcd", hosts=hosts, servers=tuple(servers))


def save_fleet(directory, fleet, host=None):
    """Does what `up` does before it starts processes. Returns the addresses by process name."""
    state = StateDirectory(directory)
    create_local_secrets(state)
    cluster = Cluster(state, apply_fleet(state, fleet, directory / "fleet.toml", host))
    cluster.save_files()
    processes = cluster.file.processes + cluster.file.remote_processes
    return {process.name: (process.url, process.rpc_address) for process in processes}


def test_concurrent_allocations_get_different_ports():
    with ThreadPoolExecutor(8) as executor:
        ports = list(executor.map(lambda _: allocate_loopback_port(), range(100)))
    assert len(set(ports)) == 100


def test_every_host_computes_the_same_distinct_addresses(tmp_path):
    fleet = create_fleet("db-0", "db-1", hosts=HOSTS)
    first, *others = (save_fleet(tmp_path / host.name, fleet, host.name) for host in HOSTS)
    assert others == [first, first]
    assert len({url for url, _ in first.values()}) == len(first) == 3 * (1 + 1 + 2 + 2)


@pytest.mark.parametrize(
    ("catalog_hosts", "orchestrator_hosts", "expected"),
    [("a", "ab", True), ("abc", "b", True), ("abc", "ab", False), ("d", "d", False)],
)
def test_members_are_always_autonomous_if_one_host_takes_the_control_plane_with_it(
    tmp_path, catalog_hosts, orchestrator_hosts, expected
):
    hosts = tuple(
        HostConfig(
            name=name,
            catalog=name in catalog_hosts,
            orchestrator_count=int(name in orchestrator_hosts),
        )
        for name in "abcd"
    )
    fleet = FleetConfig(
        catalog="etcd" if len(catalog_hosts) > 1 else "sqlite",
        hosts=hosts,
        servers=(ServerConfig(name="db-0", hosts=("a", "b", "c")),),
    )
    state = StateDirectory(tmp_path)
    specs = build_process_specs(Layout(apply_fleet(state, fleet, tmp_path / "f", "a"), state))
    members = [spec.settings for spec in specs if spec.identity.server]
    assert [settings.always_autonomous for settings in members] == [expected] * 3


def test_editing_the_server_list_keeps_existing_addresses(tmp_path):
    before = save_fleet(tmp_path, create_fleet("db-0", "db-1", hosts=HOSTS), "a.test")
    after = save_fleet(tmp_path, create_fleet("db-1", "db-2", hosts=HOSTS), "a.test")
    assert "db-0-0" not in after
    assert all(after[name] == before[name] for name in after.keys() & before.keys())


def test_local_server_that_is_absent_from_the_fleet_file_is_kept(tmp_path):
    before = save_fleet(tmp_path, create_fleet("db-0", "db-1"))
    assert save_fleet(tmp_path, create_fleet("db-0")) == before


def test_changing_the_region_of_a_server_is_refused(tmp_path):
    save_fleet(tmp_path, create_fleet("db-0"))
    with pytest.raises(InvalidRequestError, match="server db-0: region = eu"):
        save_fleet(tmp_path, create_fleet("db-0", region="eu"))


def test_update_has_only_the_edited_keys():
    previous = ServerSpec(name="db-0", file_budget=10, labels={"a": "1", "b": "1", "c": "1"})
    current = ServerSpec(name="db-0", file_budget=20, labels={"a": "1", "b": "2"})
    expected = ServerUpdate(
        file_budget=20, set_labels={"b": "2"}, remove_labels=["c"], declared=current
    )
    assert build_server_update(previous, current) == expected


def test_hosts_one_rotation_step_apart_accept_each_other(tmp_path):
    issue_host_secrets(create_fleet(hosts=HOSTS), tmp_path, renew=False)
    host_file = tmp_path / "hosts" / "b.test" / "credentials.json"
    original = before = read_credentials(host_file).cluster_tokens
    for step in ("add", "activate", "activate", "revoke"):
        apply_rotation_step(tmp_path, TokenKind.CLUSTER, RotationStep(step))
        after = read_credentials(host_file).cluster_tokens
        assert before[0] in after and after[0] in before
        before = after
    assert len(after) == 1 and after != original


def test_additional_host_moves_no_gateway(tmp_path):
    def save_hosts(*hosts):
        server = ServerConfig(
            name="db-0", driver=DriverName.POSTGRES, hosts=tuple(host.name for host in HOSTS)
        )
        fleet = FleetConfig(catalog="etcd", hosts=hosts, servers=(server,))
        addresses = save_fleet(tmp_path, fleet, HOSTS[0].name)
        return {name: item for name, item in addresses.items() if name.startswith("gateway")}

    expected = save_hosts(*HOSTS)
    assert len(expected) == len(HOSTS)
    assert (
        save_hosts(HostConfig(name="d.test", orchestrator_count=1, gateway_count=0), *HOSTS)
        == expected
    )
    assert save_hosts(HostConfig(name="d.test", gateway_count=2), *HOSTS).items() > expected.items()
