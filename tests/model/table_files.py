"""An abstract model of one table's file on three members: flushes, snapshots and repair.

It assumes what `transitions.py` checks, that every new primary has all committed entries. An LSN is
the number of a write. A write changes either the modelled table or another table of the tenant.

Faults: any number of crashes and promotions, one corrupt file, and one lost disk at a time. A disk
is lost beside a corrupt file only while the third member has all that the table needs.

Simplifications: a promotion discards the entries that its primary lacks, a crash loses nothing that
was applied, and a transfer is atomic.
"""

from collections import deque
from collections.abc import Collection, Iterator
from enum import Enum, IntEnum, auto

from msgspec.structs import replace

from tenantshift.replication.states import MemberSyncState
from tests.model.state import Record

UNRELIABLE_STEPS = ("write", "crash", "corrupt", "lose_disk", "send_backlog")
"""A recovery cannot depend on these. The primary may have discarded the backlog from its log."""


class FileRule(Enum):
    JOIN_ONLY_WITH_FILES = auto()
    ACKNOWLEDGE_ONLY_WITH_FILES = auto()
    WRITE_ONLY_WITH_FILES = auto()
    DISCARD_ACKNOWLEDGEMENT_AFTER_RESTART = auto()
    SNAPSHOT_KEEPS_APPLIED_CHANGES = auto()
    SNAPSHOT_KEEPS_LOGGED_CHANGES = auto()
    FLUSH_BEFORE_SNAPSHOT_WITH_GAP = auto()
    FLUSH_ONLY_REPLICATED_CHANGES = auto()
    FLUSH_ONLY_REQUESTED_CHANGES = auto()


class Damage(IntEnum):
    NONE = auto()
    UNDETECTED = auto()
    DETECTED = auto()


class FileMember(Record, order=True):
    """Memory holds the changes after `base_lsn`, up to `applied_lsn`. The log has later ones."""

    sync_state: MemberSyncState = MemberSyncState.READY
    end_lsn: int = 0
    applied_lsn: int = 0
    base_lsn: int = 0
    file_lsn: int = 0  # -1 without a file
    damage: Damage = Damage.NONE
    has_replicated_changes: bool = True  # Its last applied entry is not a generation record.
    has_generation_record: bool = True
    is_in_sync: bool = True
    has_acknowledged: bool = False  # the primary's uncommitted write
    has_lost_disk: bool = False  # and is not in sync again

    @property
    def is_complete(self) -> bool:
        """As far as the member knows."""
        return self.file_lsn >= self.base_lsn and self.damage is not Damage.DETECTED

    @property
    def is_intact(self) -> bool:
        return self.is_complete and self.damage is Damage.NONE

    def record_file(self, lsn: int) -> "FileMember":
        base_lsn = max(self.base_lsn, min(lsn, self.applied_lsn))
        return replace(self, file_lsn=max(self.file_lsn, lsn), base_lsn=base_lsn)


class FileServer(Record):
    members: tuple[FileMember, ...] = (FileMember(),) * 3  # the primary, then the sorted standbys
    writes: tuple[bool, ...] = ()  # whether each changes the modelled table
    committed_lsn: int = 0
    is_serving: bool | None = True  # None after a crash of the primary
    may_corrupt: bool = True

    def update_members(self, changed: dict[int, FileMember], **changes: object) -> "FileServer":
        primary, *standbys = (changed.get(i, member) for i, member in enumerate(self.members))
        return replace(self, members=(primary, *sorted(standbys)), **changes)

    def changes_table(self, after_lsn: int, last_lsn: int) -> bool:
        return after_lsn < 0 or any(self.writes[after_lsn:last_lsn])

    def is_recovered(self) -> bool:
        return all(m.is_intact and m.applied_lsn == len(self.writes) for m in self.members)


FileSteps = Iterator[tuple[str, FileServer]]


