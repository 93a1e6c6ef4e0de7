import shutil
from types import SimpleNamespace

import pytest

from tenantshift.catalog.etcd import rules
from tenantshift.catalog.etcd.directories import MemberDirectories
from tenantshift.catalog.etcd.process import check_etcd_executable
from tenantshift.catalog.etcd.rules import EMPTY_POSITION, MemberState, MemberStatus
from tenantshift.catalog.etcd.versions import check_etcd_version
from tenantshift.protocol.errors import (
    InvalidRequestError,
    UnavailableError,
    UnsupportedVersionError,
)

OLD, NEW = (1, 9, 500), (2, 3, 20)


def create_status(name, position, state=MemberState.STOPPED):
    return MemberStatus(name, state, position)


@pytest.mark.parametrize(
    ("positions", "stopped_seconds", "expected_names"),
    [
        ([EMPTY_POSITION] * 3, 0, ["c"]),
        ([NEW, OLD, EMPTY_POSITION], 0, ["a"]),
        ([NEW, OLD, None], 600, []),
        ([NEW, OLD], 0, []),
        ([NEW, OLD], 600, ["a"]),
        ([OLD, EMPTY_POSITION], 600, []),
        ([NEW], 600, []),
    ],
)
def test_only_the_newest_member_bootstraps(positions, stopped_seconds, expected_names):
    members = list(map(create_status, "abc", positions))
    assert expected_names == [
        own.name
        for own in members
        if rules.should_bootstrap(own, [peer for peer in members if peer != own], stopped_seconds)
    ]


@pytest.mark.parametrize(("position", "expected_name"), [(OLD, "b"), (NEW, None), (None, None)])
def test_member_joins_a_new_cluster_only_if_that_loses_no_data(position, expected_name):
    peer = create_status("b", OLD, MemberState.BOOTSTRAPPING)
    assert rules.find_member_to_join(create_status("a", position), [peer]) == expected_name


def test_bootstrap_is_abandoned_for_newer_data():
    own = create_status("a", OLD, MemberState.BOOTSTRAPPING)
    assert rules.should_stop(own, [create_status("b", NEW)], 0)
    assert not rules.should_stop(own, [create_status("b", OLD)], 600)


def test_isolated_member_keeps_running_until_a_peer_can_replace_its_cluster():
    own = create_status("a", None, MemberState.WITHOUT_QUORUM)
    assert not rules.should_stop(own, [], 600)
    assert not rules.should_stop(own, [create_status("b", None)], 1)
    assert rules.should_stop(own, [create_status("b", None)], 600)


@pytest.mark.parametrize(
    ("refused", "accepted"),
    [("3.4.21", "3.4.22"), ("3.5.5", "3.5.6"), ("", "3.5.10"), ("3.6.0", "3.5.30")],
)
def test_unsupported_versions_are_refused(refused, accepted):
    check_etcd_version(f"etcd Version: {accepted}", is_supervised=True)
    with pytest.raises(UnsupportedVersionError):
        check_etcd_version(f"etcd Version: {refused}", is_supervised=True)


def test_existing_cluster_may_be_newer_than_a_supervised_one():
    check_etcd_version("3.6.4")
    with pytest.raises(UnsupportedVersionError):
        check_etcd_version("3.5.5")


def test_directory_on_a_full_disk_is_not_quarantined(tmp_path, monkeypatch):
    directories = MemberDirectories(tmp_path)
    directory = directories.allocate_directory()
    directory.mkdir()
    directories.set_current(directory)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=1 << 20))
    with pytest.raises(UnavailableError, match="free_bytes=1048576"):
        directories.quarantine_directory(directory)
    assert directories.find_current() == directory


def test_missing_executable_is_reported(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(InvalidRequestError, match="Install etcd"):
        check_etcd_executable()
