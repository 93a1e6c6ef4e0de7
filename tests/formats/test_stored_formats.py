"""This release opens the files of every format version."""

import shutil
import tarfile

import pytest

from tenantshift.launcher.cluster import Cluster
from tenantshift.launcher.deployment import read_deployment
from tenantshift.launcher.state import StateDirectory
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.ledger_store import read_identity, read_ledger
from tenantshift.protocol.types import CopyId, CopyRole
from tenantshift.verification.polling import wait_until
from tests.formats.generate_fixtures import (
    ETCD_FLEET_KEYS,
    FIXTURES_DIRECTORY,
    LARGE_VALUE,
    run_client_program,
)
from tests.postgres.support.connections import connect_to_server, create_postgres_cluster

pytestmark = pytest.mark.parametrize(
    "fixture_directory", sorted(FIXTURES_DIRECTORY.iterdir()), ids=lambda path: path.name
)


def start_from_archive(cluster, path):
    with tarfile.open(path) as archive:
        archive.extraction_filter = lambda member, path: member
        archive.extractall(cluster.state_directory / "data")
    cluster.start()


def test_data_directories_catalog_and_backup_open(create_cluster, fixture_directory):
    cluster = create_cluster(2, start=False)
    start_from_archive(cluster, fixture_directory / "data.tar.xz")

    api = cluster.get_data_api()
    assert api.get_row("moved", "notes", "in-table-file").body == LARGE_VALUE
    assert api.get_row("moved", "notes", "in-wal").body == b"value"
    assert api.get_row("pinned", "notes", "in-checkpoint").body == b"value"
    assert [move["phase"] for move in cluster.list_moves()] == ["succeeded"]
    cluster.run_json("tenant", "create", "deleted")
    assert cluster.get_tenants()["deleted"]["epoch"] == 2

    (drain,) = (item for item in cluster.run_json("operations") if item["kind"] == "drain")
    cluster.run_json("tenant", "unpin", "pinned")
    cluster.assert_operation_reaches(drain["id"], "succeeded")
    cluster.assert_converged()

    cluster.run_json("catalog", "restore", fixture_directory / "catalog-backup.jsonl")
    assert not cluster.get_tenants()["pinned"]["pinned"], "the unpin is later than the backup"

    cluster.stop()
    cluster.get_processes("catalog")[0].wipe_disk()
    cluster.start()
    assert not wait_until(lambda: cluster.get_tenants().get("pinned"), "the recovery")["pinned"]
    cluster.run_json("catalog", "restore", fixture_directory / "catalog-backup.jsonl")
    assert wait_until(lambda: cluster.get_tenants().get("pinned"), "the restore")["pinned"]


def test_etcd_directory_opens(create_cluster, fixture_directory):
    """A catalog that was rebuilt from the servers would have neither pins nor events."""
    cluster = create_cluster(1, start=False, **ETCD_FLEET_KEYS)
    start_from_archive(cluster, fixture_directory / "etcd-data.tar.xz")
    assert cluster.get_tenants()["pinned"]["pinned"]
    assert "operator" in {event["actor"] for event in cluster.run_json("events")}


def test_state_directory_keeps_its_tokens_and_ports(tmp_path, fixture_directory):
    state = StateDirectory(shutil.copytree(fixture_directory / "state", tmp_path / "state"))
    stored = state.read_cluster_file()
    Cluster(state, read_deployment(state)).save_files()
    rewritten = state.read_cluster_file()
    assert rewritten.processes[0].data_dir.startswith(str(state.path))
    assert (rewritten.admin_token, rewritten.data_token) == (stored.admin_token, stored.data_token)
    assert [(p.name, p.url, p.rpc_address) for p in rewritten.processes] == [
        (p.name, p.url, p.rpc_address) for p in stored.processes
    ]


async def test_postgres_agent_state_opens(create_cluster, fixture_directory):
    cluster = create_postgres_cluster(create_cluster, 1)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE fixture")
        parameters = {
            name: getattr(connection.info, name) for name in ("host", "port", "user", "password")
        }
    script = fixture_directory / "agent.sql"
    run_client_program(cluster, "psql", "fixture", "--set=ON_ERROR_STOP=1", f"--file={script}")

    session = await SqlSession.connect(parameters | {"dbname": "fixture"})
    identity = await read_identity(session)
    ledger, _ = await read_ledger(session)
    session.close()
    assert (identity.assignment.server, identity.assignment.incarnation) == ("db-0", 1)
    assert ledger.state.get_role(CopyId("kept", 1)) is CopyRole.ACTIVE
    assert ledger.state.epoch_floors == {"deleted": 1}
