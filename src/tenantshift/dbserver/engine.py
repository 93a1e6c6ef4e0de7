"""The storage engine of one member: the state machine that the replicated log drives."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from random import Random

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.envelope import decode_envelope, encode_envelope
from tenantshift.dbserver.jobs.delete import delete_directory
from tenantshift.dbserver.jobs.messages import ListStandbys, ReadTables
from tenantshift.dbserver.jobs.pacer import Pacer
from tenantshift.dbserver.jobs.runner import JobExecutor, JobRunner
from tenantshift.dbserver.jobs.traffic import SetPacingLevel
from tenantshift.dbserver.serving.driver import MemberParts, StandinDriver
from tenantshift.dbserver.serving.imports import ImportChanges, Importer, ImportFiles, LoadTables
from tenantshift.dbserver.serving.members import InSyncMembers
from tenantshift.dbserver.store.applier import RecordApplier
from tenantshift.dbserver.store.checkpoints import CHECKPOINT_PATH, CheckpointFile
from tenantshift.dbserver.store.files import FileManager
from tenantshift.dbserver.store.log_records import (
    Decision,
    FilesInstalled,
    RowWritten,
    decode_log_record,
)
from tenantshift.dbserver.store.maintenance import Flusher, Repairer
from tenantshift.dbserver.store.peer_service import PeerService
from tenantshift.dbserver.store.scrub import Scrubber
from tenantshift.dbserver.store.snapshot_merge import flush_before_snapshot, merge_snapshot
from tenantshift.dbserver.store.state import MemberSnapshot, MemberStore, StorageLimits
from tenantshift.dbserver.store.table_cache import TableCache
from tenantshift.dbserver.tables.manifest import (
    TENANTS_DIRECTORY,
    get_copy_directory,
    list_copy_directories,
)
from tenantshift.handoff.service import ServerService
from tenantshift.protocol.data import RowRequest, RowResult
from tenantshift.protocol.errors import NotPrimaryError
from tenantshift.protocol.network import Dispatcher, Network
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import LogPosition, Redirect
from tenantshift.replication.interfaces import Peer, ReplicatedLog
from tenantshift.replication.wal_format import LogEntry

_INSTALLS_PER_CHECKPOINT = 256
"""A restart reads the manifest of each copy that was installed after the last checkpoint."""


async def initialize_store(disk: Disk) -> None:
    """Leave an empty store on `disk`, whatever store it held. The caller syncs the directory."""
    disk.create_directory(TENANTS_DIRECTORY)
    await disk.remove_files([CHECKPOINT_PATH])
    if copies := list_copy_directories(disk):
        await disk.sync_paths(["."])
    for copy in copies:
        await delete_directory(disk, Pacer(), get_copy_directory(copy))


class StorageEngine:
    """Implements `StateMachine` for one incarnation. Construction loads the checkpoint."""

    def __init__(
        self,
        *,
        server: str,
        incarnation: int,
        member: Peer,
        disk: Disk,
        log: ReplicatedLog,
        network: Network,
        random: Random,
        service: ServerService,
        limits: StorageLimits,
        workers: JobExecutor | None,
        on_unseal: Callable[[], None] = lambda: None,
    ) -> None:
        """Without `workers`, every job runs in this process."""
        self.store = store = MemberStore(limits)
        self._incarnation = incarnation
        self._disk = disk
        self._network = network
        self._runner = JobRunner(disk, network, member.rpc_address)
        workers = workers or self._runner
        self._traffic = traffic = workers.traffic
        cache = TableCache(store, disk, log)
        self._files = FileManager(store, disk, cache, self._runner, workers)
        self._applier = RecordApplier(store, self._files, on_unseal)
        self.scrubber = Scrubber(store, disk, self._files, cache, traffic, random)
        self._peer_service = PeerService(member.name, disk, store, self._files, cache)
        members = InSyncMembers(log, network, self._peer_service)
        self._parts = MemberParts(
            server=server,
            incarnation=incarnation,
            rpc_address=member.rpc_address,
            store=store,
            files=self._files,
            cache=cache,
            log=log,
            random=random,
            members=members,
            importer=Importer(store, cache, log, members, service),
            service=service,
            client=ServerClient(network),
        )
        self._driver: StandinDriver | None = None
        self._install_count = 0
        self._checkpoint_needed = Wakeup()
        self._checkpoint = CheckpointFile(disk)
        if snapshot := self._checkpoint.load_snapshot():
            store.restore_snapshot(self._checkpoint.position, snapshot)
        disk.create_directory(TENANTS_DIRECTORY)

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        dispatcher.register(RowRequest, self.execute_row_request)
        dispatcher.register(ImportFiles, self._parts.importer.import_files)
        dispatcher.register(ImportChanges, self._parts.importer.import_changes)
        dispatcher.register(LoadTables, self._parts.importer.load_tables)
        dispatcher.register(ListStandbys, self._parts.members.list_standbys)
        dispatcher.register(ReadTables, self._runner.read_tables)
        dispatcher.register(SetPacingLevel, self._traffic.receive_level)
        self._peer_service.register_handlers(dispatcher)

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(Flusher(self.store, self._files, self._parts.log).run())
                tasks.create_task(Repairer(self.store, self._files, self._parts.log).run())
                tasks.create_task(self.scrubber.run())
                tasks.create_task(
                    self._traffic.publish_levels(self._network, self._parts.log.get_required_peers)
                )
                tasks.create_task(self._write_requested_checkpoints())
        finally:
            self.stop_serving()
            await self._files.suspend()

    def execute_row_request(self, request: RowRequest) -> Awaitable[RowResult | Redirect]:
        if self._driver is None:
            raise NotPrimaryError(f"this member is not the primary of server {self._parts.server}")
        self._parts.service.check_accepts_rows(request.tenant)
        self._traffic.observe_request()
        return self._traffic.time_request(request, self._driver.data_path.execute(request))

    def get_checkpoint_position(self) -> LogPosition:
        return self._checkpoint.position

    def apply_entry(self, position: LogPosition, records: Sequence[bytes]) -> None:
        has_writes = False
        for record in map(decode_log_record, records):
            if isinstance(record, RowWritten):
                if not self._applier.apply_write(record) and self._driver:
                    self._driver.data_path.refuse_ignored_write(record)
                has_writes = True
                continue
            refusal = self._applier.apply_record(record)
            if self._driver and isinstance(record, Decision):
                self._driver.observe_decision(record, refusal)
            elif isinstance(record, FilesInstalled):
                self._install_count += 1
                if self._install_count % _INSTALLS_PER_CHECKPOINT == 0:
                    self._checkpoint_needed.notify()
        if has_writes:
            self._traffic.observe_request()
        self.store.record_applied(position, has_records=bool(records))

    async def write_checkpoint(self) -> None:
        async with self._checkpoint.lock:
            await self._checkpoint.write_snapshot(self.store.applied, self.store.build_snapshot())

    async def _write_requested_checkpoints(self) -> None:
        while True:
            await self._checkpoint_needed.wait()
            with contextlib.suppress(OSError):  # The log retries the checkpoints that it needs.
                await self.write_checkpoint()

    def start_serving(self, generation: int) -> None:
        self._files.is_primary = True
        self._driver = StandinDriver(self._parts)
        self._parts.service.start_primary(self._driver, self._incarnation, generation)

    def stop_serving(self) -> None:
        if self._driver:
            self._parts.service.stop_primary()
            self._driver.data_path.close()
            self._driver = None
            self._files.end_primary_role()

    def encode_snapshot(self) -> bytes:
        return encode_envelope(self.store.build_snapshot())

    async def install_snapshot(
        self, position: LogPosition, snapshot: bytes, unapplied: Sequence[LogEntry]
    ) -> None:
        remote = decode_envelope(snapshot, MemberSnapshot, f"the snapshot at position {position}")
        await self._files.suspend()
        local, flush_jobs = merge_snapshot(remote, self.store, unapplied)
        await flush_before_snapshot(flush_jobs, local, self._disk, self._runner)
        async with self._checkpoint.lock:
            await self._checkpoint.write_snapshot(position, local)
            self.store.restore_snapshot(position, local)

    def notify_caught_up(self) -> None:
        self._files.resume()

    def get_flush_problem(self) -> str | None:
        return self.store.get_flush_problem()

    def is_repairing(self) -> bool:
        return bool(self.store.incomplete_copies)

    def is_complete(self) -> bool:
        return not (self.store.incomplete_copies or self._files.has_obsolete_copies())