class FileModel:
    event_kinds = ("write", "remove", "promote", "crash", "corrupt", "lose_disk")
    initial_in_sync_sets = ("AB", "ABC")

    def __init__(self, removed_rules: Collection[FileRule] = ()) -> None:
        self._removed = tuple(removed_rules)
        self._recoverable: set[FileServer] = set()

    def build_initial_state(self, in_sync: str) -> FileServer:
        return FileServer().update_members({2: FileMember(is_in_sync="C" in in_sync)})

    def find_violation(self, start: FileServer) -> str | None:
        """Require a path without faults to a state in which all members have an intact table."""
        queue = deque([start])
        parents: dict[FileServer, FileServer | None] = {start: None}
        while queue:
            state = queue.popleft()
            if state in self._recoverable or state.is_recovered():
                while state is not None:
                    self._recoverable.add(state)
                    state = parents[state]
                return None
            for label, successor in self.generate_steps(state):
                if successor not in parents and not label.startswith(UNRELIABLE_STEPS):
                    parents[successor] = state
                    is_last_resort = label.startswith(self.event_kinds)
                    (queue.append if is_last_resort else queue.appendleft)(successor)
        return "the table is lost"

    def generate_steps(self, state: FileServer) -> FileSteps:
        if state.is_serving is not None:
            yield from self._commit_entry(state)
            for index in (1, 2):
                yield from self._send_log(state, index)
                yield from self._apply_log(state, index)
                yield from self._pull_file(state, index, 0)
                yield from self._pull_file(state, 0, index)
                yield from self._change_in_sync(state, index)
        for index in range(3):
            yield from self._maintain_file(state, index)
            yield from self._promote_member(state, index)
            yield from self._fail_member(state, index)

    def _satisfies_rule(self, rule: FileRule, is_met: bool) -> bool:
        return is_met or rule in self._removed

    def _commit_entry(self, state: FileServer) -> FileSteps:
        primary, end_lsn = state.members[0], len(state.writes)
        required = [member for member in state.members[1:] if member.is_in_sync]
        applied = replace(primary, applied_lsn=end_lsn, has_replicated_changes=state.is_serving)
        if not state.is_serving:
            if all(m.has_generation_record and m.sync_state.is_caught_up for m in required):
                applied = replace(
                    applied, sync_state=max(primary.sync_state, MemberSyncState.REPAIRING)
                )
                changed = state.update_members({0: applied}, committed_lsn=end_lsn, is_serving=True)
                yield "commit generation record", changed
        elif state.committed_lsn < end_lsn:
            if all(member.has_acknowledged for member in required):
                standbys = {i: replace(state.members[i], has_acknowledged=False) for i in (1, 2)}
                yield "commit", state.update_members({0: applied} | standbys, committed_lsn=end_lsn)
        elif self._satisfies_rule(
            FileRule.WRITE_ONLY_WITH_FILES, primary.sync_state is MemberSyncState.READY
        ):
            for table, is_modelled in (("table", True), ("other_table", False)):
                members = {0: replace(primary, end_lsn=end_lsn + 1)}
                writes = (*state.writes, is_modelled)
                yield f"write {table}", state.update_members(members, writes=writes)

    def _send_log(self, state: FileServer, index: int) -> FileSteps:
        primary, standby = state.members[0], state.members[index]
        has_files = standby.sync_state is MemberSyncState.READY
        matched = replace(
            standby,
            end_lsn=primary.end_lsn,
            sync_state=max(standby.sync_state, MemberSyncState.APPLYING),
            has_generation_record=True,
            has_acknowledged=bool(state.is_serving)
            and state.committed_lsn < primary.end_lsn
            and self._satisfies_rule(FileRule.ACKNOWLEDGE_ONLY_WITH_FILES, has_files),
        )
        if standby.end_lsn >= primary.applied_lsn:
            yield f"send_entries {index}", state.update_members({index: matched})
        else:
            yield f"send_backlog {index}", state.update_members({index: matched})
            installed = self._install_snapshot(primary, standby)
            yield f"send_snapshot {index}", state.update_members({index: installed})

    def _install_snapshot(self, primary: FileMember, standby: FileMember) -> FileMember:
        kept_lsn = standby.end_lsn
        if FileRule.SNAPSHOT_KEEPS_LOGGED_CHANGES in self._removed:
            kept_lsn = standby.applied_lsn
        if FileRule.SNAPSHOT_KEEPS_APPLIED_CHANGES in self._removed:
            kept_lsn = standby.base_lsn
        if kept_lsn < primary.base_lsn:
            has_manifest = standby.file_lsn >= standby.base_lsn
            if has_manifest and FileRule.FLUSH_BEFORE_SNAPSHOT_WITH_GAP not in self._removed:
                standby = standby.record_file(kept_lsn)
            standby = replace(standby, base_lsn=primary.base_lsn)
        return replace(
            standby,
            sync_state=MemberSyncState.CATCHING_UP,
            end_lsn=primary.applied_lsn,
            applied_lsn=primary.applied_lsn,
            damage=min(standby.damage, Damage.UNDETECTED),
            has_replicated_changes=primary.has_replicated_changes,
            has_generation_record=False,
        )

    def _apply_log(self, state: FileServer, index: int) -> FileSteps:
        primary, standby = state.members[0], state.members[index]
        is_current = standby.has_generation_record and standby.end_lsn >= primary.applied_lsn
        if standby.applied_lsn > primary.applied_lsn or not is_current:
            return
        applied = replace(
            standby,
            applied_lsn=primary.applied_lsn,
            has_replicated_changes=primary.has_replicated_changes,
        )
        if standby.sync_state is MemberSyncState.APPLYING and (
            state.is_serving or not standby.is_in_sync
        ):
            applied = replace(applied, sync_state=MemberSyncState.REPAIRING)
        yield f"apply {index}", state.update_members({index: applied})

    def _pull_file(self, state: FileServer, index: int, sender_index: int) -> FileSteps:
        member, sender = state.members[index], state.members[sender_index]
        min_lsn = max(member.base_lsn, member.file_lsn)
        if (
            member.is_complete
            or member.sync_state < MemberSyncState.REPAIRING
            or not sender.is_in_sync
        ):
            return
        if not sender.base_lsn <= sender.file_lsn or sender.applied_lsn < min_lsn:
            return
        if sender.file_lsn < min_lsn:
            if sender.sync_state < MemberSyncState.REPAIRING:
                return
            flushes_all = self._satisfies_rule(
                FileRule.FLUSH_ONLY_REQUESTED_CHANGES, sender.has_replicated_changes
            )
            sender = sender.record_file(sender.applied_lsn if flushes_all else min_lsn)
        if not (
            member.damage is Damage.DETECTED
            or state.changes_table(member.file_lsn, sender.file_lsn)
        ):
            member = member.record_file(sender.file_lsn)
        elif sender.damage is Damage.NONE:
            member = replace(member.record_file(sender.file_lsn), damage=Damage.NONE)
        else:
            sender = replace(sender, damage=Damage.DETECTED)
        changed = state.update_members({index: member, sender_index: sender})
        yield f"pull {index} from {sender_index}", changed

    def _change_in_sync(self, state: FileServer, index: int) -> FileSteps:
        standby, other = state.members[index], state.members[3 - index]
        has_files = standby.sync_state >= MemberSyncState.REPAIRING and standby.is_complete
        if standby.is_in_sync and other.is_in_sync:
            # The other standby must reply again, which shows whether it has restarted.
            if FileRule.DISCARD_ACKNOWLEDGEMENT_AFTER_RESTART not in self._removed:
                is_valid = other.has_acknowledged and other.sync_state is MemberSyncState.READY
                other = replace(other, has_acknowledged=is_valid)
            changed = {index: replace(standby, is_in_sync=False), 3 - index: other}
            yield f"remove {index}", state.update_members(changed)
        elif (
            not standby.is_in_sync
            and standby.has_generation_record
            and standby.sync_state.is_caught_up
            and standby.end_lsn == len(state.writes)
            and standby.applied_lsn == state.members[0].applied_lsn
            and self._satisfies_rule(FileRule.JOIN_ONLY_WITH_FILES, has_files)
        ):
            joined = replace(standby, is_in_sync=True, has_lost_disk=False)
            yield f"join {index}", state.update_members({index: joined})

    def _maintain_file(self, state: FileServer, index: int) -> FileSteps:
        """One step stands for the flushes on a timer, for memory and for a move."""
        member = state.members[index]
        if member.sync_state < MemberSyncState.REPAIRING:
            return
        is_current = state.is_serving and member.applied_lsn == state.committed_lsn
        if member.sync_state is MemberSyncState.REPAIRING and member.is_complete and is_current:
            ready = replace(member, sync_state=MemberSyncState.READY, has_lost_disk=False)
            yield f"become_ready {index}", state.update_members({index: ready})
        if member.damage is Damage.UNDETECTED:
            detected = replace(member, damage=Damage.DETECTED)
            yield f"scrub {index}", state.update_members({index: detected})
        if member.base_lsn <= member.file_lsn < member.applied_lsn and self._satisfies_rule(
            FileRule.FLUSH_ONLY_REPLICATED_CHANGES, member.has_replicated_changes
        ):
            flushed = member.record_file(member.applied_lsn)
            yield f"flush {index}", state.update_members({index: flushed})

    def _promote_member(self, state: FileServer, index: int) -> FileSteps:
        """A restarted catalog promotes any member that has the log, and adds it to `in_sync`."""
        end_lsn = state.members[index].end_lsn
        if end_lsn < state.committed_lsn:
            return
        members = [
            replace(
                member,
                end_lsn=min(member.end_lsn, end_lsn),
                has_generation_record=False,
                has_acknowledged=False,
            )
            for member in state.members
        ]
        candidate = members.pop(index)
        sync_state = max(candidate.sync_state, MemberSyncState.APPLYING)
        primary = replace(
            candidate, sync_state=sync_state, is_in_sync=True, has_generation_record=True
        )
        changed = dict(enumerate([primary, *members]))
        writes = state.writes[:end_lsn]
        yield f"promote {index}", state.update_members(changed, writes=writes, is_serving=False)

    def _fail_member(self, state: FileServer, index: int) -> FileSteps:
        member = state.members[index]
        others = [other for i, other in enumerate(state.members) if i != index]
        is_serving = state.is_serving if index else None
        damage = min(member.damage, Damage.UNDETECTED)
        crashed = replace(member, sync_state=MemberSyncState.CATCHING_UP, damage=damage)
        yield f"crash {index}", state.update_members({index: crashed}, is_serving=is_serving)
        if any(other.has_lost_disk for other in others):
            return
        if state.may_corrupt and member.is_intact and self._has_spare_copy(state, others):
            corrupted = {index: replace(member, damage=Damage.UNDETECTED)}
            yield f"corrupt {index}", state.update_members(corrupted, may_corrupt=False)
        is_undamaged = all(other.damage is Damage.NONE for other in others)
        if is_undamaged or self._has_spare_copy(state, others):
            emptied = FileMember(
                MemberSyncState.CATCHING_UP,
                file_lsn=-1,
                has_generation_record=False,
                is_in_sync=member.is_in_sync,
                has_acknowledged=member.has_acknowledged,
                has_lost_disk=True,
            )
            changed = state.update_members({index: emptied}, is_serving=is_serving)
            yield f"lose_disk {index}", changed

    def _has_spare_copy(self, state: FileServer, members: list[FileMember]) -> bool:
        """Return whether one of `members` is intact, and misses no write to the table."""
        return any(
            member.is_intact
            and not state.changes_table(
                member.end_lsn, state.committed_lsn if member.is_in_sync else len(state.writes)
            )
            for member in members
        )
