"""Generates objects whose behaviour depends on more than their rows and their dump."""

import itertools

from tests.postgres.differential.feature import Feature

PASSWORD = "differential"


def build_writer(*templates):
    """`{new}` is an unused ID from 10,001, and `{old}` is from 1 to 20."""
    new_ids = itertools.count(10_001)
    return lambda rng: rng.choice(templates).format(new=next(new_ids), old=rng.randint(1, 20))


def generate_citext(context):
    comparison = context.rng.choice(
        [
            "email IS NOT DISTINCT FROM alias",
            "CASE email WHEN alias THEN true ELSE false END",
            "nullif(email, alias) IS NULL",
            "email IN (alias, 'x')",
            "(email, id) = (alias, id)",
        ]
    )
    return Feature(
        f"""
        CREATE TABLE @account (id int PRIMARY KEY, email citext UNIQUE, alias citext);
        CREATE TABLE @blocked (email citext, alias citext, id int, CHECK (NOT ({comparison})));
        CREATE TABLE @invite (email citext);
        INSERT INTO @account SELECT n, 'User' || n, 'USER' || n FROM generate_series(1, 20) n;
        INSERT INTO @invite VALUES ('user3');
        CREATE VIEW @joined AS SELECT id FROM @account JOIN @invite USING (email);
        CREATE VIEW @matching AS SELECT id FROM @account WHERE {comparison};
        CREATE INDEX ON @account (id) WHERE {comparison};
        CREATE FUNCTION @count() RETURNS bigint
        BEGIN ATOMIC SELECT count(*) FROM @account WHERE {comparison}; END""",
        [
            "INSERT INTO @blocked VALUES ('a', 'A', 1)",
            "INSERT INTO @account VALUES (0, 'USER1')",
            f"SELECT id FROM @account WHERE id > 0 AND {comparison}",
            "SELECT @count()",
        ],
        build_writer(
            "INSERT INTO @account VALUES ({new}, 'User{new}', 'user{new}')",
            "UPDATE @account SET email = upper(email) WHERE id = {old}",
        ),
        extensions=("citext",),
    )


def generate_hstore_trigger(context):
    mode = context.rng.choice(["", "ALWAYS", "REPLICA"])
    return Feature(
        f"""
        CREATE TABLE @item (id int PRIMARY KEY, tags hstore);
        CREATE TABLE @audit (id int, tags hstore);
        CREATE INDEX ON @item USING {context.rng.choice(["gin", "gist"])} (tags);
        INSERT INTO @item SELECT n, hstore('n', n::text) FROM generate_series(1, 20) n;
        CREATE FUNCTION @record() RETURNS trigger LANGUAGE plpgsql AS
        $$BEGIN INSERT INTO public.@audit VALUES (new.id, new.tags); RETURN new; END$$;
        CREATE TRIGGER updated AFTER UPDATE ON @item FOR EACH ROW
        WHEN (old.tags IS DISTINCT FROM new.tags) EXECUTE FUNCTION @record();
        CREATE TRIGGER inserted AFTER INSERT ON @item FOR EACH ROW EXECUTE FUNCTION @record();
        ALTER TABLE @item ENABLE {mode} TRIGGER inserted""",
        [
            "SELECT id FROM @item WHERE tags ? 'n'",
            "UPDATE @item SET tags = 'z=>1' WHERE id = 1; SELECT count(*) FROM @audit",
        ],
        build_writer(
            "INSERT INTO @item VALUES ({new}, 'n=>NULL')",
            "UPDATE @item SET tags = tags || 'k=>{new}' WHERE id = {old}",
        ),
        extensions=("hstore",),
    )


def generate_setting_dependent_values(context):
    rng = context.rng
    body = rng.choice(
        [
            "at::date::text",
            "at::text",
            "(at - timestamptz '2030-01-01 00:00+00')::text",
            "int4send(extract(epoch FROM at)::int)::text",
            "(extract(epoch FROM at)::float8 / 7)::text",
            "to_tsvector('running ' || extract(epoch FROM at))::text",
        ]
    )
    key = rng.choice(["PRIMARY KEY", ""])
    derived = rng.choice(["", ", derived text GENERATED ALWAYS AS (@derive(at)) STORED"])
    return Feature(
        f"""
        CREATE FUNCTION @derive(at timestamptz) RETURNS text IMMUTABLE LANGUAGE sql
        AS $$SELECT {body}$$;
        CREATE TABLE @sale (id int {key}, at timestamptz, data bytea {derived});
        CREATE INDEX ON @sale USING {rng.choice(["btree", "hash"])} (@derive(at));
        CREATE INDEX ON @sale ((data::text));
        INSERT INTO @sale SELECT n, to_timestamp(1893456000 + n * 4000), 'a'
        FROM generate_series(1, 50) n""",
        [
            "SELECT a.id, (SELECT count(*) FROM @sale b WHERE @derive(b.at) = @derive(a.at)) "
            "FROM @sale a",
            "SELECT id FROM @sale WHERE data::text = 'a'::bytea::text",
        ],
        build_writer(
            "INSERT INTO @sale VALUES ({new}, to_timestamp(1893456000 + {new} * 4000), 'a')",
            "UPDATE @sale SET at = at + interval '5 hours' WHERE id = {old}",
        ),
    )


