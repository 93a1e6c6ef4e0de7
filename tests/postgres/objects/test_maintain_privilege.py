"""Moves between versions with and without the privilege MAINTAIN, which version 17 added."""

import pytest

from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)
from tests.postgres.support.connections import fetch_value

OLD_SERVER = REFERENCE
EXTENSION_CASE = """-- superuser setup
ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO tenant_owner;
CREATE EXTENSION pg_buffercache VERSION '1.3'
"""
PARTIAL_GRANTS = """\
CREATE TABLE item (note text DEFAULT 'a; GRANT SELECT,MAINTAIN ON b'); GRANT ALL ON item TO PUBLIC
REVOKE DELETE ON item FROM PUBLIC
CREATE TABLE other (); GRANT MAINTAIN ON other TO PUBLIC
ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT, MAINTAIN ON TABLES TO PUBLIC"""


@pytest.fixture(scope="module")
def versions():
    return {SOURCE: 17, TARGET: 18, OLD_SERVER: 15}


def has_privilege(servers, server, pair, role, table, privilege):
    with open_connection(servers.get_conninfo(server, pair.tenant)) as connection:
        query = f"SELECT has_table_privilege('{role}', '{table}', '{privilege}')"
        return fetch_value(connection, query)


@pytest.mark.parametrize(("target", "privilege"), [(TARGET, "MAINTAIN"), (OLD_SERVER, "TRUNCATE")])
def test_default_privileges_of_an_extensions_view_move(servers, target, privilege):
    pair = DatabasePair(servers, parse_case(EXTENSION_CASE))
    pair.assert_move_succeeds("dump", target)
    assert has_privilege(servers, target, pair, "tenant_owner", "pg_buffercache", privilege)


def test_downgrade_keeps_the_other_privileges_of_a_grant(servers):
    pair = DatabasePair(servers, parse_case("-- setup\nSELECT"))
    pair.write_to_tenant(PARTIAL_GRANTS)
    pair.assert_move_succeeds("dump", OLD_SERVER)
    assert has_privilege(servers, OLD_SERVER, pair, "public", "item", "UPDATE")
    assert not has_privilege(servers, OLD_SERVER, pair, "public", "item", "DELETE")


def test_owner_that_revoked_a_privilege_can_refresh_after_an_upgrade(servers):
    pair = DatabasePair(servers, parse_case("-- setup\nCREATE MATERIALIZED VIEW report AS SELECT"))
    pair.assert_move_succeeds("dump", OLD_SERVER)
    pair.write_to_tenant("REVOKE UPDATE, DELETE ON ALL TABLES IN SCHEMA public FROM tenant_owner")
    for server in (TARGET, OLD_SERVER):
        pair.assert_move_succeeds("dump", server)
        pair.write_to_tenant("REFRESH MATERIALIZED VIEW report")
