"""The dashboard of a PostgreSQL fleet with etcd and TLS. Each host is a loopback address."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

from playwright.sync_api import expect

from tenantshift.verification.polling import wait_until
from tests.operator.test_several_hosts import HOSTS, NETWORK_PREFIX, start_host
from tests.postgres.support.connections import connect_to_url, create_postgres_cluster, fetch_value
from tests.support.dashboard import click_button, open_dashboard


def test_dashboard_names_the_transaction_that_holds_a_move(create_cluster):
    hosts = [
        {"name": name, "address": f"{NETWORK_PREFIX}.{index + 21}", "catalog": True}
        for index, name in enumerate(HOSTS)
    ]
    hosts[0]["orchestrator_count"] = 1
    servers = [{"name": "db-0", "hosts": ["b"]}, {"name": "db-1", "hosts": ["c"]}]
    cluster = create_postgres_cluster(
        create_cluster, start=False, catalog="etcd", hosts=hosts, servers=servers
    )
    cluster.run_json("certificates", "fleet.toml")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        for host in HOSTS:
            stack.callback(cluster.run_json, "down", "--state-dir", host)
        list(executor.map(lambda host: start_host(cluster, host), HOSTS))
        cluster.environment["TENANTSHIFT_STATE_DIR"] = "a"
        password = json.loads((cluster.directory / "a/cluster.json").read_text())[
            "postgres_password"
        ]
        url = cluster.run_json("tenant", "create", "acme", "--server=db-0")["connection_url"]
        connection = stack.enter_context(connect_to_url(url, password=password))
        connection.execute("CREATE TABLE note (id int PRIMARY KEY)")
        page = stack.enter_context(open_dashboard(cluster))
        assert page.url.startswith("https://")

        with connection.transaction():
            pid = fetch_value(connection, "INSERT INTO note VALUES (1) RETURNING pg_backend_pid()")
            click_button(page.locator("#servers"), "db-0")
            click_button(page, "Drain…")
            click_button(page, "Drain db-0")
            click_button(page, "Close")
            expect(page.get_by_role("alert")).to_contain_text(f"pid {pid}")
            wait_until(lambda: cluster.run_json("operations", "--state", "blocked"), "blocked")
            page.reload()
            expect(page.get_by_role("alert")).to_have_count(1)
            assert "degraded" not in page.locator("#summary").inner_text()
            click_button(page.get_by_label("Moves", exact=True), "acme")
            expect(page.get_by_label("Details")).to_contain_text(f"pid {pid}")
        expect(page.locator("#operations .badge")).to_have_text("succeeded")
        click_button(page.get_by_label("Details"), "acme")
        expect(page.get_by_label("Details")).to_contain_text(url)