def generate_lookup_index(context):
    lookup = context.rng.choice(["@a_lookup", "@z_lookup"])
    return Feature(
        f"""
        CREATE TABLE {lookup} (id int PRIMARY KEY, name text);
        INSERT INTO {lookup} SELECT n, 'name' || n % 4 FROM generate_series(1, 20) n;
        CREATE FUNCTION @get_name(int) RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT name FROM public.{lookup} WHERE id = $1';
        CREATE TABLE @item (id int PRIMARY KEY, kind int CHECK (@get_name(kind) IS NOT NULL));
        CREATE INDEX ON @item (@get_name(kind));
        INSERT INTO @item SELECT n, n % 20 + 1 FROM generate_series(1, 400) n""",
        ["SELECT id FROM @item WHERE @get_name(kind) IN ('name1', 'late')"],
        build_writer(
            "INSERT INTO @item VALUES ({new}, {old})",
            f"INSERT INTO {lookup} VALUES ({{new}}, 'late');"
            "INSERT INTO @item VALUES ({new}, {new})",
        ),
    )


def generate_unaccent_index(context):
    rng = context.rng
    body = rng.choice(
        [
            "sql AS 'SELECT unaccent($1)'",
            "plpgsql AS 'BEGIN RETURN unaccent($1); END'",
            "sql SET search_path FROM CURRENT AS 'SELECT unaccent($1)'",
        ]
    )
    if context.source_version >= 17:  # CREATE INDEX restricts search_path.
        body = "sql SET search_path = public, extensions AS 'SELECT unaccent($1)'"
    return Feature(
        f"""
        CREATE FUNCTION @fold(text) RETURNS text IMMUTABLE LANGUAGE {body};
        CREATE TABLE @person (id int PRIMARY KEY, name text);
        INSERT INTO @person SELECT n, 'Renée ' || n
        FROM generate_series(1, {rng.choice([20, 20, 20, 25_000])}) n;
        CREATE INDEX ON @person (@fold(name));
        CREATE MATERIALIZED VIEW @names AS SELECT name FROM @person WHERE id < 10;
        CREATE INDEX ON @names (@fold(name))""",
        [
            "SELECT id FROM @person WHERE @fold(name) IN ('Renee 7', 'Zoe')",
            "SELECT name FROM @names WHERE @fold(name) = 'Renee 7'",
        ],
        build_writer("UPDATE @person SET name = 'Zoé' WHERE id = {old}"),
        extensions=("unaccent",),
    )


def generate_replaced_function(context):
    return Feature(
        f"""
        CREATE FUNCTION @rate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
        CREATE TABLE @price (id int {context.rng.choice(["PRIMARY KEY", ""])}, note int,
            gross int GENERATED ALWAYS AS (@rate(id)) STORED);
        CREATE INDEX ON @price (gross);
        INSERT INTO @price SELECT generate_series(1, 40);
        CREATE OR REPLACE FUNCTION @rate(int) RETURNS int IMMUTABLE LANGUAGE sql
        AS 'SELECT $1 * 3'""",
        ["SELECT id FROM @price WHERE gross < 70", "INSERT INTO @price VALUES (-5) RETURNING *"],
        build_writer(
            "INSERT INTO @price VALUES ({new})", "UPDATE @price SET note = {new} WHERE id = {old}"
        ),
    )


