"""Edits of a running fleet with `[[hosts]]`."""

import asyncio
import contextlib

import pytest

from tenantshift.catalog.etcd.client import connect_members
from tenantshift.catalog.etcd.membership import list_members
from tenantshift.verification.cluster import CommandError
from tenantshift.verification.polling import wait_until
from tests.support.catalog_processes import retry_transient_errors
from tests.support.hosts import build_host, build_server, open_host_fleet


@pytest.fixture
def fleet(create_cluster):
    with open_host_fleet(create_cluster) as fleet:
        yield fleet


def build_hosts(orchestrator_hosts="a"):
    return [
        build_host(name, catalog=name == "a", orchestrator_count=int(name in orchestrator_hosts))
        for name in "abc"
    ]


@pytest.mark.parametrize("orchestrator_hosts", ["ab", "b"])
def test_hosts_restart_in_turn_after_the_orchestrators_change(fleet, orchestrator_hosts):
    """ops-3: the flags of members on other hosts lack the new orchestrator."""
    servers = [build_server("db", "abc")]
    fleet.write_fleet_file(hosts=build_hosts(), servers=servers)
    fleet.start_hosts("abc")
    fleet.write_fleet_file(hosts=build_hosts(orchestrator_hosts), servers=servers)
    for host in "bca":
        fleet.start_hosts(host)
        fleet.run_json(host, "restart")
    wait_until(lambda: fleet.run_json("b", "server", "show", "db")["healthy"], "db is healthy")


@pytest.mark.parametrize("lost_host", ["a", "c"])
def test_replaced_host_gets_the_ports_that_the_others_use(fleet, lost_host):
    """deploy-1: a new server has later ports than those below it in the file."""
    servers = [build_server("db-0", "abc")]
    fleet.write_fleet_file(hosts=build_hosts(), servers=servers)
    fleet.start_hosts("abc")
    fleet.write_fleet_file(hosts=build_hosts(), servers=[build_server("db-1", "abc"), *servers])
    fleet.start_hosts("abc")
    expected = fleet.get_rpc_addresses(lost_host)
    fleet.erase_host(lost_host)
    fleet.start_hosts(lost_host, "--no-wait")
    assert fleet.get_rpc_addresses(lost_host) == expected


def test_host_that_skipped_an_edit_agrees_on_ports(fleet):
    first, second, third = (
        build_server("db-0", "ac"),
        build_server("db-1", "ab"),
        build_server("db-2", "bc"),
    )
    for servers, hosts in [
        ([first], "abc"),
        ([first, second], "ab"),
        ([third, first, second], "cb"),
    ]:
        fleet.write_fleet_file(hosts=build_hosts(), servers=servers)
        fleet.start_hosts(hosts)
    assert fleet.get_rpc_addresses("c") == fleet.get_rpc_addresses("b")


def test_each_edit_of_a_limit_is_applied_once(fleet):
    def apply_edit(host, max_tenants):
        servers = [build_server("db", "abc", max_tenants=max_tenants)]
        fleet.write_fleet_file(hosts=build_hosts(), servers=servers)
        fleet.start_hosts(host)
        return fleet.run_json("a", "server", "show", "db")["max_tenants"]

    assert apply_edit("abc", 10) == 10
    assert apply_edit("a", 20) == 20
    fleet.run_json("a", "server", "set", "db", "--max-tenants", 30)
    assert apply_edit("b", 20) == 30
    assert apply_edit("b", 10) == 10  # Host c still has 10.
    fleet.run_json("a", "server", "set", "db", "--max-tenants", 40)
    assert apply_edit("a", 10) == 40


def test_edit_can_be_reverted_after_a_wait_has_been_interrupted(fleet):
    def write_fleet_file(limit):
        servers = [build_server("db", "abc", labels={"limit": str(limit)})]
        fleet.write_fleet_file(hosts=build_hosts(), servers=servers)

    def get_server():
        return fleet.run_json("a", "server", "show", "db")

    write_fleet_file(10)
    fleet.start_hosts("abc")
    fleet.run_json("c", "down")
    wait_until(lambda: not get_server()["members"][2]["healthy"], "db-2 is unhealthy")
    write_fleet_file(20)
    while get_server()["labels"] != {"limit": "20"}:
        with pytest.raises(CommandError, match="timed out"):
            fleet.start_hosts("a", "--timeout", 1)
    write_fleet_file(10)
    fleet.start_hosts("ac")
    assert get_server()["labels"] == {"limit": "10"}


