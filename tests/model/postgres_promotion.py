"""A model of one PostgreSQL server's promotions, whose decisions are those of `promotion.py`.

A WAL is a tuple with the timeline of each record, and an LSN is a record count. A crashed instance
restarts at once: an absent one is an instance that does not answer and takes no step.

Simplifications: a round of probes is atomic, etcd elects any candidate at any time, timelines are
never reused, and no operator forces a promotion. An instance connects only to the latest leader,
but keeps its connection to an earlier one. One disk at most is empty, old or damaged.
"""

from enum import Enum, auto
from functools import cache
from itertools import combinations
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.postgres.instance import promotion
from tenantshift.postgres.instance.settings import (
    CloneSource,
    Installation,
    InstanceStatus,
    UncheckedWal,
    WalState,
)
from tenantshift.postgres.sql.wal_positions import format_lsn
from tests.model.search import can_recover

NAMES = "ABCDE"
SYSTEM_IDENTIFIER = 1
INSTALLATION = Installation(0, 15)


class PromotionRule(Enum):
    """The model can run without each of these, to show that the search finds its violation."""

    CRASHED_PRIMARY_REPORTS_POSITION = auto()
    CRASHED_PRIMARY_IS_UNVERIFIED = auto()
    STANDBY_COPIES_WAL = auto()
    STANDBY_COPIES_ACROSS_TIMELINES = auto()
    STANDBY_IS_PREFERRED = auto()
    SOLE_HOLDER_STARTS = auto()
    CHECK_PAGES = auto()
    REWIND_AFTER_CRASH = auto()
    REWIND_ONLY_FROM_FORK = auto()
    REWIND_ONLY_WITH_FOLLOWER = auto()
    CLONE_KEEPS_PREVIOUS_DATA = auto()
    PREVIOUS_DATA_IS_NOT_EMPTY = auto()
    INCONSISTENT_STANDBY_REPORTS_POSITION = auto()


class Residue(Enum):
    """What the data files keep of the records that damage has removed from the WAL."""

    PAGE = auto()  # It has an LSN after the WAL's end.
    FILE = auto()  # A commit status or a truncation has no LSN, and only a rewind undoes it.


class Disk(NamedTuple):
    wal: tuple[int, ...]
    start_lsn: int = 0  # A checkpoint has removed the earlier records.
    is_primary_data: bool = False
    residue: Residue | None = None
    is_consistent: bool = True  # After a rewind, it may need WAL that only streaming supplies.


class Instance(NamedTuple):
    disk: Disk | None
    is_primary: bool = False
    is_verified: bool = False
    has_had_follower: bool = False
    upstream: int | None = None
    copy_source: tuple[int, tuple[int, int]] | None = None
    previous_disk: Disk | None = None
    is_rewinding: bool = False

    @property
    def is_unchecked(self):
        return bool(self.disk and self.disk.is_primary_data and not self.is_primary)

    @property
    def is_standby(self):
        return bool(self.disk and not self.disk.is_primary_data)


class State(NamedTuple):
    instances: tuple[Instance, ...]
    committed: tuple[int, ...] = (1,)
    timeline: int = 1
    has_bad_disk: bool = False
    violation: str | None = None

    def is_leader(self, index):
        instance = self.instances[index]
        return instance.is_primary and instance.disk.wal[-1] == self.timeline

    def put(self, index, instance):
        instances = (*self.instances[:index], instance, *self.instances[index + 1 :])
        return self._replace(instances=instances)

    def update(self, index, **fields):
        return self.put(index, self.instances[index]._replace(**fields))


def starts_with(wal, prefix):
    return wal[: len(prefix)] == prefix


def get_position(disk):
    return disk.wal[-1], len(disk.wal)


def get_fork_lsns(disk):
    return {item: lsn + 1 for lsn, item in enumerate(disk.wal) if item != disk.wal[-1]}


def get_unchecked_wal(disk, has_ancestors=True):
    forks = get_fork_lsns(disk).items() if has_ancestors else ()
    history = "".join(f"{timeline} {format_lsn(lsn)}\n" for timeline, lsn in forks)
    return UncheckedWal(disk.wal[-1], disk.start_lsn, len(disk.wal), history=history)


def restart(instance):
    disk = instance.disk or instance.previous_disk
    return Instance(disk, copy_source=None if disk else instance.copy_source)


def list_subsets(items):
    return [subset for size in range(len(items) + 1) for subset in combinations(items, size)]


