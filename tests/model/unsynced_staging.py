"""A model of one server's unsynced period. See journal/design/unsynced-staging.md.

Every request that was ever sent can arrive at any later time, which covers retries, a paused agent
and its successor. Each instance has its own replica of the ledger, which can lag. The events are a
power loss of one instance, and its return with an empty disk or with any disk that it has had.

Simplifications: a round of probes is atomic, and any instance in sync can be the primary, as the
promotion model checks. The catalog is absent, because no step below relies on it.
"""

from enum import Enum, IntEnum, auto
from functools import cache
from itertools import combinations
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.postgres.instance.settings import Installation, InstanceStatus
from tenantshift.postgres.instance.sync_recovery import (
    SealVerdict,
    has_sealed,
    judge_seal,
    may_seal,
)
from tenantshift.postgres.state.sync_phases import SyncMarker, SyncPhase
from tests.model.search import can_recover

NAMES = "ABC"
SEALED_MARKER = SyncMarker(1, SyncPhase.SEALED, 1, None)


class SyncRule(Enum):
    """The model can run without each of these, to show that the search finds its violation."""

    RECORD_NEEDS_UNSYNCED_LEDGER = auto()
    FSYNC_OFF_NEEDS_ALL_RECORDS = auto()
    RESTART_SEALS_DAMAGED_DATA = auto()
    RESTART_SEALS_INTACT_DATA = auto()
    SEAL_NEEDS_OPEN_PHASE = auto()
    ERASURE_NEEDS_ALL_SEALS = auto()
    UNSEALABLE_PEER_KEEPS_SERVER = auto()
    CLOSE_AFTER_ALL_SYNCS = auto()
    FINISH_AFTER_ALL_CLOSES = auto()
    CLOSE_LEAVES_A_MARKER = auto()


class Ledger(IntEnum):
    INITIAL = auto()
    UNSYNCED = auto()
    SYNCING = auto()
    DURABLE = auto()
    ACTIVATED = auto()  # The server has a tenant.


class Disk(NamedTuple):
    ledger: Ledger | None = Ledger.INITIAL  # None without data
    phase: SyncPhase | None = None
    is_corrupt: bool = False
    is_marked_damaged: bool = False
    is_verified: bool = True  # It has caught up since it became old.
    is_replaced: bool = False  # It has the next installation.
    has_current_seal: bool = False  # only in the supervisor's memory


class State(NamedTuple):
    disks: tuple[Disk, ...]
    old_disks: frozenset[Disk] = frozenset()  # those of instance A
    ledger: Ledger = Ledger.INITIAL
    requests: frozenset[SyncPhase] = frozenset()
    replies: frozenset[tuple[int, SyncPhase]] = frozenset()

    def put(self, index, disk):
        disks = (*self.disks[:index], disk, *self.disks[index + 1 :])
        return self._replace(disks=disks, old_disks=self.old_disks | {self.disks[0]})

    def is_in_sync(self, disk):
        return is_running(disk) and disk.is_verified and disk.ledger is self.ledger

    def has_all_replies(self, phase):
        return all((index, phase) in self.replies for index in range(len(self.disks)))


def build_status(disk):
    marker = disk.phase and replace(
        SEALED_MARKER, phase=disk.phase, is_damaged=disk.is_marked_damaged
    )
    installation = Installation(int(disk.is_replaced), None)
    return InstanceStatus(installation, disk.ledger and 1, None, sync_marker=marker)


def seal_disk(disk):
    return disk._replace(phase=SyncPhase.SEALED, is_marked_damaged=disk.phase is SyncPhase.UNSYNCED)


def is_running(disk):
    return disk.ledger is not None and disk.phase is not SyncPhase.SEALED


def is_serving_or_erased(state):
    is_serving = all(is_running(disk) and disk.ledger is Ledger.ACTIVATED for disk in state.disks)
    return is_serving or all(disk.is_replaced for disk in state.disks)


