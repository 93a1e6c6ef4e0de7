"""The fleet file of one region on many machines."""

import itertools
from typing import Any

from benchmarks.whole_fleet.topology import (
    CATALOG_HOST_COUNT,
    REPLICA_COUNT,
    SMALL_POOL_FILE_BUDGET,
    generate_placements,
)

TRAFFIC_HOST_APP_SERVER_COUNT = 4
MIN_ORCHESTRATOR_COUNT = 2


def build_region_fleet(
    host_names: list[str],
    control_host_count: int,
    app_servers_per_host: int,
    pool_sizes: dict[str, int],
    large_file_budget: int,
) -> dict[str, Any]:
    """`host_names` are the traffic host, the control plane's hosts, then the database hosts.

    The first three control hosts run etcd, or the first of fewer runs SQLite. The last three run
    the orchestrators. If the database hosts have no app server, the traffic host has them.
    """
    client, control = host_names[0], host_names[1 : 1 + control_host_count]
    data_hosts = host_names[1 + control_host_count :]
    if len(data_hosts) < REPLICA_COUNT:
        raise ValueError(f"{data_hosts=} has fewer than {REPLICA_COUNT} hosts")
    has_etcd = control_host_count >= CATALOG_HOST_COUNT
    orchestrator_count = -(-MIN_ORCHESTRATOR_COUNT // control_host_count)
    client_app_count = 0 if app_servers_per_host else TRAFFIC_HOST_APP_SERVER_COUNT
    hosts: list[dict[str, Any]] = [{"name": client, "app_server_count": client_app_count}]
    hosts += [
        {
            "name": name,
            "catalog": name in control[: CATALOG_HOST_COUNT if has_etcd else 1],
            "orchestrator_count": orchestrator_count * (name in control[-CATALOG_HOST_COUNT:]),
        }
        for name in control
    ]
    hosts += [{"name": name, "app_server_count": app_servers_per_host} for name in data_hosts]
    budgets = {"large": large_file_budget, "small": SMALL_POOL_FILE_BUDGET}
    pools = itertools.chain.from_iterable([pool] * size for pool, size in pool_sizes.items())
    placements = zip(pools, generate_placements(data_hosts), strict=False)
    servers = [
        {
            "name": f"db-{index}",
            "hosts": names,
            "labels": {"pool": pool},
            "file_budget": budgets[pool],
        }
        for index, (pool, names) in enumerate(placements)
    ]
    network = {"listen_host": "0.0.0.0"}
    catalog = "etcd" if has_etcd else "sqlite"
    return {"catalog": catalog, "network": network, "hosts": hosts, "servers": servers}
