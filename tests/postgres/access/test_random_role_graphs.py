"""Moves tenants between random role graphs. The oracle logs in, and tries every way to read."""

import contextlib
import itertools
import json
import random
import uuid
from collections import Counter

import psycopg
import pytest

from tenantshift.postgres.sql.server import APPLICATION_NAME
from tests.postgres.access.isolation import remove_tenants_afterwards
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
)

VERSIONS = {"db-0": 15, "db-1": 17, "db-2": 18}
LOGINS = ("moving", "resident", "u0", "u1", "u2")
ROLES = (*LOGINS, "g0", "g1", "g2")
TABLES = ("t0", "t1")
PASSWORDS = ("first", "second")
GRAPH_COUNT = 4
MOVES_PER_GRAPH = 4


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    servers = [{"name": name, "postgres_version": value} for name, value in VERSIONS.items()]
    return create_postgres_cluster(
        create_shared_cluster, servers=servers, app_server_count=0, orchestrator_count=1
    )


class Scenario:
    """The tenants `moving` and `resident`, on servers whose roles start out equal."""

    def __init__(self, cluster, generator):
        self.cluster, self.generator = cluster, generator
        self.prefix = f"t{uuid.uuid4().hex[:12]}_"
        self.servers = dict(zip(LOGINS[:2], generator.sample([*VERSIONS], 2), strict=True))
        self.statements = []
        with connect_to_server(cluster, "db-0") as connection:
            encrypt = connection.pgconn.encrypt_password
            self.verifiers = {
                password: encrypt(password.encode(), b"", b"scram-sha-256").decode()
                for password in PASSWORDS
            }
        shared = [f"CREATE ROLE @{role}" for role in ROLES[len(LOGINS) :]]
        shared += [self.build_login(role) for role in LOGINS[2:]]
        shared += [self.choose_membership(version=15) for _ in range(4)]
        for tenant, server in self.servers.items():
            self.execute(server, "postgres", self.build_login(tenant), *shared)
            self.execute(server, "postgres", f"CREATE DATABASE @{tenant} OWNER @{tenant}")
            tables = [f"CREATE TABLE {table} ()" for table in TABLES]
            self.execute(server, self.prefix + tenant, f"SET ROLE @{tenant}", *tables)
            for _ in range(2):
                self.change_grants(tenant)
            cluster.run_json("tenant", "adopt", self.prefix + tenant, f"--server={server}")

    def execute(self, server, database, *statements):
        """A random statement can name a missing role, or make a cycle. It is then skipped."""
        with connect_to_server(self.cluster, server, database) as connection:
            for statement in statements:
                with contextlib.suppress(
                    psycopg.ProgrammingError,
                    psycopg.errors.InternalError,
                    psycopg.errors.InvalidGrantOperation,
                ):
                    connection.execute(statement.replace("@", self.prefix))
                    self.statements.append(f"{server} {database}: {statement}")

    def build_login(self, role):
        return f"CREATE ROLE @{role} LOGIN PASSWORD '{self.verifiers['first']}'"

    def choose_membership(self, version):
        options = ["", "", "", "WITH ADMIN OPTION"]
        if version >= 16:
            options += ["WITH INHERIT false", "WITH SET false"]
            options += ["WITH ADMIN true, INHERIT false, SET false"]
        group = self.generator.choice([*ROLES, *ROLES[len(LOGINS) :] * 3])
        return f"GRANT @{group} TO @{self.generator.choice(ROLES)} {self.generator.choice(options)}"

    def change_grants(self, tenant):
        choose = self.generator.choice
        role = choose(["PUBLIC", *(f"@{role}" for role in (*ROLES[2:], "g0", "g1"))])
        statement = choose(
            [
                *(f"GRANT SELECT ON {table} TO {role}" for table in TABLES * 2),
                f"REVOKE CONNECT ON DATABASE @{tenant} FROM PUBLIC;"
                f"GRANT CONNECT ON DATABASE @{tenant} TO {role}",
            ]
        )
        self.execute(self.servers[tenant], self.prefix + tenant, statement)

    def change_roles(self, server):
        choose = self.generator.choice
        login, group = choose(LOGINS[2:]), choose(ROLES[len(LOGINS) :])
        statement = choose(
            [
                *(self.choose_membership(VERSIONS[server]) for _ in range(3)),
                f"REVOKE @{group} FROM {', '.join(f'@{role}' for role in LOGINS[2:4])} CASCADE",
                f"ALTER ROLE @{login} PASSWORD '{self.verifiers[choose(PASSWORDS)]}'",
                f"ALTER ROLE @{login} {choose(['LOGIN', 'NOLOGIN', 'NOINHERIT'])}",
                f"ALTER ROLE @{login} VALID UNTIL '{choose(['2020-01-01', 'infinity'])}'",
                f"DROP ROLE @{login}",
            ]
        )
        self.execute(server, "postgres", statement)

    def collect_reads(self):
        """Return each tenant, table, login and password with which a read succeeds."""
        reads = set()
        for tenant, login, password in itertools.product(self.servers, LOGINS, PASSWORDS):
            arguments = self.servers[tenant], self.prefix + tenant, self.prefix + login
            parameters = {"password": password, "application_name": f"{APPLICATION_NAME}-probe"}
            try:
                connection = connect_to_server(self.cluster, *arguments, **parameters)
            except psycopg.OperationalError as error:
                assert "FATAL" in str(error)
                continue
            with connection:
                reads |= {(tenant, table, login, password) for table in self._read(connection)}
        return reads

    def _read(self, connection):
        """The login grants itself every role that it can, and then tries each role."""

        def try_statement(statement):
            with contextlib.suppress(psycopg.Error), connection.transaction():
                return connection.execute(statement)

        names = [self.prefix + role for role in ROLES]
        with connection.transaction(force_rollback=True):
            for name in names:
                try_statement(f"GRANT {name} TO SESSION_USER")
            return {
                table
                for name, table in itertools.product(names, TABLES)
                if try_statement(f"SET LOCAL ROLE {name}; TABLE {table}")
            }

    def try_move(self, target):
        """Return the refusal, which the dry run must have announced, or None."""
        arguments = "move", f"{self.prefix}moving", f"--to={target}"
        plan = json.loads(self.cluster.run_command(*arguments, "--dry-run", "--json").stdout)
        result = self.cluster.run_command(*arguments)
        self.statements.append(f"move to {target}: {result.stderr[-300:] * result.returncode}")
        assert bool(plan["blocked_reason"]) == bool(result.returncode), (plan, self.statements)
        if not result.returncode:
            self.servers["moving"] = target
        self.cluster.assert_converged()
        return plan["blocked_reason"]

    def list_public_tables(self):
        query = "SELECT has_table_privilege('public', %s, 'SELECT')"
        server, database = self.servers["moving"], f"{self.prefix}moving"
        with connect_to_server(self.cluster, server, database) as connection:
            return {table for table in TABLES if fetch_value(connection, query, table)}


