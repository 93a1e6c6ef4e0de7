"""Spreads 3,000 servers, 1,000 app servers and 4 million tenants over regions and hosts."""

import itertools
from typing import Any

FULL_SERVER_COUNT = 3000
SERVERS_PER_APP_SERVER = 3
TENANTS_PER_SERVER_IN_LARGEST_REGION = 1500
TENANTS_PER_SERVER_IN_OTHER_REGIONS = 1250
LARGEST_REGION = "region-0"
REPLICA_COUNT = 3
CATALOG_HOST_COUNT = 3
SERVERS_PER_ORCHESTRATOR_HOST = 400
LARGE_POOL_FRACTION = 0.2
"""These servers hold 5,000-file tenants and are rebuilt. The others hold small tenants."""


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


def build_fleet(host_names: list[str], scale: float, region_count: int) -> dict[str, Any]:
    fleet = {
        "catalog": "etcd",
        "rebalancer": {"enabled": False},
        "network": {"listen_host": "0.0.0.0"},
        "hosts": [],
        "servers": [],
    }
    server_counts = split_by_region(round(FULL_SERVER_COUNT * scale), region_count)
    remaining_names = iter(host_names)
    for index, host_count in enumerate(split_by_region(len(host_names), region_count)):
        names = list(itertools.islice(remaining_names, host_count))
        _add_region(fleet, f"region-{index}", names, server_counts[index])
    return fleet


def _add_region(fleet: dict[str, Any], region: str, names: list[str], server_count: int) -> None:
    """The first host runs no process, so that it can generate the region's traffic."""
    orchestrator_host_count = server_count // SERVERS_PER_ORCHESTRATOR_HOST
    roles = [{}]
    roles += [
        {"catalog": True, "orchestrator_count": int(orchestrator_host_count < 2)}
    ] * CATALOG_HOST_COUNT
    roles += [{"orchestrator_count": 3}] * orchestrator_host_count
    data_hosts = names[len(roles) :]
    if len(data_hosts) < REPLICA_COUNT:
        raise ValueError(f"{region} has {len(names)} hosts, and needs {len(roles) + REPLICA_COUNT}")
    app_server_counts = split_evenly(-(-server_count // SERVERS_PER_APP_SERVER), len(data_hosts))
    roles += [{"app_server_count": count} for count in app_server_counts]
    fleet["hosts"] += [
        {"name": name, "region": region, **role} for name, role in zip(names, roles, strict=True)
    ]
    for index in range(server_count):
        pool = "large" if index < server_count * LARGE_POOL_FRACTION else "small"
        hosts = [data_hosts[(index + offset) % len(data_hosts)] for offset in range(REPLICA_COUNT)]
        server = {"name": f"{region}-db-{index}", "region": region, "hosts": hosts}
        fleet["servers"].append({**server, "labels": {"pool": pool}})
