"""Decides when an instance's data may be started, rewound or replaced by a clone."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

import structlog

from tenantshift.postgres.instance.control_file import read_control_fields
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.offline_wal import OfflineWalReader
from tenantshift.postgres.instance.promotion import (
    can_give_up_data,
    count_read_quorum,
    has_all_commits,
    is_torn_wal_required,
)
from tenantshift.postgres.instance.settings import CopySource, InstanceSettings, PeerStatuses
from tenantshift.postgres.instance.tablespace_stamps import TablespaceStamps, format_stamp_owner
from tenantshift.postgres.instance.tablespaces import (
    get_stamp_file,
    list_stamp_files,
)
from tenantshift.postgres.instance.wal_damage import find_torn_wal_end, find_wal_damage
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.wal_positions import parse_upstream

REWIND_PROBE_COUNT = 20
REWIND_PROBE_INTERVAL_SECONDS = 0.25

logger = structlog.get_logger()


def find_copy_source(peers: PeerStatuses) -> CopySource | None:
    """Return the primary of the latest timeline, if it has answered."""
    states = {peer.sql_address: status.wal for peer, status in peers.items() if status.wal}
    for address, wal in states.items():
        if wal.is_primary and all(other.timeline <= wal.timeline for other in states.values()):
            return CopySource(address, wal.position)
    return None


async def erase_tablespaces(
    files: DataFiles, probe_peers: Callable[[], Awaitable[PeerStatuses]]
) -> None:
    if files.is_empty and files.tablespaces.list_erasable():
        peers = (await probe_peers()).values()
        used_identities = {item for peer in peers for item in peer.tablespace_identities}
        await asyncio.to_thread(files.tablespaces.erase_directories, used_identities)


class DataGuard:
    def __init__(
        self,
        settings: InstanceSettings,
        files: DataFiles,
        wal_reader: WalReader,
        probe_peers: Callable[[], Awaitable[PeerStatuses]],
        programs: Path,
        stamps: TablespaceStamps,
    ) -> None:
        self.files = files
        self.tablespace_problem: str | None = None
        self.is_damaged = False
        self.torn_wal_end: tuple[int, int] | None = None
        self.awaits_follower = False
        self.was_force_promoted = False
        self.start_count = 0
        """The starts since PostgreSQL last answered."""
        self._settings = settings
        self._wal_reader = wal_reader
        wal_reader.get_offline_state = OfflineWalReader(files, programs).get_state
        self._probe_peers = probe_peers
        self._programs = programs
        self._stamps = stamps

    async def check_start(self) -> bool:
        """Damaged WAL is replayed only if no other instance has data, or if it may be torn and
        have commits that they lack.
        """
        self.start_count += 1
        if self.files.is_incomplete:
            return False
        if not await self._check_tablespaces():
            return False
        await asyncio.to_thread(self.files.tablespaces.remove_copied_stamps)
        self.files.remove_unused_histories()
        self.files.tablespaces.clear_marks()
        self.files.store_copy_source(None)
        control = await asyncio.to_thread(read_control_fields, self.files.pgdata, self._programs)
        await asyncio.to_thread(self.files.unlogged.save_files, control)
        is_damaged, torn_end = False, None
        if error := await asyncio.to_thread(find_wal_damage, self.files, self._programs, control):
            torn_end = await asyncio.to_thread(
                find_torn_wal_end, self.files, self._programs, control
            )
            logger.warning("wal_is_damaged", error=error, may_be_torn=torn_end is not None)
            is_damaged = not await self._is_wal_required(torn_end)
        self.is_damaged, self.torn_wal_end = is_damaged, torn_end if is_damaged else None
        return not is_damaged

    async def _is_wal_required(self, torn_end: tuple[int, int] | None) -> bool:
        peers = (await self._probe_peers()).values()
        if sum(peer.is_empty for peer in peers) == len(self._settings.list_peers()):
            return True
        return torn_end is not None and is_torn_wal_required(
            torn_end,
            self.files.read_system_identifier(),
            peers,
            count_read_quorum(self._settings),
        )

    async def _check_tablespaces(self) -> bool:
        await asyncio.to_thread(self.files.tablespaces.finish_staging)
        self._set_tablespace_problem(await asyncio.to_thread(self._stamps.check_directories))
        self.is_damaged |= self.tablespace_problem is not None
        return self.tablespace_problem is None

    def _mark_copied_stamps(self, peers: PeerStatuses) -> None:
        for peer, status in peers.items():
            owner = format_stamp_owner(peer.name, status.system_identifier)
            self.files.tablespaces.mark_copied_stamps(owner, status.tablespace_identities)

    def _set_tablespace_problem(self, problem: str | None) -> None:
        if problem and problem != self.tablespace_problem:
            logger.warning("tablespace_is_unusable", problem=problem)
        self.tablespace_problem = problem

    async def prepare_clone(self, source: str) -> bool:
        """Patroni's leader may create the slot only after it has removed the clone's WAL."""
        address = parse_upstream(source)
        await self._wal_reader.provide_slot(address, self._settings.slot_name)
        paths = await self._wal_reader.list_tablespace_directories(address)
        tablespaces, owner = self.files.tablespaces, self._stamps.owner
        # After the loss of the data directory, only its stamp shows whose a directory is.
        tablespaces.mark_erasable(
            path for path in paths if list_stamp_files(path) == [get_stamp_file(path, owner)]
        )
        await erase_tablespaces(self.files, self._probe_peers)
        for path in paths:
            if any(path.glob("*")) or (path.exists() and list_stamp_files(path)):
                self._set_tablespace_problem(
                    f"a clone needs the tablespace directory {path}, "
                    "which another instance may use. If none does, remove it"
                )
                return False
        self._set_tablespace_problem(None)
        tablespaces.mark_erasable(path for path in paths if not path.exists())
        await asyncio.to_thread(tablespaces.prepare_staging, paths, owner)
        return True

    async def check_rewind(self, source: str, is_abandoned: Callable[[], bool]) -> bool:
        """Wait for as long as the source has all commits, but no other instance has."""
        # pg_rewind copies only the pages that the WAL names.
        if not self.files.is_incomplete and not await self._check_tablespaces():
            return False
        address, refusal_count = parse_upstream(source), 0
        while refusal_count < REWIND_PROBE_COUNT and not is_abandoned():
            peers = await self._probe_peers()
            if not self.is_replaceable_from(address, peers):
                refusal_count += 1
            elif self.check_follower(address, peers):
                self.files.store_copy_source(find_copy_source(peers))
                self._mark_copied_stamps(peers)
                if paths := self.files.tablespaces.list_foreign_entries():
                    # pg_rewind would delete them. With the marker it fails, and a clone follows.
                    logger.warning("rewind_is_replaced_by_clone", foreign_path=str(paths[0]))
                    self.files.mark_incomplete()
                return True
            await asyncio.sleep(REWIND_PROBE_INTERVAL_SECONDS)
        logger.warning("rewind_refused_source_may_lack_commits", source=address)
        return False

    def check_follower(self, sql_address: str, peers: PeerStatuses) -> bool:
        """Return whether intact data may be replaced by that of the primary at `sql_address`."""
        (source,) = (status for peer, status in peers.items() if peer.sql_address == sql_address)
        others = {
            peer.name: peers.get(peer)
            for peer in self._settings.list_peers()
            if peer.sql_address != sql_address
        }
        is_allowed = self._settings.is_asynchronous or can_give_up_data(
            self._settings.name, source, others
        )
        if not is_allowed and not self.awaits_follower:
            logger.warning("replacement_waits_for_a_follower", source=sql_address, peers=[*others])
        self.awaits_follower = not is_allowed
        return is_allowed

    def is_replaceable_from(self, sql_address: str, peers: PeerStatuses) -> bool:
        timeline, instance_count = self.files.read_newest_timeline(), len(self._settings.instances)
        return any(
            has_all_commits(status, timeline, peers.values(), instance_count)
            for peer, status in peers.items()
            if peer.sql_address == sql_address
            if status.system_identifier == self.files.read_system_identifier()
        )
