"""Decides when an instance's data may be started, rewound or replaced by a clone.

A crashed primary's data files can have changes that its WAL has lost. So it offers that WAL to the
standbys, and rejoins through a page check and a rewind. See journal/design/crashed-primary-wal.md.
"""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

import structlog

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.forced_promotions import (
    FORCE_FILE_NAME,
    find_discarded_wal,
    has_missed_forced_promotion,
)
from tenantshift.postgres.instance.offline_wal import OfflineWalReader
from tenantshift.postgres.instance.page_check import find_page_after
from tenantshift.postgres.instance.previous_data import release_previous_data
from tenantshift.postgres.instance.promotion import (
    bound_confirmed_commits,
    can_rewind_in_place,
    can_rewind_wal,
    has_all_commits,
    is_sole_wal_holder,
    needs_own_pages,
)
from tenantshift.postgres.instance.settings import (
    CloneSource,
    InstanceSettings,
    PeerStatuses,
    UncheckedWal,
)
from tenantshift.postgres.instance.tablespace_stamps import TablespaceStamps, format_stamp_owner
from tenantshift.postgres.instance.tablespaces import (
    get_stamp_file,
    identify_directory,
    list_stamp_files,
)
from tenantshift.postgres.instance.wal_files import WalFiles
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.wal_positions import format_lsn, parse_history, parse_upstream

REWIND_PROBE_COUNT = 20
REWIND_PROBE_INTERVAL_SECONDS = 0.25
FOLLOWER_TIMEOUT_SECONDS = 10.0
"""How long a rewind waits for another standby, before a clone beside the data replaces it."""
_CRASHED_STATES = {"in production", "shutting down", "in crash recovery"}

logger = structlog.get_logger()


def find_clone_source(peers: PeerStatuses) -> CloneSource | None:
    """Return the primary of the latest timeline, if it has answered."""
    states = {peer.sql_address: status.wal for peer, status in peers.items() if status.wal}
    for address, wal in states.items():
        if wal.is_primary and all(other.timeline <= wal.timeline for other in states.values()):
            return CloneSource(address, wal.position)
    return None


async def erase_tablespaces(
    files: DataFiles, probe_peers: Callable[[], Awaitable[PeerStatuses]]
) -> None:
    """Erase the marked directories that no data directory on this host uses."""
    if files.tablespaces.list_erasable():
        used_identities = _list_used_tablespaces(await probe_peers())
        for tablespaces in (files.tablespaces, files.previous_tablespaces):
            used_identities.update(map(identify_directory, tablespaces.list_directories()))
        await asyncio.to_thread(files.tablespaces.erase_directories, used_identities)


