"""Lets the tests of one cluster use PUBLIC, whose privileges reach every test's logins."""

import contextlib

from tests.postgres.support.connections import connect_to_server

_DISABLE_LOGINS = """DO $$ DECLARE name text; BEGIN
    FOR name IN SELECT rolname FROM pg_roles WHERE rolcanlogin AND rolname ~ '^t[0-9a-f]{12}' LOOP
        EXECUTE format('ALTER ROLE %I NOLOGIN', name);
    END LOOP; END $$"""


@contextlib.contextmanager
def remove_tenants_afterwards(cluster):
    """Delete all tenants, and take LOGIN from all roles of `AdoptedTenant`s."""
    try:
        yield
    finally:
        for name in cluster.get_tenants():
            cluster.run_json("tenant", "delete", name)
        cluster.assert_converged()
        for server in cluster.get_servers():
            with connect_to_server(cluster, server) as connection:
                connection.execute(_DISABLE_LOGINS)
