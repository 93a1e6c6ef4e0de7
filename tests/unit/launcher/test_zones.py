import re
from collections import Counter

import pytest

from tenantshift.launcher.fleet_file import read_fleet_file
from tenantshift.launcher.layout import Deployment, Layout
from tenantshift.launcher.peers import adopt_ports
from tenantshift.launcher.process_specs import build_process_specs
from tenantshift.launcher.state import StateDirectory
from tenantshift.orchestrator.admin.zone_check import check_control_plane_zones, check_server_zones
from tenantshift.orchestrator.core.gateway_registry import choose_url_gateways
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.gateways import GatewayAddress
from tenantshift.protocol.types import DriverName
from tenantshift.runtime.host_state import HostState
from tenantshift.verification.cluster import write_fleet_file
from tests.unit.launcher.test_deployment import save_fleet

SIX_HOSTS = "a1 a2 b1 b2 c1 c2"


def read_fleet(directory, host_names, servers, host_keys=None, **keys):
    """The first letter of a host's name is its zone. `servers` has each server's keys."""
    hosts = [
        {"name": name, "zone": name[0]} | (host_keys or {}).get(name, {})
        for name in host_names.split()
    ]
    document = {
        "catalog": "etcd",
        "hosts": [{k: v for k, v in host.items() if v is not None} for host in hosts],
        "server_defaults": {"driver": "postgres"},
        "servers": [{"name": f"db-{index}"} | item for index, item in enumerate(servers)],
    }
    write_fleet_file(directory / "fleet.toml", document | keys)
    return read_fleet_file(directory / "fleet.toml")


def build_specs(directory, fleet, host="a1"):
    deployment = Deployment(fleet=fleet, host=host, working_directory=str(directory))
    specs = build_process_specs(Layout(deployment, StateDirectory(directory)))
    return deployment, {spec.identity.name: spec for spec in specs}


def list_primary_hosts(directory, fleet):
    _, specs = build_specs(directory, fleet)
    defaults = (f"{server.name}-postgres-0" for server in fleet.servers)
    names = (specs[name].settings.initializer or name for name in defaults)
    return [specs[name].identity.host for name in names]


def test_omitted_placements_are_spread_over_the_zones(tmp_path):
    fleet = read_fleet(tmp_path, SIX_HOSTS, [{}] * 6)

    assert {"".join(sorted(host[0] for host in s.hosts)) for s in fleet.servers} == {"abc"}
    assert set(Counter(host for s in fleet.servers for host in s.hosts).values()) == {3}
    assert sorted(host[0] for host in list_primary_hosts(tmp_path, fleet)) == list("aabbcc")
    identities = [spec.identity for spec in build_specs(tmp_path, fleet)[1].values()]
    for role in ("catalog", "orchestrator", "gateway"):
        assert [item.host for item in identities if item.role == role] == ["a1", "b1", "c1"]


def test_more_members_than_zones_are_spread_evenly(tmp_path):
    (server,) = read_fleet(tmp_path, f"a0 {SIX_HOSTS}", [{"replica_count": 5}]).servers
    assert [host[0] for host in server.hosts] == list("abcab")


@pytest.mark.parametrize("has_zones", [False, True])
def test_explicit_placements_stay_and_only_zones_spread_the_primaries(tmp_path, has_zones):
    host_keys = {name: {"zone": name[0] if has_zones else None} for name in SIX_HOSTS.split()}
    for name in ("a1", "a2", "b2"):
        host_keys[name] |= {"catalog": True, "orchestrator_count": int(name == "b2")}

    fleet = read_fleet(tmp_path, SIX_HOSTS, [{"hosts": ["a2", "b2", "c2"]}] * 3, host_keys)

    assert {server.hosts for server in fleet.servers} == {("a2", "b2", "c2")}
    assert [host.name for host in fleet.hosts if host.catalog] == ["a1", "a2", "b2"]
    assert [host.name for host in fleet.hosts if host.orchestrator_count] == ["b2"]
    assert list_primary_hosts(tmp_path, fleet) == (["a2", "b2", "c2"] if has_zones else ["a2"] * 3)


