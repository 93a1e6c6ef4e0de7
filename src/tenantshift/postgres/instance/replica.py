"""What an instance under Patroni needs beyond Patroni: checks of its actions, and repairs."""

import asyncio
import contextlib
import json
import math
import secrets
import socket
import struct
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import structlog

from tenantshift.postgres.instance.admission import AdmissionFile
from tenantshift.postgres.instance.approval import APPROVAL
from tenantshift.postgres.instance.data_guard import DataGuard
from tenantshift.postgres.instance.patroni import Patroni
from tenantshift.postgres.instance.promotion import (
    PromotionVerdict,
    count_read_quorum,
    has_final_position,
    have_all_restarted,
    is_full_restart,
    is_superseded,
    judge_promotion,
)
from tenantshift.postgres.instance.quorum_restriction import list_undiverged_names
from tenantshift.postgres.instance.settings import (
    InstanceAddress,
    InstanceSettings,
    InstanceStatus,
    PeerStatuses,
    WalState,
)
from tenantshift.postgres.instance.unlogged_files import RESTORE_COMMAND
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.session import SqlError
from tenantshift.postgres.sql.settings_check import (
    COMPARED_TIMELINE_SETTING,
    FENCED_TIMELINE_SETTING,
)
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS

FORCE_FILE_NAME = "force-promotion"
"""With it, the operator gives up the commits that only absent instances may have."""
POLL_INTERVAL_SECONDS = 0.1
LOG_INTERVAL_SECONDS = 5.0
ELECTION_TIMEOUT_SECONDS = 5.0
STALL_TIMEOUT_SECONDS = 25.0
"""Longer than the leader lock's TTL, so a standby of a failed leader is not cloned again."""
MAX_START_COUNT = 5
_STOPPED_STATES = "stopped", "crashed", "start failed"
_PEER_USER_ID = struct.Struct("4xI4x")  # struct ucred

logger = structlog.get_logger()


