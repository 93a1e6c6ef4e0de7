"""Spreads 3,000 servers, 1,000 app servers and 4 million tenants over regions and hosts."""

import itertools
import random
from collections import Counter
from collections.abc import Iterator
from typing import Any

FULL_SERVER_COUNT = 3000
SERVERS_PER_APP_SERVER = 3
TENANTS_PER_SERVER_IN_LARGEST_REGION = 1500
TENANTS_PER_SERVER_IN_OTHER_REGIONS = 1250
LARGEST_REGION = "region-0"
REPLICA_COUNT = 3
CATALOG_HOST_COUNT = 3
MIN_SERVERS_FOR_ORCHESTRATOR_HOSTS = 500
LARGE_POOL_FRACTION = 0.3
"""These servers hold 5,000-file tenants and are rebuilt. The others hold small tenants."""
SMALL_POOL_FILE_BUDGET = 10_000


def split_evenly(total: int, part_count: int) -> list[int]:
    return [len(range(index, total, part_count)) for index in range(part_count)]


def split_by_region(total: int, region_count: int) -> list[int]:
    """The largest region has a third."""
    return [total // 3, *split_evenly(total - total // 3, region_count - 1)]


def get_tenants_per_server(region: str) -> int:
    is_largest = region == LARGEST_REGION
    return (
        TENANTS_PER_SERVER_IN_LARGEST_REGION if is_largest else TENANTS_PER_SERVER_IN_OTHER_REGIONS
    )


def build_fleet(
    host_names: list[str], scale: float, region_count: int, large_file_budget: int
) -> dict[str, Any]:
    """Each region takes the next of `host_names`: for traffic, its control plane, then data."""
    server_counts = split_by_region(round(FULL_SERVER_COUNT * scale), region_count)
    control_host_count = sum(len(_list_control_roles(count)) for count in server_counts)
    data_host_counts = split_by_region(len(host_names) - control_host_count, region_count)
    if min(data_host_counts) < REPLICA_COUNT:
        raise ValueError(
            f"{len(host_names)} hosts leave a region fewer than {REPLICA_COUNT} for its servers: "
            f"traffic and control planes need {control_host_count}"
        )
    hosts, servers, remaining_names = [], [], iter(host_names)
    for index, server_count in enumerate(server_counts):
        region, data_host_count = f"region-{index}", data_host_counts[index]
        app_server_count = -(-server_count // SERVERS_PER_APP_SERVER)
        roles = _list_control_roles(server_count)
        roles += [{"app_server_count": n} for n in split_evenly(app_server_count, data_host_count)]
        hosts += [{"name": next(remaining_names), "region": region, **role} for role in roles]
        data_hosts = [host["name"] for host in hosts[-data_host_count:]]
        servers += _build_servers(region, data_hosts, server_count, large_file_budget)
    return {
        "catalog": "etcd",
        "rebalancer": {"enabled": False},
        "network": {"listen_host": "0.0.0.0"},
        "hosts": hosts,
        "servers": servers,
    }


def generate_placements(hosts: list[str]) -> Iterator[list[str]]:
    """Yields each server's hosts: those with the fewest members, with ties broken at random."""
    generator, member_counts = random.Random(0), Counter[str]()
    while True:
        ordered = sorted(hosts, key=lambda host: (member_counts[host], generator.random()))
        member_counts.update(ordered[:REPLICA_COUNT])
        yield ordered[:REPLICA_COUNT]


def _list_control_roles(server_count: int) -> list[dict[str, int]]:
    """The first host runs no process, so that it can generate the region's traffic."""
    if server_count < MIN_SERVERS_FOR_ORCHESTRATOR_HOSTS:
        return [{}, *[{"catalog": True, "orchestrator_count": 1}] * CATALOG_HOST_COUNT]
    return [{}, *[{"catalog": True}] * CATALOG_HOST_COUNT, *[{"orchestrator_count": 1}] * 3]


def _build_servers(
    region: str, hosts: list[str], server_count: int, large_file_budget: int
) -> Iterator[dict[str, Any]]:
    for index, placement in enumerate(itertools.islice(generate_placements(hosts), server_count)):
        is_large = index < server_count * LARGE_POOL_FRACTION
        yield {
            "name": f"{region}-db-{index}",
            "region": region,
            "hosts": placement,
            "labels": {"pool": "large" if is_large else "small"},
            "file_budget": large_file_budget if is_large else SMALL_POOL_FILE_BUDGET,
        }
