import threading
from concurrent.futures import ThreadPoolExecutor

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)

ROW_COUNT = 2000


def test_writer_that_outruns_its_move_is_throttled_until_the_cutover(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    stopping = threading.Event()

    def update_rows():
        update_count = 0
        while not stopping.is_set():
            connection.execute("UPDATE account SET balance = balance + 1")
            update_count += 1
        return update_count

    def get_slowdowns():
        usages = cluster.run_json("status")["regions"][0]["connections"].values()
        return {name for usage in usages for name in usage["write_slowdowns"]}

    with connect_to_tenant(cluster, tenant) as connection, ThreadPoolExecutor(1) as executor:
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)")
        connection.execute(f"INSERT INTO account SELECT generate_series(1, {ROW_COUNT}), 0")
        arguments = "move", tenant, "--to=db-1", "--strategy=stream"
        with cluster.suspend_operation_at("postgres.after_first_round", *arguments) as move:
            second_round = cluster.arm_failpoint("postgres.before_round_end", "suspend")
            writer = executor.submit(update_rows)
        try:
            with second_round.keep_suspended():
                wait_until(lambda: get_slowdowns() == {tenant}, "status shows the throttle")
            move.assert_ends_in("succeeded")
            wait_until(lambda: not get_slowdowns(), "the throttle has ended")
        finally:
            stopping.set()
        update_count = writer.result()
        assert fetch_value(connection, "SELECT sum(balance) FROM account") == (
            update_count * ROW_COUNT
        )
