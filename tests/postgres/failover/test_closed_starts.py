"""An adopted instance admits nobody from its start until an agent has checked it."""

import json
import re
import shlex
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.postgres.fencing.gated_rules import Audience
from tenantshift.postgres.fencing.hba_rules import PATRONI_HEADER
from tenantshift.postgres.fencing.start_gate import ACCEPTANCE_SETTING, StartGate
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.protocol.errors import RefusedError
from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_database_closure import execute_statement, open_session
from tests.postgres.cutover.test_direct_clients import copy_disk, restore_disk
from tests.postgres.failover.test_external_standbys import kill_agents, make_rules_read_only
from tests.postgres.failover.test_restarted_primaries import start_agents, wait_for_status
from tests.postgres.support.connections import wait_for_problem
from tests.postgres.support.external_server import add_external_server, run_external_server

OPEN, CLOSED = (True, True, True), (False, False, False)
NAMED_RULE = "host acme app 10.0.0.0/8 md5"
REMOVAL = ["s/@[^ ,]*postmaster[.]opts/all/", "s/@[^ ,]*postmaster[.]pid/replication/"]


def probe_logins(instance):
    """Returns whether a client, a logical WAL sender and a standby can log in."""

    def can_log_in(replication):
        try:
            url = f"postgresql://postgres@{instance.address}/acme"
            psycopg.connect(url, replication=replication).close()
        except psycopg.OperationalError as error:
            assert "pg_hba.conf" in str(error)
            return False
        return True

    return tuple(map(can_log_in, ("false", "database", "true")))


async def open_gates(instance):
    async with open_session(instance) as session:
        gate = await StartGate.load(session)
        for audience in Audience:
            await gate.open(audience)


async def find_problems(instance):
    async with open_session(instance) as session:
        return [item.problem for item in await (await StartGate.load(session)).find_obstacles()]


def prepend_rule(instance, rule):
    path = instance.pgdata / "pg_hba.conf"
    path.write_text(f"{rule}\n{path.read_text()}")
    instance.reload()


@pytest.fixture
def instance():
    with run_external_server(standby_count=0) as (instance,):
        execute_statement(instance, "CREATE DATABASE acme")
        yield instance


@pytest.mark.parametrize("version", [15, 17, 18])
async def test_each_kind_of_start_is_closed(version):
    try:
        find_server_directory(version)
    except RefusedError as error:
        pytest.skip(str(error))
    with run_external_server(0, version) as (instance,):
        execute_statement(instance, "CREATE DATABASE acme")
        if version >= 16:
            path = instance.pgdata / "pg_hba.conf"
            path.rename(path.with_name("included.conf"))
            path.write_text("include included.conf\n")
        await open_gates(instance)
        assert probe_logins(instance) == OPEN
        assert not await find_problems(instance)
        instance.crash_backend()
        instance.reload()
        assert probe_logins(instance) == OPEN

        log_file = instance.data_directory / "log"
        instance.run_program("pg_ctl", "restart", "-D", instance.pgdata, "-l", log_file)
        assert probe_logins(instance) == CLOSED

        await open_gates(instance)
        assert probe_logins(instance) == OPEN
        copy_disk(instance, "backup")
        instance.start()
        assert probe_logins(instance) == CLOSED

        restore_disk(instance, "backup")
        assert "admitted" in (instance.pgdata / "postmaster.opts").read_text()
        instance.start()
        assert probe_logins(instance) == CLOSED


async def test_documented_command_removes_the_gates(instance):
    await open_gates(instance)
    instance.crash()
    path = instance.pgdata / "pg_hba.conf"
    subprocess.run(["sed", "-i", "; ".join(REMOVAL), path], check=True)
    instance.start()
    assert probe_logins(instance) == OPEN


async def test_each_obstacle_is_found(instance):
    assert not await find_problems(instance)
    for name in ("ready", '"42"'):  # The rules of initdb admit any role to replication.
        execute_statement(instance, f"CREATE DATABASE {name}")
        (problem,) = await find_problems(instance)
        assert name in problem
        execute_statement(instance, f"DROP DATABASE {name}")

    prepend_rule(instance, f"{PATRONI_HEADER}\n{NAMED_RULE}")
    for _ in range(2):  # The agent's own edit does not last under Patroni.
        rule, patroni = await find_problems(instance)
        assert NAMED_RULE in rule
        assert "Patroni overwrites" in patroni
        await open_gates(instance)

    make_rules_read_only(instance, "host all all all trust\n")
    instance.crash()
    instance.start()
    (problem,) = await find_problems(instance)
    assert "read-only" in problem


def run_server_add(cluster, instance):
    url = f"postgresql://postgres@{instance.address}/postgres"
    return cluster.run_command("server", "add", "db-0", f"--connection-string={url}")


