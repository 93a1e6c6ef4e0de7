"""Foreign keys act in the text order of their triggers' OIDs, in which 100000 precedes 99999."""

import pytest

from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    execute_statements,
    open_connection,
    parse_case,
)

KEY_COUNT = 100
OIDS_PER_KEY = 5
NEXT_OID = "pg_nextoid('pg_am', 'oid', 'pg_am_oid_index')::int"
TRIGGERS_QUERY = """
SELECT conname, length(tgname) FROM pg_trigger JOIN pg_constraint c ON c.oid = tgconstraint
ORDER BY tgtype, tgname"""


@pytest.mark.parametrize(("server", "power_of_ten"), [(SOURCE, 1_000_000), (TARGET, 100_000)])
def test_foreign_keys_keep_their_order_across_a_power_of_ten(servers, server, power_of_ten):
    """No source OID is shortly after the target's counter, which its agent would then advance."""
    skip_count = f"{power_of_ten - KEY_COUNT * OIDS_PER_KEY // 2} - {NEXT_OID}"
    skip = f"SELECT max({NEXT_OID}) FROM generate_series(1, {skip_count})"
    execute_statements(servers, [server], skip)
    columns = ", ".join(f"key_{index} int REFERENCES {server}" for index in range(KEY_COUNT))
    script = f"-- setup\nCREATE TABLE {server} (id int PRIMARY KEY, {columns})"
    pair = DatabasePair(servers, parse_case(script))

    def list_triggers(name):
        with open_connection(servers.get_conninfo(name, pair.tenant)) as connection:
            return connection.execute(TRIGGERS_QUERY).fetchall()

    triggers = {SOURCE: list_triggers(SOURCE)}
    pair.assert_move_succeeds("dump")
    triggers[TARGET] = list_triggers(TARGET)

    assert len({name_length for _, name_length in triggers[server]}) == 2
    assert [key for key, _ in triggers[TARGET]] == [key for key, _ in triggers[SOURCE]]
