"""A member's own files: the WAL, whose header names the directory's owner, and the assignment."""

import contextlib
import functools
from collections.abc import Iterator
from random import Random

import structlog

from tenantshift.dbserver.archives import write_archive
from tenantshift.dbserver.disk import (
    Disk,
    get_replacement_path,
    open_descriptor,
    read_file,
    replace_file,
    write_replacement,
)
from tenantshift.dbserver.engine import initialize_store
from tenantshift.dbserver.envelope import CorruptDataError, decode_envelope, encode_envelope
from tenantshift.dbserver.jobs.delete import delete_directory
from tenantshift.dbserver.jobs.pacer import Pacer
from tenantshift.dbserver.store.checkpoints import CHECKPOINT_PATH
from tenantshift.dbserver.tables.manifest import (
    TENANTS_DIRECTORY,
    get_copy_directory,
    list_copy_directories,
)
from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.membership import REPLACED_CATALOG_ADVICE, ServerAssignment
from tenantshift.replication import wal_format
from tenantshift.replication.interfaces import StateMachine
from tenantshift.replication.local_log import LocalLog
from tenantshift.replication.wal import DamagedWalError, WriteAheadLog, initialize_wal
from tenantshift.replication.wal_format import WalHeader

WAL_PATH = "wal"
ASSIGNMENT_PATH = "assignment"
FENCE_PATH = "fenced"
_PENDING_ASSIGNMENT_PATH = get_replacement_path(ASSIGNMENT_PATH)

logger = structlog.get_logger()


class ForeignDataError(RefusedError):
    """The directory holds data that this member may neither serve nor erase."""


def _has_peers_in_later_incarnation(assignment: ServerAssignment, header: WalHeader) -> bool:
    """Whether a member whose stored assignment is damaged can leave the decision to its peers.

    Their disks are intact, and an incarnation starts only once each member has accepted it.
    """
    return len(assignment.members) > 1 and header.incarnation < assignment.incarnation


