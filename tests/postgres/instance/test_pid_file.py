"""A crashed postmaster's `postmaster.pid` does not keep its instance from starting."""

import contextlib
import os
import subprocess

import pytest

from tenantshift.postgres.instance.pid_file import replace_stale_pid
from tests.postgres.support.connections import (
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    list_instances,
)


@contextlib.contextmanager
def run_idle_process(working_directory, user_id=None):
    with subprocess.Popen(["sleep", "inf"], cwd=working_directory, user=user_id) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("state", ["zombie", "reused", "empty", "zeroed"])
def test_instance_starts_with_a_stale_pid_file(create_cluster, state, replica_count):
    servers = [{"name": "db-0", "replica_count": replica_count}]
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, servers=servers)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE note AS SELECT 'before'")
    instances = list_instances(cluster, "db-0")
    paths = [instance.data_directory / "pgdata/postmaster.pid" for instance in instances]
    other_lines = {path: path.read_text().split("\n", 1)[1] for path in paths}

    with run_idle_process("/", paths[0].stat().st_uid) as process:
        for instance in instances:
            instance.kill()
        if state == "zombie":
            process.kill()
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        for path in paths:
            contents = f"{process.pid}\n{other_lines[path]}"
            path.write_text({"empty": "", "zeroed": "\0" * len(contents)}.get(state, contents))
            os.chown(path, path.parent.stat().st_uid, -1)

        cluster.start()

        with connect_to_tenant(cluster, tenant) as connection:
            assert fetch_value(connection, "TABLE note") == "before"


def test_pid_of_a_process_in_the_data_directory_is_kept(tmp_path):
    path = tmp_path / "postmaster.pid"
    with run_idle_process(tmp_path) as process:
        contents = f"{process.pid}\n{tmp_path}\n"
        path.write_text(contents)

        replace_stale_pid(tmp_path)

    assert path.read_text() == contents
