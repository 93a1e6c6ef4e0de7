"""Generates a table with random columns, key, storage, indexes and writes."""

import itertools

from tests.postgres.differential.feature import Feature

_TYPE_SETUP = """
CREATE TYPE @mood AS ENUM ('low', 'high'); ALTER TYPE @mood ADD VALUE 'mid' BEFORE 'high';
CREATE TYPE @pair AS (number int, label text);
CREATE DOMAIN @positive AS int CHECK (VALUE > 0);
CREATE TYPE @span AS RANGE (subtype = float8); COMMIT;
"""
_LONG_TEXT = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 400) i)"
VALUES_BY_TYPE = {
    "int": ["0", "-2147483648", "7"],
    "numeric": ["1.10", "1.1", "'NaN'", "'Infinity'", "1e-30"],
    "float8": ["'-0'", "0", "0.1", "'NaN'", "1.0000000000000002", "'5e-324'"],
    "float4": ["1.1", "'-Infinity'", "16777217"],
    "text": ["''", r"E'a\tb\n\\N'", r"'\.'", "'é'", "'NULL'", "' '", _LONG_TEXT],
    "char(5)": ["'a'", "'a  '"],
    "bytea": [r"'\x00ff5c'", "''", f"convert_to({_LONG_TEXT}, 'UTF8')"],
    "timestamptz": ["'2030-01-05 23:30+00'", "'infinity'", "'0044-03-15 12:00+00 BC'"],
    "date": ["'2030-02-01'", "'-infinity'"],
    "timetz": ["'01:02+03'", "'24:00-11'"],
    "interval": ["'1 mon'", "'30 days'", "'-1 day +2 hours'", "'P1Y-2M'"],
    "json": ["""'{"a": 1,  "a": 2}'""", "'null'", "' [1.0]'"],
    "jsonb": ["""'{"a": [1.0, 1.00]}'""", "'null'"],
    "xml": ["""'<?xml version="1.0" encoding="UTF-8"?><a/>'""", "'text <b/>'", "E'\\n<a/>'"],
    "tsquery": ["'a & (b & c)'", "'(a | b) | c'", "'a <-> (b <-> c)'", "'!(!a)'"],
    "tsvector": ["'a:1A b:2'", "''"],
    "int[]": ["'[2:3]={1,NULL}'", "'{}'", "'{{1,2},{3,4}}'"],
    "text[]": ["""'{"NULL",NULL,""}'""", "'{a}'"],
    "point": ["'(0.1,2)'", "'(NaN,1)'"],
    "box": ["'(0,0),(1,4)'", "'(0,0),(2,2)'"],
    "inet": ["'192.0.2.1/24'", "'2001:db8::1'"],
    "varbit": ["B'101'", "B''"],
    "money": ["1.5", "-3"],
    "bool": ["true", "false"],
    '"char"': ["'x'", "''"],
    "int4multirange": ["'{[1,3),[5,7)}'", "'{}'"],
    "regclass": ["'@table'", "'pg_class'"],
    "regtype": ["'@mood'", "'int4'"],
    "@mood": ["'low'", "'mid'", "'high'"],
    "@mood[]": ["'{mid,low}'"],
    "@pair": ["'(1,)'", "'(,)'", """'(2,"")'"""],
    "@pair[]": ["""'{"(1,a)",NULL}'"""],
    "@positive": ["1", "9"],
    "@span": ["'[0.1,2)'", "'empty'"],
}
_TYPES_WITHOUT_ORDER = {"json", "xml", "point", "box", "tsquery", "regclass", "regtype"}
_KEY_EXPRESSIONS = {
    "int": "{0}",
    "text": "'key ' || {0}",
    'text COLLATE "en-x-icu"': "'Key_' || {0}",
    "numeric": "{0} * 0.10",
    "float8": "{0} / 3.0",
    "uuid": "md5(({0})::text)::uuid",
    "timestamptz": "to_timestamp({0} * 3600.5)",
    "bytea": "int4send({0})",
    "interval": "make_interval(days => {0})",
    "int[]": "ARRAY[{0}, NULL]",
    "@pair": "ROW({0}, 'a,b')::@pair",
}
_KEYS = (
    "ALTER TABLE @table ADD PRIMARY KEY (key)",
    "ALTER TABLE @table ADD PRIMARY KEY (key)",
    "ALTER TABLE @table ADD PRIMARY KEY (key) INCLUDE (counter)",
    "ALTER TABLE @table ADD PRIMARY KEY (number, key)",
    "ALTER TABLE @table ADD PRIMARY KEY (key) DEFERRABLE",
    "CREATE UNIQUE INDEX @identity ON @table (key);"
    "ALTER TABLE @table REPLICA IDENTITY USING INDEX @identity",
    "ALTER TABLE @table ADD PRIMARY KEY (key), REPLICA IDENTITY NOTHING",
    "ALTER TABLE @table REPLICA IDENTITY FULL",
    "",
)
_CODE_CONSTRAINTS = (
    "UNIQUE (code)",
    "UNIQUE (code) DEFERRABLE INITIALLY DEFERRED",
    "EXCLUDE USING gist (int4range(code, code, '[]') WITH &&)",
    "CHECK (code <> 0) NOT VALID",
)