class PatroniReplica:
    def __init__(
        self,
        settings: InstanceSettings,
        patroni: Patroni,
        wal_reader: WalReader,
        admission: AdmissionFile,
        guard: DataGuard,
        read_status: Callable[[], Awaitable[InstanceStatus]],
        probe_peers: Callable[[], Awaitable[PeerStatuses]],
        standby_names: str,
    ) -> None:
        self._settings = settings
        self._patroni = patroni
        self._wal_reader = wal_reader
        self._admission = admission
        self._guard = guard
        self._standby_names = standby_names
        self._is_asynchronous = settings.is_asynchronous
        self._read_status = read_status
        self._probe_peers = probe_peers
        self._force_file = Path(settings.data_directory, FORCE_FILE_NAME)
        self._condition: tuple[object, ...] = ()
        self._condition_since = 0.0
        self._offline_since = math.inf
        self._next_stop_check_time = 0.0
        self._stopped_start_count: int | None = None  # if the last check found PostgreSQL stopped
        self._was_primary_reachable = False  # at the last timeout of the same condition

    @contextlib.asynccontextmanager
    async def serve_approvals(self) -> AsyncIterator[str]:
        """Yield the name of the abstract socket to which approval.py connects."""
        name = f"tenantshift-approval-{secrets.token_hex(16)}"
        with contextlib.closing(await asyncio.start_unix_server(self._check_action, f"\0{name}")):
            yield name

    async def _check_action(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(UnavailableError):
            # An abstract socket has no permissions, and a clone's source receives the password.
            credentials = writer.get_extra_info("socket").getsockopt(
                socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_USER_ID.size
            )
            if _PEER_USER_ID.unpack(credentials) != (self._force_file.parent.stat().st_uid,):
                return
            match (await reader.readline()).decode().strip().split(maxsplit=1):
                case ["promote"]:
                    is_approved = await self._check_promotion(reader)
                case ["start"]:
                    is_approved = await self._guard.check_start()
                case ["clone", source]:
                    is_approved = await self._guard.prepare_clone(source)
                case ["rewind", source]:
                    is_approved = await self._guard.check_rewind(source, reader.at_eof)
                case _:
                    is_approved = False
            if is_approved:
                writer.write(APPROVAL)

    async def _check_promotion(self, reader: asyncio.StreamReader) -> bool:
        """Once the rules approve, the old primary can renew no gateway's lease. Those that it
        has granted must expire before a direct client can write to the new one. Each began
        before a commit that this instance has, so before its WAL stopped growing.
        """
        get_time, lease_end = asyncio.get_running_loop().time, math.inf
        next_log_time = get_time() + LOG_INTERVAL_SECONDS
        await self._detach_standby(await self._read_status())
        while not reader.at_eof():
            peers = await self._probe_peers()
            own = await self._read_status()
            position_since = self._wal_reader.position_since
            await self._detach_standby(own)
            verdict = self._judge_promotion(own, peers)
            if verdict is PromotionVerdict.BEHIND:
                logger.warning("promotion_refused_behind_peer")
                return False
            if verdict is PromotionVerdict.UNDECIDED and get_time() > next_log_time:
                next_log_time = get_time() + LOG_INTERVAL_SECONDS
                self._log_absent_peers(peers)
            if verdict is PromotionVerdict.APPROVED or self._force_file.exists():
                lease_start = get_time() if self._may_lack_commits(verdict) else position_since
                lease_end = min(lease_end, lease_start + PRIMARY_LEASE_SECONDS)
                standby_count = sum(not peer.may_be_primary for peer in peers.values())
                is_complete = standby_count == len(self._settings.list_peers())
                if (is_complete and not self._awaits_starts(own, peers)) or get_time() > lease_end:
                    await self._record_comparison(own, peers, verdict)
                    await self._restrict_quorum(own, peers)
                    return await self._prepare_promotion(own, verdict)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return False

    def _awaits_starts(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """After a restart of all instances, an asynchronous promotion should compare them all."""
        return (
            self._is_asynchronous
            and have_all_restarted([own, *peers.values()])
            and any(
                peer.system_identifier and not has_final_position(peer) for peer in peers.values()
            )
        )

    async def _record_comparison(
        self, own: InstanceStatus, peers: PeerStatuses, verdict: PromotionVerdict
    ) -> None:
        if self._is_asynchronous and own.wal:
            is_compared = verdict is PromotionVerdict.APPROVED and is_full_restart(
                own, peers.values(), len(self._settings.instances)
            )
            value = str(own.wal.timeline) if is_compared else "none"
            await self._wal_reader.change_setting(COMPARED_TIMELINE_SETTING, value)

    async def _restrict_quorum(self, own: InstanceStatus, peers: PeerStatuses) -> None:
        address = self._settings.get_own_address().sql_address
        names = list_undiverged_names(own.wal, address, peers) if own.wal else []
        is_needed = len(names) < len(self._settings.list_peers()) and not own.is_only_copy
        await self._wal_reader.restrict_quorum(self._standby_names, names if is_needed else None)

    def _log_absent_peers(self, peers: PeerStatuses) -> None:
        names = [
            peer.name
            for peer in self._settings.list_peers()
            if peer not in peers or not (peers[peer].wal or peers[peer].is_empty)
        ]
        logger.warning("promotion_waits_for_peers", absent=names, override=str(self._force_file))

    async def _detach_standby(self, own: InstanceStatus) -> None:
        """Patroni undoes this when it next makes the instance follow a leader."""
        if own.wal and own.wal.upstream_addresses:
            await self._wal_reader.change_setting("primary_conninfo", "")

    def _may_lack_commits(self, verdict: PromotionVerdict) -> bool:
        return self._is_asynchronous or verdict is not PromotionVerdict.APPROVED

    async def _prepare_promotion(self, own: InstanceStatus, verdict: PromotionVerdict) -> bool:
        """Return False if it failed. An instance that may lack commits waits for an agent."""
        if self._may_lack_commits(verdict) and not await self._admission.exclude_clients():
            return False
        if own.wal is None or not await self._reserve_timeline(own.wal):
            return False
        self._force_file.unlink(missing_ok=True)
        self._guard.was_force_promoted = verdict is not PromotionVerdict.APPROVED
        if own.has_unlogged_data:
            await self._wal_reader.change_setting("recovery_end_command", RESTORE_COMMAND)
        else:
            self._guard.files.unlogged.discard_files()
        if verdict is PromotionVerdict.APPROVED:
            await self._wal_reader.change_setting(FENCED_TIMELINE_SETTING, str(own.wal.timeline))
        return True

    async def _reserve_timeline(self, own: WalState) -> bool:
        """Positions are comparable only if no two promotions take the same number."""
        newest_timeline = max([own.timeline, *self._guard.files.list_history_timelines()])
        timeline = await self._patroni.reserve_timeline(newest_timeline, own.replay_lsn)
        if timeline is None:
            logger.warning("promotion_refused_without_leader_lock")
            return False
        self._guard.files.skip_timelines(range(own.timeline + 1, timeline))
        return True

    def _judge_promotion(self, own: InstanceStatus, peers: PeerStatuses) -> PromotionVerdict:
        address = self._settings.get_own_address().sql_address
        read_quorum_size = count_read_quorum(self._settings)
        absent_count = len(self._settings.list_peers()) - len(peers)
        return judge_promotion(own, address, peers.values(), read_quorum_size, absent_count)

    async def is_superseded_leader(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Patroni demotes only a primary that has lost the leader lock."""
        count = len(self._settings.instances)
        return is_superseded(own, peers.values(), count) and await self._patroni.has_leader_lock()

    def needs_crash_recovery(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Call this repeatedly. Patroni promotes no instance that accepts no connection.

        Of several with the same WAL, only the first by name may append to it.
        """
        now, verdict = asyncio.get_running_loop().time(), self._judge_promotion(own, peers)
        is_forced = verdict is PromotionVerdict.UNDECIDED and self._force_file.exists()
        is_candidate = (
            (wal := own.wal) is not None
            and wal == self._wal_reader.get_offline_state()
            and (verdict is PromotionVerdict.APPROVED or is_forced)
            and not any(
                status.wal.is_primary
                or (status.wal.position == wal.position and peer.name < self._settings.name)
                for peer, status in peers.items()
                if status.wal
            )
        )
        self._offline_since = min(self._offline_since, now) if is_candidate else math.inf
        return now - self._offline_since > ELECTION_TIMEOUT_SECONDS

    async def is_kept_stopped(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Call this repeatedly. Return whether only a restart makes Patroni start PostgreSQL.

        Once Patroni has decided on a rewind, it waits for the checkpoint of any later leader. But
        that one's promotion may need this instance as a witness.
        """
        now = asyncio.get_running_loop().time()
        has_primary = any(peer.wal and peer.wal.is_primary for peer in peers.values())
        is_needed = own.system_identifier and not (own.wal or own.is_damaged or has_primary)
        if is_needed and now < self._next_stop_check_time:
            return False
        self._next_stop_check_time = now + ELECTION_TIMEOUT_SECONDS
        previous_count, self._stopped_start_count = self._stopped_start_count, None
        if is_needed:
            with contextlib.suppress(UnavailableError):
                state = json.loads(await self._patroni.call_api("/patroni"))
                follows_leader = not (state.get("cluster_unlocked") or state.get("pause"))
                if follows_leader and state["state"] in _STOPPED_STATES:
                    self._stopped_start_count = self._guard.start_count
        return previous_count is not None and previous_count == self._stopped_start_count

    async def needs_new_password(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Without a login, Patroni makes a standby follow the primary only when it starts it."""
        addresses = [peer.sql_address for peer, s in peers.items() if s.wal and s.wal.is_primary]
        if not addresses or own.wal is None or own.wal.is_primary:
            return False
        is_detached = own.wal.upstream_addresses.isdisjoint(addresses)
        return is_detached and await self._wal_reader.has_missed_password_change(addresses[0])

    async def repair_standby(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Call this repeatedly, with `peers` read after `own`. Return whether to clone again."""
        primaries = [
            (status.wal, peer)
            for peer, status in peers.items()
            if status.wal and status.wal.is_primary
            if self._guard.is_replaceable_from(peer.sql_address, peers)
        ]
        self._guard.files.unlogged.is_superseded = any(
            status.wal and status.wal.is_primary for status in peers.values()
        )
        if own.wal:
            self._guard.start_count = 0
        if own.is_ready:
            self._guard.awaits_follower = False
        if own.is_ready and not own.has_unlogged_data:
            self._guard.files.unlogged.discard_files()
        with contextlib.suppress(UnavailableError, SqlError):
            if primaries and not own.is_ready:
                primary, peer = max(primaries, key=lambda item: item[0].timeline)
                if own.wal is None:
                    return await self._check_failed_starts(peer, peers)
                return await self._follow_primary(own.wal, primary, peer, peers)
            if own.wal is None or own.is_ready:
                self._condition = ()
            else:
                await self._request_promotion(own.wal, self._judge_promotion(own, peers), peers)
        return False

    async def _check_failed_starts(self, source: InstanceAddress, peers: PeerStatuses) -> bool:
        """The cause may be outside the data directory, so every other instance must be ready."""
        if self._guard.torn_wal_end:
            if peers[source].was_force_promoted and len(peers) < len(self._settings.list_peers()):
                # The operator has given up the absent ones, so it may be the only follower.
                self._guard.awaits_follower = False
            elif not self._guard.check_follower(source.sql_address, peers):
                return False
        ready_count = sum(peer.is_ready for peer in peers.values())
        if not self._guard.is_damaged:
            is_failing = self._guard.start_count > MAX_START_COUNT
            if not is_failing or ready_count < len(self._settings.list_peers()):
                self._condition = ()
                return False
            if not self._has_lasted(STALL_TIMEOUT_SECONDS, "start"):
                return False
        return await self._announce_clone("standby_cannot_start")

    async def _follow_primary(
        self, own: WalState, primary: WalState, peer: InstanceAddress, peers: PeerStatuses
    ) -> bool:
        """Return whether the primary is reachable, but lacks the WAL that is needed.

        Its WAL can also be damaged. Then the standby receives it, but stalls for another timeout.
        """
        self._wal_reader.set_verification_target(primary)
        is_ahead = own.timeline == primary.timeline and own.flush_lsn > primary.flush_lsn
        if not own.is_waiting_for_wal or is_ahead:
            self._condition = ()
        elif self._has_lasted(STALL_TIMEOUT_SECONDS, "stall", own.replay_lsn, primary.timeline):
            was_reachable, self._was_primary_reachable = self._was_primary_reachable, False
            address = peer.sql_address
            can_stream = await self._wal_reader.can_stream_from(address, own, primary.timeline)
            self._was_primary_reachable = address in own.upstream_addresses
            if not can_stream or (was_reachable and own.flush_lsn > own.replay_lsn):
                is_allowed = self._guard.check_follower(address, peers)
                return is_allowed and await self._announce_clone("standby_cannot_stream")
        return False

    async def _announce_clone(self, event: str) -> bool:
        """Return False while an operator has paused Patroni."""
        if json.loads(await self._patroni.call_api("/patroni")).get("pause"):
            return False
        logger.warning(event)
        return True

    async def _request_promotion(
        self, own: WalState, verdict: PromotionVerdict, peers: PeerStatuses
    ) -> None:
        """Patroni's election ignores this instance if it misjudges another one as ahead, or if
        this one has missed a promotion.
        """
        if verdict is PromotionVerdict.BEHIND:
            self._condition = ()
        elif self._has_lasted(ELECTION_TIMEOUT_SECONDS, "election", own.position):
            state = json.loads(await self._patroni.call_api("/patroni"))
            if not state.get("cluster_unlocked") or state.get("pause"):
                return
            if verdict is PromotionVerdict.APPROVED or self._force_file.exists():
                await self._patroni.call_api("/failover", {"candidate": self._settings.name})
            else:
                self._log_absent_peers(peers)

    def _has_lasted(self, seconds: float, *condition: object) -> bool:
        """Return True once each time that the same `condition` has been passed for `seconds`."""
        now = asyncio.get_running_loop().time()
        has_lasted = condition == self._condition and now - self._condition_since > seconds
        self._was_primary_reachable &= condition == self._condition
        if has_lasted or condition != self._condition:
            self._condition, self._condition_since = condition, now
        return has_lasted
