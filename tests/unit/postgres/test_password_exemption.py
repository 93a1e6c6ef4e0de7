"""A login may have a different password on each server only if it can read all data on both."""

import pytest

from tenantshift.protocol.access import PUBLIC, Boundary, RoleGraph, RoleNode
from tenantshift.protocol.password_hashes import compute_md5_verifier, derive_verifier

MEMBER, ADMIN = ["INHERIT", "SET"], ["ADMIN"]
MONITOR = {"pg_monitor": MEMBER}
GROUPS = {
    "pg_monitor": RoleNode(False, {"pg_read_all_stats": MEMBER}),
    "owner": RoleNode(False, {"readers": MEMBER}),
    "provisioners": RoleNode(False, {"owner": ADMIN}),
}


def find_password_conflict(attributes, memberships, grantee):
    """Compare two servers that differ only in the password hash of the login `staff`."""
    source, target = (
        RoleGraph({**GROUPS, "staff": RoleNode(True, memberships, verifier, 0.0, attributes)})
        for verifier in ("new", "old")
    )
    boundary = Boundary(frozenset([PUBLIC]), frozenset(["owner"]), frozenset(["owner", grantee]))
    readers = source.collect_readers(boundary)
    assert "staff" in readers
    return target.find_gain(boundary, readers, ())


@pytest.mark.parametrize(
    ("attributes", "memberships", "grantee"),
    [
        (["CREATEROLE"], {}, "staff"),
        (["CREATEROLE"], {}, PUBLIC),
        (["CREATEROLE"], {"owner": MEMBER}, "owner"),
        (["CREATEROLE"], {"readers": ADMIN}, "staff"),
        ([], MONITOR, "staff"),
        ([], {**MONITOR, "readers": MEMBER}, "readers"),
        ([], {**MONITOR, "readers": ADMIN}, "readers"),
        ([], {"pg_write_all_data": MEMBER}, "staff"),
        (["CREATEROLE"], {"owner": ADMIN}, "readers"),
        (["CREATEROLE"], {"owner": ADMIN}, PUBLIC),
        (["CREATEROLE"], {"provisioners": MEMBER}, "owner"),
        ([], MONITOR, PUBLIC),
        ([], MONITOR, "pg_monitor"),
        ([], {"pg_write_all_data": MEMBER}, "owner"),
    ],
)
def test_ordinary_grant_requires_the_same_password(attributes, memberships, grantee):
    conflict = find_password_conflict(attributes, memberships, grantee)
    assert conflict and "another password hash" in conflict.problem


@pytest.mark.parametrize(
    ("attributes", "memberships", "grantee"),
    [
        (["REPLICATION"], {}, "staff"),
        ([], {"pg_read_all_data": MEMBER}, "staff"),
    ],
)
def test_access_to_all_data_allows_different_passwords(attributes, memberships, grantee):
    assert find_password_conflict(attributes, memberships, grantee) is None


@pytest.mark.parametrize(
    "verifier", [derive_verifier("staff", "first", "key"), compute_md5_verifier("staff", "first")]
)
def test_reader_recognizes_only_its_password(verifier):
    graph = RoleGraph({"staff": RoleNode(True, {}, verifier)})
    reader = graph.collect_readers(Boundary(*3 * [frozenset(["staff"])]))["staff"]
    assert [reader.has_password("staff", value) for value in ("first", "second")] == [True, False]
