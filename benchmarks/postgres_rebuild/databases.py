"""Creates the tenants' databases, each with its own owner."""

import argparse
import random
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import psycopg

from benchmarks.postgres import tenants
from benchmarks.postgres.tenants import TEMPLATE, execute_statements
from benchmarks.postgres_rebuild.managed_servers import AGENT_ROLE
from benchmarks.postgres_rebuild.servers import ServerDirectory
from benchmarks.rebuild.tenants import ZIPF_EXPONENT

THREADS_PER_SERVER = 6
MAX_FILLED_SERVER_COUNT = 100
OWNER_PASSWORD = "benchmark"
TRAFFIC_TABLE = "CREATE TABLE public.traffic (id bigint PRIMARY KEY, payload text NOT NULL)"

_TABLES_QUERY = """
SELECT oid::regclass::text FROM pg_class
WHERE relkind = 'r' AND oid >= 16384 AND NOT relispartition AND relname <> 'traffic' ORDER BY 1
"""
_SCHEMA_SUMMARY = """concat_ws(' ', (SELECT count(*) FROM pg_index WHERE indexrelid >= 16384),
    (SELECT count(*) FROM pg_constraint WHERE oid >= 16384 AND contype <> 'n'),
    (SELECT count(*) FROM pg_attribute WHERE attrelid >= 16384 AND NOT attisdropped),
    (SELECT string_agg(DISTINCT relowner::regrole::text, ' ') FROM pg_class WHERE oid >= 16384))"""


class Tenant(NamedTuple):
    name: str
    server: str  # before the rebuild
    load_weight: float

    @property
    def owner(self) -> str:
        return f"{self.name}_owner"


def generate_tenants(options: argparse.Namespace) -> list[Tenant]:
    """The servers start with equal numbers of tenants, whose loads follow Zipf's law on each."""
    generator, all_tenants = random.Random(options.seed), []
    weights = [(rank + 1) ** -ZIPF_EXPONENT for rank in range(options.tenants_per_server)]
    for server in options.loaded_servers:
        for weight in generator.sample(weights, len(weights)):
            all_tenants.append(Tenant(f"tenant_{len(all_tenants)}", server, weight))
    return all_tenants


def read_contents(conninfo: str) -> list[str | None]:
    """Returns a summary of the schema, and a checksum of each table but that of the traffic."""
    with psycopg.connect(conninfo, options="-c jit=off -c TimeZone=UTC") as connection:
        checksums = (
            f"(SELECT md5(string_agg(t::text, '' ORDER BY t::text)) FROM {table} t)"
            for (table,) in connection.execute(_TABLES_QUERY).fetchall()
        )
        ((contents,),) = connection.execute(
            f"SELECT ARRAY[{_SCHEMA_SUMMARY}, {','.join(checksums)}]"
        )
    return contents


def create_databases(
    options: argparse.Namespace, servers: ServerDirectory, all_tenants: list[Tenant]
) -> dict[str, list[str | None]]:
    """Returns each tenant's contents. The servers then have no unwritten data."""

    def fill_server(server: str) -> dict[str, list[str | None]]:
        conninfo = servers.get_conninfo(server)
        servers.disable_fsync(server)
        _create_template(options, servers, server)
        own_tenants = [tenant for tenant in all_tenants if tenant.server == server]
        with ThreadPoolExecutor(THREADS_PER_SERVER) as executor:
            contents = list(
                executor.map(lambda t: _create_database(options, servers, t), own_tenants)
            )
        execute_statements(conninfo, f"DROP DATABASE {TEMPLATE}", f"DROP ROLE {TEMPLATE}")
        servers.make_durable(server)
        return {tenant.name: item for tenant, item in zip(own_tenants, contents, strict=True)}

    with ThreadPoolExecutor(min(options.server_count, MAX_FILLED_SERVER_COUNT)) as executor:
        results = executor.map(fill_server, options.loaded_servers)
        return {name: contents for result in results for name, contents in result.items()}


def _create_template(options: argparse.Namespace, servers: ServerDirectory, server: str) -> None:
    creation = f"CREATE DATABASE {TEMPLATE} TEMPLATE template0"
    execute_statements(servers.get_conninfo(server), f"CREATE ROLE {TEMPLATE}", creation)
    if options.schema_file:
        statements = [
            f"ALTER DATABASE {TEMPLATE} OWNER TO {TEMPLATE}; SET ROLE {TEMPLATE}",
            options.schema_file.read_text(),
            f"RESET ROLE; ALTER DATABASE {TEMPLATE} OWNER TO postgres",
        ]
    else:
        statements = tenants.build_schema_statements()
    batches = (
        ";".join(statements[start : start + 100]) for start in range(0, len(statements), 100)
    )
    execute_statements(servers.get_conninfo(server, TEMPLATE), *batches)


def _build_variations(options: argparse.Namespace, conninfo: str, tenant: Tenant) -> list[str]:
    with psycopg.connect(conninfo) as connection:
        table_names = [name for (name,) in connection.execute(_TABLES_QUERY)]
    migrated_tables = random.Random(options.seed).sample(table_names, len(tenants.MIGRATED_TABLES))
    return tenants.build_variation_statements(f"{options.seed} {tenant.name}", migrated_tables)


def _create_database(
    options: argparse.Namespace, servers: ServerDirectory, tenant: Tenant
) -> list[str | None]:
    execute_statements(
        servers.get_conninfo(tenant.server),
        f"CREATE ROLE {tenant.owner} LOGIN PASSWORD '{OWNER_PASSWORD}'",
        f"CREATE DATABASE {tenant.name} TEMPLATE {TEMPLATE} OWNER {tenant.owner} "
        "STRATEGY FILE_COPY",
        *[f"GRANT {tenant.owner} TO {AGENT_ROLE} WITH ADMIN TRUE, INHERIT FALSE, SET FALSE"]
        * options.restricted_role,
    )
    conninfo = servers.get_conninfo(tenant.server, tenant.name)
    variations = _build_variations(options, conninfo, tenant) if options.differing_schemas else []
    rows = [] if options.schema_file else tenants.build_row_statements()
    execute_statements(
        conninfo,
        f"REASSIGN OWNED BY {TEMPLATE} TO {tenant.owner}",
        ";".join([f"SET ROLE {tenant.owner}", TRAFFIC_TABLE, *variations, *rows]),
        "VACUUM ANALYZE",
    )
    return read_contents(conninfo)