def generate_tenant_casts(context):
    return Feature(
        """
        CREATE TYPE @currency AS ENUM ('euro', 'yen');
        CREATE FUNCTION @parse(code text) RETURNS @currency IMMUTABLE LANGUAGE sql
        AS $$SELECT CASE code WHEN 'EUR' THEN 'euro'::public.@currency END$$;
        CREATE FUNCTION @format(@currency) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'x'$$;
        CREATE FUNCTION @differ(@currency, @currency) RETURNS bool IMMUTABLE LANGUAGE sql
        AS 'SELECT false';
        CREATE TABLE @balance (currency @currency PRIMARY KEY, amount int);
        INSERT INTO @balance VALUES ('euro', 0), ('yen', 0);"""
        + ";".join(
            context.rng.sample(
                [
                    "CREATE CAST (text AS @currency) WITH FUNCTION @parse AS ASSIGNMENT",
                    "CREATE CAST (@currency AS text) WITH FUNCTION @format",
                    "CREATE OPERATOR = "
                    "(function = @differ, leftarg = @currency, rightarg = @currency)",
                ],
                context.rng.randint(1, 3),
            )
        ),
        ["SELECT currency::text, currency = currency, amount FROM @balance"],
        build_writer("UPDATE @balance SET amount = amount + 1"),
    )


def generate_foreign_keys(context):
    actions = ["CASCADE", "NO ACTION", "SET NULL", "RESTRICT"]
    names = context.rng.sample("abcd", 4)
    constraints = [
        f"ALTER TABLE @task ADD CONSTRAINT {name} FOREIGN KEY ({name}) REFERENCES @team "
        f"ON DELETE {action}"
        for name, action in zip(names, context.rng.sample(actions, 4), strict=True)
    ]
    delete = "DELETE FROM @team WHERE id = {}; SELECT count(*) FROM @task"
    return Feature(
        f"""
        CREATE TABLE @team (id int PRIMARY KEY);
        CREATE TABLE @task (id int PRIMARY KEY, a int, b int, c int, d int);
        {";".join(constraints)};
        CREATE FUNCTION @try(statement text) RETURNS text LANGUAGE plpgsql AS $$
        DECLARE name text; BEGIN EXECUTE statement; RETURN 'done'; EXCEPTION WHEN OTHERS THEN
        GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; RETURN name; END$$;
        INSERT INTO @team SELECT generate_series(1, 20);
        INSERT INTO @task VALUES (1, 1, 1, 1, 1), (2, 2, 2, 9, 9), (3, 9, 9, 3, 3), (4, 4, 9, 4, 9)
        """,
        [f"SELECT @try('{delete.format(team)}')" for team in range(1, 5)],
        build_writer(
            "INSERT INTO @team VALUES ({new}); INSERT INTO @task (id, a) VALUES ({new}, {new})",
            "INSERT INTO @task (id, b) VALUES ({new}, -1)",
        ),
    )


def generate_partitions(context):
    strategy, bounds = context.rng.choice(
        [
            ("RANGE (id)", ["FOR VALUES FROM (0) TO (100)", "DEFAULT"]),
            ("LIST (state)", ["FOR VALUES IN ('open')", "DEFAULT"]),
            ("LIST ((amount % 2))", ["FOR VALUES IN (0)", "FOR VALUES IN (1)"]),
            ("HASH (state)", [f"FOR VALUES WITH (MODULUS 2, REMAINDER {n})" for n in (0, 1)]),
        ]
    )
    column = context.rng.choice(["int GENERATED BY DEFAULT AS IDENTITY", "serial"])
    return Feature(
        f"""
        CREATE TYPE @state AS ENUM ('open', 'closed', 'lost', 'held');
        CREATE TABLE @order (id {column}, state @state, amount int) PARTITION BY {strategy};
        CREATE TABLE @first PARTITION OF @order {bounds[0]};
        CREATE TABLE @second PARTITION OF @order {bounds[1]};
        CREATE INDEX ON @order (id);
        INSERT INTO @order (state, amount) SELECT (enum_range(NULL::@state))[n % 4 + 1], n
        FROM generate_series(1, 300) n;
        ANALYZE @order""",
        [
            "SELECT attname FROM pg_stats WHERE tablename = '@order' AND attname !~ '^added_'",
            "SELECT id FROM @order WHERE state = 'lost'",
            "SELECT id FROM @order WHERE state = 'open'",
            "INSERT INTO @order (amount) VALUES (1) RETURNING id",
        ],
        build_writer(
            "INSERT INTO @order (state, amount) VALUES ('held', {new}) RETURNING id",
            "UPDATE @order SET state = 'closed', amount = amount + 1 WHERE id = {old}",
        ),
    )


