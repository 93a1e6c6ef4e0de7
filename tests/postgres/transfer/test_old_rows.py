"""A frozen row keeps its `xmin`, whose age is negative after 2^31 transactions."""

import shutil

from tenantshift.verification.cluster import create_cluster_directory
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
)
from tests.postgres.support.external_server import ExternalInstance, run_program

ROW_COUNT = 20_000
XIDS_PER_SEGMENT = 1 << 20  # of pg_xact
SEGMENT_BYTES = 1 << 18


def advance_transaction_id(instance, segment_index):
    """Freezes every row first, as autovacuum would."""
    for database in ("postgres", "template0", "template1", "aged"):
        with instance.connect(database) as connection:
            connection.execute("VACUUM FREEZE")
    run_program("pg_ctl", "stop", "-D", instance.pgdata)
    xid = segment_index * XIDS_PER_SEGMENT
    run_program("pg_resetwal", f"--next-transaction-id={xid}", instance.pgdata)
    segment = instance.pgdata / "pg_xact" / f"{segment_index:04X}"
    segment.write_bytes(bytes(SEGMENT_BYTES))
    shutil.chown(segment, instance.pgdata.owner())
    instance.start()


def test_dump_copies_only_the_changed_row_of_a_table_with_old_rows(request, create_cluster):
    directory = create_cluster_directory("aged")
    source = ExternalInstance(directory / "source")
    request.addfinalizer(lambda: shutil.rmtree(directory))
    request.addfinalizer(source.crash)
    run_program(
        "initdb", "-D", source.pgdata, "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C"
    )
    source.start()
    with source.connect() as connection:
        connection.execute("CREATE DATABASE aged")
        connection.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    with source.connect("aged") as connection:
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, version int)")
        connection.execute(f"INSERT INTO item SELECT generate_series(1, {ROW_COUNT}), 0")
    for segment_index in (1500, 3000):
        advance_transaction_id(source, segment_index)

    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0, orchestrator_count=1)
    url = f"postgresql://postgres@{source.address}/postgres"
    cluster.run_json("server", "add", "source", f"--connection-string={url}")
    cluster.run_json("tenant", "adopt", "aged", "--server=source")
    get_standby_agent(cluster, "source").kill()  # It would replace the paused agent.
    arguments = "move", "aged", "--to=db-0", "--strategy=dump"
    with (
        cluster.pause_operation_at("server.before_freeze", *arguments) as move,
        source.connect("aged") as connection,
    ):
        assert fetch_value(connection, "SELECT max(age(xmin)) FROM item") < 0
        connection.execute("UPDATE item SET version = 1 WHERE id = 7")
    move.assert_ends_in("succeeded")

    with connect_to_server(cluster, "db-0", "aged") as connection:
        assert connection.execute("SELECT count(*), sum(version) FROM item").fetchall() == [
            (ROW_COUNT, 1)
        ]
        query = "SELECT count(*) FROM item WHERE xmin = (SELECT xmin FROM item WHERE id = 7)"
        assert fetch_value(connection, query) < ROW_COUNT // 100  # The last round wrote these.
