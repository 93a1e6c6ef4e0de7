"""This release opens the files of every format version."""

import tarfile

import pytest

from tenantshift.postgres.ledger_store import read_identity, read_ledger
from tenantshift.postgres.session import Session
from tenantshift.protocol.types import CopyId, CopyRole
from tests.formats.generate_fixtures import FIXTURES_DIRECTORY, LARGE_VALUE, run_client_program
from tests.postgres.support import connect_to_server, create_postgres_cluster

pytestmark = pytest.mark.parametrize(
    "fixture_directory", sorted(FIXTURES_DIRECTORY.iterdir()), ids=lambda path: path.name
)


def test_data_directories_catalog_and_backup_open(create_cluster, fixture_directory):
    cluster = create_cluster(2, start=False)
    with tarfile.open(fixture_directory / "data.tar.xz") as archive:
        archive.extraction_filter = lambda member, path: member
        archive.extractall(cluster.state_directory / "data")
    cluster.start()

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
    assert cluster.get_tenants()["pinned"]["pinned"]


async def test_postgres_agent_state_opens(create_cluster, fixture_directory):
    cluster = create_postgres_cluster(create_cluster, 1)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE fixture")
        parameters = {
            name: getattr(connection.info, name) for name in ("host", "port", "user", "password")
        }
    script = fixture_directory / "agent.sql"
    run_client_program(cluster, "psql", "fixture", "--set=ON_ERROR_STOP=1", f"--file={script}")

    session = await Session.connect(parameters | {"dbname": "fixture"})
    identity = await read_identity(session)
    ledger, _ = await read_ledger(session)
    session.close()
    assert (identity.assignment.server, identity.assignment.incarnation) == ("db-0", 1)
    assert ledger.state.get_role(CopyId("kept", 1)) is CopyRole.ACTIVE
    assert ledger.state.epoch_floors == {"deleted": 1}