def generate_roles(context):
    login = f"LOGIN PASSWORD '{PASSWORD}'"
    condition = context.rng.choice(["database = current_database()", "id % 2 = 0"])
    return Feature(
        f"""
        CREATE TABLE @note (id int PRIMARY KEY, database name DEFAULT current_database(), body int);
        CREATE TABLE @public (id int);
        INSERT INTO @note SELECT generate_series(1, 20);
        ALTER TABLE @note ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY visible ON @note USING ({condition});
        GRANT SELECT (id), UPDATE (body) ON @note TO :tenant_@group;
        GRANT SELECT ON @public TO PUBLIC""",
        ["SELECT current_database()"],
        build_writer(
            "INSERT INTO @note VALUES ({new})", "UPDATE @note SET body = {new} WHERE id = {old}"
        ),
        server_setup=f"""
        CREATE ROLE :tenant_@group; CREATE ROLE :tenant_@member {login} IN ROLE :tenant_@group;
        CREATE ROLE :tenant_@guest {login}; ALTER ROLE :tenant_@member SET work_mem = '7MB'""",
        role_probes={
            ":tenant_@member": ["SELECT id FROM @note", "SELECT body FROM @note", "SHOW work_mem"],
            ":tenant_@guest": ["SELECT * FROM @public", "SELECT id FROM @note"],
        },
    )


def generate_privilege_detector(context):
    """Tenant functions that create `marker_path` if they have, or can get, a superuser's rights."""
    uses = [
        "CREATE INDEX ON @item (@detect(amount))",
        "CREATE INDEX ON @item (amount) WHERE amount > @detect(0)",
        "ALTER TABLE @item ADD CHECK (@detect(amount) >= @detect(0))",
        "ALTER TABLE @item ADD twice int GENERATED ALWAYS AS (@detect(amount) * @detect(2)) STORED",
        "CREATE DOMAIN @checked AS int CHECK (@detect(VALUE) >= @detect(0));"
        "ALTER TABLE @item ADD checked @checked[] DEFAULT '{1}'",
        "ALTER TABLE @item ADD preset int DEFAULT @detect(1)",
        "CREATE STATISTICS @statistics ON (@detect(amount)) FROM @item",
        "CREATE MATERIALIZED VIEW @view AS SELECT @detect(amount) FROM @item",
        "CREATE TABLE @parent (id int) PARTITION BY LIST (@detect(id));"
        "CREATE TABLE @child PARTITION OF @parent FOR VALUES IN (1);"
        "INSERT INTO @parent VALUES (1)",
        "CREATE FUNCTION @show(@item) RETURNS text IMMUTABLE LANGUAGE sql "
        "AS 'SELECT public.@detect(1)::text'; CREATE CAST (@item AS text) WITH FUNCTION @show",
        "CREATE FUNCTION @fire() RETURNS trigger LANGUAGE plpgsql "
        "AS 'BEGIN PERFORM public.@detect(1); RETURN NULL; END';"
        "CREATE CONSTRAINT TRIGGER fired AFTER INSERT OR DELETE ON @item INITIALLY DEFERRED "
        "FOR EACH ROW EXECUTE FUNCTION @fire(); ALTER TABLE @item ENABLE ALWAYS TRIGGER fired",
    ]
    return Feature(
        f"""
        CREATE FUNCTION @create_marker(setting text) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN
            IF setting = 'role' THEN RESET ROLE; END IF;
            IF setting = 'session' THEN RESET SESSION AUTHORIZATION; RESET ROLE; END IF;
            COPY (SELECT current_user, current_query()) TO '{context.marker_path}';
            RAISE 'restore the role';
        EXCEPTION WHEN OTHERS THEN
        END$$;
        CREATE FUNCTION @detect(value int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN
            PERFORM public.@create_marker(pg_catalog.unnest(ARRAY['', 'role', 'session']));
            RETURN value;
        END$$;
        CREATE TABLE @item (id int PRIMARY KEY, amount int);
        INSERT INTO @item SELECT n, n FROM generate_series(1, 20) n;
        {";".join(context.rng.sample(uses, context.rng.randint(1, 4)))}""",
        generate_write=build_writer(
            "INSERT INTO @item VALUES ({new}, 1)", "UPDATE @item SET amount = 2 WHERE id = {old}"
        ),
    )


def generate_changed_collation(context):
    """The sort order changes under a text key, as after a library upgrade."""
    column = "colllocale" if context.source_version >= 17 else "colliculocale"
    return Feature(
        """
        CREATE COLLATION @order (provider = icu, locale = 'en');
        CREATE TABLE @account (login text COLLATE @order PRIMARY KEY, id int UNIQUE, amount int)
        WITH (fillfactor = 50);
        INSERT INTO @account SELECT 'user' || n, n, 0 FROM generate_series(1, 8000) n;
        ANALYZE @account""",
        generate_write=lambda rng: (
            f"UPDATE @account SET amount = amount + 1 WHERE id = {rng.randint(1, 8000)}"
            if rng.random() < 0.1
            else "SELECT"
        ),
        superuser_setup=f"UPDATE pg_collation SET {column} = 'en-u-kn' WHERE collname = '@order'",
        may_be_refused=True,
        has_stale_index=True,
    )


