"""The benchmark's databases: about 5,000 files each, with similar schemas and different rows."""

import argparse
import random
from pathlib import Path

import psycopg

TABLE_COUNT = 600
FILLED_TABLE_INTERVAL = 5
LARGEST_ROW_COUNT = 20_000
PLUGIN_COUNT = 40
MAX_EXTRA_TABLE_COUNT = 10
MIGRATED_TABLES = ["table_1", "table_12", "table_301"]
TEMPLATE = "benchmark_schema"
"""A database, and the role that owns its objects."""
SHARED_OWNER = "tenant_owner"
PROBE_WRITE = "INSERT INTO table_0 (name, owner_id) VALUES ('probe', 0)"


def execute_statements(url: str, *statements: str) -> None:
    with psycopg.connect(url, autocommit=True, options="-c synchronous_commit=off") as connection:
        for statement in statements:
            connection.execute(statement)


def build_schema_statements() -> list[str]:
    """600 tables with TOAST and a sequence each, 2,100 indexes and 450 foreign keys."""
    statements = [f"GRANT CREATE ON SCHEMA public TO {TEMPLATE}", f"SET ROLE {TEMPLATE}"]
    for index in range(TABLE_COUNT):
        reference = f"REFERENCES table_{index - 1}" if index % 4 else ""
        statements.append(
            f"CREATE TABLE table_{index} (id bigserial PRIMARY KEY, parent_id bigint {reference}, "
            "owner_id int NOT NULL, name text NOT NULL, attributes jsonb, "
            "created_at timestamptz NOT NULL DEFAULT now())"
        )
        columns = ("parent_id", "owner_id, created_at", "name")[: 2 + index % 2]
        statements += [f"CREATE INDEX ON table_{index} ({column})" for column in columns]
    return [*statements, "RESET ROLE", f"REVOKE CREATE ON SCHEMA public FROM {TEMPLATE}"]


def build_variation_statements(seed: str, table_names: list[str]) -> list[str]:
    """Adds up to 10 tables of plugins, and to two schemas in three the latest migration."""
    generator = random.Random(seed)
    statements = []
    for index in generator.sample(range(PLUGIN_COUNT), generator.randint(0, MAX_EXTRA_TABLE_COUNT)):
        statements += [
            f"CREATE TABLE plugin_{index} (id bigserial PRIMARY KEY, name text, settings jsonb)",
            f"CREATE INDEX ON plugin_{index} (name)",
        ]
    if generator.random() < 2 / 3:
        statements.append("CREATE TABLE archive_reason (id serial PRIMARY KEY, name text UNIQUE)")
        for table in table_names:
            statements += [
                f"ALTER TABLE {table} ADD archive_reason_id int REFERENCES archive_reason",
                f"CREATE INDEX ON {table} (archive_reason_id)",
            ]
    return statements


def build_row_statements() -> list[str]:
    """Every fifth table has rows. Their counts follow Zipf's law."""
    return [
        f"INSERT INTO table_{index} (owner_id, name, attributes, created_at) "
        "SELECT 1 + random() * 1000, md5(random()::text), "
        "jsonb_build_object('token', md5(random()::text), 'weight', random()), "
        f"now() - random() * interval '1 year' FROM generate_series(1, {LARGEST_ROW_COUNT // rank})"
        for rank, index in enumerate(range(0, TABLE_COUNT, FILLED_TABLE_INTERVAL), start=1)
    ]


def add_schema_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--schema-file", type=Path, help="an application's SQL, instead of the 600 tables"
    )


class Schema:
    """The generated tables and rows, or those of `path` and an empty table for the probe."""

    def __init__(self, path: Path | None) -> None:
        self._path = path

    def build_statements(self) -> list[str]:
        if not self._path:
            return build_schema_statements()
        return [
            f"ALTER DATABASE {TEMPLATE} OWNER TO {TEMPLATE}; SET ROLE {TEMPLATE}",
            "CREATE TABLE table_0 (id bigserial PRIMARY KEY, owner_id int, name text)",
            self._path.read_text(),
            f"RESET ROLE; ALTER DATABASE {TEMPLATE} OWNER TO postgres",
        ]

    def build_rows(self) -> list[str]:
        return [] if self._path else build_row_statements()

    def list_migrated_tables(self, url: str) -> list[str]:
        return _list_tables(url)[: len(MIGRATED_TABLES)] if self._path else MIGRATED_TABLES

    def read_contents(self, url: str) -> tuple[list[object], int]:
        """Returns a checksum of each table's original rows, and the number of probe writes."""
        sources = ["(SELECT * FROM table_0 WHERE owner_id > 0)", *_list_tables(url)]
        checksums = ", ".join(
            f"(SELECT md5(string_agg(t::text, '' ORDER BY t::text)) FROM {source} t)"
            for source in sources
        )
        with psycopg.connect(url, options="-c jit=off") as connection:
            ((*contents, probe_count),) = connection.execute(
                f"SELECT ARRAY[{checksums}], (SELECT count(*) FROM pg_index), "
                "(SELECT count(*) FROM table_0 WHERE owner_id = 0)"
            )
        return contents, probe_count


def _list_tables(url: str) -> list[str]:
    """Returns all but the probe's."""
    query = """SELECT oid::regclass::text FROM pg_class
        WHERE relkind = 'r' AND oid >= 16384 AND relname <> 'table_0' ORDER BY 1"""
    with psycopg.connect(url) as connection:
        return [name for (name,) in connection.execute(query)]
