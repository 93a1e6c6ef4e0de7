"""The printed procedures for a replication slot and a subscription lose and repeat no change."""

import re

import pytest

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.verification.polling import wait_until
from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)
from tests.postgres.support.connections import fetch_value

# Without a key, a repeated change shows as a duplicate row.
CASE = parse_case("-- setup\nCREATE TABLE event (id int); CREATE PUBLICATION feed FOR TABLE event")
pytestmark = pytest.mark.parametrize("versions", [(15, 15)], indirect=True, ids=["15-15"])


class Replica:
    """The tenant and its reference database, of which one subscribes to the other."""

    def __init__(self, servers):
        self._servers = servers
        self.pair = DatabasePair(servers, CASE)
        self.name = self.pair.role_prefix
        self.row_count = 0

    def get_conninfo(self, server):
        suffix = "_reference" if server == REFERENCE else ""
        return self._servers.get_conninfo(server, self.pair.tenant + suffix)

    def run_statement(self, server, statement):
        with open_connection(self.get_conninfo(server)) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchone()[0] if cursor.description else None

    def subscribe(self, subscriber, publisher, options=""):
        address = quote_literal(self.get_conninfo(publisher))
        statement = f"CREATE SUBSCRIPTION {self.name} CONNECTION {address} PUBLICATION feed"
        self.run_statement(subscriber, f"{statement} {options}")

    def insert_rows(self, server):
        for _ in range(10):
            self.row_count += 1
            self.run_statement(server, f"INSERT INTO event VALUES ({self.row_count})")

    def wait_for_rows(self, server):
        query = f"SELECT coalesce(max(id), 0) = {self.row_count} FROM event"
        wait_until(lambda: self.run_statement(server, query), f"{server} has the last row")
        ids = self.run_statement(server, "SELECT array_agg(id ORDER BY id) FROM event")
        assert ids == list(range(1, self.row_count + 1))

    def read_fix(self):
        """Return the statements and the WITH clause of the printed fix."""
        reason = self.pair.get_blocked_reason()
        return re.findall("`([^`]+)`", reason), re.search(r"WITH \(.*?\)", reason)[0]


def advance_wal(servers, server):
    """A subscription that kept its position would then skip the other server's next changes."""
    with open_connection(servers.get_conninfo(server)) as connection:
        for _ in range(8):
            fetch_value(connection, "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")


@pytest.mark.parametrize("stops_writes", [True, False], ids=["stopped_writes", "full_copy"])
def test_subscriber_of_a_moved_tenant_gets_every_row(servers, stops_writes):
    replica = Replica(servers)
    advance_wal(servers, SOURCE)
    replica.subscribe(REFERENCE, SOURCE)
    replica.insert_rows(SOURCE)
    replica.wait_for_rows(REFERENCE)
    (position_query, slot_query), options = replica.read_fix()

    replica.insert_rows(SOURCE)
    if stops_writes:
        query = f"SELECT ({slot_query}) >= '{replica.run_statement(SOURCE, position_query)}'"
        wait_until(lambda: replica.run_statement(SOURCE, query), "the subscriber has confirmed")
    replica.run_statement(REFERENCE, f"DROP SUBSCRIPTION {replica.name}")
    if not stops_writes:
        replica.insert_rows(SOURCE)
    replica.pair.assert_move_succeeds("stream")
    if not stops_writes:
        replica.insert_rows(TARGET)
        replica.run_statement(REFERENCE, "TRUNCATE event")
    replica.subscribe(REFERENCE, TARGET, options if stops_writes else "")

    replica.insert_rows(TARGET)
    replica.wait_for_rows(REFERENCE)


def test_moved_subscriber_gets_every_row_once(servers):
    replica = Replica(servers)
    replica.subscribe(SOURCE, REFERENCE, "WITH (copy_data = false)")
    replica.insert_rows(REFERENCE)
    replica.wait_for_rows(SOURCE)
    (disable, progress_query, *removal), options = replica.read_fix()

    replica.run_statement(SOURCE, disable)
    slot = f"FROM pg_replication_slots WHERE slot_name = '{replica.name}'"
    wait_until(
        lambda: replica.run_statement(REFERENCE, f"SELECT NOT active {slot}"), "it has ended"
    )
    position = replica.run_statement(SOURCE, progress_query)
    advance = f"pg_replication_slot_advance(slot_name, greatest('{position}', confirmed_flush_lsn))"
    replica.run_statement(REFERENCE, f"SELECT {advance} {slot}")
    for statement in removal:
        replica.run_statement(SOURCE, statement)
    replica.insert_rows(REFERENCE)
    replica.pair.assert_move_succeeds("stream")
    replica.subscribe(TARGET, REFERENCE, options)

    replica.insert_rows(REFERENCE)
    replica.wait_for_rows(TARGET)
