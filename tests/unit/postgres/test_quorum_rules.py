"""What a server may do while some of its instances are absent."""

import pytest
from msgspec.structs import replace

from tenantshift.postgres.instance.data_preparation import may_initialize
from tenantshift.postgres.instance.settings import (
    CloneSource,
    Installation,
    InstanceAddress,
    InstanceSettings,
    InstanceStatus,
)
from tenantshift.postgres.instance.sync_recovery import SealVerdict, judge_seal
from tenantshift.postgres.state.sync_phases import SyncMarker, SyncPhase
from tenantshift.protocol.resources import StandbyCount

BY_QUORUM = Installation(2, 18, initializer="b")
EMPTY = InstanceStatus(BY_QUORUM, None, None)
SEAL = SyncMarker(1, SyncPhase.SEALED, 1, None, is_damaged=True)
SEALED_PEER = InstanceStatus(Installation(0, None), 7, None, sync_marker=SEAL)


@pytest.mark.parametrize(
    ("target", "source_count", "expected"),
    [
        (StandbyCount(2, 2), None, True),
        (StandbyCount(0, 0), 2, True),
        (StandbyCount(1, 2, has_quorum=True), 1, True),
        (StandbyCount(1, 2, has_quorum=True), 0, True),
        (StandbyCount(1, 2, has_quorum=True), 2, False),
        (StandbyCount(1, 2, has_quorum=True), None, False),
        (StandbyCount(1, 2, has_quorum=False), 1, False),
    ],
)
def test_degraded_target_needs_its_quorum_and_the_standbys_of_the_source(
    target, source_count, expected
):
    assert target.can_replace(source_count) is expected


@pytest.mark.parametrize(
    ("name", "own", "peers", "is_quorum_enough", "expected"),
    [
        ("b", BY_QUORUM, [EMPTY], True, True),
        ("b", BY_QUORUM, [EMPTY], False, False),
        ("b", BY_QUORUM, [], True, False),
        ("a", BY_QUORUM, [EMPTY, EMPTY], True, False),
        ("a", Installation(1, 18), [EMPTY, EMPTY], False, False),
        ("b", BY_QUORUM, [replace(EMPTY, system_identifier=7)], True, False),
        ("b", BY_QUORUM, [replace(EMPTY, installation=Installation(0, 18))], True, False),
        ("b", BY_QUORUM, [replace(EMPTY, copy_source=CloneSource("a:1", (2, 0)))], True, False),
    ],
)
def test_only_the_chosen_instance_of_an_erased_majority_initializes(
    name, own, peers, is_quorum_enough, expected
):
    settings = InstanceSettings(
        name=name,
        region="default",
        rpc_address="",
        http_address="",
        credentials_file="",
        data_directory="",
        removed_directory="",
        instances=tuple(InstanceAddress(item, "", "") for item in "abc"),
        patroni=object(),
    )
    assert may_initialize(settings, own, peers, is_quorum_enough) is expected


@pytest.mark.parametrize(
    ("peers", "is_current", "expected"),
    [
        ([SEALED_PEER], True, SealVerdict.ERASE_SERVER),
        ([SEALED_PEER], False, SealVerdict.UNDECIDED),
        ([], True, SealVerdict.UNDECIDED),
        ([replace(SEALED_PEER, installation=BY_QUORUM)], False, SealVerdict.ERASE_SERVER),
        ([SEALED_PEER, replace(SEALED_PEER, sync_marker=None)], True, SealVerdict.KEEP_SERVER),
    ],
)
def test_majority_erases_only_if_one_of_its_disks_is_current(peers, is_current, expected):
    assert judge_seal(SEAL, peers, 2, is_current) is expected
