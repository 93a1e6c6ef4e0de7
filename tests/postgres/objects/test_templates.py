"""A database that starts as a copy of another tenant's schema keeps nothing of that tenant."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)

SEPARATE_ROLES = parse_case("""
-- server setup
CREATE ROLE :tenant_owner;
CREATE ROLE ":tenant_A=r/""b";
CREATE ROLE :tenant_reader;

-- superuser setup
GRANT CREATE ON DATABASE :database TO :tenant_owner;
ALTER SCHEMA public OWNER TO :tenant_owner;
CREATE FOREIGN DATA WRAPPER inert;
CREATE SERVER warehouse FOREIGN DATA WRAPPER inert;
CREATE USER MAPPING FOR :tenant_reader SERVER warehouse;
GRANT EXECUTE ON FUNCTION pg_ls_waldir TO :tenant_reader;
SET ROLE :tenant_owner;
CREATE EXTENSION citext;
CREATE TYPE span AS RANGE (subtype = float8);
CREATE FUNCTION get_one() RETURNS int SECURITY DEFINER RETURN 1;
CREATE TABLE plan (id serial PRIMARY KEY, name citext);
INSERT INTO plan (name) VALUES (':tenant');
ALTER TABLE plan ENABLE ROW LEVEL SECURITY;
CREATE POLICY visible ON plan TO :tenant_reader USING (id > 0);
GRANT SELECT, UPDATE ON plan TO ":tenant_A=r/""b" WITH GRANT OPTION;
GRANT SELECT (name) ON plan TO :tenant_reader, tenant_owner;
REVOKE ALL ON plan_id_seq FROM :tenant_owner;
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO :tenant_reader;
SET ROLE ":tenant_A=r/""b";
GRANT UPDATE ON plan TO :tenant_reader;

-- check
SELECT name::text FROM plan;
""")


def move_together(servers, pairs, strategy):
    """Returns each tenant's OID for a table on the target. Copies of one template share it."""
    oids = []
    for pair, operation_id in [(pair, pair.start_move(strategy)) for pair in pairs]:
        move = pair.finish_move(operation_id)
        assert move["phase"] == "succeeded", move["error"]
        with open_connection(servers.get_conninfo(TARGET, pair.tenant)) as connection:
            oids += connection.execute("SELECT 'plan'::regclass::oid").fetchone()
    return oids


def wait_for_template_expiry(servers):
    """While an earlier test's template is being dropped, its schema gets no new one."""
    query = "SELECT FROM pg_database WHERE starts_with(datname, 'tenantshift_template_')"
    with open_connection(servers.get_conninfo(TARGET)) as target:
        wait_until(lambda: not target.execute(query).rowcount, "the templates expire", 240)


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_tenants_with_their_own_roles_share_a_template(servers, versions, strategy):
    pairs = [DatabasePair(servers, SEPARATE_ROLES) for _ in range(3)]
    wait_for_template_expiry(servers)
    assert len(set(move_together(servers, pairs, strategy))) < len(pairs)
    for pair in pairs:
        pair.assert_equal_on_source_version(versions)


def test_spare_copy_keeps_nothing_of_its_template_tenant_and_is_dropped_when_idle(
    servers, versions
):
    pairs = [DatabasePair(servers, SEPARATE_ROLES) for _ in range(4)]
    wait_for_template_expiry(servers)
    query = "SELECT oid FROM pg_database WHERE datname LIKE %s"
    with open_connection(servers.get_conninfo(TARGET)) as connection:

        def list_oids(pattern):
            return connection.execute(query, [pattern]).fetchall()

        move_together(servers, pairs[:2], "stream")
        move_together(servers, pairs[2:3], "stream")
        wait_until(lambda: list_oids("tenantshift%spare%"), "there is a spare copy")
        move_together(servers, pairs[3:], "stream")
        wait_until(lambda: not list_oids("tenantshift%"), "the templates are dropped")
    for pair in pairs:
        pair.assert_equal_on_source_version(versions)


@pytest.mark.parametrize(
    "setup",
    [
        "CREATE TABLE plan (seats int DEFAULT {}); INSERT INTO plan DEFAULT VALUES",
        # The last tenant's rows violate the template's index.
        "CREATE TABLE plan (seats int); CREATE UNIQUE INDEX ON plan (seats) WHERE seats <> {0};"
        "INSERT INTO plan VALUES ({0}), ({0})",
        "CREATE TABLE plan (seats int); CREATE POLICY visible ON plan USING (seats = {})",
    ],
)
def test_schemas_that_differ_inside_an_expression_share_no_template(servers, versions, setup):
    cases = [parse_case(f"-- setup\n{setup.format(value)}") for value in (1, 1, 2)]
    pairs = [DatabasePair(servers, case) for case in cases]
    move_together(servers, pairs[:2], "dump")
    move_together(servers, pairs[2:], "dump")
    for pair in pairs:
        pair.assert_equal_on_source_version(versions)


