"""The records that the store writes to the replicated log. Tags and fields are a stored format."""

import msgspec
from msgspec import Struct

from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.handoff.records import Record
from tenantshift.protocol.types import CopyId


class RowWritten(Struct, frozen=True, array_like=True, gc=False, tag=1):
    """A client's write to an active copy."""

    copy: CopyId
    change: RowChange


class ChangesImported(Struct, frozen=True, array_like=True, tag=2):
    """Changes that the source of a move has committed."""

    copy: CopyId
    changes: list[RowChange]


class FilesInstalled(Struct, frozen=True, array_like=True, tag=3):
    """Every in-sync member has imported or generated the copy's files up to `summary`."""

    copy: CopyId
    summary: CopySummary


class Decision(Struct, frozen=True, array_like=True, tag=4):
    """A record of the move protocol. `sequence` lets the primary find out if it was refused."""

    record: Record
    sequence: int


LogRecord = RowWritten | ChangesImported | FilesInstalled | Decision

encode_log_record = msgspec.msgpack.Encoder().encode
decode_log_record = msgspec.msgpack.Decoder(LogRecord).decode
