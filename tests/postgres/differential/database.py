"""Creates a scenario's database, and observes its behaviour as an application does."""

import random

import psycopg
from psycopg.conninfo import make_conninfo

from tests.postgres.differential.features import PASSWORD

_PLANNER_SETTINGS = {
    "index scan": "SET LOCAL enable_seqscan = off; SET LOCAL jit = off",
    "sequential scan": "SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off;"
    "SET LOCAL enable_indexonlyscan = off; SET LOCAL jit = off",
}
# An enum hashes by OID, so two equal databases divide their rows differently among partitions.
_LIST_RELATIONS = """
SELECT oid::regclass FROM pg_class
WHERE relkind IN ('r', 'p', 'v', 'm') AND relnamespace = 'public'::regnamespace
AND pg_get_partition_constraintdef(oid) ~ 'satisfies_hash_partition.*state' IS NOT TRUE"""
_LIST_SEQUENCES = "SELECT sequencename, last_value, increment_by FROM pg_sequences"
_DESCRIBE_SCHEMA = """
SELECT relname, relkind, attname, format_type(atttypid, atttypmod), attnotnull,
    (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
     WHERE (adrelid, adnum) = (attrelid, attnum) AND attname ~ '^(added_|amount$)'),
    rank() OVER (PARTITION BY c.oid ORDER BY attnum), c.reloptions, relreplident,
    obj_description(c.oid, 'pg_class'), concat(relacl) ~ 'pg_monitor'
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p', 'v', 'm');
SELECT indexrelid::regclass, indrelid::regclass, indisunique, indisvalid FROM pg_index
WHERE indrelid IN (SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace);
SELECT conname, conrelid::regclass, contype FROM pg_constraint
WHERE connamespace = 'public'::regnamespace AND contype <> 'n';
SELECT enumtypid::regtype, enumlabel FROM pg_enum"""
_LIST_TYPES = """
SELECT oid, typname FROM pg_type WHERE oid >= 16384 AND typtype IN ('b', 'e', 'r') AND typelem = 0
"""
_LIST_BTREE_INDEXES = """
SELECT c.oid, relname FROM pg_class c JOIN pg_am a ON a.oid = relam
WHERE amname = 'btree' AND relkind = 'i' AND relnamespace = 'public'::regnamespace"""
# Rebuilding an index whose function reads another table could deadlock with a writer.
_LIST_REWRITABLE_TABLES = """
SELECT quote_ident(relname) FROM pg_class c
WHERE (relkind = 'r' AND relnamespace = 'public'::regnamespace OR relname = 'pg_largeobject')
    AND NOT EXISTS (SELECT FROM pg_index JOIN pg_depend ON objid = indexrelid
                    WHERE indrelid = c.oid AND refclassid = 'pg_proc'::regclass)
ORDER BY 1"""
# Foreign keys act in the text order of their triggers' names, which end with OIDs. Without leading
# zeros, two equal databases differ if one server's counter passed a power of ten during the setup.
_PAD_TRIGGER_NAMES = """
UPDATE pg_trigger SET tgname = rtrim(tgname, '0123456789') || lpad(oid::text, width, '0')
FROM (SELECT max(length(oid::text)) FROM pg_trigger) widths(width)
WHERE tgisinternal AND length(oid::text) < width"""
MAINTENANCE_INTERVAL_SECONDS = 0.2


def open_connection(conninfo, **parameters):
    return psycopg.connect(
        conninfo, autocommit=True, prepare_threshold=None, client_encoding="UTF8", **parameters
    )


def run_transaction(connection, sql, end="COMMIT"):
    """Return each statement's tag and sorted rows as text, or the SQLSTATE of the error.

    A lost connection raises `psycopg.OperationalError`.
    """
    try:
        cursor = connection.execute(f"BEGIN; {sql}; {end}")
    except psycopg.Error as error:
        if connection.closed:
            raise psycopg.OperationalError(str(error)) from error
        connection.execute("ROLLBACK")
        return f"SQLSTATE {error.sqlstate}"
    outcome = []
    while cursor.nextset():
        result = cursor.pgresult
        rows = [
            [result.get_value(row, column) for column in range(result.nfields)]
            for row in range(result.ntuples)
        ]
        outcome += [cursor.statusmessage, *sorted(map(repr, rows))]
    return outcome


def list_type_oids(connection):
    """Return what a driver caches for the life of a connection."""
    return set(run_transaction(connection, _LIST_TYPES)[1:-1])


