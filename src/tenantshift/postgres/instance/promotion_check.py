"""Checks and prepares a promotion that Patroni has elected this instance for."""

import asyncio
import math
from collections.abc import Awaitable, Callable

import structlog

from tenantshift.postgres.instance.admission import AdmissionFile
from tenantshift.postgres.instance.data_guard import DataGuard
from tenantshift.postgres.instance.forced_promotions import FORCE_FILE_NAME, record_forced_promotion
from tenantshift.postgres.instance.index_rebuild import IndexRebuild
from tenantshift.postgres.instance.patroni import Patroni
from tenantshift.postgres.instance.peers import PeerClient
from tenantshift.postgres.instance.planned_restart import PlannedRestart
from tenantshift.postgres.instance.promotion import (
    PromotionVerdict,
    can_replay_wal,
    count_read_quorum,
    judge_promotion,
)
from tenantshift.postgres.instance.quorum_restriction import list_undiverged_names
from tenantshift.postgres.instance.settings import (
    InstanceSettings,
    InstanceStatus,
    PeerStatuses,
    WalState,
)
from tenantshift.postgres.instance.unlogged_files import RESTORE_COMMAND
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.settings_check import (
    FENCED_TIMELINE_SETTING,
)
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS

POLL_INTERVAL_SECONDS = 0.1
PREPARATION_SECONDS = 0.5
"""The promotion is prepared this long before the leases end."""
LOG_INTERVAL_SECONDS = 5.0
REPLAY_TIMEOUT_SECONDS = 5.0

logger = structlog.get_logger()


