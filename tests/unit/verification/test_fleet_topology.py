from collections import Counter

import pytest

from benchmarks.whole_fleet.topology import build_fleet, get_tenants_per_server
from tenantshift.launcher.fleet_file import read_fleet_file
from tenantshift.verification.cluster import write_fleet_file


def test_whole_fleet_has_the_target_size_and_spreads_the_large_servers(tmp_path):
    hosts = [f"host-{index}" for index in range(253)]
    write_fleet_file(tmp_path / "fleet.toml", build_fleet(hosts, 1.0, 13, 140_000))
    fleet = read_fleet_file(tmp_path / "fleet.toml")
    assert (len(fleet.list_regions()), len(fleet.servers)) == (13, 3000)
    assert sum(get_tenants_per_server(server.region) for server in fleet.servers) == 4_000_000
    assert sum(host.app_server_count for host in fleet.hosts) >= 1000
    large_servers = [server for server in fleet.servers if server.labels["pool"] == "large"]
    member_counts = Counter(host for server in large_servers for host in server.hosts)
    assert member_counts.keys() == {host for server in fleet.servers for host in server.hosts}
    assert max(member_counts.values()) - min(member_counts.values()) <= 1


def test_too_few_hosts_are_refused():
    with pytest.raises(ValueError, match="60 hosts"):
        build_fleet([f"host-{index}" for index in range(60)], 1.0, 13, 140_000)
