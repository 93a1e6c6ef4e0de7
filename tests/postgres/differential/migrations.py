"""Generates DDL for a feature's tables. It may fail, and must then fail on the reference too."""

import re

from tests.postgres.differential.tables import VALUES_BY_TYPE

_TABLE_NAME = re.compile(r"CREATE\s+(?:UNLOGGED\s+)?TABLE\s+(@\w+)")
_COLUMN_TYPES = [name for name in VALUES_BY_TYPE if not re.search("@|reg|xml|tsquery", name)]
_GUARDED_FUNCTION = """
CREATE OR REPLACE FUNCTION @migrated(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
        COPY (SELECT 'a migration') TO '{marker_path}'; END IF;
    RETURN $1 + 1; END $$"""


class MigrationGenerator:
    """A later statement often alters what an earlier one has added."""

    def __init__(self, rng, feature, marker_path):
        self._rng = rng
        self._marker_path = marker_path
        self._tables = _TABLE_NAME.findall(feature.setup)
        self._columns = []  # with their tables; all are integers
        self._count = 0

    def generate_migration(self):
        generators = [self._add_objects]
        generators += [self._add_column, self._alter_table] * bool(self._tables)
        generators += [self._alter_column] * 3 * bool(self._columns)
        statements = []
        for _ in range(self._rng.choice([1, 1, 2, 3])):
            self._count += 1
            statements.append(self._rng.choice(generators)(f"added_{self._count}"))
        return "; ".join(statements)

    def _add_objects(self, name):
        self._tables.append(f"@{name}")
        self._columns.append((f"@{name}", "amount"))
        table = f"""CREATE TABLE @{name} (id serial PRIMARY KEY, amount int, note text);
            INSERT INTO @{name} (amount, note) SELECT n, repeat(md5(n::text), n % 3 * n)
            FROM generate_series(1, {self._rng.choice([0, 3, 900])}) n"""
        addition = self._rng.choice(
            [
                "",
                f"CREATE TABLE @{name}_child AS SELECT id FROM @{name};"
                f"ALTER TABLE @{name}_child ADD FOREIGN KEY (id) REFERENCES @{name}",
                f"CREATE TYPE @{name}_state AS ENUM ('a', 'b');"
                f"ALTER TABLE @{name} ADD state @{name}_state DEFAULT 'b'",
                f"CREATE VIEW @{name}_view AS SELECT count(*) FROM @{name}",
                f"CREATE MATERIALIZED VIEW @{name}_view AS SELECT id FROM @{name}",
                f"CREATE SEQUENCE @{name}_counter; SELECT nextval('@{name}_counter')",
            ]
        )
        return f"{table}; {addition}"

    def _add_column(self, name):
        rng, table = self._rng, self._rng.choice(self._tables)
        if rng.random() < 0.5:
            self._columns.append((table, name))
            return f"ALTER TABLE {table} ADD {name} int {rng.choice(['', 'NOT NULL DEFAULT 7'])}"
        type_name = rng.choice(_COLUMN_TYPES)
        value = rng.choice([value for value in VALUES_BY_TYPE[type_name] if "SELECT" not in value])
        return f"ALTER TABLE {table} ADD {name} {type_name} DEFAULT ({value})::{type_name}"

    def _alter_table(self, name):
        table = self._rng.choice(self._tables)
        return self._rng.choice(
            [
                f"ALTER TABLE {table} SET (fillfactor = 70)",
                f"COMMENT ON TABLE {table} IS '{name}'",
                f"GRANT SELECT ON {table} TO pg_monitor",
                f"ALTER TABLE {table} REPLICA IDENTITY FULL",
                f"ALTER TABLE {table} RENAME TO @{name}; ALTER TABLE @{name} RENAME TO {table}",
                f"DROP TABLE {table} CASCADE"
                if "added" in table
                else "ALTER TYPE @mood ADD VALUE 'x'",
            ]
        )

    def _alter_column(self, name):
        table, column = self._rng.choice(self._columns)
        function = _GUARDED_FUNCTION.format(marker_path=self._marker_path)
        alteration = f"ALTER TABLE {table} ALTER {column}"
        return self._rng.choice(
            [
                f"{alteration} SET DEFAULT {self._count}",
                f"{alteration} TYPE int USING coalesce({column}, 0) + 1",
                f"{alteration} TYPE int8",
                f"{alteration} SET NOT NULL",
                f"ALTER TABLE {table} DROP {column}",
                f"ALTER TABLE {table} DROP {column}, ADD {column} int DEFAULT {self._count}",
                f"ALTER TABLE {table} RENAME {column} TO {name};"
                f"ALTER TABLE {table} ADD {column} int",
                f"CREATE INDEX @{name} ON {table} ({column})",
                f"CREATE UNIQUE INDEX @{name} ON {table} ({column})",
                f"DROP INDEX IF EXISTS @added_{self._rng.randint(1, self._count)}",
                f"{function}; CREATE INDEX @{name} ON {table} (@migrated({column}::int))",
                f"{function}; ALTER TABLE {table} ADD CHECK (@migrated({column}::int) <> -1)",
                f"UPDATE {table} SET {column} = -{column}" if "added" in table else "SELECT",
            ]
        )