class PromotionCheck:
    def __init__(
        self,
        settings: InstanceSettings,
        patroni: Patroni,
        wal_reader: WalReader,
        admission: AdmissionFile,
        guard: DataGuard,
        read_status: Callable[[], Awaitable[InstanceStatus]],
        peers: PeerClient,
        standby_names: str,
        planned_restart: PlannedRestart,
        index_rebuild: IndexRebuild,
    ) -> None:
        self.force_file = guard.files.directory / FORCE_FILE_NAME
        self._settings = settings
        self._patroni = patroni
        self._wal_reader = wal_reader
        self._admission = admission
        self._guard = guard
        self._standby_names = standby_names
        self._read_status = read_status
        self._peers = peers
        self._planned_restart = planned_restart
        self._index_rebuild = index_rebuild
        self._copied_position: tuple[int, int] | None = None  # the end of the latest copy of WAL
        self._replay_deadline = 0.0

    async def check_promotion(self, is_abandoned: Callable[[], bool]) -> bool:
        """Once the rules approve, the old primary can renew no gateway's lease. Those that it
        has granted must expire before a direct client can write to the new one. Each began
        before a commit that this instance has, so before its WAL stopped growing.
        """
        get_time, lease_end = asyncio.get_running_loop().time, math.inf
        next_log_time = get_time() + LOG_INTERVAL_SECONDS
        await self._detach_standby(await self._read_status())
        while not is_abandoned():
            peers = await self._peers.probe_peers(skips_silent=not self.force_file.exists())
            own = await self._read_status()
            position_since = self._wal_reader.position_since
            await self._detach_standby(own)
            verdict = self.judge_candidate(own, peers)
            if verdict is PromotionVerdict.BEHIND:
                logger.warning("promotion_refused_behind_peer")
                return False
            if verdict is not PromotionVerdict.APPROVED and await self.copy_missing_wal(own, peers):
                continue
            if verdict is PromotionVerdict.UNDECIDED and get_time() > next_log_time:
                next_log_time = get_time() + LOG_INTERVAL_SECONDS
                self.log_absent_peers(peers)
            if verdict is PromotionVerdict.APPROVED or self.force_file.exists():
                lease_start = (
                    get_time() if verdict is not PromotionVerdict.APPROVED else position_since
                )
                lease_end = min(lease_end, lease_start + PRIMARY_LEASE_SECONDS)
                standby_count = sum(not peer.may_be_primary for peer in peers.values())
                is_complete = standby_count == len(self._settings.list_peers())
                start_time = 0.0 if is_complete else lease_end
                is_due = get_time() > start_time - PREPARATION_SECONDS
                if is_due and not self._is_replaying_copy(own):
                    await self._restrict_quorum(own, peers)
                    is_prepared = await self._prepare_promotion(own, verdict)
                    await asyncio.sleep(start_time - get_time())
                    return is_prepared
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return False

    async def copy_missing_wal(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Append a peer's unchecked WAL to that of this standby. Return whether there was any."""
        state = own.wal
        if state is None or state.upstream_addresses or not state.is_waiting_for_wal:
            return False
        sources = {
            wal.position: (peer, wal)
            for peer, status in peers.items()
            if (wal := status.unchecked_wal) and status.system_identifier == own.system_identifier
            if can_replay_wal(state, wal) and wal.position != self._copied_position
        }
        if not sources:
            return False
        (peer, wal), lsn = sources[max(sources)], state.replay_lsn
        wal_files = await self._guard.open_wal_files()
        try:
            while lsn < wal.end_lsn:
                data = await self._peers.fetch_wal(peer, wal, lsn)
                await asyncio.to_thread(wal_files.append_bytes, wal, state.timeline, lsn, data)
                lsn += len(data)
        except (TenantshiftError, OSError) as error:
            logger.warning("wal_not_copied", source=peer.name, error=str(error))
            return False
        logger.warning("wal_copied", source=peer.name, byte_count=lsn - state.replay_lsn)
        self._copied_position = wal.position
        self._replay_deadline = asyncio.get_running_loop().time() + REPLAY_TIMEOUT_SECONDS
        return True

    def _is_replaying_copy(self, own: InstanceStatus) -> bool:
        """The rules do not delay a forced promotion, which should include the copied WAL."""
        is_behind = own.wal is not None and own.wal.position < (self._copied_position or (0, 0))
        return is_behind and asyncio.get_running_loop().time() < self._replay_deadline

    async def _restrict_quorum(self, own: InstanceStatus, peers: PeerStatuses) -> None:
        address = self._settings.get_own_address().sql_address
        names = list_undiverged_names(own.wal, address, peers) if own.wal else []
        is_needed = len(names) < len(self._settings.list_peers()) and not own.is_only_copy
        await self._wal_reader.restrict_quorum(self._standby_names, names if is_needed else None)

    def log_absent_peers(self, peers: PeerStatuses) -> None:
        names = [
            peer.name
            for peer in self._settings.list_peers()
            if not (status := peers.get(peer))
            or not (status.wal or status.unchecked_wal or status.is_empty or status.is_damaged)
        ]
        logger.warning("promotion_waits_for_peers", absent=names, override=str(self.force_file))

    async def _detach_standby(self, own: InstanceStatus) -> None:
        """Patroni undoes this when it next makes the instance follow a leader."""
        if own.wal and own.wal.upstream_addresses:
            await self._wal_reader.change_setting("primary_conninfo", "")

    async def _prepare_promotion(self, own: InstanceStatus, verdict: PromotionVerdict) -> bool:
        """Return False if it failed. An instance that may lack commits waits for an agent."""
        if verdict is not PromotionVerdict.APPROVED and not await self._admission.exclude_clients():
            return False
        if own.wal is None or not (timeline := await self._reserve_timeline(own.wal)):
            return False
        self.force_file.unlink(missing_ok=True)
        if verdict is not PromotionVerdict.APPROVED:
            record_forced_promotion(self._guard.files, own.wal.timeline, timeline)
        if own.has_unlogged_data:
            await self._wal_reader.change_setting("recovery_end_command", RESTORE_COMMAND)
        else:
            self._guard.files.unlogged.discard_files()
        self._index_rebuild.schedule_indexes(self._guard.files.unlogged.list_emptied_indexes())
        if verdict is PromotionVerdict.APPROVED:
            await self._wal_reader.change_setting(FENCED_TIMELINE_SETTING, str(own.wal.timeline))
        return True

    async def _reserve_timeline(self, own: WalState) -> int | None:
        """Positions are comparable only if no two promotions take the same number."""
        newest_timeline = max([own.timeline, *self._guard.files.list_history_timelines()])
        timeline = await self._patroni.store.reserve_timeline(newest_timeline, own.replay_lsn)
        if timeline is None:
            logger.warning("promotion_refused_without_leader_lock")
            return None
        self._guard.files.skip_timelines(range(own.timeline + 1, timeline))
        return timeline

    def judge_candidate(self, own: InstanceStatus, peers: PeerStatuses) -> PromotionVerdict:
        address = self._settings.get_own_address().sql_address
        read_quorum_size = count_read_quorum(len(self._settings.instances))
        absent_count = len(self._settings.list_peers()) - len(peers)
        verdict = judge_promotion(own, address, peers.values(), read_quorum_size, absent_count)
        is_new = self._guard.files.is_initialized_by_quorum and own.wal and own.wal.timeline == 1
        if verdict is PromotionVerdict.UNDECIDED and is_new:  # No instance can have a commit.
            return PromotionVerdict.APPROVED
        if verdict is PromotionVerdict.APPROVED and self._planned_restart.is_pending(own, peers):
            return PromotionVerdict.UNDECIDED
        return verdict
