"""What an instance under Patroni needs beyond Patroni: a promotion check, and two repairs."""

import asyncio
import contextlib
import json
import math
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import structlog

from tenantshift.postgres.instance.admission import AdmissionFile
from tenantshift.postgres.instance.patroni import Patroni
from tenantshift.postgres.instance.pre_promote import APPROVAL
from tenantshift.postgres.instance.promotion import (
    PromotionVerdict,
    count_synchronous_standbys,
    judge_promotion,
)
from tenantshift.postgres.instance.settings import (
    InstanceAddress,
    InstanceSettings,
    InstanceStatus,
    WalState,
)
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.session import SqlError
from tenantshift.postgres.settings_check import FENCED_TIMELINE_SETTING
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS

FORCE_FILE_NAME = "force-promotion"
"""With it, the operator gives up the commits that only absent instances may have."""
POLL_INTERVAL_SECONDS = 0.1
LOG_INTERVAL_SECONDS = 5.0
ELECTION_TIMEOUT_SECONDS = 5.0
STALL_TIMEOUT_SECONDS = 25.0
"""Longer than the leader lock's TTL, so a standby of a failed leader is not cloned again."""

PeerStatuses = dict[InstanceAddress, InstanceStatus]

logger = structlog.get_logger()


class PatroniReplica:
    def __init__(
        self,
        settings: InstanceSettings,
        patroni: Patroni,
        wal_reader: WalReader,
        admission: AdmissionFile,
        read_status: Callable[[], Awaitable[InstanceStatus]],
        probe_peers: Callable[[], Awaitable[PeerStatuses]],
    ) -> None:
        self._settings = settings
        self._patroni = patroni
        self._wal_reader = wal_reader
        self._admission = admission
        self._is_asynchronous = settings.parameters.get("synchronous_standby_names") == ""
        self._read_status = read_status
        self._probe_peers = probe_peers
        self._force_file = Path(settings.data_directory, FORCE_FILE_NAME)
        self._force_file.unlink(missing_ok=True)
        self._condition: tuple[object, ...] = ()
        self._condition_since = 0.0

    @contextlib.asynccontextmanager
    async def serve_promotion_checks(self) -> AsyncIterator[str]:
        """Yield the name of the abstract socket to which `pre_promote` connects."""
        name = f"tenantshift-promotion-{secrets.token_hex(16)}"
        with contextlib.closing(
            await asyncio.start_unix_server(self._check_promotion, f"\0{name}")
        ):
            yield name

    async def _check_promotion(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Once the rules approve, the old primary can renew no PgBouncer's lease. Those that it
        has granted must expire before a direct client can write to the new one. Each began
        before a commit that this instance has, so before its WAL stopped growing.
        """
        get_time, lease_end = asyncio.get_running_loop().time, math.inf
        next_log_time = get_time() + LOG_INTERVAL_SECONDS
        with contextlib.closing(writer):
            await self._detach_standby(await self._read_status())
            while not reader.at_eof():
                peers = await self._probe_peers()
                own = await self._read_status()
                position_since = self._wal_reader.position_since
                await self._detach_standby(own)
                verdict = self._judge_promotion(own, peers)
                if verdict is PromotionVerdict.BEHIND:
                    logger.warning("promotion_refused_behind_peer")
                    return
                if verdict is PromotionVerdict.UNDECIDED and get_time() > next_log_time:
                    next_log_time = get_time() + LOG_INTERVAL_SECONDS
                    logger.warning("promotion_waits_for_peers", override=str(self._force_file))
                if verdict is PromotionVerdict.APPROVED or self._force_file.exists():
                    lease_start = get_time() if self._may_lack_commits(verdict) else position_since
                    lease_end = min(lease_end, lease_start + PRIMARY_LEASE_SECONDS)
                    standby_count = sum(not peer.may_be_primary for peer in peers.values())
                    if standby_count == len(self._settings.list_peers()) or get_time() > lease_end:
                        if await self._prepare_promotion(own, verdict):
                            writer.write(APPROVAL)
                        return
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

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
        self._force_file.unlink(missing_ok=True)
        if own.wal and verdict is PromotionVerdict.APPROVED:
            await self._wal_reader.change_setting(FENCED_TIMELINE_SETTING, str(own.wal.timeline))
        return True

    def _judge_promotion(self, own: InstanceStatus, peers: PeerStatuses) -> PromotionVerdict:
        count = len(self._settings.instances)
        read_quorum_size = count - count_synchronous_standbys(count)
        if self._is_asynchronous:
            read_quorum_size = 1  # Asynchronous replication accepts the loss of recent commits.
        address = self._settings.get_own_address().sql_address
        return judge_promotion(own, address, peers.values(), read_quorum_size)

    async def repair_standby(self, own: InstanceStatus, peers: PeerStatuses) -> None:
        """Call this repeatedly, with `peers` read after `own`, and empty while `own` is ready."""
        primaries = [
            (status.wal, peer)
            for peer, status in peers.items()
            if status.wal and status.wal.is_primary
            if status.system_identifier == own.system_identifier
            if own.wal and status.wal.timeline >= own.wal.timeline
        ]
        with contextlib.suppress(UnavailableError, SqlError):
            if own.wal is None or own.is_ready:
                self._condition = ()
            elif primaries:
                await self._follow_primary(own.wal, *max(primaries, key=lambda x: x[0].timeline))
            elif self._judge_promotion(own, peers) is PromotionVerdict.APPROVED:
                await self._request_promotion(own.wal)

    async def _follow_primary(
        self, own: WalState, primary: WalState, peer: InstanceAddress
    ) -> None:
        """Clone again if the primary is reachable, but no longer has the WAL that is needed."""
        self._wal_reader.set_verification_target(primary)
        if not own.is_waiting_for_wal or own.position > primary.position:
            self._condition = ()
        elif self._has_lasted(STALL_TIMEOUT_SECONDS, "stall", own.replay_lsn, primary.timeline):
            await self._wal_reader.identify_system(peer.sql_address)
            if not json.loads(await self._patroni.call_api("/patroni")).get("pause"):
                logger.warning("standby_cannot_stream", replay_lsn=own.replay_lsn)
                await self._patroni.call_api("/reinitialize", {})

    async def _request_promotion(self, own: WalState) -> None:
        """Patroni's election ignores this instance if it misjudges another one as ahead."""
        if self._has_lasted(ELECTION_TIMEOUT_SECONDS, "election", own.position):
            state = json.loads(await self._patroni.call_api("/patroni"))
            if state.get("cluster_unlocked") and not state.get("pause"):
                await self._patroni.call_api("/failover", {"candidate": self._settings.name})

    def _has_lasted(self, seconds: float, *condition: object) -> bool:
        """Return True once each time that the same `condition` has been passed for `seconds`."""
        now = asyncio.get_running_loop().time()
        has_lasted = condition == self._condition and now - self._condition_since > seconds
        if has_lasted or condition != self._condition:
            self._condition, self._condition_since = condition, now
        return has_lasted
