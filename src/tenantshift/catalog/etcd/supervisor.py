"""Keeps one etcd member in its region's cluster, without ever trusting its disk.

A member cannot tell whether its data directory is old, and an old one that votes can make the
cluster lose committed writes. Two rules prevent that from going unnoticed:

1. An etcd process never restarts under its old identity. It joins a cluster that has a quorum
   as an empty learner. If no quorum is left, the newest data starts a new cluster.
2. A new cluster gets a new boot ID, and only once it has two voters. Each supervisor runs one etcd
   process, so at most one cluster can serve, even if the supervisors' statuses are stale.

See journal/design/etcd-membership.md.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Mapping
from pathlib import Path

import structlog
from aetcd import rpc

from tenantshift.catalog.etcd import membership, rules
from tenantshift.catalog.etcd.boot_id import end_boot, has_boot_id, start_boot
from tenantshift.catalog.etcd.client import EtcdClient
from tenantshift.catalog.etcd.directories import MemberDirectories
from tenantshift.catalog.etcd.process import EtcdExitedError, EtcdProcess, EtcdRunner
from tenantshift.catalog.etcd.rules import (
    DataPosition,
    GetEtcdMemberStatus,
    MemberState,
    MemberStatus,
)
from tenantshift.catalog.etcd.settings import MEMBER_COUNT, EtcdSettings
from tenantshift.catalog.etcd.wal import CorruptLogError, commit_whole_log
from tenantshift.protocol.errors import TRANSIENT_ERRORS, UnavailableError, UnreachableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.network import Network

POLL_INTERVAL_SECONDS = 0.1
CHECK_INTERVAL_SECONDS = 0.25
HEALTHY_CHECK_INTERVAL_SECONDS = 1.0
"""While all members serve. A check is two gRPC calls, and costs about 10 ms of CPU."""
PEER_TIMEOUT_SECONDS = 1.0
RESTART_DELAY_SECONDS = 0.25
JOIN_OFFSET_SECONDS = 0.1
"""Between members. If two add themselves at once, Raft drops one request, which then times out."""

logger = structlog.get_logger()


class EtcdSupervisor:
    def __init__(
        self,
        settings: EtcdSettings,
        network: Network,
        clients: Mapping[str, EtcdClient],
        directories: MemberDirectories,
    ) -> None:
        self._member = settings.get_own_member()
        self._peers = [member for member in settings.members if member != self._member]
        self._network = network
        self._clients = clients
        self._own_client = clients[settings.name]
        self._directories = directories
        self._runner = EtcdRunner(settings)
        self._get_time = asyncio.get_running_loop().time
        self._state = MemberState.STOPPED
        self._state_since = self._get_time()
        self._position: DataPosition | None = None
        self._inspection_failure_count = self._start_failure_count = 0
        self._tls_directory = Path(settings.etcd_tls_directory)

    @property
    def status(self) -> MemberStatus:
        failure_count = max(self._inspection_failure_count, self._start_failure_count)
        return MemberStatus(self._member.name, self._state, self._position, failure_count)

    async def report_status(self, _: GetEtcdMemberStatus) -> MemberStatus:
        return self.status

    def check_health(self) -> None:
        if self._state is not MemberState.SERVING:
            raise UnavailableError(f"etcd member {self._member.name} has state={self._state}")

    async def run(self) -> None:
        self._directories.adopt_promoted_directory()
        while True:
            try:
                await self._take_next_step()
            except (EtcdExitedError, *TRANSIENT_ERRORS) as error:
                logger.warning("etcd_member_failed", error=str(error))
                self._set_state(MemberState.STOPPED)
                await asyncio.sleep(RESTART_DELAY_SECONDS)

    async def _take_next_step(self) -> None:
        peers = await self._read_peer_statuses()
        if peer_name := rules.find_member_to_join(self.status, peers):
            await self._join_cluster(self._clients[peer_name])
        elif rules.should_inspect_data(self.status, peers):
            try:
                self._position = await self._inspect_data()
            except (EtcdExitedError, *TRANSIENT_ERRORS):
                self._inspection_failure_count += 1
                raise
            self._inspection_failure_count = 0
        elif rules.should_bootstrap(self.status, peers, self._get_time() - self._state_since):
            await self._bootstrap_cluster()
        else:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _inspect_data(self) -> DataPosition:
        """Detach the data from its former cluster and boot, and return how new it is."""
        directory = self._directories.find_current()
        if directory is None:
            return rules.EMPTY_POSITION
        with contextlib.suppress(EtcdExitedError, CorruptLogError):
            return await self._read_position(directory)
        self._directories.check_free_space(directory)
        # The directory is at fault only if etcd starts without it, and then fails with it again.
        await self._detach_data(self._directories.allocate_directory())
        try:
            return await self._read_position(directory)
        except (EtcdExitedError, CorruptLogError) as error:
            if isinstance(error, EtcdExitedError) and error.was_killed:
                raise
            logger.error("etcd_data_unreadable", directory=directory, error=str(error))
            self._directories.quarantine_directory(directory)
            return rules.EMPTY_POSITION

    async def _read_position(self, directory: Path) -> DataPosition:
        log_end = await asyncio.to_thread(commit_whole_log, directory)
        log_end = self._directories.retain_log_end(directory, log_end)
        return await self._detach_data(directory), log_end.term, log_end.entry_index

    async def _detach_data(self, directory: Path) -> int:
        """Return the number of boots that the data has seen."""
        async with self._runner.run_isolated(directory) as (process, client):
            while True:
                await process.sleep_while_running(POLL_INTERVAL_SECONDS)
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    boot_count = await end_boot(client)
                    await membership.keep_only_own_member(client, self._member.peer_url)
                    return boot_count

    async def _bootstrap_cluster(self) -> None:
        self._set_state(MemberState.BOOTSTRAPPING)
        directory = self._directories.find_current() or self._directories.allocate_directory()
        self._directories.discard_log_end(directory)
        flags = {"initial-cluster-token": secrets.token_hex(8)}
        try:
            async with self._runner.run_member(directory, flags) as process:
                await self._wait_until_answering(process)
                self._directories.set_current(directory)
                reach_failpoint("etcd.after_bootstrap")
                await self._monitor_voter(process)
        finally:
            self._position = None

    async def _wait_until_answering(self, process: EtcdProcess) -> None:
        try:
            while not await self._is_answering():
                await process.sleep_while_running(POLL_INTERVAL_SECONDS)
        except EtcdExitedError:
            self._start_failure_count += 1
            raise

    async def _join_cluster(self, voter: EtcdClient) -> None:
        await self._remove_dead_members(voter)
        earlier_count = sum(peer.name < self._member.name for peer in self._peers)
        await asyncio.sleep(earlier_count * JOIN_OFFSET_SECONDS)
        if any(member.isLearner for member in await membership.list_members(voter)):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            return
        self._set_state(MemberState.JOINING)
        members = await membership.add_learner(voter, self._member.peer_url)
        reach_failpoint("etcd.after_add_learner")
        member_ids = {member.peerURLs[0]: member.ID for member in members}
        names = {url: str(member_id) for url, member_id in member_ids.items()}
        names[self._member.peer_url] = self._member.name
        flags = {
            "initial-cluster": ",".join(f"{name}={url}" for url, name in names.items()),
            "initial-cluster-state": "existing",
        }
        directory = self._directories.allocate_directory()
        self._directories.set_joining(directory)
        try:
            async with self._runner.run_member(directory, flags) as process:
                await self._wait_until_promoted(process, member_ids[self._member.peer_url])
                reach_failpoint("etcd.after_promotion")
                self._position = None
                self._directories.set_current(directory)
                await self._monitor_voter(process)
        finally:
            if self._directories.adopt_promoted_directory():
                self._position = None

    async def _remove_dead_members(self, voter: EtcdClient) -> None:
        """Remove this member's old identity, and a dead learner: etcd allows only one learner."""
        members = await membership.list_members(voter)
        statuses = await self._read_peer_statuses()
        running = {status.name for status in statuses if status.state is not MemberState.STOPPED}
        running_urls = {peer.peer_url for peer in self._peers if peer.name in running}
        for member in members:
            url = member.peerURLs[0]
            if url == self._member.peer_url or (member.isLearner and url not in running_urls):
                await membership.remove_member(voter, member.ID)

    async def _wait_until_promoted(self, process: EtcdProcess, member_id: int) -> None:
        quorum_seen_at = self._get_time()
        while await self._read_voter_state() is MemberState.WITHOUT_QUORUM:
            await process.sleep_while_running(POLL_INTERVAL_SECONDS)
            peers = await self._read_peer_statuses()
            if peer_name := rules.find_member_to_join(self.status, peers):
                quorum_seen_at = self._get_time()
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    await membership.promote_learner(self._clients[peer_name], member_id)
            elif self._get_time() - quorum_seen_at > rules.QUORUM_TIMEOUT_SECONDS:
                raise UnavailableError("the cluster lost its quorum while this member was joining")

    async def _monitor_voter(self, process: EtcdProcess) -> None:
        """Run until the member has to stop, and then raise the reason."""
        self._inspection_failure_count = self._start_failure_count = 0
        while True:
            peers = await self._read_peer_statuses()
            self._set_state(await self._read_voter_state())
            if rules.should_stop(self.status, peers, self._get_time() - self._state_since):
                raise UnavailableError(f"leaving the cluster in state={self._state}; peers={peers}")
            await self._serve_only_with_two_voters()
            states = [status.state for status in (self.status, *peers)]
            is_healthy = states.count(MemberState.SERVING) == MEMBER_COUNT
            await process.sleep_while_running(
                HEALTHY_CHECK_INTERVAL_SECONDS if is_healthy else CHECK_INTERVAL_SECONDS
            )

    async def _serve_only_with_two_voters(self) -> None:
        """A peer can remove a learner that was just promoted, and leave this voter alone."""
        if self._state is MemberState.WITHOUT_QUORUM:
            return
        voter_count = None
        with contextlib.suppress(*TRANSIENT_ERRORS):
            members = await membership.list_members(self._own_client)
            voter_count = sum(not member.isLearner for member in members)
            if voter_count > 1 and self._state is MemberState.BOOTSTRAPPING:
                await start_boot(self._own_client)
            if voter_count > MEMBER_COUNT:
                await self._remove_replaced_voters(members)
        if voter_count == 1 and self._state is MemberState.SERVING:
            raise UnavailableError("leaving a serving cluster with voter_count=1")

    async def _remove_replaced_voters(self, members: list[rpc.Member]) -> None:
        """With a fourth voter that is gone, one restart would cost the quorum.

        An unknown voter that answers stays: this supervisor's flags may be the outdated ones.
        """
        known_urls = {member.peer_url for member in (self._member, *self._peers)}
        for member in members:
            if member.isLearner or member.peerURLs[0] in known_urls:
                continue
            if not await membership.is_member_answering(member, self._tls_directory):
                await membership.remove_member(self._own_client, member.ID)
                logger.warning("etcd_replaced_voter_removed", peer_url=member.peerURLs[0])
                return

    async def _is_answering(self) -> bool:
        try:
            return bool(await membership.list_members(self._own_client))
        except TRANSIENT_ERRORS as error:
            return not isinstance(error, UnreachableError)

    async def _read_voter_state(self) -> MemberState:
        try:
            is_serving = await has_boot_id(self._own_client)
        except TRANSIENT_ERRORS:
            return MemberState.WITHOUT_QUORUM
        return MemberState.SERVING if is_serving else MemberState.BOOTSTRAPPING

    async def _read_peer_statuses(self) -> list[MemberStatus]:
        """Return the statuses of the peers that answer."""
        calls = (
            self._network.call(peer.rpc_address, GetEtcdMemberStatus(), PEER_TIMEOUT_SECONDS)
            for peer in self._peers
        )
        replies = await asyncio.gather(*calls, return_exceptions=True)
        return [reply for reply in replies if isinstance(reply, MemberStatus)]

    def _set_state(self, state: MemberState) -> None:
        if state is not self._state:
            logger.info("etcd_state_changed", state=state, position=self._position)
            self._state, self._state_since = state, self._get_time()
