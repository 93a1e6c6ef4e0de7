"""Stores the files that this release writes: `python -m tests.formats.generate_fixtures NAME`.

Run it once for each new format version. Never regenerate an existing fixture.
"""

import argparse
import re
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tenantshift.postgres.sql.programs import find_client_program
from tests.postgres.support.connections import connect_to_server, get_password
from tests.support.cluster import Cluster, create_fleet

FIXTURES_DIRECTORY = Path(__file__).with_name("fixtures")
ETCD_FLEET_KEYS = {"catalog": "etcd", "orchestrator_count": 1, "app_server_count": 0}
LARGE_VALUE = b"x" * 1_000_000


def write_row(cluster, tenant, key, value):
    assert cluster.get_data_api().put_row(tenant, "notes", key, value).status == 204


def generate_standin_fixture(cluster, output_directory):
    """Leaves rows in a table file, in a checkpoint and in a WAL, and a blocked drain."""
    cluster.run_json("tenant", "create", "moved", "--server", "db-0")
    write_row(cluster, "moved", "in-table-file", LARGE_VALUE)
    cluster.run_json("move", "moved", "--to", "db-1", "--strategy", "dump")
    for tenant in ("pinned", "deleted"):
        cluster.run_json("tenant", "create", tenant, "--server", "db-0")
    write_row(cluster, "pinned", "in-checkpoint", b"value")
    for _ in range(10):  # A quarter of the WAL starts a checkpoint.
        write_row(cluster, "pinned", "padding", LARGE_VALUE)
    write_row(cluster, "moved", "in-wal", b"value")
    cluster.run_json("tenant", "delete", "deleted", "--yes")
    cluster.run_json("tenant", "pin", "pinned")
    cluster.assert_operation_reaches(cluster.start_operation("drain", "db-0"), "blocked")
    cluster.run_json("catalog", "backup", output_directory / "catalog-backup.jsonl")
    cluster.stop()
    archive_data(cluster.get_processes("catalog", "db_server"), output_directory / "data.tar.xz")


def archive_data(processes, path):
    with tarfile.open(path, "w:xz") as archive:
        for process in processes:
            archive.add(process.data_directory, process.name)


def generate_etcd_fixture(cluster, output_directory):
    """Keeps one member's directory, and the launcher's files without this machine's paths."""
    cluster.run_json("tenant", "create", "pinned")
    cluster.run_json("tenant", "pin", "pinned")
    cluster.stop()
    processes = [cluster.get_processes("catalog")[0], *cluster.get_processes("db_server")]
    archive_data(processes, output_directory / "etcd-data.tar.xz")
    (output_directory / "state").mkdir()
    for path in cluster.state_directory.glob("*.json"):
        text = path.read_text().replace(str(cluster.directory), "/srv/fleet")
        text = re.sub(r"\b([0-9a-f]{4})[0-9a-f]{44}\b", r"example-\1", text)
        (output_directory / "state" / path.name).write_text(text.replace(sys.executable, "python"))


def generate_postgres_fixture(cluster, output_directory):
    for tenant in ("kept", "deleted"):
        cluster.run_json("tenant", "create", tenant)
    cluster.run_json("tenant", "delete", "deleted", "--yes")
    path = output_directory / "agent.sql"
    options = ["--schema=tenantshift", "--no-owner", f"--file={path}"]
    run_client_program(cluster, "pg_dump", "postgres", *options)
    # Earlier minor releases of psql do not know these commands.
    path.write_text(re.sub(r"(?m)^\\(un)?restrict .*\n", "", path.read_text()))


def run_client_program(cluster, name, database, *options):
    with connect_to_server(cluster, "db-0") as connection:
        program = find_client_program(name, connection.info.server_version // 10_000)
        url = f"postgresql://postgres@127.0.0.1:{connection.info.port}/{database}"
    environment = {"PGPASSWORD": get_password(cluster, "postgres")}
    subprocess.run([program, *options, url], env=environment, check=True)


def generate_fixtures(output_directory):
    output_directory.mkdir(parents=True)
    for generate_fixture, fleet in (
        (generate_standin_fixture, create_fleet(2)),
        (generate_etcd_fixture, create_fleet(1, **ETCD_FLEET_KEYS)),
        (generate_postgres_fixture, create_fleet(1, server_defaults={"driver": "postgres"})),
    ):
        with tempfile.TemporaryDirectory() as directory:
            Path(directory).chmod(0o755)  # PostgreSQL may run as another user.
            cluster = Cluster(Path(directory), fleet)
            cluster.environment["TENANTSHIFT_ACTOR"] = "operator"  # The default names the host.
            with cluster:
                generate_fixture(cluster, output_directory)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="directory under tests/formats/fixtures, such as version-2")
    generate_fixtures(FIXTURES_DIRECTORY / parser.parse_args().name)