class DataDirectory:
    def __init__(self, disk: Disk, member: str, random: Random, wal_bytes: int) -> None:
        self._disk = disk
        self._member = member
        self._random = random
        self._wal_bytes = wal_bytes

    def read_assignment(self) -> ServerAssignment | None:
        """Return the stored assignment, unless it is damaged or describes other data."""
        if (assignment := self._read_assignment_file(ASSIGNMENT_PATH)) is None:
            return None
        header = self._read_header()
        if header and (header.member, header.incarnation) != (self._member, assignment.incarnation):
            return None
        return assignment

    def read_latest_assignment(self) -> ServerAssignment | None:
        """Prefer the assignment of a later incarnation whose initialization was interrupted."""
        stored, header = self.read_assignment(), self._read_header()
        pending = self._read_assignment_file(_PENDING_ASSIGNMENT_PATH)
        if pending is None or (stored and stored.incarnation >= pending.incarnation):
            return stored
        if header and (header.member != self._member or header.incarnation > pending.incarnation):
            return stored
        return pending

    def _read_assignment_file(self, path: str) -> ServerAssignment | None:
        try:
            return decode_envelope(read_file(self._disk, path), ServerAssignment, path)
        except (FileNotFoundError, CorruptDataError):
            return None

    async def write_assignment(self, assignment: ServerAssignment) -> None:
        await replace_file(self._disk, ASSIGNMENT_PATH, encode_envelope(assignment))

    async def write_fence(self, incarnation: int) -> None:
        await replace_file(self._disk, FENCE_PATH, encode_envelope(incarnation))

    async def _check_fence(self, incarnation: int) -> None:
        if FENCE_PATH not in self._disk.list_directory("."):
            return
        try:
            fenced = decode_envelope(read_file(self._disk, FENCE_PATH), int, FENCE_PATH)
        except CorruptDataError:
            fenced = incarnation
        if incarnation <= fenced:
            raise RefusedError(
                f"`declare-lost` has fenced this member in incarnation={fenced}. Repeat that "
                f"command, or, to keep the server after its failure, delete the file {FENCE_PATH}"
            )
        await self._disk.remove_files([FENCE_PATH])

    async def prepare_incarnation(self, assignment: ServerAssignment) -> None:
        """Make the directory belong to `assignment.incarnation`. No copy is erased."""
        await self._check_fence(assignment.incarnation)
        header = self._read_header()
        if header is None:
            await self._prepare_without_header(assignment)
        elif header.member != self._member:
            raise ForeignDataError(
                f"the data directory belongs to member {header.member}; "
                f"start {self._member} with its own --data-directory"
            )
        elif header.incarnation == assignment.incarnation:
            # After a process crash, the page cache may hold writes that were never synced.
            await self._disk.sync_paths([WAL_PATH, "."])
            await self._upgrade_header(header)
        else:
            await self._replace_incarnation(assignment)

    async def delete_released_copies(self, ledger: LedgerState) -> None:
        """Delete the copies whose deletion this directory's own `ledger` has recorded."""
        for copy in ledger.select_deleted_copies(list_copy_directories(self._disk)):
            await delete_directory(self._disk, Pacer(), get_copy_directory(copy))

    async def set_aside(self, assignment: ServerAssignment, description: str) -> None:
        """Archive the contents, and continue as an empty directory of `assignment`."""
        logger.warning("setting_data_directory_aside", description=description)
        await write_archive(self._disk, description, (WAL_PATH, CHECKPOINT_PATH, ASSIGNMENT_PATH))
        await self._initialize(assignment)

    async def _replace_incarnation(self, assignment: ServerAssignment) -> None:
        """A directory with tenants may be a restored backup, or have missed a drain."""
        stored, header = self.read_assignment(), self._read_header()
        if not self._has_tenants():
            await self._initialize(assignment)
        elif stored and assignment.is_successor_of(stored):
            await self.set_aside(assignment, f"incarnation-{stored.incarnation}")
        elif not stored and header and _has_peers_in_later_incarnation(assignment, header):
            await self.set_aside(assignment, f"incarnation-{header.incarnation}")
        else:
            origin = f"incarnation={stored.incarnation}" if stored else "an unknown incarnation"
            raise ForeignDataError(
                f"the data directory holds tenants of {origin}, which is not known to precede the "
                f"catalog's incarnation={assignment.incarnation}. {REPLACED_CATALOG_ADVICE}. "
                "Otherwise move the directory aside and restart the member"
            )

    async def discard_log(self, incarnation: int) -> None:
        """Continue as if from an old disk. The table files stay, so little has to be copied."""
        await self._disk.remove_files([CHECKPOINT_PATH])
        await self._create_wal(incarnation)

    @contextlib.contextmanager
    def open_log(self, state_machine: StateMachine) -> Iterator[LocalLog]:
        """Recover the log, and apply the entries that are known to be committed."""
        with open_descriptor(self._disk, WAL_PATH) as descriptor:
            yield self._recover_log(descriptor, state_machine)

    async def _upgrade_header(self, header: WalHeader) -> None:
        """Store the current format version. The header is one sector, so the write is atomic."""
        encoded = wal_format.encode_header(header)
        with open_descriptor(self._disk, WAL_PATH) as descriptor:
            if self._disk.read_at(descriptor, 0, len(encoded)) != encoded:
                await self._disk.write_durably(descriptor, 0, encoded)

    def _recover_log(self, descriptor: int, state_machine: StateMachine) -> LocalLog:
        contents = read_file(self._disk, WAL_PATH)
        header = wal_format.decode_header(contents)
        if header is None or header.size_bytes != len(contents):
            raise DamagedWalError(f"the WAL has {len(contents)} bytes, unlike when it was created")
        wal = WriteAheadLog(
            functools.partial(self._disk.write_durably, descriptor),
            header,
            functools.partial(self._disk.write_at, descriptor),
        )
        entries = wal.recover_entries(contents, state_machine.get_checkpoint_position())
        return LocalLog(wal, state_machine, entries)

    async def _prepare_without_header(self, assignment: ServerAssignment) -> None:
        stored = self.read_assignment()
        if stored and stored.incarnation == assignment.incarnation:
            raise DamagedWalError("the WAL is missing, or its header is unreadable")
        await self._replace_incarnation(assignment)

    def _read_header(self) -> WalHeader | None:
        try:
            with open_descriptor(self._disk, WAL_PATH) as descriptor:
                contents = self._disk.read_at(descriptor, 0, wal_format.HEADER_BYTES)
        except FileNotFoundError:
            return None
        return wal_format.decode_header(contents)

    def _has_tenants(self) -> bool:
        has_directory = TENANTS_DIRECTORY in self._disk.list_directory(".")
        return has_directory and bool(self._disk.list_directory(TENANTS_DIRECTORY))

    async def _initialize(self, assignment: ServerAssignment) -> None:
        incarnation = assignment.incarnation
        logger.info("initializing_data_directory", incarnation=incarnation)
        reach_failpoint("member.before_initialize")
        # An old catalog forgets this incarnation, so record it first, unless that may need the
        # space that erasing frees.
        if not self._has_tenants():
            write_replacement(self._disk, ASSIGNMENT_PATH, encode_envelope(assignment))
            await self._disk.sync_paths([_PENDING_ASSIGNMENT_PATH, "."])
        await initialize_store(self._disk)
        await self._disk.remove_files([ASSIGNMENT_PATH])
        await self._create_wal(incarnation)
        reach_failpoint("member.after_initialize")

    async def _create_wal(self, incarnation: int) -> None:
        marker = self._random.randbytes(wal_format.MARKER_BYTES)
        header = WalHeader(self._member, incarnation, marker, self._wal_bytes)
        with open_descriptor(self._disk, WAL_PATH, create=True) as descriptor:
            await self._disk.sync_paths(["."])
            self._disk.truncate_file(descriptor, header.size_bytes)
            await initialize_wal(functools.partial(self._disk.write_durably, descriptor), header)
