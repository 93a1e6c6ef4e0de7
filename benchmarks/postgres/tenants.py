"""The benchmark's databases: about 5,000 files each, with similar schemas and different rows."""

import random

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


def read_contents(url: str) -> tuple[list[object], int]:
    """Returns a checksum of each table's original rows, and the number of probe writes."""
    checksums = ", ".join(
        f"(SELECT md5(string_agg(t::text, '' ORDER BY id)) FROM table_{index} t WHERE owner_id > 0)"
        for index in range(TABLE_COUNT)
    )
    with psycopg.connect(url, options="-c jit=off") as connection:
        ((*contents, probe_count),) = connection.execute(
            f"SELECT ARRAY[{checksums}], (SELECT count(*) FROM pg_index), "
            "(SELECT count(*) FROM table_0 WHERE owner_id = 0)"
        )
    return contents, probe_count
