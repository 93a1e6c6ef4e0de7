"""Runs unmodified pgbench against tenants, through their connection URLs."""

import contextlib
import os
import re
import signal
import subprocess

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import connect_to_tenant, fetch_value, get_password

TOTALS_QUERY = """
SELECT (SELECT count(*) FROM pgbench_history), (SELECT sum(delta) FROM pgbench_history),
    (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
    (SELECT sum(bbalance) FROM pgbench_branches)
"""


def wait_for_transaction(cluster, tenant):
    with connect_to_tenant(cluster, tenant) as connection:
        query = "SELECT count(*) FROM pgbench_history"
        initial_count = fetch_value(connection, query)
        wait_until(
            lambda: fetch_value(connection, query) > initial_count, f"pgbench writes {tenant}"
        )


@contextlib.contextmanager
def check_pgbench(cluster, tenants):
    """Asserts that no transaction failed during the block, and that the balances agree."""
    environment = os.environ | {"PGPASSWORD": get_password(cluster)}
    urls = {tenant: cluster.get_tenants()[tenant]["connection_url"] for tenant in tenants}
    processes = {}
    with contextlib.ExitStack() as cleanup:
        for tenant, url in urls.items():
            connect_to_tenant(cluster, tenant).close()
            subprocess.run(["pgbench", "--initialize", "--quiet", url], env=environment, check=True)
            argv = ["pgbench", "--no-vacuum", "--client=3", "--rate=30", "--time=3600", url]
            processes[tenant] = subprocess.Popen(
                argv, env=environment, stdout=subprocess.PIPE, text=True
            )
            cleanup.callback(processes[tenant].kill)
            wait_for_transaction(cluster, tenant)
        yield
        for tenant, process in processes.items():
            assert process.poll() is None, f"pgbench on {tenant} was aborted"
            wait_for_transaction(cluster, tenant)
            process.send_signal(signal.SIGALRM)  # This is how --time ends a run.
            output, _ = process.communicate()
            assert process.returncode == 0, output
            assert "number of failed transactions: 0 " in output
            assert cluster.get_tenants()[tenant]["connection_url"] == urls[tenant]
            with connect_to_tenant(cluster, tenant) as connection:
                history_count, *sums = connection.execute(TOTALS_QUERY).fetchone()
            assert history_count == int(re.search(r"actually processed: (\d+)", output)[1])
            assert len(set(sums)) == 1