class ScenarioDatabase:
    """`client_conninfo` is where the scenario's roles log in: the server, or later the gateway."""

    def __init__(self, scenario, superuser_conninfo):
        self._scenario = scenario
        self.superuser_conninfo = superuser_conninfo
        self.client_conninfo = make_conninfo(superuser_conninfo, dbname=scenario.tenant)
        self.maintenance_login = {}  # The default is the superuser.

    def connect_as(self, role=":tenant_owner"):
        user = role.replace(":tenant", self._scenario.tenant)
        return open_connection(self.client_conninfo, user=user, password=PASSWORD)

    def create_database(self):
        scenario, name = self._scenario, self._scenario.tenant
        with open_connection(self.superuser_conninfo) as connection:
            connection.execute(f"CREATE ROLE {name}_owner LOGIN PASSWORD '{PASSWORD}'")
            connection.execute(
                f"CREATE DATABASE {name} TEMPLATE template0 OWNER {name}_owner "
                f"ENCODING {scenario.encoding} LOCALE 'C'"
            )
            for setting, value in scenario.settings.items():
                connection.execute(f"ALTER DATABASE {name} SET {setting} = {value}")
        with (
            open_connection(self.superuser_conninfo, dbname=name) as superuser,
            self.connect_as() as owner,
        ):
            schema = scenario.extension_schema
            owner.execute(f"CREATE SCHEMA IF NOT EXISTS {schema}")
            for prefix, feature in scenario.features.items():
                for extension in feature.extensions:
                    creator = superuser if extension in ("vector", "seg") else owner
                    creator.execute(f"CREATE EXTENSION IF NOT EXISTS {extension} SCHEMA {schema}")
                superuser.execute(scenario.expand_sql(prefix, feature.server_setup))
                owner.execute(scenario.expand_sql(prefix, feature.setup))
                superuser.execute(scenario.expand_sql(prefix, feature.superuser_setup))
            superuser.execute(_PAD_TRIGGER_NAMES)

    def rewrite_tables(self, is_stopped):
        """Run VACUUM FULL, which changes no result, until `is_stopped` or the cutover."""
        if is_stopped.is_set():
            return
        rng = random.Random(self._scenario.seed)
        parameters = {"dbname": self._scenario.tenant, **self.maintenance_login}
        with open_connection(self.superuser_conninfo, **parameters) as connection:
            while not is_stopped.wait(rng.random() * MAINTENANCE_INTERVAL_SECONDS):
                try:
                    (name,) = rng.choice(connection.execute(_LIST_REWRITABLE_TABLES).fetchall())
                    connection.execute(f"VACUUM FULL {name}")
                except psycopg.Error as error:
                    if connection.broken:
                        return
                    if not isinstance(error, psycopg.errors.UndefinedTable):
                        raise

    def find_first_table_oid(self):
        """Copies of one template have the same."""
        with self.connect_as() as connection:
            return connection.execute("SELECT min(oid) FROM pg_class WHERE oid > 16383").fetchone()[
                0
            ]

    def observe_roles(self):
        """Return the outcome of each additional role's login and probes, by description."""
        observations = {}
        for prefix, feature in self._scenario.features.items():
            for role, probes in feature.role_probes.items():
                role = self._scenario.expand_sql(prefix, role)
                try:
                    with self.connect_as(role) as connection:
                        observations[f"{prefix} {role}"] = [
                            run_transaction(connection, self._scenario.expand_sql(prefix, probe))
                            for probe in probes
                        ]
                except psycopg.OperationalError as error:
                    observations[f"{prefix} {role}"] = f"login failed: {error}"
        return observations

    def observe_behaviour(self):
        """Return the outcome of every probe, by description."""
        observations = self.observe_roles()
        with self.connect_as() as connection:
            observations["schema"] = run_transaction(connection, _DESCRIBE_SCHEMA)
            observations["sequences"] = run_transaction(connection, _LIST_SEQUENCES)
            for (name,) in connection.execute(_LIST_RELATIONS).fetchall():
                sql = f"{_PLANNER_SETTINGS['sequential scan']}; SELECT * FROM {name}"
                observations[f"{name} rows"] = run_transaction(connection, sql)
            for prefix, feature in self._scenario.features.items():
                for probe in feature.probes:
                    probe = self._scenario.expand_sql(prefix, probe)
                    for plan, settings in _PLANNER_SETTINGS.items():
                        observations[f"{prefix} {plan}: {probe}"] = run_transaction(
                            connection,
                            f"{settings}; {probe}",
                            "SET CONSTRAINTS ALL IMMEDIATE; ABORT",
                        )
        return observations

    def list_corrupt_indexes(self):
        """Run amcheck under the database's settings. The database's name may have a suffix."""
        scenario = self._scenario
        stale = tuple(name for name, item in scenario.features.items() if item.has_stale_index)
        with open_connection(self.superuser_conninfo) as connection:
            query = "SELECT datname FROM pg_database WHERE datname ~ %s AND datallowconn"
            ((name,),) = connection.execute(query, [f"^{scenario.tenant}(_e[0-9]+)?$"])
        with open_connection(self.superuser_conninfo, dbname=name) as connection:
            connection.execute("CREATE EXTENSION amcheck SCHEMA public")
            return [
                index_name
                for oid, index_name in connection.execute(_LIST_BTREE_INDEXES).fetchall()
                if not index_name.startswith(stale)
                and run_transaction(connection, f"SELECT bt_index_check({oid}, true)")
                in ("SQLSTATE XX001", "SQLSTATE XX002")
            ]
