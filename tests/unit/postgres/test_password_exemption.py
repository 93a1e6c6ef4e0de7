"""A login may have a different password on each server only for its server-wide access."""

import pytest

from tenantshift.protocol.access import PUBLIC, Boundary, RoleGraph, RoleNode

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
    ],
)
def test_ordinary_grant_requires_the_same_password(attributes, memberships, grantee):
    conflict = find_password_conflict(attributes, memberships, grantee)
    assert conflict and "another password hash" in conflict.problem


@pytest.mark.parametrize(
    ("attributes", "memberships", "grantee"),
    [
        (["CREATEROLE"], {"owner": ADMIN}, "readers"),
        (["CREATEROLE"], {"owner": ADMIN}, PUBLIC),
        (["CREATEROLE"], {"provisioners": MEMBER}, "owner"),
        (["REPLICATION"], {}, "staff"),
        ([], MONITOR, PUBLIC),
        ([], MONITOR, "pg_monitor"),
        ([], {"pg_read_all_data": MEMBER}, "staff"),
        ([], {"pg_write_all_data": MEMBER}, "owner"),
    ],
)
def test_server_wide_access_allows_different_passwords(attributes, memberships, grantee):
    assert find_password_conflict(attributes, memberships, grantee) is None


@pytest.mark.xfail(reason="W8: a monitoring login is exempt", raises=AssertionError, strict=True)
def test_old_password_of_a_monitoring_login_gains_no_access_through_public():
    assert find_password_conflict([], MONITOR, PUBLIC)
