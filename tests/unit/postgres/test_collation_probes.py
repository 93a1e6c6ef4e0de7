"""The comparison of two servers' sort orders and case mappings."""

import json
import zlib

import pytest

from tenantshift.postgres.schema.collations import compare_probes


def build_probe(order="abcäé", cases=("aaA",), libc_version="2.36"):
    items = [[list(map(ord, item)) for item in values] for values in (order, cases)]
    return zlib.compress(json.dumps([*items, libc_version]).encode())


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, ""),
        ({"order": "aäbcé"}, "ä"),
        ({"order": "éaäbc"}, "äé"),
        ({"cases": ("aaA", "ßßẞ")}, "ß"),
    ],
)
def test_only_the_changed_characters_are_reported(changes, expected):
    assert compare_probes(build_probe(), build_probe(**changes)) == set(expected)


def test_unprobed_characters_count_as_changed_with_the_version_of_libc():
    changed = compare_probes(build_probe(), build_probe(libc_version="2.41"))
    assert changed & set("aä中😀\U00020000") == {"\U00020000"}