class PromotionModel:
    event_kinds = ("write", "checkpoint", "crash", "power_loss", "bad_disk", "supersede")

    def __init__(
        self, instance_count, removed_rules=(), checks_recovery=True, trusts_sole_holder=True
    ):
        self.initial_in_sync_sets = (NAMES[:instance_count],)
        self._count = instance_count
        self._synchronous_count = promotion.count_synchronous_standbys(instance_count)
        self._read_quorum_size = promotion.count_read_quorum(instance_count)
        self._rules = set(PromotionRule) - set(removed_rules)
        self._checks_recovery = checks_recovery
        self._trusts_sole_holder = trusts_sole_holder
        self._recoverable_states = set()
        self._build_status = cache(self._build_status)
        self.generate_steps = cache(self.generate_steps)

    def build_initial_state(self, _in_sync):
        primary = Instance(Disk((1,), is_primary_data=True), True, True, True)
        standby = Instance(Disk((1,)), is_verified=True, upstream=0)
        return State((primary, *[standby] * (self._count - 1)))

    def find_violation(self, state):
        if state.violation:
            return state.violation
        disks = [item.disk or item.previous_disk for item in state.instances]
        if not any(disk and starts_with(disk.wal, state.committed) for disk in disks):
            return "no disk has every commit"
        is_stuck = self._checks_recovery and not self._can_recover(state)
        return "commits never resume" if is_stuck else None

    def _can_recover(self, start):
        """Returns whether steps without a fault bring every instance in sync.

        An operator must decide if a page check fails on the only instance that has the WAL.
        """
        return can_recover(self, start, self._is_settled, self._recoverable_states)

    def _is_settled(self, state):
        statuses = self.list_statuses(state)
        if state.violation or all(status.is_ready for status in statuses):
            return True
        return any(
            item.is_unchecked
            and item.disk.residue is Residue.PAGE
            and self._is_alone(state, index)
            and self._needs_own_pages(item, statuses[:index] + statuses[index + 1 :])
            for index, item in enumerate(state.instances)
        )

    def _is_alone(self, state, index):
        """Returns whether no standby can replay the WAL of the one at `index`, or is ahead."""
        disk = state.instances[index].disk
        return not any(
            get_position(item.disk) >= (disk.wal[-1], disk.start_lsn)
            or (
                item.disk.is_consistent
                and starts_with(disk.wal, item.disk.wal)
                and len(item.disk.wal) >= disk.start_lsn
            )
            for item in state.instances
            if item.is_standby
        )

    def list_statuses(self, state):
        return [
            self._build_status(item, self._is_streaming(state, item)) for item in state.instances
        ]

    def _is_streaming(self, state, instance):
        if instance.upstream is None or not (source := state.instances[instance.upstream]).disk:
            return False
        wal = instance.disk.wal
        has_wal = starts_with(source.disk.wal, wal) and len(wal) >= source.disk.start_lsn
        return source.is_primary and has_wal

    def _get_offered_wal(self, disk):
        return get_unchecked_wal(disk, PromotionRule.STANDBY_COPIES_ACROSS_TIMELINES in self._rules)

    def _build_status(self, instance, is_streaming):
        status = InstanceStatus(INSTALLATION, SYSTEM_IDENTIFIER, None)
        if instance.disk is None:
            source = instance.copy_source
            return replace(
                status,
                system_identifier=None,
                copy_source=source and CloneSource(NAMES[source[0]], source[1]),
                has_previous_data=instance.previous_disk is not None
                and PromotionRule.PREVIOUS_DATA_IS_NOT_EMPTY in self._rules,
            )
        is_verified = instance.is_verified
        if instance.is_unchecked:
            if PromotionRule.CRASHED_PRIMARY_REPORTS_POSITION not in self._rules:
                return replace(status, is_damaged=True)
            if PromotionRule.CRASHED_PRIMARY_IS_UNVERIFIED in self._rules:
                wal = self._get_offered_wal(instance.disk)
                return replace(status, is_damaged=True, unchecked_wal=wal)
            is_verified = True
        timeline, lsn = get_position(instance.disk)
        upstreams = frozenset(() if instance.upstream is None else NAMES[instance.upstream])
        if not instance.disk.is_consistent:
            if PromotionRule.INCONSISTENT_STANDBY_REPORTS_POSITION not in self._rules:
                return status
            wal = get_unchecked_wal(instance.disk)
            return replace(status, unchecked_wal=wal, unchecked_wal_upstreams=upstreams)
        wal = WalState(
            is_primary=instance.is_primary,
            timeline=timeline,
            flush_lsn=lsn,
            replay_lsn=lsn,
            is_streaming=is_streaming,
            is_waiting_for_wal=not instance.is_primary,
            upstream_addresses=upstreams,
            is_verified=is_verified,
            has_had_follower=instance.has_had_follower,
        )
        return replace(status, wal=wal)

    def generate_steps(self, state):
        if state.violation:
            return []
        statuses = self.list_statuses(state)
        steps = [("power_loss", state._replace(instances=tuple(map(restart, state.instances))))]
        for index, name in enumerate(NAMES[: self._count]):
            others = [other for other in range(self._count) if other != index]
            successors = [*self._generate_faults(state, index), *self._generate_work(state, index)]
            for answering in list_subsets(others):
                peers = {other: statuses[other] for other in answering}
                successors += self._generate_decisions(state, index, statuses[index], peers)
            for label, successor in dict.fromkeys(successors):
                kind, _, detail = label.partition(" ")
                steps.append((f"{kind} {name} {detail}".strip(), successor))
        return steps

    def _generate_faults(self, state, index):
        instance = state.instances[index]
        yield "crash", state.put(index, restarted := restart(instance))
        disk = restarted.disk
        if instance.is_primary and disk.wal[-2:] == disk.wal[-1:] * 2:
            # No standby has a record that is still being written, and no page depends on it.
            copies = [item.disk or item.previous_disk for item in state.instances]
            is_unsent = sum(bool(copy and copy.wal == disk.wal) for copy in copies) == 1
            if is_unsent and len(disk.wal) > max(len(state.committed), disk.start_lsn):
                yield "crash torn", state.put(index, Instance(disk._replace(wal=disk.wal[:-1])))
        if state.has_bad_disk or not disk:
            return
        state = state._replace(has_bad_disk=True)
        yield "bad_disk empty", state.put(index, Instance(None))
        for lsn in range(1, len(disk.wal)):
            for is_primary_data in (False, True):
                old = Disk(disk.wal[:lsn], 0, is_primary_data)
                yield "bad_disk old", state.put(index, Instance(old))
            if disk.is_primary_data and lsn >= disk.start_lsn and disk.wal[lsn - 1] == disk.wal[-1]:
                for residue in Residue:
                    damaged = disk._replace(wal=disk.wal[:lsn], residue=residue)
                    yield "bad_disk damaged", state.put(index, Instance(damaged))

    def _generate_work(self, state, index):
        instance = state.instances[index]
        disk = instance.disk
        if instance.is_primary:
            yield "write", state.update(index, disk=disk._replace(wal=(*disk.wal, disk.wal[-1])))
            yield "checkpoint", state.update(index, disk=disk._replace(start_lsn=len(disk.wal)))
        elif instance.is_standby:
            if instance.upstream is not None:
                yield "detach", state.update(index, upstream=None)
            for other in range(self._count):
                following = instance._replace(upstream=other)
                is_known = instance.upstream == other or state.is_leader(other)
                if is_known and self._is_streaming(state, following):
                    yield "stream", self._stream_wal(state, index, other)
        elif instance.copy_source:
            source = state.instances[instance.copy_source[0]]
            if source.is_primary:
                copy = Disk(source.disk.wal, len(source.disk.wal))
                yield "finish_copy", state.put(index, Instance(copy))
                if instance.is_rewinding:
                    copy = Disk(source.disk.wal, source.disk.start_lsn, is_consistent=False)
                    source_index, _ = instance.copy_source
                    upstream = source_index if state.is_leader(source_index) else None
                    rewound = Instance(copy, upstream=upstream)
                    yield "finish_copy inconsistent", state.put(index, rewound)
            elif instance.previous_disk:
                yield "restore", state.put(index, restart(instance))

    def _stream_wal(self, state, index, source_index):
        wal = state.instances[source_index].disk.wal
        disk = state.instances[index].disk._replace(wal=wal, is_consistent=True)
        state = state.update(index, disk=disk, is_verified=True, upstream=source_index)
        state = state.update(source_index, has_had_follower=True)
        count = sum(
            item.upstream == source_index and item.disk.wal == wal for item in state.instances
        )
        if count < self._synchronous_count or starts_with(state.committed, wal):
            return state
        if starts_with(wal, state.committed):
            return state._replace(committed=wal)
        return state._replace(violation="two histories have commits")

    def _generate_decisions(self, state, index, status, peers):
        instance = state.instances[index]
        if instance.is_primary:
            if not state.is_leader(index):
                yield "demote", state.put(index, restart(instance))
            return
        if instance.is_standby and instance.disk.is_consistent:
            yield from self._generate_promotion(state, index, status, peers)
        elif instance.is_unchecked and self._needs_own_pages(instance, list(peers.values())):
            yield from self._generate_start(state, index)
        timeline = instance.disk.wal[-1] if instance.disk else 0
        for other, source in peers.items():
            has_commits = promotion.has_all_commits(source, timeline, peers.values(), self._count)
            if has_commits and state.is_leader(other) and not instance.previous_disk:
                yield from self._generate_replacement(state, index, other, peers)

    def _needs_own_pages(self, instance, peers):
        if PromotionRule.SOLE_HOLDER_STARTS not in self._rules:
            return False
        if PromotionRule.STANDBY_IS_PREFERRED not in self._rules:
            return True
        wal = self._get_offered_wal(instance.disk)
        return promotion.needs_own_pages(wal, SYSTEM_IDENTIFIER, peers, self._count)

    def _passes_page_check(self, disk):
        return disk.residue is not Residue.PAGE or PromotionRule.CHECK_PAGES not in self._rules

    def _generate_start(self, state, index):
        """With `trusts_sole_holder`, damage is no violation where no standby can replace it."""
        disk = state.instances[index].disk
        if self._passes_page_check(disk):
            if (
                disk.residue is Residue.FILE
                and self._trusts_sole_holder
                and self._is_alone(state, index)
            ):
                disk = disk._replace(residue=None)
            yield "start", self._start_standby(state, index, disk)

    def _start_standby(self, state, index, disk):
        if disk.residue:
            return state._replace(violation="an instance runs with changes that no WAL has")
        return state.put(index, Instance(disk._replace(is_primary_data=False)))

    def _generate_promotion(self, state, index, status, peers):
        disk = state.instances[index].disk
        verdict = promotion.judge_promotion(
            status,
            NAMES[index],
            peers.values(),
            self._read_quorum_size,
            self._count - 1 - len(peers),
        )
        if verdict is promotion.PromotionVerdict.APPROVED:
            timeline = state.timeline + 1
            promoted = disk._replace(wal=(*disk.wal, timeline), is_primary_data=True)
            successor = state.put(index, Instance(promoted, True, True))._replace(timeline=timeline)
            if not starts_with(disk.wal, state.committed):
                successor = successor._replace(violation="the new primary lacks a commit")
            has_primary = any(item.is_primary for item in state.instances)
            yield "supersede" if has_primary else "promote", successor
        if PromotionRule.STANDBY_COPIES_WAL in self._rules and not status.wal.upstream_addresses:
            for other, peer in peers.items():
                if peer.unchecked_wal and promotion.can_replay_wal(status.wal, peer.unchecked_wal):
                    wal = disk.wal + state.instances[other].disk.wal[len(disk.wal) :]
                    yield "copy_wal", state.update(index, disk=disk._replace(wal=wal))

    def _generate_replacement(self, state, index, source_index, peers):
        instance, source = state.instances[index], state.instances[source_index].disk
        disk = instance.disk
        position = promotion.bound_confirmed_commits(
            disk and get_position(disk), get_position(source)
        )
        copy_source = source_index, instance.copy_source[1] if instance.copy_source else position
        if instance.is_standby and self._is_streaming(
            state, instance._replace(upstream=source_index)
        ):
            return
        is_kept = PromotionRule.CLONE_KEEPS_PREVIOUS_DATA in self._rules and (
            not promotion.can_erase_before_clone(position, SYSTEM_IDENTIFIER, peers.values())
        )
        cloning = Instance(None, copy_source=copy_source, previous_disk=disk if is_kept else None)
        yield "clone", state.put(index, cloning)
        if disk is None:
            return
        has_diverged = not starts_with(source.wal, disk.wal)
        if instance.is_unchecked:
            is_at_fork = promotion.can_rewind_wal(get_unchecked_wal(disk), get_fork_lsns(source))
            if not self._passes_page_check(disk):
                return
            if not is_at_fork and PromotionRule.REWIND_ONLY_FROM_FORK in self._rules:
                return
            # Crash recovery appends a checkpoint, so WAL that ends at the fork diverges.
            has_diverged |= is_at_fork and PromotionRule.REWIND_AFTER_CRASH in self._rules
            if not has_diverged or disk.residue is Residue.PAGE:
                yield "rejoin", self._start_standby(state, index, disk)
                return
        if has_diverged and (
            promotion.can_rewind_in_place(peers[source_index])
            or PromotionRule.REWIND_ONLY_WITH_FOLLOWER not in self._rules
        ):
            rewinding = Instance(None, copy_source=copy_source, is_rewinding=True)
            yield "rewind", state.put(index, rewinding)
