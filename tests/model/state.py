"""The state of an abstract server with three members, and the rules that a search can remove."""

from enum import Enum, auto

from msgspec import Struct
from msgspec.structs import replace

MEMBER_NAMES = "ABC"

Log = tuple[tuple[int, int], ...]
"""Each entry is a generation and a write ID. The ID of a generation record is 0."""

LogEnd = tuple[int, int]
EMPTY_END = (0, 0)

Order = tuple[int, int]
EMPTY_ORDER = (0, 0)


class Rule(Enum):
    WAIT_FOR_ALL_MEMBERS = auto()
    VERIFIED_CANDIDATE = auto()
    VERIFIED_WITNESS = auto()
    FENCE_BEFORE_LEADING = auto()
    DURABLE_FENCE = auto()
    READ_SAME_BOOT_ID = auto()
    ACKNOWLEDGE_AFTER_CHANGE = auto()
    ADOPT_ONLY_OWN_REPLY = auto()
    ADOPT_ONLY_REQUIRED_MEMBERS = auto()
    CONFIRM_ONLY_WHILE_SERVING = auto()
    CONFIRM_WITH_STANDBYS = auto()
    TAKE_OVER_ONLY_NEWER = auto()
    REVOKE_ON_ALL_MEMBERS = auto()
    REVOKE_PENDING_CONFIRMATION = auto()
    REVOCATION_ENDS_TRUSTED_PROMOTION = auto()
    REVOCATION_ENDS_TRUSTED_RESTART = auto()
    WITHDRAW_BEFORE_CONFIRMING = auto()
    AUTONOMY_OF_MAJORITY = auto()
    RECHECK_BOOTS_WITHOUT_AUTONOMY = auto()


class Record(Struct, frozen=True, cache_hash=True, gc=False):
    pass


class Configuration(Record, order=True):
    generation: int
    version: int
    primary: str
    in_sync: str  # one character for each member
    boot_id: int = 0  # of the catalog, at the promotion or the last confirmation
    may_be_stale: bool = False
    confirmed_order: Order = EMPTY_ORDER  # of the last confirmation

    @property
    def order(self) -> Order:
        return self.generation, self.version


class Proposal(Record, order=True):
    expected: Configuration
    result: Configuration


class Starting(Record):
    """The member answers only probes."""

    has_read_catalog: bool = False


class Candidate(Record):
    configuration: Configuration
    is_self_promoted: bool = False
    fenced: frozenset[str] = frozenset()
    restarted: frozenset[str] = frozenset()  # since they were fenced, and before their recheck
    rechecked: frozenset[str] = frozenset()
    has_autonomous_peer: bool = False
    has_in_sync_witness: bool = False  # A witness is a fenced member without a newer log.
    has_verified_witness: bool = False


class Primary(Record):
    configuration: Configuration
    acknowledged: frozenset[str]  # the members that have acknowledged the whole log
    is_serving: bool = False
    proposed: frozenset[str] = frozenset()  # the union of the pending proposals
    reply: Configuration | None = None  # to a proposal, and still in transit
    unnotified: str | None = None  # the members that lack the revocation that it announces

    @property
    def required(self) -> frozenset[str]:
        return self.proposed.union(self.configuration.in_sync)


class Member(Record):
    name: str
    log: Log
    generation: int  # Lower generations are rejected.
    stored_generation: int  # survives a crash, but not the loss of the disk
    role: Starting | Candidate | Primary | None = None  # None for a standby
    is_caught_up: bool = True
    unread_peers: str = ""  # whose log ends it lacks since its restart
    peer_end: LogEnd = EMPTY_END  # the greatest that it has read
    peer_generation: int = 0  # likewise
    trusted_order: Order | None = None  # of the confirmation on which its generation relies
    revoked_order: Order = EMPTY_ORDER  # Earlier confirmations are void. Stored on its disk.
    is_autonomous: bool = False

    @property
    def is_verified(self) -> bool:
        return not self.unread_peers

    @property
    def end(self) -> LogEnd:
        return get_log_end(self.log)

    @property
    def required_end(self) -> LogEnd:
        return max(self.end, self.peer_end) if self.is_verified else self.end


class State(Record):
    members: tuple[Member, ...]
    catalog: Configuration
    configurations: frozenset[Configuration]  # all that the catalog has ever held
    logs: frozenset[Log]  # all that a primary has ever held
    boot_id: int = 0
    proposals: frozenset[Proposal] = frozenset()  # all that were ever sent
    lost_member: str | None = None  # has lost its disk, and has not caught up since
    write_count: int = 0
    committed_writes: tuple[int, ...] = ()
    violation: str | None = None

    @property
    def is_trusted(self) -> bool:
        return not self.catalog.may_be_stale and self.catalog.boot_id == self.boot_id

    def get_peers(self, member: Member) -> list[Member]:
        return [peer for peer in self.members if peer.name != member.name]

    def update_member(self, member: Member, **changes: object) -> "State":
        members = list(self.members)
        members[MEMBER_NAMES.index(member.name)] = replace(member, **changes)
        return replace(self, members=tuple(members))


def get_log_end(log: Log) -> LogEnd:
    return (log[-1][0], len(log)) if log else EMPTY_END


def build_initial_state(in_sync: str) -> State:
    """Return a server whose primary, A, serves generation 1."""
    configuration, log = Configuration(1, 0, "A", in_sync), ((1, 0),)
    members = tuple(Member(name, log, 1, 1) for name in MEMBER_NAMES)
    state = State(members, configuration, frozenset({configuration}), frozenset({(), log}))
    primary = Primary(configuration, frozenset(MEMBER_NAMES), is_serving=True)
    return state.update_member(members[0], role=primary)
