"""Generates objects that differ between the tenants of one template, and migrations of them."""

import itertools

from tests.postgres.differential.feature import Feature
from tests.postgres.differential.features import build_writer

_DESCRIBE_CONFLICT = """
CREATE FUNCTION @try(statement text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE name text; BEGIN EXECUTE statement; RETURN 'done'; EXCEPTION WHEN OTHERS THEN
GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; RETURN name; END$$;"""


def generate_literals(context):
    """Only `tenant_rng` differs between the tenants of a family."""
    currency, limit, scale = (
        context.tenant_rng.choice(values)
        for values in (["EUR", "EUR", "USD"], [1000, 1000, 9000], [2, 2, 0])
    )
    column = context.tenant_rng.choice(["", "", ", note text"])
    # An array constant prevents a patch that drops something.
    names = context.rng.choice(["'{@invoice,@zone}'::regclass[]", *3 * ["'@zone'::regclass"]])
    return Feature(
        f"""
        CREATE TABLE @invoice (id int PRIMARY KEY, currency varchar(3) DEFAULT '{currency}'
            CHECK (currency IN ('EUR', 'USD')), amount int CHECK (amount < {limit}) {column});
        CREATE TABLE @zone (id int);
        CREATE VIEW @total AS SELECT (sum(amount) * 1.19)::numeric(12, {scale}) + 0 AS total
            FROM @invoice;
        CREATE VIEW @audited AS SELECT {names}::text AS names;
        CREATE INDEX ON @invoice (id) WHERE currency = '{currency}';
        INSERT INTO @invoice (id, amount) SELECT n, n FROM generate_series(1, 20) n""",
        [
            "INSERT INTO @invoice (id, amount) VALUES (0, 5000) RETURNING *",
            f"SELECT id FROM @invoice WHERE id > 0 AND currency = '{currency}'",
        ],
        build_writer("INSERT INTO @invoice (id, amount) VALUES ({new}, {old})"),
    )


def generate_inexact_dump(context):
    return Feature(
        f"""{_DESCRIBE_CONFLICT}
        CREATE DOMAIN @base AS int DEFAULT 7; CREATE DOMAIN @derived AS @base;
        ALTER DOMAIN @derived DROP DEFAULT;
        CREATE TABLE @event (id int, body text, title varchar(9) DEFAULT NULL, level @derived);
        CREATE TABLE @old_event () INHERITS (@event);
        ALTER TABLE ONLY @event ALTER body SET COMPRESSION lz4;
        ALTER TABLE @event ALTER title TYPE varchar;
        CREATE TABLE @member (email text, login text);
        CREATE UNIQUE INDEX @second ON @member (email) WHERE login <> 'gelöscht';
        CREATE UNIQUE INDEX @first ON @member (login); INSERT INTO @member VALUES ('a', 'a')""",
        [
            "SELECT @try($$INSERT INTO @member VALUES ('a', 'a')$$)",
            "INSERT INTO @old_event DEFAULT VALUES RETURNING *",
        ],
        build_writer("INSERT INTO @old_event VALUES ({new}, 'a')"),
    )


def generate_typed_values(context):
    method = context.rng.choice(["hash", "btree", "brin", "spgist"])
    key = context.rng.choice(["PRIMARY KEY", ""])
    return Feature(
        f"""
        CREATE TABLE @subject (id int);
        CREATE TABLE @log (id int {key}, payload jsonb, kind regtype, path jsonpath, span seg,
            ratio float8);
        CREATE INDEX ON @log USING {method} ((payload ->> 'id'));
        INSERT INTO @log SELECT n, jsonb_build_object('id', n % 50), '@subject', '$.a[1]', '1 .. 2'
        FROM generate_series(1, 2000) n;
        ANALYZE @log""",
        ["SELECT id FROM @log WHERE payload ->> 'id' = '7'"],
        build_writer(
            "INSERT INTO @log (id, kind) VALUES ({new}, '@log')",
            "INSERT INTO @log (id, ratio) VALUES ({new}, 'inf'::float8 - 'inf')",
        ),
        extensions=("seg",),
    )


def generate_indirect_reads(context):
    """The source reads these tables through views. One transaction may change their schema."""
    change = context.rng.choice(
        [
            None,
            None,
            "ALTER TABLE @first ALTER id TYPE bigint USING id::bigint; ANALYZE @first",
            "ALTER TABLE @first RENAME TO @old; ALTER TABLE @second RENAME TO @first;"
            "ALTER TABLE @old RENAME TO @second",
            "ALTER TABLE @second DROP note; DROP TABLE @unused",
            "ALTER TABLE @second ADD extra int; SELECT pg_sleep(1.2); TRUNCATE @first",
            "TRUNCATE @second",
        ]
    )
    tables = "".join(
        f"""CREATE TABLE @{name} (id text PRIMARY KEY, amount int, note text);
        INSERT INTO @{name} SELECT n, 0 FROM generate_series(1, 2000) n; ANALYZE @{name};
        ALTER TABLE @{name} ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY all_rows ON @{name} USING (true);"""
        for name in ("first", "second", "unused")
    )
    write = build_writer(
        "UPDATE @first SET amount = {new} WHERE id = '{old}'",
        "INSERT INTO @second VALUES ('{new}')",
        "INSERT INTO @administered VALUES ({new}, 'É')",
    )
    change_index, indexes = context.tenant_rng.randrange(80), itertools.count()
    return Feature(
        tables,
        ["SELECT id FROM @administered WHERE @fold(name) = 'a'"],
        lambda rng: change if next(indexes) == change_index and change else write(rng),
        superuser_setup="""
        CREATE FUNCTION @fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
        REVOKE ALL ON FUNCTION @fold FROM PUBLIC; GRANT ALL ON FUNCTION @fold TO :tenant_owner;
        CREATE TABLE @administered (id int PRIMARY KEY, name text);
        CREATE INDEX ON @administered (@fold(name)); GRANT ALL ON @administered TO :tenant_owner;
        INSERT INTO @administered SELECT n, 'A' FROM generate_series(1, 2000) n""",
    )


FAMILY_GENERATORS = (generate_inexact_dump, generate_typed_values, generate_indirect_reads)