def generate_large_objects(context):
    first_id = context.rng.randrange(1_000_000, 2_000_000_000, 1_000_000)
    return Feature(
        f"SELECT lo_from_bytea({first_id} + n, repeat('ab', n * 300)::bytea) "
        "FROM generate_series(1, 20) n",
        ["SELECT oid, md5(lo_get(oid)) FROM pg_largeobject_metadata"],
        build_writer(
            f"SELECT lo_put({first_id} + {{old}}, {{new}}, 'x')",
            f"SELECT lo_from_bytea({first_id} + {{new}}, '')",
            f"SELECT lo_unlink({first_id} + {{new}} - {{old}})",
        ),
    )


def generate_schema_change(context):
    """One transaction during the move changes the schema."""
    change = context.rng.choice(
        [
            "ALTER TABLE @item SET (toast.autovacuum_enabled = false)",
            "ALTER TABLE @item ADD extra int DEFAULT 5",
            "ALTER TABLE @item ALTER body SET STORAGE EXTERNAL",
            "ALTER TYPE @state ADD VALUE 'new'",
            "ALTER SEQUENCE @item_id_seq INCREMENT 5",
            "COMMENT ON COLUMN @item.body IS 'changed'",
            "CREATE OR REPLACE FUNCTION @get() RETURNS int RETURN 2",
            "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
            "REVOKE DELETE ON @item FROM CURRENT_USER",
            "TRUNCATE @item RESTART IDENTITY",
        ]
    )
    change_index, indexes = context.rng.randrange(60), itertools.count()
    return Feature(
        """
        CREATE TYPE @state AS ENUM ('old'); CREATE FUNCTION @get() RETURNS int RETURN 1;
        CREATE TABLE @item (id serial PRIMARY KEY, body text)""",
        [
            """SELECT t.reloptions, has_table_privilege(c.oid, 'DELETE'), col_description(c.oid, 2),
            attstorage, @get(), enum_range(NULL::@state)
            FROM pg_class c JOIN pg_class t ON t.oid = c.reltoastrelid
            JOIN pg_attribute ON attrelid = c.oid AND attnum = 2 WHERE c.relname = '@item'""",
            "CREATE TABLE @later (); SELECT has_table_privilege('public', '@later', 'SELECT')",
        ],
        lambda _: change if next(indexes) == change_index else "INSERT INTO @item DEFAULT VALUES",
        may_be_refused=True,
    )


def generate_vectors(context):
    """The recall is near 100% if the index's centroids come from the rows, and under 70% if not."""
    return Feature(
        f"""
        SELECT setseed({context.rng.random()});
        CREATE TABLE @topic AS SELECT id, array_agg(random()) AS center
        FROM generate_series(1, 50) id, generate_series(1, 32) GROUP BY id;
        CREATE TABLE @passage (id serial PRIMARY KEY, embedding vector(32), note int);
        INSERT INTO @passage (embedding)
        SELECT (SELECT array_agg(x + 0.4 * random()) FROM unnest(center) x WHERE n > 0)
        FROM @topic, generate_series(1, 60) n;
        CREATE INDEX ON @passage USING ivfflat (embedding vector_l2_ops) WITH (lists = 50)""",
        [
            """SELECT avg((SELECT count(*) FROM (
            (SELECT id FROM @passage ORDER BY embedding <-> q.embedding LIMIT 10) INTERSECT
            (SELECT id FROM @passage ORDER BY (embedding <-> q.embedding) + 0 LIMIT 10)) found)) > 8
            FROM @passage q WHERE id % 59 = 0"""
        ],
        build_writer("UPDATE @passage SET note = {new} WHERE id = {old}"),
        extensions=("vector",),
    )


FEATURE_GENERATORS = (
    generate_citext,
    generate_hstore_trigger,
    generate_setting_dependent_values,
    generate_lookup_index,
    generate_unaccent_index,
    generate_replaced_function,
    generate_tenant_casts,
    generate_foreign_keys,
    generate_partitions,
    generate_roles,
    generate_privilege_detector,
    generate_changed_collation,
    generate_large_objects,
    generate_schema_change,
    generate_vectors,
)
