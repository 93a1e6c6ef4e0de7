"""When a supervisor starts or stops its etcd member. Pure functions of the members' statuses.

These rules choose the newest data and ensure progress. Safety does not depend on them: see
`supervisor.py`.
"""

from collections.abc import Sequence
from enum import StrEnum

from msgspec import Struct

from tenantshift.catalog.etcd.settings import MEMBER_COUNT
from tenantshift.protocol.network import Request

QUORUM_TIMEOUT_SECONDS = 8.0
ABSENT_MEMBER_TIMEOUT_SECONDS = 5.0
MAX_FAILURE_COUNT = 3

DataPosition = tuple[int, int, int]
"""The boot count, then the term and index of the last log entry."""
EMPTY_POSITION: DataPosition = (0, 0, 0)


class MemberState(StrEnum):
    STOPPED = "stopped"
    BOOTSTRAPPING = "bootstrapping"  # a voter of a new cluster that has no boot ID yet
    JOINING = "joining"
    SERVING = "serving"
    WITHOUT_QUORUM = "without_quorum"


class MemberStatus(Struct, frozen=True):
    name: str
    state: MemberState
    position: DataPosition | None = None  # None: the data directory has not been inspected
    failure_count: int = 0  # consecutive failures to inspect the data, or to start etcd with it

    @property
    def rank(self) -> tuple[DataPosition, str]:
        return self.position or EMPTY_POSITION, self.name


class GetEtcdMemberStatus(Request[MemberStatus], frozen=True):
    pass


def find_member_to_join(own: MemberStatus, peers: Sequence[MemberStatus]) -> str | None:
    """Return a peer that is serving, or else one that bootstraps from data as new as ours."""
    for peer in _select_members(peers, MemberState.SERVING):
        return peer.name
    for peer in _select_members(_omit_failing(peers), MemberState.BOOTSTRAPPING):
        if own.position and peer.position and peer.position >= own.position:
            return peer.name
    return None


def should_inspect_data(own: MemberStatus, peers: Sequence[MemberStatus]) -> bool:
    """Inspection loads the whole database, so it waits until the quorum is known to be lost."""
    has_lost_quorum = _select_members(peers, MemberState.STOPPED, MemberState.BOOTSTRAPPING)
    return own.position is None and bool(has_lost_quorum)


def should_bootstrap(
    own: MemberStatus, peers: Sequence[MemberStatus], stopped_seconds: float
) -> bool:
    """Whether to start a new cluster from this member's data.

    Two members that both have data hold every commit between them, so they do not wait long for
    the third. Otherwise the third may have the only copy, and they wait until it answers.
    A third that keeps failing, as on a full disk, counts as absent.
    """
    return any(_is_newest(own, group, stopped_seconds) for group in (peers, _omit_failing(peers)))


def _is_newest(own: MemberStatus, peers: Sequence[MemberStatus], stopped_seconds: float) -> bool:
    members = [own, *peers]
    if any(m.state is not MemberState.STOPPED or m.position is None for m in members):
        return False
    has_majority_of_data = bool(peers) and all(m.position != EMPTY_POSITION for m in members)
    can_decide = len(members) == MEMBER_COUNT or (
        has_majority_of_data and stopped_seconds > ABSENT_MEMBER_TIMEOUT_SECONDS
    )
    return can_decide and all(own.rank > peer.rank for peer in peers)


def should_stop(own: MemberStatus, peers: Sequence[MemberStatus], state_seconds: float) -> bool:
    """Whether a voter's cluster must be replaced. `peers` must have been read before `own`."""
    stopped = _select_members(peers, MemberState.STOPPED)
    serving = _select_members(peers, MemberState.SERVING)
    bootstrapping = _select_members(peers, MemberState.BOOTSTRAPPING)
    if own.state is MemberState.BOOTSTRAPPING and own.position is not None:
        stopped, bootstrapping = _omit_failing(stopped), _omit_failing(bootstrapping)
        return (
            bool(serving)
            or any(peer.position and peer.position > own.position for peer in stopped)
            or any(peer.position and peer.rank > own.rank for peer in bootstrapping)
        )
    if own.state is MemberState.WITHOUT_QUORUM:
        has_alternative = bool(stopped or serving or bootstrapping)
        has_timed_out = state_seconds > QUORUM_TIMEOUT_SECONDS
        return len(stopped) == MEMBER_COUNT - 1 or (has_alternative and has_timed_out)
    return False


def _omit_failing(members: Sequence[MemberStatus]) -> list[MemberStatus]:
    return [member for member in members if member.failure_count < MAX_FAILURE_COUNT]


def _select_members(members: Sequence[MemberStatus], *states: MemberState) -> list[MemberStatus]:
    return [member for member in members if member.state in states]
