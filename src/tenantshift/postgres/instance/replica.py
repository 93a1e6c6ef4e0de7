"""Finds the repairs that an instance under Patroni needs, but that Patroni does not make."""

import asyncio
import contextlib
import json
import math

import structlog

from tenantshift.postgres.instance.data_guard import DataGuard
from tenantshift.postgres.instance.patroni import Patroni
from tenantshift.postgres.instance.promotion import (
    PromotionVerdict,
    is_superseded,
)
from tenantshift.postgres.instance.promotion_check import PromotionCheck
from tenantshift.postgres.instance.settings import (
    InstanceAddress,
    InstanceSettings,
    InstanceStatus,
    PeerStatuses,
    WalState,
)
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.session import SqlError
from tenantshift.postgres.sql.wal_positions import format_lsn
from tenantshift.protocol.errors import UnavailableError

ELECTION_TIMEOUT_SECONDS = 5.0
STALL_TIMEOUT_SECONDS = 25.0
"""Longer than the leader lock's TTL, so a standby of a failed leader is not cloned again."""
WAL_CHECK_INTERVAL_SECONDS = 5.0
MAX_START_COUNT = 5
_STOPPED_STATES = "stopped", "crashed", "start failed"

logger = structlog.get_logger()


class PatroniReplica:
    def __init__(
        self,
        settings: InstanceSettings,
        patroni: Patroni,
        wal_reader: WalReader,
        guard: DataGuard,
        promotion: PromotionCheck,
    ) -> None:
        self._settings = settings
        self._patroni = patroni
        self._wal_reader = wal_reader
        self._guard = guard
        self._promotion = promotion
        self._condition: tuple[object, ...] = ()
        self._condition_since = 0.0
        self._offline_since = math.inf
        self._next_stop_check_time = 0.0
        self._stopped_start_count: int | None = None  # if the last check found PostgreSQL stopped
        self._was_primary_reachable = False  # at the last timeout of the same condition
        self._offline_wal_end: int | None = None  # at the last check of a starting PostgreSQL

    async def is_superseded_leader(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Patroni demotes only a primary that has lost the leader lock."""
        count = len(self._settings.instances)
        return is_superseded(own, peers.values(), count) and await self._patroni.has_leader_lock()

    def needs_crash_recovery(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Call this repeatedly. Patroni promotes no instance that accepts no connection.

        Of several with the same WAL, only the first by name may append to it.
        """
        now, verdict = (
            asyncio.get_running_loop().time(),
            self._promotion.judge_candidate(own, peers),
        )
        is_forced = verdict is PromotionVerdict.UNDECIDED and self._promotion.force_file.exists()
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

    def follows_crashed_primary(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Return whether this inconsistent standby must restart, to be a witness for another.

        Patroni changes `primary_conninfo` only 60 s after a start that accepts no connection.
        """
        return own.unchecked_wal is not None and any(
            status.is_damaged and peer.sql_address in own.unchecked_wal_upstreams
            for peer, status in peers.items()
        )

    async def needs_new_password(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Without a login, Patroni makes a standby follow the primary only when it starts it."""
        addresses = [peer.sql_address for peer, s in peers.items() if s.wal and s.wal.is_primary]
        if not addresses or own.wal is None or own.wal.is_primary:
            return False
        is_detached = own.wal.upstream_addresses.isdisjoint(addresses)
        return is_detached and await self._wal_reader.has_missed_password_change(addresses[0])

    async def needs_recovery_for_rewind(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Return whether this crashed primary has passed the checks that precede its rewind."""
        guard, primary = self._guard, self._find_primary(peers)
        if (
            not primary
            or not own.is_damaged
            or guard.clone_reason
            or guard.files.read_rewind_marker()
        ):
            return False
        with contextlib.suppress(UnavailableError, SqlError):
            return not await self._is_paused() and await guard.prepare_rewind(
                primary[1].sql_address
            )
        return False

    def _find_primary(self, peers: PeerStatuses) -> tuple[WalState, InstanceAddress] | None:
        """Return the latest primary that has all commits of this instance."""
        primaries = [
            (status.wal, peer)
            for peer, status in peers.items()
            if status.wal and status.wal.is_primary
            if self._guard.is_replaceable_from(peer.sql_address, peers)
        ]
        return max(primaries, key=lambda item: item[0].timeline, default=None)

    async def repair_standby(self, own: InstanceStatus, peers: PeerStatuses) -> str | None:
        """Call this repeatedly, with `peers` read after `own`. Return the reason for a clone."""
        if own.wal:
            self._guard.start_count = 0
        if own.is_ready:
            self._guard.clone_reason = None
        if own.is_ready and not own.has_unlogged_data:
            self._guard.files.unlogged.discard_files()
        with contextlib.suppress(UnavailableError, SqlError):
            if not own.is_ready and (primary := self._find_primary(peers)):
                reason = self._guard.clone_reason or await (
                    self._follow_primary(own.wal, *primary)
                    if own.wal
                    else self._check_failed_starts(primary[1], peers)
                )
                return reason if reason and not await self._is_paused() else None
            if own.wal is None or own.is_ready:
                self._condition = ()
            else:
                await self._request_promotion(own, own.wal, peers)
        return None

    async def _check_failed_starts(
        self, source: InstanceAddress, peers: PeerStatuses
    ) -> str | None:
        """The cause may be outside the data directory, so every other instance must be ready."""
        is_all_ready = sum(p.is_ready for p in peers.values()) == len(self._settings.list_peers())
        if self._guard.start_count <= MAX_START_COUNT or not (
            is_all_ready or self._guard.is_damaged
        ):
            return await self._check_removed_wal(source)
        return "it cannot start" if self._has_lasted(STALL_TIMEOUT_SECONDS, "start") else None

    async def _check_removed_wal(self, source: InstanceAddress) -> str | None:
        """A standby that lacks the WAL to become consistent waits for it, and never answers."""
        if self._guard.is_damaged or not (self._guard.files.pgdata / "postmaster.pid").exists():
            self._condition = ()
        elif self._has_lasted(WAL_CHECK_INTERVAL_SECONDS, "recovery"):
            wal_files = await self._guard.open_wal_files()
            _, lsn = await asyncio.to_thread(wal_files.find_valid_end)
            previous_lsn, self._offline_wal_end = self._offline_wal_end, lsn
            # The result can be outdated while it streams, so two checks must agree.
            if lsn == previous_lsn and await self._wal_reader.has_removed_wal(
                source.sql_address, lsn
            ):
                return f"its recovery needs the WAL at {format_lsn(lsn)}, which {source.name} lacks"
        return None

    async def _follow_primary(
        self, own: WalState, primary: WalState, peer: InstanceAddress
    ) -> str | None:
        """Return the reason for a clone if the primary is reachable, but lacks the needed WAL.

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
                return f"it cannot stream from {peer.name} at {format_lsn(own.replay_lsn)}"
        return None

    async def _is_paused(self) -> bool:
        return bool(json.loads(await self._patroni.call_api("/patroni")).get("pause"))

    async def _request_promotion(
        self, own: InstanceStatus, wal: WalState, peers: PeerStatuses
    ) -> None:
        """Patroni's election ignores this instance if it misjudges another one as ahead, if this
        one has missed a promotion, or if it accepts no connection.
        """
        verdict = self._promotion.judge_candidate(own, peers)
        if verdict is PromotionVerdict.BEHIND:
            self._condition = ()
        elif self._has_lasted(ELECTION_TIMEOUT_SECONDS, "election", wal.position):
            state = json.loads(await self._patroni.call_api("/patroni"))
            if not state.get("cluster_unlocked") or state.get("pause"):
                return
            is_approved = verdict is PromotionVerdict.APPROVED
            if not is_approved and await self._promotion.copy_missing_wal(own, peers):
                return
            if is_approved or self._promotion.force_file.exists():
                await self._patroni.call_api("/failover", {"candidate": self._settings.name})
            else:
                self._promotion.log_absent_peers(peers)

    def _has_lasted(self, seconds: float, *condition: object) -> bool:
        """Return True once each time that the same `condition` has been passed for `seconds`."""
        now = asyncio.get_running_loop().time()
        has_lasted = condition == self._condition and now - self._condition_since > seconds
        self._was_primary_reachable &= condition == self._condition
        if has_lasted or condition != self._condition:
            self._condition, self._condition_since = condition, now
        return has_lasted
