"""The requests about files that every member answers, whether or not it is the primary."""

import asyncio
import contextlib

from msgspec import Struct

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.messages import GetManifest, Job, ManifestOffer, PullJob, SeedJob
from tenantshift.dbserver.jobs.seed import SEED_LSN
from tenantshift.dbserver.store.copy import TenantCopy
from tenantshift.dbserver.store.files import FileManager
from tenantshift.dbserver.store.state import MemberStore
from tenantshift.dbserver.store.table_cache import TableCache
from tenantshift.dbserver.tables.manifest import (
    MANIFEST_NAME,
    TENANTS_DIRECTORY,
    CopySummary,
    parse_copy_directory_name,
    read_encoded_manifest,
    read_manifest,
)
from tenantshift.protocol.commands import DiskScan
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.network import Dispatcher, Request
from tenantshift.protocol.types import CopyId

POLL_SECONDS = 1.0
"""How long a request waits for background work before it reports progress."""


class FileProgress(Struct, frozen=True):
    summary: CopySummary | None  # None until the files are durable
    copied_bytes: int = 0


class StoreFiles(Request[FileProgress], frozen=True):
    """Primary to member: start or continue `job`."""

    job: PullJob | SeedJob


class WaitForDeletion(Request[bool], frozen=True):
    """Primary to member. The reply says whether the copy's directory is durably gone."""

    copy: CopyId


class StopImport(Request[int], frozen=True):
    """Primary to member: end any transfer. The reply is the highest LSN in the copy's files."""

    copy: CopyId


class HasIntactCopy(Request[bool], frozen=True):
    """Primary to member. The reply says whether the member has every file of the copy."""

    copy: CopyId


class ScanDisk(Request[DiskScan], frozen=True):
    pass


class PeerService:
    def __init__(
        self,
        member: str,
        disk: Disk,
        store: MemberStore,
        files: FileManager,
        cache: TableCache,
    ) -> None:
        self._member = member
        self._disk = disk
        self._store = store
        self._files = files
        self._cache = cache

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        dispatcher.register(GetManifest, self.offer_manifest)
        dispatcher.register(StoreFiles, self.store_files)
        dispatcher.register(WaitForDeletion, self.wait_for_deletion)
        dispatcher.register(StopImport, self.stop_import)
        dispatcher.register(HasIntactCopy, self.has_intact_copy)
        dispatcher.register(ScanDisk, self.scan_disk)

    async def offer_manifest(self, request: GetManifest) -> ManifestOffer:
        """Flush up to `request.min_lsn` if necessary, and name a process to read the files from."""
        copy = self._store.get_copy(request.copy)
        for table in request.mismatched_tables:
            await self._cache.verify_table(copy, table)
        read_address = await self._files.select_executor(copy.summary.footprint).get_read_address()
        await self._files.flush_through(copy.id, request.min_lsn)
        return ManifestOffer(self._read_encoded_manifest(copy), read_address)

    def _read_encoded_manifest(self, copy: TenantCopy) -> bytes:
        try:
            return read_encoded_manifest(self._disk, copy.id, copy.file_summary.lsn)
        except CorruptDataError:
            self._store.mark_corrupt(copy, MANIFEST_NAME)
            raise
        except OSError as error:
            raise self._cache.report_failure(copy, MANIFEST_NAME, error) from error

    async def store_files(self, request: StoreFiles) -> FileProgress:
        job = request.job
        min_lsn = job.min_lsn if isinstance(job, PullJob) else SEED_LSN
        if self._store.get_copy(job.copy).file_summary.lsn < min_lsn:
            if _is_superseded(self._files.get_running_job(job.copy), job):
                await self._files.cancel_job(job.copy)
            await self._files.join_job(job, POLL_SECONDS)
        summary = self._store.get_copy(job.copy).file_summary
        if summary.lsn >= min_lsn:
            return FileProgress(summary, summary.size_bytes)
        return FileProgress(None, self._files.get_copied_bytes(job.copy))

    async def wait_for_deletion(self, request: WaitForDeletion) -> bool:
        return await self._files.wait_for_deletion(request.copy, POLL_SECONDS)

    async def stop_import(self, request: StopImport) -> int:
        await self._files.cancel_job(request.copy)
        return read_manifest(self._disk, request.copy).compute_summary().lsn

    async def has_intact_copy(self, request: HasIntactCopy) -> bool:
        return self._store.get_copy(request.copy).is_complete()

    async def scan_disk(self, request: ScanDisk) -> DiskScan:
        """Count the inodes on disk, and compare each directory with the size of its copy."""
        file_count = len(self._disk.list_directory("."))
        copies: list[CopyId] = []
        problems = [
            f"copy {copy.id} lacks {', '.join(copy.corrupt_files) or 'its latest files'}"
            for copy in self._store.incomplete_copies.values()
        ]
        problems += await self._describe_unreadable_files()
        for name in self._disk.list_directory(TENANTS_DIRECTORY):
            await asyncio.sleep(0)
            copy_id = parse_copy_directory_name(name)
            try:
                inode_count = 1 + len(self._disk.list_directory(f"{TENANTS_DIRECTORY}/{name}"))
            except FileNotFoundError:
                continue
            except NotADirectoryError:
                copy_id, inode_count = None, 1
            file_count += inode_count
            if copy_id is None:
                problems.append(f"unexpected entry {TENANTS_DIRECTORY}/{name}")
                continue
            copies.append(copy_id)
            if (copy := self._store.copies.get(copy_id)) and self._is_miscounted(copy, inode_count):
                expected = copy.summary.footprint.file_count
                problems.append(f"copy {copy_id} has {inode_count} inodes, expected {expected}")
        return DiskScan(self._member, file_count, copies, problems)

    async def _describe_unreadable_files(self) -> list[str]:
        """Read each file that had an I/O error again, and forget those that are readable now."""
        copies = [copy for copy in self._store.copies.values() if copy.unreadable_files]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(POLL_SECONDS):
                for copy in copies:
                    for name in copy.unreadable_files:
                        await self._retry_file(copy, name)
        return [
            f"copy {copy.id} has I/O errors in {', '.join(copy.unreadable_files)}"
            for copy in copies
            if copy.unreadable_files
        ]

    async def _retry_file(self, copy: TenantCopy, name: str) -> None:
        with contextlib.suppress(UnavailableError, CorruptDataError):
            if name == MANIFEST_NAME:
                self._read_encoded_manifest(copy)
            else:
                await self._cache.verify_table(copy, name)
            copy.unreadable_files = tuple(other for other in copy.unreadable_files if other != name)

    def _is_miscounted(self, copy: TenantCopy, inode_count: int) -> bool:
        minimum = copy.file_summary.table_count + 1 + (copy.file_summary.lsn > 0)
        reservation = self._store.ledger.state.copies[copy.id].reservation
        return not minimum <= inode_count <= (reservation or copy.summary.footprint).file_count


def _is_superseded(running: Job | None, job: Job) -> bool:
    """After the source fails over, a pull from its old primary would wait for a timeout."""
    return (
        isinstance(running, PullJob)
        and isinstance(job, PullJob)
        and running.sender_copy == job.sender_copy
        and running.sender_address != job.sender_address
    )