def _list_used_tablespaces(peers: PeerStatuses) -> set[str]:
    return {identity for peer in peers.values() for identity in peer.tablespace_identities}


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
        """Whether the latest start was refused, because the data files may not match the WAL."""
        self.unchecked_wal: UncheckedWal | None = None
        """The valid WAL while `is_damaged`, or None if even its last checkpoint is invalid."""
        self.clone_reason: str | None = None
        """Why a clone must replace the data, although Patroni would rewind it."""
        self.start_count = 0
        """The starts since PostgreSQL last answered."""
        self.offline_reader = OfflineWalReader(files, programs)
        self._settings = settings
        self._wal_reader = wal_reader
        wal_reader.get_offline_state = self.offline_reader.get_state
        self._probe_peers = probe_peers
        self._programs = programs
        self._stamps = stamps
        self._force_file = files.directory / FORCE_FILE_NAME
        self._page_check: asyncio.Task[Path | None] | None = None
        self._lock = asyncio.Lock()  # Patroni repeats a request whose answer is slow.

    async def open_wal_files(self) -> WalFiles:
        return await asyncio.to_thread(WalFiles, self.files, self._programs)

    async def check_start(self) -> bool:
        async with self._lock:
            self.start_count += 1
            if self.files.is_incomplete:
                return False
            has_tablespaces = await self._check_tablespaces()
            wal_files = await self.open_wal_files()
            if not has_tablespaces or self._has_crashed(wal_files.control):
                await self._report_wal(wal_files)
                if not (has_tablespaces and await self._may_use_own_pages()):
                    return False
            self._forget_wal()
            self.files.store_rewind_marker(None)
            await asyncio.to_thread(self.files.tablespaces.remove_copied_stamps)
            self.files.remove_unused_histories()
            self.files.store_copy_source(None)
            await asyncio.to_thread(self.files.unlogged.save_files, wal_files.control)
            return True

    def _has_crashed(self, control: dict[str, str]) -> bool:
        """A standby has a minimum recovery point instead, which its WAL must reach."""
        is_crashed = control["Database cluster state"] in _CRASHED_STATES
        is_copy = self.files.backup_label.exists()
        return not is_copy and (is_crashed or self.files.read_rewind_marker() is not None)

    async def _report_wal(self, wal_files: WalFiles) -> None:
        if not self.is_damaged:
            wal = self.files.read_rewind_marker()
            self.unchecked_wal = wal or await asyncio.to_thread(wal_files.find_unchecked_wal)
            self.is_damaged = True
            logger.warning("data_is_unchecked", wal=str(self.unchecked_wal))

    def _forget_wal(self) -> None:
        self.is_damaged, self.unchecked_wal, self._page_check = False, None, None

    async def _may_use_own_pages(self) -> bool:
        """Return whether a crashed primary starts, because no other instance can replay its WAL."""
        peers = (await self._probe_peers()).values()
        if sum(peer.is_empty for peer in peers) == len(self._settings.list_peers()):
            return True
        wal, identifier = self.unchecked_wal, self.files.read_system_identifier()
        if wal is None or not is_sole_wal_holder(wal, identifier, peers):
            return False
        if self._force_file.exists():
            return True
        if not needs_own_pages(wal, identifier, peers, len(self._settings.instances)):
            logger.warning("promotion_waits_for_peers", override=str(self._force_file))
            return False
        if path := await self._check_pages(wal):
            logger.warning("page_is_after_wal", path=str(path), override=str(self._force_file))
        return path is None

    async def _check_pages(self, wal: UncheckedWal) -> Path | None:
        """Return a file with a page after `wal`. The files are read only once."""

        def read_pages() -> Path | None:
            page_size = int(WalFiles(self.files, self._programs).control["Database block size"])
            return find_page_after(self.files, page_size, wal.end_lsn)

        self._page_check = self._page_check or asyncio.create_task(asyncio.to_thread(read_pages))
        try:
            return await asyncio.shield(self._page_check)
        except OSError as error:
            return Path(error.filename or self.files.pgdata)

    async def prepare_rewind(self, sql_address: str) -> bool:
        """Return whether crash recovery may prepare a rewind from the primary at `sql_address`.

        That recovery appends a checkpoint, so Patroni rewinds even WAL that ends at the fork. The
        rewind replaces the files without LSNs, and the page check covers the others.
        """
        wal = self.unchecked_wal
        if self.tablespace_problem or wal is None:
            self.clone_reason = self.tablespace_problem or "its WAL lacks its last checkpoint"
        elif not await self._allows_rewind(sql_address, wal):
            return False
        elif path := await self._check_pages(wal):
            self.clone_reason = f"{path} has a page after its WAL's end, {format_lsn(wal.end_lsn)}"
        elif wal == self.unchecked_wal:
            self.files.store_rewind_marker(wal)
            return True
        return False

    async def _allows_rewind(self, sql_address: str, wal: UncheckedWal | None) -> bool:
        """Return whether a rewind may follow, or else set `clone_reason`. `wal` is from a crash."""
        history = await self._wal_reader.read_history(sql_address)
        if len(self._settings.instances) == 2:
            self.clone_reason = "a rewind would overwrite the only other copy of the data"
        elif wal and not can_rewind_wal(wal, parse_history(history)):
            self.clone_reason = "its WAL lacks records that it had sent as the primary"
        elif has_missed_forced_promotion(self.files, history):
            wal_files = await self.open_wal_files()
            end = wal.position if wal else await asyncio.to_thread(wal_files.find_valid_end)
            if await asyncio.to_thread(find_discarded_wal, self.files, wal_files, end, history):
                self.clone_reason = "a forced promotion has discarded the end of its WAL"
        return self.clone_reason is None

    async def _check_tablespaces(self) -> bool:
        """Also put those of a complete clone in the place of the previous ones."""
        if self.files.previous_pgdata.exists():
            release_previous_data(self.files, _list_used_tablespaces(await self._probe_peers()))
        await erase_tablespaces(self.files, self._probe_peers)
        await asyncio.to_thread(self.files.tablespaces.finish_staging)
        self._set_tablespace_problem(await asyncio.to_thread(self._stamps.check_directories))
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
        previous_paths = self.files.previous_tablespaces.list_directories()
        used_identities = _list_used_tablespaces(
            await self._probe_peers() if previous_paths else {}
        )
        for path in paths:
            if path.resolve() in previous_paths and identify_directory(path) not in used_identities:
                continue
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
        address, get_time = parse_upstream(source), asyncio.get_running_loop().time
        deadline, refusal_count, is_waiting = get_time() + FOLLOWER_TIMEOUT_SECONDS, 0, False
        while refusal_count < REWIND_PROBE_COUNT and not is_abandoned():
            peers = await self._probe_peers()
            if not self.is_replaceable_from(address, peers):
                refusal_count += 1
            elif not await self._allows_rewind(address, self.files.read_rewind_marker()):
                return False
            elif self._can_rewind_in_place(address, peers):
                self._begin_rewind(peers)
                return True
            elif get_time() > deadline:
                self.clone_reason = "it has diverged, and no other standby has followed the primary"
                return False
            elif not is_waiting:
                is_waiting = True
                logger.warning("replacement_waits_for_a_follower", source=address)
            await asyncio.sleep(REWIND_PROBE_INTERVAL_SECONDS)
        logger.warning("rewind_refused_source_may_lack_commits", source=address)
        return False

    def _can_rewind_in_place(self, sql_address: str, peers: PeerStatuses) -> bool:
        (source,) = (status for peer, status in peers.items() if peer.sql_address == sql_address)
        return can_rewind_in_place(source)

    def _begin_rewind(self, peers: PeerStatuses) -> None:
        if source := find_clone_source(peers):
            own_position = self.files.read_newest_timeline(), 0  # The primary has another timeline.
            position = bound_confirmed_commits(own_position, source.position)
            self.files.store_copy_source(CloneSource(source.sql_address, position))
        self._forget_wal()
        self._mark_copied_stamps(peers)
        if paths := self.files.tablespaces.list_foreign_entries():
            # pg_rewind would delete them. With the marker it fails, and a clone follows.
            logger.warning("rewind_is_replaced_by_clone", foreign_path=str(paths[0]))
            self.files.mark_incomplete()

    def is_replaceable_from(self, sql_address: str, peers: PeerStatuses) -> bool:
        timeline, instance_count = self.files.read_newest_timeline(), len(self._settings.instances)
        return any(
            has_all_commits(status, timeline, peers.values(), instance_count)
            for peer, status in peers.items()
            if peer.sql_address == sql_address
            if status.system_identifier == self.files.read_system_identifier()
        )