@pytest.mark.parametrize(
    ("zone", "expected"),
    [
        ("", 'invalid hosts[1].zone = "": use 1 to 63'),
        ("us east", 'invalid hosts[1].zone = "us east": use 1 to 63'),
        (1, "invalid hosts[1].zone = 1: Expected `str"),
        (["a"], 'invalid hosts[1].zone = ["a"]'),
        (None, 'hosts[1].zone of host b1 is missing, but host a1 has zone = "a"'),
    ],
)
def test_bad_zone_is_named_with_its_file_key_and_value(tmp_path, zone, expected):
    with pytest.raises(InvalidRequestError, match=re.escape(f"fleet.toml: {expected}")):
        read_fleet(tmp_path, "a1 b1 c1", [{}], {"b1": {"zone": zone}})


@pytest.mark.parametrize(
    ("host_names", "expected"),
    [("a1 b1", "replica_count = 3, but region default has 2 hosts"), ("a1 a2 b1", "needs 3")],
)
def test_too_few_hosts_or_zones_are_refused(tmp_path, host_names, expected):
    with pytest.raises(InvalidRequestError, match=expected):
        read_fleet(tmp_path, host_names, [{}])


def test_edit_is_refused_only_if_it_moves_a_member_off_a_remaining_host(tmp_path):
    def save_hosts(host_names, servers):
        save_fleet(tmp_path, read_fleet(tmp_path, host_names, servers), "a1")

    save_hosts("a1 b1 c1", [{}])
    save_hosts(SIX_HOSTS, [{}] * 3)
    save_hosts("a1 a2 b1 b9 c1 c2", [{}] * 3)  # A lost host is replaced.

    with pytest.raises(InvalidRequestError, match=r'hosts = \["a1", "b1", "c1"\] for server db-2'):
        save_hosts("a1 a2 b1 b9 c1 c2 c3", [{}] * 3)
    save_hosts("a1 a2 b1 b9 c1 c2 c3", [{}, {}, {"hosts": ["a1", "b1", "c1"]}, {}])


def test_new_host_does_not_start_a_member_that_a_running_host_has(tmp_path):
    previous, _ = build_specs(tmp_path, read_fleet(tmp_path, "a1 b1 c1", [{}] * 2))
    fleet = read_fleet(tmp_path, "a1 b1 c1 c2", [{}] * 2)
    deployment = Deployment(fleet=fleet, host="c2", working_directory=str(tmp_path))
    state, peer = StateDirectory(tmp_path), HostState(previous.ports)

    with pytest.raises(InvalidRequestError, match="db-1-0 would start on host c2, but host a1"):
        adopt_ports(state, deployment, {"a1": peer})


@pytest.mark.parametrize(
    ("driver", "zones", "expected"),
    [
        ("postgres", "", None),
        ("postgres", "abc", None),
        ("postgres", "abcab", None),
        ("postgres", "a", "zone a has 1 of its 1 members"),
        ("postgres", "ab", "zone a has 1 of its 2 members"),
        ("postgres", "abb", "zone b has 2 of its 3 members"),
        ("postgres", "aabbc", "zone a has 2 of its 3 etcd members"),
        ("standin", "aabbc", None),
        ("standin", "abca", "zone a has 2 of its 4 members"),
    ],
)
def test_doctor_names_the_zone_that_would_stop_a_server(driver, zones, expected):
    finding = check_server_zones(DriverName(driver), tuple(zones))
    actual = finding and re.sub(r".*of (zone \w).*that zone", r"\1", finding.problem)
    assert actual == expected


@pytest.mark.parametrize(
    ("host_keys", "keys", "expected"),
    [
        ({}, {}, []),
        ({}, {"catalog": "sqlite"}, ["catalog"]),
        ({name: {"catalog": True} for name in ("a1", "a2", "b1")}, {}, ["catalog"]),
        ({"a1": {"orchestrator_count": 2}}, {}, ["orchestrator", "gateway"]),
    ],
)
def test_doctor_names_the_control_plane_that_one_zone_would_stop(
    tmp_path, host_keys, keys, expected
):
    _, specs = build_specs(tmp_path, read_fleet(tmp_path, SIX_HOSTS, [{}], host_keys, **keys))
    findings = check_control_plane_zones(specs["orchestrator-a1-0"].settings)
    assert [role for role, _ in findings] == expected


def test_fallback_gateway_of_a_url_is_in_another_zone():
    zones = {host: host[0] for host in ("a1", "a2", "a3", "b1")}
    gateways = [GatewayAddress(f"{host}:1", "") for host in zones]
    for index in range(100):
        first, fallback = choose_url_gateways(gateways, f"t{index}", zones)
        assert first == choose_url_gateways(gateways, f"t{index}")[0]
        assert first.sql[0] != fallback.sql[0]