def test_etcd_drops_the_voter_of_a_replaced_host(fleet):
    """ops-7: with four voters, of which one is gone, each restart would cost the quorum."""

    async def read_peer_urls():
        address = build_host("a")["address"]
        port = fleet.read_json_file("a", "deployment.json")["ports"][address][
            "catalog-a-0/etcd-client"
        ]
        async with connect_members(
            [f"{address}:{port}"], fleet.directory / "host-a/tls"
        ) as clients:
            members = await retry_transient_errors(lambda: list_members(clients[0]))
        return {member.peerURLs[0].rpartition(":")[0] for member in members}

    def start_fleet(names, started_names):
        hosts = [
            build_host(name, catalog=True, orchestrator_count=int(name == "a")) for name in names
        ]
        fleet.write_fleet_file(catalog="etcd", hosts=hosts, servers=[])
        fleet.start_hosts(started_names)

    start_fleet("abc", "abc")
    fleet.erase_host("b")
    start_fleet("adc", "d")
    expected = {f"https://{build_host(name)['address']}" for name in "adc"}
    wait_until(lambda: asyncio.run(read_peer_urls()) == expected, "only host b's voter is removed")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="deploy-1: no other host answers")
def test_replaced_host_that_starts_alone_gets_the_ports_that_the_others_use(fleet):
    servers = [build_server("db-0", "abc")]
    for edited_servers in (servers, [build_server("db-1", "abc"), *servers]):
        fleet.write_fleet_file(hosts=build_hosts(), servers=edited_servers)
        fleet.start_hosts("c", "--no-wait")
    expected = fleet.get_rpc_addresses("c")
    fleet.erase_host("c")
    fleet.start_hosts("c", "--no-wait")
    assert fleet.get_rpc_addresses("c") == expected


def test_edit_of_a_stopped_host_is_not_applied_again(fleet):
    def write_fleet_file(max_tenants):
        servers = [build_server("db", "abc", max_tenants=max_tenants)]
        fleet.write_fleet_file(hosts=build_hosts(), servers=servers)

    write_fleet_file(10)
    fleet.start_hosts("abc")
    write_fleet_file(20)
    fleet.start_hosts("b")
    fleet.run_json("a", "server", "set", "db", "--max-tenants", 30)
    fleet.run_json("b", "down")
    while (
        fleet.read_json_file("c", "deployment.json")["registered_servers"]["db"]["max_tenants"] < 20
    ):
        with contextlib.suppress(CommandError):  # The wait for host b's member times out.
            fleet.start_hosts("c", "--timeout", 1)
    fleet.start_hosts("b")
    assert fleet.run_json("a", "server", "show", "db")["max_tenants"] == 30


@pytest.mark.extended
def test_new_orchestrator_reaches_a_server_before_its_host_restarts(fleet):
    servers = [build_server("db", "c")]
    fleet.write_fleet_file(hosts=build_hosts(), servers=servers)
    fleet.start_hosts("ac")
    fleet.write_fleet_file(hosts=build_hosts("b"), servers=servers)
    fleet.start_hosts("b")
    wait_until(lambda: fleet.run_json("b", "server", "show", "db")["healthy"], "db is healthy", 20)


@pytest.mark.extended
@pytest.mark.xfail(reason="ops-3", strict=True, raises=TimeoutError)
def test_replacement_of_every_orchestrator_reaches_a_server_before_its_host_restarts(fleet):
    servers = [build_server("db", "c")]
    fleet.write_fleet_file(hosts=build_hosts(), servers=servers)
    fleet.start_hosts("ac")
    fleet.write_fleet_file(hosts=build_hosts("b"), servers=servers)
    fleet.run_json("a", "down")
    fleet.start_hosts("ab", "--no-wait")

    def is_server_healthy():
        with contextlib.suppress(CommandError):
            return fleet.run_json("b", "server", "show", "db")["healthy"]

    wait_until(is_server_healthy, "db is healthy", timeout_seconds=20)