class SyncModel:
    event_kinds = ("power_loss", "empty_disk", "old_disk")

    def __init__(
        self,
        instance_count,
        removed_rules=(),
        keeps_old_disks=True,
        checks_recovery=True,
        loses_peers=False,
    ):
        """With `loses_peers`, a probe can miss one peer, and a running instance can seal itself."""
        self._loses_peers = loses_peers
        self._checks_recovery = checks_recovery
        self._count = instance_count
        self._rules = set(SyncRule) - set(removed_rules)
        self._keeps_old_disks = keeps_old_disks
        self._recoverable_states = set()
        self.generate_steps = cache(self.generate_steps)

    def build_initial_state(self, _in_sync):
        return State((Disk(),) * self._count)

    def find_violation(self, state):
        if any(disk.is_corrupt and is_running(disk) for disk in state.disks):
            return "PostgreSQL runs on corrupt files"
        if state.ledger is Ledger.ACTIVATED and any(
            disk.ledger is Ledger.ACTIVATED and disk.phase not in (None, SyncPhase.DURABLE)
            for disk in state.disks
        ):
            return "a restart or a peer can erase a tenant"
        if state.ledger is Ledger.ACTIVATED and any(disk.is_replaced for disk in state.disks):
            return "a server with a tenant is initialized again"
        if self._checks_recovery and not self._can_recover(state):
            return "the server stays down"
        return None

    def _can_recover(self, start):
        """Returns whether the server gets a tenant on all instances, or is erased on all."""
        return can_recover(self, start, is_serving_or_erased, self._recoverable_states)

    def generate_steps(self, state):
        steps = list(self._generate_agent_steps(state))
        for index, name in enumerate(NAMES[: self._count]):
            for label, successor in self._generate_instance_steps(state, index):
                kind, _, detail = label.partition(" ")
                steps.append((f"{kind} {name} {detail}".strip(), successor))
        if not self._keeps_old_disks:
            steps = [(label, item._replace(old_disks=frozenset())) for label, item in steps]
        return [step for step in steps if step[1] != state]

    def _generate_agent_steps(self, state):
        def send(phase):
            return f"send {phase}", state._replace(requests=state.requests | {phase})

        def commit(ledger):
            """The primary and one synchronous standby get the record."""
            for indexes in combinations(range(self._count), 2):
                committed = state._replace(ledger=ledger)
                for index in indexes:
                    committed = committed.put(index, state.disks[index]._replace(ledger=ledger))
                if all(state.is_in_sync(state.disks[index]) for index in indexes):
                    yield f"commit {ledger.name}", committed

        match state.ledger:
            case Ledger.INITIAL:
                yield from commit(Ledger.UNSYNCED)
            case Ledger.UNSYNCED:
                yield send(SyncPhase.RECORDED)
                yield send(SyncPhase.UNSYNCED)
                yield from commit(Ledger.SYNCING)
            case Ledger.SYNCING:
                is_synced = state.has_all_replies(SyncPhase.SYNCED)
                yield send(SyncPhase.SYNCED)
                if is_synced or SyncRule.CLOSE_AFTER_ALL_SYNCS not in self._rules:
                    yield send(SyncPhase.DURABLE)
                if state.has_all_replies(SyncPhase.DURABLE) or (
                    is_synced and SyncRule.FINISH_AFTER_ALL_CLOSES not in self._rules
                ):
                    yield from commit(Ledger.DURABLE)
            case Ledger.DURABLE:
                yield from commit(Ledger.ACTIVATED)

    def _generate_instance_steps(self, state, index):
        disk, peers = state.disks[index], state.disks[:index] + state.disks[index + 1 :]
        if disk.is_replaced:
            return
        yield from self._generate_faults(state, index)
        if disk.phase is SyncPhase.SEALED:
            for count in range(len(peers) - self._loses_peers, len(peers) + 1):
                for statuses in combinations(map(build_status, peers), count):
                    yield from self._generate_verdicts(state, index, statuses)
            return
        if self._loses_peers and disk.phase in (SyncPhase.UNSYNCED, SyncPhase.SYNCED):
            sealed = seal_disk(disk)._replace(has_current_seal=True, is_marked_damaged=True)
            yield "abandon", state.put(index, sealed)
        if any(peer.phase is SyncPhase.SEALED for peer in peers) and (
            may_seal(build_status(disk), SEALED_MARKER)
            or SyncRule.SEAL_NEEDS_OPEN_PHASE not in self._rules
        ):
            yield "seal", state.put(index, seal_disk(disk))
        if any(map(state.is_in_sync, peers)):
            yield (
                "replicate",
                state.put(index, disk._replace(ledger=state.ledger, is_verified=True)),
            )
            if disk.ledger and disk.ledger < state.ledger:
                yield (
                    "replicate one",
                    state.put(index, disk._replace(ledger=Ledger(disk.ledger + 1))),
                )
        for request in state.requests:
            if successor := self._handle_request(state, index, request):
                yield f"handle {request}", successor

    def _generate_faults(self, state, index):
        """Only instance A loses its disk, while the others are running and in sync."""
        yield "power_loss", state.put(index, self._restart(state.disks[index]))
        if index == 0 and all(map(state.is_in_sync, state.disks[1:])):
            yield "empty_disk", state.put(index, Disk(None))
            for disk in state.old_disks:
                yield "old_disk", state.put(index, self._restart(disk._replace(is_verified=False)))

    def _restart(self, disk):
        is_unsynced = disk.phase is SyncPhase.UNSYNCED
        disk = disk._replace(is_corrupt=disk.is_corrupt or is_unsynced, has_current_seal=False)
        rule = (
            SyncRule.RESTART_SEALS_DAMAGED_DATA
            if is_unsynced
            else SyncRule.RESTART_SEALS_INTACT_DATA
        )
        return (
            seal_disk(disk) if disk.phase and disk.phase.is_open and rule in self._rules else disk
        )

    def _generate_verdicts(self, state, index, statuses):
        disk = state.disks[index]
        own, peer_count = build_status(disk).sync_marker, self._count - 1
        if SyncRule.ERASURE_NEEDS_ALL_SEALS not in self._rules:
            statuses, peer_count = [], 0
        verdict = judge_seal(own, statuses, peer_count, disk.has_current_seal)
        if verdict is SealVerdict.ERASE_SERVER:
            yield "erase", state.put(index, disk._replace(ledger=None, is_replaced=True))
        elif verdict is SealVerdict.KEEP_SERVER and (
            SyncRule.UNSEALABLE_PEER_KEEPS_SERVER in self._rules
            or all(has_sealed(status, own) for status in statuses)
        ):
            kept = Disk(None) if disk.is_marked_damaged else disk
            yield (
                "rejoin",
                state.put(index, kept._replace(phase=SyncPhase.DURABLE, has_current_seal=False)),
            )

    def _handle_request(self, state, index, request):
        """Returns the state after a successful request, or None."""
        disk, phase = state.disks[index], request
        if disk.ledger is None and request is not SyncPhase.DURABLE:
            return None
        match request:
            case SyncPhase.RECORDED:
                has_ledger = disk.is_verified and disk.ledger is Ledger.UNSYNCED
                if disk.phase or not (
                    has_ledger or SyncRule.RECORD_NEEDS_UNSYNCED_LEDGER not in self._rules
                ):
                    return None
            case SyncPhase.UNSYNCED:
                phases = {item.phase for item in state.disks}
                is_recorded = phases <= {SyncPhase.RECORDED, SyncPhase.UNSYNCED}
                if disk.phase is not SyncPhase.RECORDED or not (
                    is_recorded or SyncRule.FSYNC_OFF_NEEDS_ALL_RECORDS not in self._rules
                ):
                    return None
            case SyncPhase.SYNCED if disk.phase in (None, SyncPhase.DURABLE):
                phase = disk.phase
            case SyncPhase.DURABLE if disk.phase is SyncPhase.UNSYNCED:
                return None
            case SyncPhase.DURABLE if SyncRule.CLOSE_LEAVES_A_MARKER not in self._rules:
                phase = None
        state = state.put(index, disk._replace(phase=phase))
        if request in (SyncPhase.SYNCED, SyncPhase.DURABLE):
            state = state._replace(replies=state.replies | {(index, request)})
        return state
