"""Gives a standby the leader lock once a quorum has lost the primary, before the lock expires."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine

import structlog

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.postgres.instance.disk_watchdog import DiskProbe
from tenantshift.postgres.instance.patroni_store import PatroniStore
from tenantshift.postgres.instance.peers import PeerClient
from tenantshift.postgres.instance.primary_silence import SAMPLE_INTERVAL_SECONDS, PrimarySilence
from tenantshift.postgres.instance.promotion import choose_successor, has_spare_standby
from tenantshift.postgres.instance.settings import InstanceAddress, InstanceSettings, WalState
from tenantshift.postgres.instance.status_reader import StatusReader
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.protocol.errors import TenantshiftError

PROBE_DELAY_SECONDS = 0.7
"""A primary that has sent no WAL for this long is probed, and then again at this interval."""
PROBE_TIMEOUT_SECONDS = 10.0
"""Longer than the timeouts of `PortState`, so that a slow reply still counts."""
TAKEOVER_INTERVAL_SECONDS = 0.1
TAKEOVER_RETRY_SECONDS = 1.0
PRIMARY_INTERVAL_SECONDS = 3.0

logger = structlog.get_logger()


class PrimaryMonitor:
    def __init__(
        self,
        settings: InstanceSettings,
        store: PatroniStore,
        wal_reader: WalReader,
        status: StatusReader,
        peers: PeerClient,
        disk_probe: DiskProbe,
    ) -> None:
        self._settings = settings
        self._store = store
        self._wal_reader = wal_reader
        self._status = status
        self._peers = peers
        self._disk_probe = disk_probe
        self._get_time = asyncio.get_running_loop().time
        self._probes: set[asyncio.Task[None]] = set()
        self._loss = Wakeup()

    async def run(self) -> None:
        if not has_spare_standby(len(self._settings.instances)):
            return
        try:
            await asyncio.gather(
                _repeat_action(self._sample_primary),
                _repeat_action(self._replace_lost_primary),
            )
        finally:
            self._status.lost_primary_name = None
            await cancel_tasks(*self._probes)

    def _find_upstream(self, state: WalState | None) -> InstanceAddress | None:
        if state is None or state.is_primary or not state.is_verified:
            return None
        peers = self._settings.list_peers()
        return next((p for p in peers if state.upstream_addresses == {p.sql_address}), None)

    async def _sample_primary(self) -> None:
        """The samples also tell `PromotionCheck` more exactly when the WAL stopped growing."""
        silence, previous_sample = PrimarySilence(), None
        sampled_at = probed_at = self._get_time()
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
            state = await self._wal_reader.read_state()
            primary, now = self._find_upstream(state), self._get_time()
            sample = primary, state and state.position
            if primary is None or sample != previous_sample:
                silence = PrimarySilence()  # The earlier probes now update an unused object.
            else:
                silence.add_sample(now - sampled_at, self._disk_probe.sample_count > 0)
                if min(silence.seconds, now - probed_at) > PROBE_DELAY_SECONDS:
                    probed_at = now
                    self._start_probes(primary, silence)
            previous_sample, sampled_at = sample, now
            self._report_loss(primary if silence.is_lost else None, silence)
            if state and state.is_primary:
                with contextlib.suppress(TenantshiftError):
                    await self._store.move_etcd_leadership()
                await asyncio.sleep(PRIMARY_INTERVAL_SECONDS)

    def _report_loss(self, primary: InstanceAddress | None, silence: PrimarySilence) -> None:
        if primary and not self._status.lost_primary_name:
            logger.warning("primary_is_silent", primary=primary.name, port=silence.port_state.name)
            self._loss.notify()
        self._status.lost_primary_name = primary.name if primary else None

    def _start_probes(self, primary: InstanceAddress, silence: PrimarySilence) -> None:
        """An idle primary's supervisor answers first, which saves the fork of a backend."""

        async def probe_supervisor() -> None:
            await self._peers.probe_peer(primary, PROBE_TIMEOUT_SECONDS)
            silence.record_contact()

        async def probe_postmaster() -> None:
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS / 2)
            if silence.seconds > PROBE_DELAY_SECONDS:
                await silence.probe_postmaster(primary.sql_address)

        for probe in (probe_supervisor(), probe_postmaster()):
            self._probes.add(task := asyncio.create_task(_run_probe(probe)))
            task.add_done_callback(self._probes.discard)

    async def _replace_lost_primary(self) -> None:
        while not self._status.lost_primary_name:
            await self._loss.wait(PRIMARY_INTERVAL_SECONDS)
        peers = await self._peers.probe_peers(skips_silent=True)
        own, name = await self._status.read_status(), self._settings.name
        statuses = {peer.name: status for peer, status in peers.items()} | {name: own}
        successor_name = choose_successor(statuses, len(self._settings.instances))
        if successor_name == name and own.lost_primary_name:
            if await self._store.take_leader_lock(own.lost_primary_name):
                logger.warning("leader_lock_taken", primary=own.lost_primary_name)
            await asyncio.sleep(TAKEOVER_RETRY_SECONDS)


async def _repeat_action(action: Callable[[], Awaitable[None]]) -> None:
    while True:
        try:
            await action()
        except Exception:
            logger.exception("primary_monitor_failed")
        await asyncio.sleep(TAKEOVER_INTERVAL_SECONDS)


async def _run_probe(probe: Coroutine[None, None, None]) -> None:
    with contextlib.suppress(TenantshiftError, TimeoutError):
        await asyncio.wait_for(probe, PROBE_TIMEOUT_SECONDS)
