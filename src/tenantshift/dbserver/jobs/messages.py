"""Job descriptions, and the requests with which one member reads another's table files."""

from msgspec import Struct

from tenantshift.dbserver.tables.records import RowChange
from tenantshift.protocol.network import Request
from tenantshift.protocol.types import CopyId, Footprint


class _CopyJob(Struct, frozen=True, tag=True):
    """Every job is idempotent. At most one runs on a copy at a time."""

    copy: CopyId


class FlushJob(_CopyJob, frozen=True):
    """Append `changes`, which are consecutive and not empty, to the table files."""

    changes: list[RowChange]
    may_compact: bool  # not during a move, whose rounds rely on files that only grow


class PullJob(_CopyJob, frozen=True):
    """Fetch the tables in which the copy differs from the sender's copy."""

    sender_address: str
    sender_copy: CopyId
    min_lsn: int
    footprint: Footprint  # that the budget covers; a copy with more files is refused
    live_rows_only: bool = False  # the dump strategy
    corrupt_tables: tuple[str, ...] = ()  # fetched whatever their LSN
    standby_index: int | None = None  # of the sender's standby to try first

    @property
    def is_repair(self) -> bool:
        """Whether the sender is a member of the same server, whose redundancy waits for this."""
        return self.sender_copy == self.copy


class SeedJob(_CopyJob, frozen=True):
    """Generate the tables of a new tenant."""

    table_count: int
    size_bytes: int


class InspectJob(_CopyJob, frozen=True):
    """Find out how far the local files have come, which a checkpoint may not have recorded."""


class DeleteJob(_CopyJob, frozen=True):
    """Remove the copy's directory."""


Job = FlushJob | PullJob | SeedJob | InspectJob | DeleteJob


class ManifestOffer(Struct, frozen=True):
    manifest: bytes  # as stored
    read_address: str  # of the process that serves `ReadTables`


class GetManifest(Request[ManifestOffer], frozen=True):
    """Ask a member for a manifest that has reached `min_lsn`."""

    copy: CopyId
    min_lsn: int
    mismatched_tables: tuple[str, ...]  # failed verification, so the sender checks its files


class ListStandbys(Request[list[str]], frozen=True):
    """Ask a primary for the addresses of its in-sync standbys."""


class TableRange(Struct, frozen=True, array_like=True, gc=False):
    table: str
    offset: int
    size: int
    live_rows_only: bool = False  # requires the range to be a whole table


class ReadTables(Request[list[bytes]], frozen=True):
    """Read file ranges. The sender promises nothing about them: the receiver verifies."""

    copy: CopyId
    ranges: list[TableRange]
    is_paced: bool = True