def _build_table(rng, key_type, column_types):
    """Return the statements that create the table, its key and its constraints."""
    names = [f'"Column {index}" {name}' for index, name in enumerate(column_types)]
    extras = ["serial_number bigserial", "doubled int GENERATED ALWAYS AS (counter * 2) STORED"]
    columns = ["number int NOT NULL", f"key {key_type} NOT NULL", "obsolete text", "code int"]
    columns += ["counter int NOT NULL DEFAULT 0", *names, *rng.sample(extras, rng.randrange(3))]
    definition = f"TABLE @table ({', '.join(columns)})"
    storage = rng.choice(["", "", "", "UNLOGGED", "hash"])
    if storage == "hash":
        statements = [f"CREATE {definition} PARTITION BY HASH (key)"] + [
            f"CREATE TABLE @part{index} PARTITION OF @table "
            f"FOR VALUES WITH (MODULUS 3, REMAINDER {index})"
            for index in range(3)
        ]
    else:
        statements = [f"CREATE {storage} {definition}"]
        statements.append(f"ALTER TABLE @table ADD {rng.choice(_CODE_CONSTRAINTS)}")
    return [*statements, rng.choice(_KEYS), "ALTER TABLE @table DROP COLUMN obsolete"]


def generate_table(context):
    rng = context.rng
    key_type, key_expression = rng.choice(list(_KEY_EXPRESSIONS.items()))
    available_types = [
        name for name in VALUES_BY_TYPE if name != "xml" or context.encoding == "UTF8"
    ]
    column_types = rng.sample(available_types, rng.randint(1, 6))
    column_names = [f'"Column {index}"' for index in range(len(column_types))]
    row_count = rng.choice([0, 5, 30, 30, 200, 3000])
    next_numbers = itertools.count(row_count + 1)

    def choose_value(rng, index):
        value = rng.choice([*VALUES_BY_TYPE[column_types[index]], "NULL"])
        return f"({value})::{column_types[index]}"

    def build_insert(rng, first, last, code="n"):
        values = ", ".join(choose_value(rng, index) for index in range(len(column_types)))
        return (
            f"INSERT INTO @table (number, key, code, {', '.join(column_names)}) "
            f"SELECT n, {key_expression.format('n')}, {code}, {values} "
            f"FROM generate_series({first}, {last}) n"
        )

    def generate_write(rng):
        new = next(next_numbers)
        old, other = (rng.randint(max(1, new - rng.choice([8, 5000])), new) for _ in range(2))
        index = rng.randrange(len(column_types))
        assignment = f"{column_names[index]} = {choose_value(rng, index)}"
        writes = {
            build_insert(rng, new, new): 30,
            f"UPDATE @table SET counter = counter + 1 WHERE number = {old}": 15,
            f"UPDATE @table SET {assignment} WHERE number = {old}": 15,
            f"UPDATE @table SET counter = counter + 1 WHERE number % 50 = {old % 50}": 2,
            f"UPDATE @table SET key = {key_expression.format(f'(-{new})')} WHERE number = {old}": 8,
            f"DELETE FROM @table WHERE number = {old} RETURNING counter": 8,
            f"DELETE FROM @table WHERE code = 1; {build_insert(rng, new, new, '1')}": 8,
            f"DELETE FROM @table WHERE number = {old}; {build_insert(rng, old, old)}": 4,
            f"UPDATE @table SET code = -{new} WHERE code = {old};"
            f"UPDATE @table SET code = {old} WHERE code = {other};"
            f"UPDATE @table SET code = {other} WHERE code = -{new}": 10,
            f"SAVEPOINT s; DELETE FROM @table; ROLLBACK TO s; {build_insert(rng, new, new)}": 1,
            f"{build_insert(rng, new, new)}; SELECT 1 / 0": 1,
        }
        return rng.choices(list(writes), writes.values())[0]

    statements = _build_table(rng, key_type, column_types)
    statements += [
        build_insert(rng, first, min(first + row_count // 5, row_count))
        for first in range(1, row_count + 1, row_count // 5 + 1)
    ]
    statements.append("ALTER TABLE @table ADD COLUMN late text DEFAULT 'missing value'")
    method = rng.choice(["btree", "hash", "brin"])
    statements.append(f"CREATE INDEX ON @table USING {method} (number)")
    statements.append("CREATE INDEX ON @table ((counter + number)) WHERE counter > 0")
    probes = [
        "SELECT number FROM @table WHERE number = 3",
        "SELECT number FROM @table WHERE counter > 0 AND counter + number > 2",
        f"SELECT number FROM @table WHERE key >= {key_expression.format(2)}",
        build_insert(rng, 2, 2, "1") + " RETURNING *",
        build_insert(rng, 900_000, 900_000) + " RETURNING *",
    ]
    for index, (name, type_name) in enumerate(zip(column_names, column_types, strict=True)):
        if type_name == "xml":
            probes.append(f"SELECT number, {name}::text FROM @table")
        elif type_name == "tsquery":
            probes += [
                f"SELECT number FROM @table WHERE {name} = {value}"
                for value in VALUES_BY_TYPE[type_name]
            ]
        elif type_name not in {*_TYPES_WITHOUT_ORDER, "text", "bytea"}:
            statements.append(f"CREATE INDEX ON @table ({name})")
            probes.append(f"SELECT number FROM @table WHERE {name} >= {choose_value(rng, index)}")
    if rng.random() < 0.5:
        statements.append("ANALYZE @table")
    return Feature(_TYPE_SETUP + ";\n".join(statements), probes, generate_write)