def test_server_with_a_rule_that_cannot_be_gated_is_refused_unless_accepted(
    create_cluster, instance
):
    prepend_rule(instance, NAMED_RULE)
    rules = (instance.pgdata / "pg_hba.conf").read_text()
    cluster = create_cluster(0, app_server_count=0, orchestrator_count=1)

    result = run_server_add(cluster, instance)

    assert result.returncode == 1
    assert NAMED_RULE in " ".join(result.stderr.split())
    assert (instance.pgdata / "pg_hba.conf").read_text() == rules
    assert not cluster.get_servers()
    with (instance.pgdata / "postgresql.conf").open("a") as file:
        file.write(f"{ACCEPTANCE_SETTING} = on\n")
    instance.reload()
    assert run_server_add(cluster, instance).returncode == 0
    execute_statement(instance, "DROP DATABASE acme")
    assert "Remove the gates" in cluster.run_command("server", "remove", "db-0", "--yes").stderr


def test_agent_refuses_a_new_server_of_the_fleet_file_that_cannot_be_gated(
    create_cluster, instance
):
    prepend_rule(instance, NAMED_RULE)
    url = f"postgresql://postgres@{instance.address}/postgres"
    servers = [{"name": "db-0", "driver": "postgres", "connection_string": url}]
    cluster = create_cluster(
        0, app_server_count=0, orchestrator_count=1, servers=servers, start=False
    )
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(cluster.start)
        try:
            wait_for_status(cluster, "cannot be gated")
            assert "postmaster" not in (instance.pgdata / "pg_hba.conf").read_text()
        finally:
            path = instance.pgdata / "pg_hba.conf"
            path.write_text(path.read_text().replace(NAMED_RULE, ""))
        start.result()


async def test_rules_that_are_printed_for_patroni_close_only_the_next_start(
    create_cluster, instance
):
    prepend_rule(instance, PATRONI_HEADER)
    cluster = create_cluster(0, app_server_count=0, orchestrator_count=1)
    error = " ".join(run_server_add(cluster, instance).stderr.split())
    *_, setting = shlex.split(re.search("`(patronictl .*?)`", error)[1])
    rules = json.loads(setting.removeprefix("postgresql.pg_hba="))

    (instance.pgdata / "pg_hba.conf").write_text("\n".join([PATRONI_HEADER, *rules]))
    instance.reload()

    assert probe_logins(instance) == OPEN
    assert run_server_add(cluster, instance).returncode == 0
    kill_agents(cluster)
    instance.crash()
    instance.start()
    assert probe_logins(instance) == CLOSED


def test_restarts_heal_and_later_rules_are_gated(create_cluster):
    with run_external_server() as instances:
        primary, standby = instances
        execute_statement(primary, "CREATE DATABASE acme")
        cluster = add_external_server(create_cluster, instances)
        for instance in instances:
            prepend_rule(instance, "host all,replication postgres all trust")
        for instance in instances:
            path = instance.pgdata / "pg_hba.conf"
            wait_until(lambda p=path: "postmaster.opts,@postmaster.pid" in p.read_text(), "a gate")
        kill_agents(cluster)
        for instance in instances:
            instance.crash()
            instance.start()
            assert probe_logins(instance) == CLOSED

        cluster.start()

        wait_until(lambda: all(probe_logins(item) == OPEN for item in instances), "both open")
        prepend_rule(standby, NAMED_RULE)
        wait_for_problem(cluster, f"{standby.address} would admit connections")


def test_standby_admits_replication_before_the_primary_can_commit(create_cluster):
    """Patroni reads a standby's timeline that way, and only then rewinds a diverged one."""
    with run_external_server() as instances:
        primary, standby = instances
        execute_statement(primary, "CREATE DATABASE acme")
        primary.change_setting("synchronous_standby_names", "*")
        cluster = add_external_server(create_cluster, instances)
        kill_agents(cluster)
        standby.change_setting("primary_conninfo", "")
        standby.crash()
        standby.start()

        start_agents(cluster)

        wait_until(lambda: probe_logins(standby) == (False, False, True), "only replication opens")


def test_hook_can_clone_a_new_primary_that_has_the_old_rules(create_cluster, instance):
    """The hook waits for this test, which stands for a script that replaces the server."""
    started, finished = (instance.data_directory / name for name in ("started", "finished"))
    hook = ["sh", "-c", f"touch {started}; until test -e {finished}; do sleep 0.1; done"]
    execute_statement(instance, "DROP DATABASE acme")
    cluster = create_cluster(0, app_server_count=0, orchestrator_count=1, hooks={"convert": hook})
    assert run_server_add(cluster, instance).returncode == 0
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=convert", "--yes")
    wait_until(started.exists, "the hook runs")
    rules = (instance.pgdata / "pg_hba.conf").read_text()
    instance.crash()
    shutil.rmtree(instance.pgdata)
    instance.run_program("initdb", "-D", instance.pgdata, "-U", "postgres", "-A", "trust")
    (instance.pgdata / "pg_hba.conf").write_text(rules)

    instance.start()

    wait_until(lambda: "admitted" in (instance.pgdata / "postmaster.opts").read_text(), "it opens")
    execute_statement(instance, "CREATE DATABASE acme")
    wait_until(lambda: probe_logins(instance) == OPEN, "the hook can log in")
    execute_statement(instance, "DROP DATABASE acme")
    finished.touch()
    cluster.wait_for_operation(operation_id)
