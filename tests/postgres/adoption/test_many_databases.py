"""What an agent and the commands do with more databases than one sample or batch covers."""

import contextlib

import pytest

from tenantshift.cli.database_progress import MIN_DATABASE_COUNT
from tenantshift.postgres.lifecycle import database_sampler
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    open_source_server,
)

NAMES = [f"tenant{index}" for index in range(MIN_DATABASE_COUNT)]


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    cluster = create_postgres_cluster(create_shared_cluster, app_server_count=0)
    with connect_to_server(cluster, "db-0") as connection:
        for name in NAMES:
            connection.execute(f"CREATE DATABASE {name}")
    cluster.run_json("tenant", "adopt", "--server=db-0")
    return cluster


@pytest.fixture
async def sampler(cluster, monkeypatch):
    """Has read every database once, and reads one idle database in each further sample."""
    monkeypatch.setattr(database_sampler, "IDLE_DATABASES_PER_SAMPLE", 1)
    with contextlib.closing(open_source_server(cluster)) as server:
        sampler = database_sampler.DatabaseSampler(server)
        assert (await sampler.read_samples([])).keys() >= set(NAMES)
        yield sampler


async def test_idle_databases_are_read_in_turn(sampler):
    samples = [await sampler.read_samples([]) for _ in range(len(sampler.oids))]
    assert set().union(*samples) >= set(NAMES)
    assert min(map(len, samples)) < len(NAMES) / 2


async def test_database_with_a_session_is_read_every_time(cluster, sampler):
    with connect_to_server(cluster, "db-0", "tenant3"):
        for _ in range(3):
            assert (await sampler.read_samples([]))["tenant3"].backend_count >= 1


async def test_new_renamed_and_dropped_databases_are_seen_at_once(cluster, sampler):
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE first")
        assert "first" in await sampler.read_samples([])
        connection.execute("ALTER DATABASE first RENAME TO second")
        assert "second" in await sampler.read_samples([])
        connection.execute("DROP DATABASE second")
        await sampler.read_samples([])
    assert not sampler.oids.keys() & {"first", "second"}


@pytest.mark.parametrize("arguments", [("doctor",), ("drain", "db-0", "--dry-run")])
def test_check_of_many_databases_shows_its_progress(cluster, arguments):
    with connect_to_server(cluster, "db-0", NAMES[-1]) as connection, connection.transaction():
        connection.execute("LOCK pg_event_trigger")  # The check waits for up to 5 s.
        command = cluster.start_command(*arguments)
        first_line = command.stderr.readline()
    _, other_lines = command.communicate()
    assert f" 0/{len(NAMES)} database checks" in first_line
    assert f" {len(NAMES)}/{len(NAMES)} database checks" in other_lines
    assert command.returncode == 0