def test_tenant_keeps_its_schema_if_its_predicted_template_is_replaced(servers, versions):
    """The inventory ignores casts, so only the fingerprints of these schemas differ."""
    setup = "".join(f"CREATE TABLE filler_{n} ();" for n in range(10))
    setup += "CREATE TABLE plan (); CREATE VIEW price AS SELECT (1.25::numeric(5, {}) + 0) AS total"
    first, second, third, delayed, similar = (
        DatabasePair(servers, parse_case(f"-- setup\n{setup.format(scale)}"))
        for scale in (0, 0, 0, 2, 2)
    )
    with open_connection(servers.get_conninfo(SOURCE, delayed.tenant)) as batch:
        move_together(servers, [first, second], "dump")
        with batch.transaction():
            batch.execute("LOCK filler_0")  # pg_dump waits for this transaction.
            operation_id = delayed.start_move("dump")
            wait_for_template_expiry(servers)
            move_together(servers, [third], "dump")
            move_together(servers, [similar], "dump")
    move = delayed.finish_move(operation_id)
    if move["phase"] != "succeeded":  # On a slow machine, the lock outlasts the move's timeout.
        assert "progress" in move["error"]
        delayed.assert_move_succeeds("dump")
    delayed.assert_equal_on_source_version(versions)


def test_roles_can_trade_places_between_tenants(servers, versions):
    for server in (SOURCE, REFERENCE):
        with open_connection(servers.get_conninfo(server)) as connection:
            connection.execute("CREATE ROLE north; CREATE ROLE south")
    setup = """-- superuser setup
        CREATE TABLE plan (); ALTER TABLE plan OWNER TO {0}; GRANT SELECT ON plan TO {1};
        ALTER DEFAULT PRIVILEGES FOR ROLE {0}, {1} GRANT SELECT ON TABLES TO PUBLIC"""
    orders = [("north", "south"), ("north", "south"), ("south", "north")]
    pairs = [DatabasePair(servers, parse_case(setup.format(*order))) for order in orders]
    move_together(servers, pairs[:2], "dump")
    move_together(servers, pairs[2:], "dump")
    for pair in pairs:
        pair.assert_equal_on_source_version(versions)


SIMILAR_SCHEMA = """
-- server setup
CREATE ROLE :tenant_owner;

-- superuser setup
GRANT CREATE ON DATABASE :database TO :tenant_owner;
ALTER SCHEMA public OWNER TO :tenant_owner;
SET ROLE :tenant_owner;
CREATE EXTENSION citext;
DO $$ BEGIN FOR n IN 1..40 LOOP
    EXECUTE format('CREATE TABLE filler_%s (id serial PRIMARY KEY)', n);
END LOOP; END $$;
CREATE TABLE plan (id int PRIMARY KEY);
CREATE FUNCTION get_one() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
    ASSERT NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user); RETURN 1; END $$;
CREATE TYPE mood AS ENUM ('sad');
CREATE TABLE account (id serial PRIMARY KEY, email citext, code int, mood mood);
CREATE UNIQUE INDEX account_email ON account (email);
COMMENT ON INDEX account_email IS 'for logins';
CREATE TABLE task (id int GENERATED ALWAYS AS IDENTITY, account_id int REFERENCES account);
CREATE VIEW ann AS SELECT id FROM account WHERE email IS NOT DISTINCT FROM 'ann';
CREATE FUNCTION count_ann(minimum int DEFAULT 0) RETURNS int8 RETURN (SELECT count(*) FROM ann);
CREATE TABLE event (day int PRIMARY KEY) PARTITION BY LIST (day);
CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1);
INSERT INTO account (email) VALUES ('ANN');
GRANT SELECT ON ALL TABLES IN SCHEMA public TO tenant_owner;
{}

-- check
SELECT count_ann();
"""
SCHEMA_VARIATIONS = [
    "CREATE TABLE plugin (id serial PRIMARY KEY, account_id int REFERENCES account)",
    "CREATE TABLE plugin (id int, total int GENERATED ALWAYS AS (id + get_one()) STORED)",
    "ALTER TABLE account ADD note text",
    "ALTER TYPE mood ADD VALUE 'fine'",
    "DROP TABLE task; REVOKE ALL ON account FROM tenant_owner",
    "DROP INDEX account_email; ALTER TABLE account ADD UNIQUE (code)",
    "CREATE OR REPLACE FUNCTION count_ann(minimum int DEFAULT 0) RETURNS int8 RETURN 7",
    "DROP TABLE event_1; CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2)",
]


def create_similar_pairs(servers, variations):
    return [DatabasePair(servers, parse_case(SIMILAR_SCHEMA.format(text))) for text in variations]


def test_similar_schemas_start_from_one_template(servers, versions):
    pairs = create_similar_pairs(servers, ["", "", *SCHEMA_VARIATIONS])
    template_oids = move_together(servers, pairs[:2], "dump")
    assert set(move_together(servers, pairs[2:], "stream")) <= set(template_oids)
    for pair in pairs[2:]:
        pair.assert_equal_on_source_version(versions)


def test_schema_is_restored_whole_if_its_patch_would_be_wrong(servers, versions):
    """The text hides that a view depends on the changed function, and no patch drops a comment."""
    operator = (
        "CREATE FUNCTION negate(int) RETURNS int RETURN {};"
        "CREATE OPERATOR ## (RIGHTARG = int, FUNCTION = negate); CREATE VIEW one AS SELECT ## -1;"
    )
    shared = operator.format("-$1") + "COMMENT ON SCHEMA public IS 'shared'"
    pairs = create_similar_pairs(
        servers, [shared, shared, shared.replace("-$1", "0 - $1"), operator.format("-$1")]
    )
    template_oids = move_together(servers, pairs[:2], "dump")
    assert not set(move_together(servers, pairs[2:], "dump")) & set(template_oids)
    for pair in pairs[2:]:
        pair.assert_equal_on_source_version(versions)
