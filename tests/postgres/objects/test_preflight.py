"""`doctor` and `--dry-run` name what would roll a move back, before it starts."""

import json
import re

import pytest

from tenantshift.verification.cluster import CommandError
from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
    parse_case,
)


def create_pair(servers, script):
    return DatabasePair(servers, parse_case(f"-- superuser setup\n{script}"))


def list_findings(servers, tenant, *options):
    findings = json.loads(servers.cluster.run_command("doctor", "--json", *options).stdout)
    return [finding for finding in findings if re.search(rf"{tenant}\b", finding["problem"])]


def test_drain_and_doctor_name_each_tenant_with_its_object_and_fix(servers):
    movable = create_pair(servers, "CREATE EXTENSION lo")
    altered = create_pair(servers, "CREATE EXTENSION lo; ALTER FUNCTION lo_oid LEAKPROOF")
    disabled = create_pair(
        servers,
        "CREATE TABLE node (id int PRIMARY KEY, parent int REFERENCES node); "
        "ALTER TABLE node DISABLE TRIGGER ALL",
    )

    reasons = servers.cluster.run_json("drain", SOURCE, "--dry-run")["blocked_reason"].split("\n")

    for pair, name, fix in ((altered, "lo_oid", "undo"), (disabled, "node_parent_fkey", "ENABLE")):
        (reason,) = [line for line in reasons if pair.tenant in line]
        assert name in reason and fix in reason
        findings = list_findings(servers, pair.tenant, "--server", SOURCE)
        (finding,) = [item for item in findings if "a move disconnects" not in item["problem"]]
        assert name in finding["problem"] and fix in finding["fix"]
        assert finding["severity"] == "error"
    assert not [line for line in reasons if movable.tenant in line]
    assert not list_findings(servers, movable.tenant)
    servers.cluster.run_json("tenant", "pool-mode", movable.tenant, "session")
    findings = list_findings(servers, movable.tenant)
    assert findings and all(finding["severity"] == "warning" for finding in findings)
    assert all("because it has session pooling" in finding["problem"] for finding in findings)
    assert not list_findings(servers, altered.tenant, "--server", TARGET)
    with open_connection(servers.get_conninfo(SOURCE)) as connection:
        assert not connection.execute("SELECT FROM pg_database WHERE datname ~ 'trial'").fetchall()


def test_doctor_rejects_an_unknown_server(servers):
    with pytest.raises(CommandError, match="absent"):
        servers.cluster.run_json("doctor", "--server", "absent")


@pytest.mark.parametrize(
    ("case", "target_setup", "expected_text"),
    [
        (
            "-- server setup\nCREATE ROLE :tenant_dba SUPERUSER\n"
            "-- superuser setup\nALTER SCHEMA public OWNER TO :tenant_dba",
            "",
            "_dba",
        ),
        (
            "-- server setup\nCREATE ROLE :tenant_reader\n"
            "-- setup\nGRANT USAGE ON SCHEMA public TO :tenant_reader",
            "CREATE ROLE :tenant_reader BYPASSRLS",
            "BYPASSRLS",
        ),
    ],
)
def test_dry_run_names_what_the_target_lacks(servers, case, target_setup, expected_text):
    pair = DatabasePair(servers, parse_case(case))
    with open_connection(servers.get_conninfo(TARGET)) as connection:
        connection.execute(target_setup.replace(":tenant", pair.role_prefix))
    assert expected_text in pair.get_blocked_reason()
    assert pair.get_blocked_reason(REFERENCE) is None
    pair.assert_move_is_refused("dump", expected_text)


@pytest.mark.parametrize(
    "definition",
    [
        "position xid8",
        "position pg_lsn[]",
        "position bigint DEFAULT txid_current()",
        "position wrapper",
    ],
)
def test_stored_server_position_is_refused(servers, definition):
    pair = create_pair(
        servers,
        "CREATE DOMAIN snapshot AS pg_snapshot; CREATE TYPE wrapper AS (value snapshot); "
        f"CREATE TABLE outbox ({definition})",
    )
    assert 'public.outbox."position"' in pair.get_blocked_reason()
    pair.assert_move_is_refused("stream", 'public.outbox."position"')


def test_operator_accepts_one_difference_for_one_tenant(servers):
    script = "CREATE TABLE outbox (first xid8, last xid8); INSERT INTO outbox VALUES ('7', '8')"
    pair, other = create_pair(servers, script), create_pair(servers, script)

    def accept_difference(name, *options):
        command = "tenant", "accept-difference", pair.tenant, name, *options
        return servers.cluster.run_json(*command)["accepted"]

    with pytest.raises(CommandError, match=r"public\.outbox\.first"):
        accept_difference("public.outbox.missing")
    assert accept_difference("public.outbox.first") == ["public.outbox.first"]
    pair.assert_move_is_refused("dump", "public.outbox.last")
    accept_difference("public.outbox.last")

    pair.assert_move_succeeds("dump")
    pair.assert_move_succeeds("stream", SOURCE)  # The acceptance has moved with the tenant.
    other.assert_move_is_refused("dump", "public.outbox.first")

    assert accept_difference("public.outbox.first", "--revoke") == ["public.outbox.last"]
    pair.assert_move_is_refused("dump", "public.outbox.first")
    assert accept_difference("public.outbox.last", "--revoke") == []
    pair.assert_equal()


@pytest.mark.parametrize(
    ("script", "name"),
    [
        (
            "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS "
            "'BEGIN NEW.id := TXID_CURRENT (); RETURN NEW; END'; "
            "CREATE TRIGGER stamp BEFORE INSERT ON outbox FOR EACH ROW EXECUTE FUNCTION stamp()",
            "public.stamp()",
        ),
        (
            "CREATE FUNCTION get_id() RETURNS bigint RETURN pg_current_xact_id()::text::bigint; "
            "ALTER TABLE outbox ALTER id SET DEFAULT get_id()",
            "public.get_id()",
        ),
        ("CREATE DOMAIN position_id AS bigint DEFAULT txid_current()", "public.position_id"),
        (
            "CREATE RULE stamp AS ON DELETE TO outbox DO INSERT INTO outbox SELECT txid_current()",
            "stamp on public.outbox",
        ),
        (
            "CREATE VIEW ready AS SELECT id FROM outbox "
            "WHERE id < txid_snapshot_xmin(txid_current_snapshot())",
            '"_RETURN" on public.ready',
        ),
    ],
    ids=["trigger", "function", "domain", "rule", "view"],
)
def test_code_that_uses_transaction_ids_is_refused_until_accepted(servers, script, name):
    pair = create_pair(servers, f"CREATE TABLE outbox (id bigint); {script}")
    assert name in pair.get_blocked_reason()
    pair.assert_move_is_refused("dump", name)
    servers.cluster.run_json("tenant", "accept-difference", pair.tenant, name)
    pair.assert_move_succeeds("dump")
