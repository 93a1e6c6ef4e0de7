"""JDBC caches column names by a table's OID, on a connection that outlives a move."""

import contextlib

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import SOURCE, TARGET, AdoptedTenant
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)

THIRD_SERVER = "db-2"
NEXT_OID = "pg_nextoid('pg_am', 'oid', 'pg_am_oid_index')::int8"
OIDS_QUERY = "SELECT oid, relname FROM pg_class WHERE oid >= 16384 AND relkind = 'r'"
OID_DISTANCE = 200_000


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster, 3, app_server_count=0, orchestrator_count=1
    )


def advance_counter(cluster, server, oid):
    """Returns the server's next OID, which is then at least `oid`."""
    with connect_to_server(cluster, server) as connection:
        count = oid - fetch_value(connection, f"SELECT {NEXT_OID}")
        connection.execute(f"SELECT max({NEXT_OID}) FROM generate_series(1, {count})")
        return fetch_value(connection, f"SELECT {NEXT_OID}")


def choose_unused_oid(cluster):
    servers = (SOURCE, TARGET, THIRD_SERVER)
    return max(advance_counter(cluster, server, 0) for server in servers) + OID_DISTANCE


def create_tenant(cluster, prefix):
    """The tables take different numbers of OIDs, and pg_dump reverses their order."""
    tenant = AdoptedTenant(cluster)
    with connect_to_server(cluster, SOURCE, tenant.name) as connection:
        connection.execute(f"SET ROLE {tenant.owner}")
        for index in range(60, 0, -1):
            columns = ", ".join(f"c{n} int DEFAULT 0" for n in range(index * index % 7))
            connection.execute(f"CREATE TABLE {prefix}_{index:02} ({columns})")
    return tenant


def read_tables(tenant, server):
    with connect_to_server(tenant.cluster, server, tenant.name) as connection:
        return dict(connection.execute(OIDS_QUERY).fetchall())


def assert_no_oid_is_reassigned(earlier, tenant, server):
    current = read_tables(tenant, server)
    assert [name for oid, name in current.items() if earlier.get(oid, name) != name] == []


@pytest.mark.parametrize("servers", [[TARGET], [THIRD_SERVER, TARGET]], ids=["direct", "indirect"])
def test_no_table_gets_the_former_oid_of_another(cluster, servers):
    oid = choose_unused_oid(cluster)
    for server in (SOURCE, TARGET):
        advance_counter(cluster, server, oid)
    tenant = create_tenant(cluster, f"moved_{len(servers)}")
    earlier = read_tables(tenant, SOURCE)
    with tenant.connect() as connection:
        for server in servers:
            tenant.move(server)
        connection.execute("TABLE note")
    assert_no_oid_is_reassigned(earlier, tenant, TARGET)


def test_template_with_a_former_oid_is_not_copied(cluster):
    others = [create_tenant(cluster, "shared") for _ in range(2)]
    advance_counter(cluster, TARGET, choose_unused_oid(cluster))
    for other in others:
        other.move()
    advance_counter(cluster, SOURCE, min(read_tables(others[-1], TARGET)))
    tenant = create_tenant(cluster, "shared")
    earlier = read_tables(tenant, SOURCE)
    tenant.move()
    assert_no_oid_is_reassigned(earlier, tenant, TARGET)

    for server in (SOURCE, TARGET):  # They now need a second template of that schema.
        for other in others:
            other.move(server)


def test_tenant_whose_oids_span_millions_moves(cluster):
    oid = choose_unused_oid(cluster)
    for server in (SOURCE, TARGET, THIRD_SERVER):
        advance_counter(cluster, server, oid)
    tenant = AdoptedTenant(cluster)
    with connect_to_server(cluster, SOURCE, tenant.name) as connection:
        for index in range(1000):
            connection.execute(
                f"SET ROLE {tenant.owner}; CREATE TABLE spread_{index} (body text); RESET ROLE;"
                f"SELECT max({NEXT_OID}) FROM generate_series(1, {0 if index % 5 else 20_000})"
            )
    earlier = read_tables(tenant, SOURCE)
    count_query = "SELECT count(*) FROM pg_class WHERE relkind = 'c'"

    for server in (TARGET, THIRD_SERVER, TARGET):
        tenant.move(server)
        assert_no_oid_is_reassigned(earlier, tenant, server)
        earlier |= read_tables(tenant, server)
        with connect_to_server(cluster, server, tenant.name) as connection:
            assert fetch_value(connection, count_query) == 0


def test_counter_skips_the_former_oids_that_it_approaches_after_a_move(cluster):
    advance_counter(cluster, SOURCE, choose_unused_oid(cluster))
    tenant = create_tenant(cluster, "approached")
    earlier = read_tables(tenant, SOURCE)
    tenant.move()
    assert advance_counter(cluster, TARGET, 0) < min(earlier)

    advance_counter(cluster, TARGET, min(earlier) - 50_000)

    wait_until(lambda: advance_counter(cluster, TARGET, 0) > max(earlier), "the agent skips them")


def test_table_that_is_created_after_a_move_misleads_no_earlier_client(cluster):
    """drivers-5: The tables can get former OIDs before the agent has skipped those."""
    advance_counter(cluster, SOURCE, choose_unused_oid(cluster))
    tenant = create_tenant(cluster, "earlier")
    earlier = read_tables(tenant, SOURCE)
    with contextlib.closing(tenant.connect()) as client:
        client.execute("".join(f"SELECT ctid FROM {name};" for name in earlier.values()))
        tenant.move()
        advance_counter(cluster, TARGET, min(earlier))
        client.execute("".join(f"CREATE TABLE later_{index} ();" for index in range(100)))
        current = read_tables(tenant, TARGET)
        for oid in sorted(current, key=earlier.__contains__):
            if oid in earlier:
                with pytest.raises(psycopg.OperationalError, match="named another table"):
                    client.execute(f"SELECT ctid FROM {current[oid]}")
                break
            assert client.execute(f"SELECT ctid FROM {current[oid]}").pgresult.ftable(0) == oid


def test_table_oid_never_names_two_tables_on_one_connection(create_cluster):
    """The JDBC driver caches the names of result columns by this OID."""
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    names = [f"t{index:03}" for index in reversed(range(100))]
    with connect_to_tenant(cluster, tenant) as connection:

        def read_names_by_oid():
            return {connection.execute(f"TABLE {name}").pgresult.ftable(0): name for name in names}

        for index, name in enumerate(names):  # A default takes one more OID.
            connection.execute(f"CREATE TABLE {name} (id int {'DEFAULT 0' * (index % 2)})")
        cached_names = read_names_by_oid()
        cluster.run_json("move", tenant, "--to=db-1")
        for oid, name in read_names_by_oid().items():
            assert cached_names.get(oid, name) == name
