"""Upgrades a fleet of an earlier release in the middle of a campaign.

Usage: python -m tests.formats.check_upgrade EARLIER/bin/tenantshift standin|postgres sqlite|etcd
"""

import shutil
import sys
from pathlib import Path

import psycopg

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


def connect_as_owner(cluster, url):
    return psycopg.connect(url, password=cluster.get_endpoints().postgres_password)


def write_sql_rows(cluster):
    """Writes each tenant's name through its `connection_url`. Returns the URLs by tenant."""

    def get_connection_urls():
        tenants = cluster.run_json("tenant", "list")
        urls = {tenant["name"]: tenant["connection_url"] for tenant in tenants}
        return urls if all(urls.values()) else None

    urls = wait_until(get_connection_urls, "every tenant has a connection_url")
    assert len(urls) == len(TENANTS)
    for tenant, url in urls.items():
        with connect_as_owner(cluster, url) as connection:
            connection.execute("CREATE TABLE sql_note (tenant text)")
            connection.execute("INSERT INTO sql_note VALUES (%s)", [tenant])
    return urls


def check_sql_rows(cluster, connection_urls):
    for tenant, url in connection_urls.items():
        with connect_as_owner(cluster, url) as connection:
            rows = connection.execute("DELETE FROM sql_note RETURNING tenant").fetchall()
        assert rows == [(tenant,)], f"{url=} returned {rows=}"


def interrupt_campaign(cluster):
    """Returns the operation's ID, once a server is converted and moves are open."""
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
        cluster.seed_tenants(TENANTS)
        connection_urls = write_sql_rows(cluster) if driver == "postgres" else {}
        operation_id = interrupt_campaign(cluster)
    with LocalCluster(directory, fleet) as cluster:
        cluster.run_json("wait", operation_id, "--timeout", 300)
        assert check_seeded_rows(cluster.get_endpoints(), TENANTS) == []
        for tenant in TENANTS:
            assert open_data_api(cluster).get_row(tenant.name, "note", "key").body == b"value"
        check_sql_rows(cluster, connection_urls)
        cluster.run_json("audit")
        print(cluster.run_command("status").stdout)
    shutil.rmtree(directory)
    print(f"{driver} with {catalog}: the campaign finished, and every row is readable")


if __name__ == "__main__":
    main()
