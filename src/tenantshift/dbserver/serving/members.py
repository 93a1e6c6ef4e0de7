"""File work that every in-sync member must finish before the primary goes on."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from msgspec.structs import replace

from tenantshift.dbserver.jobs.messages import ListStandbys, PullJob, SeedJob
from tenantshift.dbserver.store.log_records import FilesInstalled, encode_log_record
from tenantshift.dbserver.store.peer_service import (
    POLL_SECONDS,
    HasIntactCopy,
    PeerService,
    ScanDisk,
    StopImport,
    StoreFiles,
    WaitForDeletion,
)
from tenantshift.protocol.commands import DiskScan
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.network import Network, Request, RequestT
from tenantshift.protocol.types import CopyId
from tenantshift.replication.interfaces import ReplicatedLog

POLL_TIMEOUT_SECONDS = POLL_SECONDS + 2.0
_SCAN_TIMEOUT_SECONDS = 300.0

ReplyT = TypeVar("ReplyT")


class InSyncMembers:
    def __init__(self, log: ReplicatedLog, network: Network, local: PeerService) -> None:
        self._log = log
        self._network = network
        self._local = local

    async def store_files(self, job: PullJob | SeedJob) -> int:
        """Run `job` on every member for a while, and return the bytes that the slowest has.

        Once all have finished, the copy's committed summary advances to the files.
        """
        replies = await self._call_members(StoreFiles(job), self._local.store_files)
        summaries = [reply.summary for reply in replies if reply.summary]
        if len(summaries) == len(replies):
            oldest = min(summaries, key=lambda summary: summary.lsn)
            await self._log.append_record(encode_log_record(FilesInstalled(job.copy, oldest)))
        return min(reply.copied_bytes for reply in replies)

    async def wait_for_deletion(self, copy: CopyId) -> None:
        replies = [False]
        while not all(replies):
            replies = await self._call_members(WaitForDeletion(copy), self._local.wait_for_deletion)

    async def stop_import(self, copy: CopyId) -> int:
        """Return the highest LSN in any member's files of `copy`."""
        return max(await self._call_members(StopImport(copy), self._local.stop_import))

    async def confirm_intact_copy(self, copy: CopyId) -> None:
        """Raise `UnavailableError` unless all in-sync members, at least a majority, have `copy`."""
        replies = await self._call_members(HasIntactCopy(copy), self._local.has_intact_copy)
        if not all(replies):
            raise UnavailableError(
                f"only {sum(replies)} of {len(replies)} members have every file of copy {copy}"
            )

    async def scan_disks(self) -> list[DiskScan]:
        request = ScanDisk()
        return await self._call_members(request, self._local.scan_disk, _SCAN_TIMEOUT_SECONDS)

    async def list_standbys(self, request: ListStandbys) -> list[str]:
        return [peer.rpc_address for peer in self._log.get_required_peers()]

    async def _call_members(
        self,
        request: RequestT,
        call_locally: Callable[[RequestT], Awaitable[ReplyT]],
        timeout_seconds: float = POLL_TIMEOUT_SECONDS,
    ) -> list[ReplyT]:
        """Return a reply from each member that a commit waits for at the moment of return."""
        peers = self._log.get_required_peers()
        await self._log.confirm_read()  # The peers have now applied what this member has.
        replies: list[ReplyT] = await asyncio.gather(
            call_locally(request),
            *(
                self._network.call(
                    peer.rpc_address, _adapt_request(request, index), timeout_seconds
                )
                for index, peer in enumerate(peers)
            ),
        )
        if any(peer not in peers for peer in self._log.get_required_peers()):
            raise UnavailableError(f"a member joined during {type(request).__name__}")
        return replies


def _adapt_request(request: Request[Any], standby_index: int) -> Request[Any]:
    """Each standby pulls from a different member of the source, which spreads the reads."""
    if isinstance(request, StoreFiles) and isinstance(request.job, PullJob):
        return replace(request, job=replace(request.job, standby_index=standby_index))
    return request