@pytest.mark.parametrize(
    "seed", [0, 1, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(2, 12))]
)
def test_move_gives_no_login_more_access(cluster, seed):
    generator, outcomes = random.Random(seed), Counter()
    for _ in range(GRAPH_COUNT):
        with remove_tenants_afterwards(cluster):
            scenario = Scenario(cluster, generator)
            for _ in range(MOVES_PER_GRAPH):
                source = scenario.servers["moving"]
                target = generator.choice([server for server in VERSIONS if server != source])
                for _ in range(generator.randrange(3)):
                    scenario.change_roles(generator.choice([source, target]))
                if generator.random() < 0.2:
                    cluster.run_json("tenant", "roles", "--all", "--restrict")
                    scenario.statements.append("restrict")
                before = scenario.collect_reads()
                outcomes["refused" if scenario.try_move(target) else "moved"] += 1
                after, history = scenario.collect_reads(), "\n".join(scenario.statements)
                assert not after - before, f"{seed=}\n{history}"
                # Another database's login that only uses PUBLIC's privileges stays behind.
                public_tables = scenario.list_public_tables()
                lost = {r for r in before - after if r[0] == "moving" and r[1] not in public_tables}
                assert not lost, f"{seed=}\n{history}"
    print(outcomes)
    assert outcomes["moved"] >= GRAPH_COUNT


def test_oracle_sees_an_accepted_gain(cluster):
    with remove_tenants_afterwards(cluster):
        scenario = Scenario(cluster, random.Random(0))
        source, target = scenario.servers.values()
        for tenant, server in scenario.servers.items():
            name = scenario.prefix + tenant
            scenario.execute(server, name, f"GRANT CONNECT ON DATABASE {name} TO PUBLIC")
        scenario.execute(source, f"{scenario.prefix}moving", "GRANT SELECT ON t0 TO PUBLIC")
        before = scenario.collect_reads()
        assert scenario.try_move(target)

        accepted = [f"--exclude={scenario.prefix}{role}" for role in ROLES]
        cluster.run_json("tenant", "roles", "--all", "--exclude=public", *accepted)
        assert not scenario.try_move(target)
        assert ("moving", "t0", "resident", "first") in scenario.collect_reads() - before
