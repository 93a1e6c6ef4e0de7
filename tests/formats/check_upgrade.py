"""Upgrades a fleet of an earlier release in the middle of a campaign.

Usage: python -m tests.formats.check_upgrade EARLIER/bin/tenantshift standin|postgres sqlite|etcd
"""

import shutil
import sys
from pathlib import Path

from tenantshift.verification.cluster import LocalCluster, SeededTenant, create_cluster_directory
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.polling import wait_until
from tests.support.data_api import DataApi

SERVERS = ["db-0", "db-1", "db-2"]
TENANTS = [SeededTenant(f"t{index}", SERVERS[index % 3], 400, 2_000_000) for index in range(18)]


def build_fleet(driver, catalog):
    return {
        "catalog": catalog,
        "server_defaults": {"driver": driver, "max_inbound_moves": 2},
        "servers": [{"name": name} for name in SERVERS],
    }


def open_data_api(cluster):
    endpoints = cluster.get_endpoints()
    return DataApi(endpoints.app_server_urls[0], endpoints)


def interrupt_campaign(cluster):
    """Returns the operation's ID, once a server is converted and moves are open."""
    cluster.seed_tenants(TENANTS)
    for tenant in TENANTS:
        assert open_data_api(cluster).put_row(tenant.name, "note", "key", b"value").status == 204
    operation_id = cluster.run_json("rebuild", *SERVERS, "--detach")["id"]
    admin = cluster.create_admin_client()

    def is_in_second_drain():
        is_converted = any(server["incarnation"] > 1 for server in admin.list_servers())
        return is_converted and admin.list_moves()

    print(f"open moves: {[move.phase for move in wait_until(is_in_second_drain, 'second drain')]}")
    for process in cluster.get_processes("orchestrator"):
        process.kill()
    return operation_id


def main():
    executable, driver, catalog = sys.argv[1:]
    directory = create_cluster_directory("upgrade")
    fleet = build_fleet(driver, catalog)
    with LocalCluster(directory, fleet, Path(executable)) as cluster:
        operation_id = interrupt_campaign(cluster)
    with LocalCluster(directory, fleet) as cluster:
        cluster.run_json("wait", operation_id, "--timeout", 300)
        assert check_seeded_rows(cluster.get_endpoints(), TENANTS) == []
        for tenant in TENANTS:
            assert open_data_api(cluster).get_row(tenant.name, "note", "key").body == b"value"
        cluster.run_json("audit")
        print(cluster.run_command("status").stdout)
    shutil.rmtree(directory)
    print(f"{driver} with {catalog}: the campaign finished, and every row is readable")


if __name__ == "__main__":
    main()
