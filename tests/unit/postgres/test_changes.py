"""A `ChangeSet` has exactly the rows that differ, in memory and in its spool."""

import random

import pytest

from tenantshift.postgres.schema.tables import Column, KeyColumn, SqlTable
from tenantshift.postgres.transfer import changes as changes_module
from tenantshift.postgres.transfer.change_parser import ChangeParser
from tenantshift.postgres.transfer.changes import ChangeSet, LocatorKind

NAME = "public.item"


def create_tables(*key_names):
    key = [KeyColumn(f'"{name}"', "text") for name in key_names]
    return {NAME: SqlTable(NAME, [Column('"id"', "text")], key, is_key_logged=True)}


def list_rows(changes):
    changes.finish()
    old_keys = [key for keys in changes.iterate_old_keys(NAME) for key in keys]
    new_keys = [key for rows in changes.iterate_new_rows(NAME) for key in rows.keys]
    changes.close()
    return sorted(old_keys), sorted(new_keys)


@pytest.fixture(params=[1, 1000, 1 << 30], ids=["spooled", "mixed", "in_memory"])
def changes(request, monkeypatch):
    monkeypatch.setattr(changes_module, "MAX_MEMORY_BYTES", request.param)
    return ChangeSet(create_tables("id"))


@pytest.mark.parametrize("seed", range(5))
def test_stream_of_changes_leaves_the_difference_of_two_states(changes, seed):
    generator, keys = random.Random(seed), [b"%d" % number for number in range(60)]
    initial = dict.fromkeys(keys[:30], 0)
    versions = dict(initial)
    for version in range(1, 100):
        old_key, new_key = generator.choice(keys), generator.choice(keys)
        if old_key not in versions:
            operation, new_key = b"INSERT", old_key
        elif generator.random() < 0.3:
            operation = b"DELETE"
        else:
            operation, new_key = b"UPDATE", old_key if new_key in versions else new_key
        changes.add_keyed_change(NAME, operation, old_key, new_key)
        versions.pop(old_key, None)
        if operation != b"DELETE":
            versions[new_key] = version

    assert list_rows(changes) == (
        sorted(key for key, _ in initial.items() - versions.items()),
        sorted(key for key, _ in versions.items() - initial.items()),
    )
    assert not changes.invalid_tables


def test_scan_can_report_a_new_version_before_the_old_one(changes):
    changes.add_rows(NAME, LocatorKind.POSITION, [], [(b"1", b"(0,1)")])
    changes.add_rows(NAME, LocatorKind.POSITION, [b"1"], [])
    assert list_rows(changes) == ([b"1"], [b"1"])


@pytest.mark.parametrize("is_streamed", [True, False])
@pytest.mark.parametrize("operation", [b"INSERT", b"DELETE"])
def test_duplicate_key_invalidates_its_table(changes, operation, is_streamed):
    for _ in range(2):
        if is_streamed:
            changes.add_keyed_change(NAME, operation, b"1", b"1")
        elif operation == b"INSERT":
            changes.add_rows(NAME, LocatorKind.POSITION, [], [(b"1", b"(0,1)")])
        else:
            changes.add_rows(NAME, LocatorKind.POSITION, [b"1"], [])
    list_rows(changes)
    assert changes.invalid_tables == {NAME}


@pytest.mark.parametrize(
    ("fields", "expected_old_key", "expected_new_key"),
    [
        (b"note[text]:null b[bit]:B'1' a[text]:7", b"'7','1'", b"'7','1'"),
        (b"note[text]:'x'' b[bit]:B''0''' b[bit]:B'1' a[text]:'y z'", b"'y z','1'", b"'y z','1'"),
        (b"note[text]:unchanged-toast-datum b[bit]:B'0' a[text]:''", b"'','0'", b"'','0'"),
        (b"note[text]:'' added[integer]:3 b[bit]:B'1' a[text]:'c'", b"'c','1'", b"'c','1'"),
        (
            b"old-key: b[bit]:B'1' a[text]:'c' new-tuple: note[text]:null b[bit]:B'0' a[text]:'d'",
            b"'c','1'",
            b"'d','0'",
        ),
        (b"note[text]:null b[bit]:B'1' a[text]:unchanged-toast-datum", None, None),
    ],
)
def test_later_change_of_a_table_is_parsed_like_its_first(
    fields, expected_old_key, expected_new_key
):
    tables, prefix = create_tables("a", "b"), b"table public.item: UPDATE: "
    new_parser, used_parser = ChangeParser(tables, "utf-8"), ChangeParser(tables, "utf-8")
    used_parser.add_change(ChangeSet(tables), prefix + b"note[text]:'n' b[bit]:B'0' a[text]:'a'")
    for parser in (new_parser, used_parser):
        changes = ChangeSet(tables)
        parser.add_change(changes, prefix + fields)
        if expected_old_key is None:
            assert changes.invalid_tables == {NAME}
        else:
            assert list_rows(changes) == ([expected_old_key], [expected_new_key])
