"""The records of a history, and their files.

A history is a directory of JSON Lines files, one for each recording process. All times come from
`time.monotonic()` on one machine, so they are comparable between processes and unaffected by clock
steps. Several machines record separate histories of disjoint tenants.
"""

from collections.abc import Iterable
from enum import StrEnum
from pathlib import Path

import msgspec

FORMAT_VERSION = 1


class Origin(StrEnum):
    SETUP = "setup"
    LOAD = "load"
    PAUSE_PROBE = "pause_probe"
    OLD_COPY_PROBE = "old_copy_probe"
    RESPONSE_PROBE = "response_probe"
    POOLED_SQL = "pooled_sql"
    DIRECT_SQL = "direct_sql"
    FINAL_CHECK = "final_check"


class Method(StrEnum):
    GET = "GET"
    PUT = "PUT"
    DELETE = "DELETE"


class Outcome(StrEnum):
    SUCCEEDED = "succeeded"
    """Includes a GET that found no row."""
    REFUSED = "refused"
    """Not sent, or answered with a status that promises that it was not applied."""
    PRECONDITION_FAILED = "precondition_failed"
    UNKNOWN = "unknown"
    INVALID = "invalid"
    """A response that a valid request for an existing tenant must never get."""


class _Record(msgspec.Struct, tag=True, array_like=True, gc=False):
    pass


class Header(_Record):
    format_version: int


class Operation(_Record):
    """One request. A retry is a new operation with a new `value` and the same `due_at`.

    `value` is the unique ID of the body that was written or read, and None for an absent row.
    `expected_value` is the value whose ETag a conditional write sent in `If-Match`.
    """

    origin: Origin
    method: Method
    tenant: str
    table: str
    key: str
    due_at: float
    sent_at: float = 0.0
    completed_at: float = 0.0
    outcome: Outcome = Outcome.UNKNOWN
    value: str | None = None
    expected_value: str | None = None
    server: str | None = None
    epoch: int = 0
    lsn: int = 0
    error: str | None = None

    @property
    def is_acknowledged_write(self) -> bool:
        return self.method is not Method.GET and self.outcome is Outcome.SUCCEEDED

    @property
    def is_error(self) -> bool:
        return self.outcome not in (Outcome.SUCCEEDED, Outcome.PRECONDITION_FAILED)

    @property
    def is_over_budget(self) -> bool:
        """A live tenant on a full server refuses new tables. That is not an outage."""
        return self.error == "507 file_budget_exceeded"

    @property
    def is_retryable(self) -> bool:
        return self.outcome in (Outcome.REFUSED, Outcome.UNKNOWN) and not self.is_over_budget


class Move(msgspec.Struct, frozen=True):
    """A move as the admin API lists it."""

    id: str
    tenant: str
    source: str
    target: str
    epoch: int
    strategy: str
    phase: str

    @property
    def is_finished(self) -> bool:
        return self.phase in ("succeeded", "rolled_back")


class MoveInterval(_Record):
    """The time during which the admin API listed a move as open."""

    move: Move
    first_seen_at: float
    last_seen_at: float


class MoveResult(_Record):
    """A move's phase after the recording stopped and open moves had time to finish."""

    move: Move


class ServerReport(msgspec.Struct, frozen=True):
    """A server's usage and limits as the admin API lists them."""

    name: str
    file_count: int
    file_budget: int
    inbound_move_count: int
    max_inbound_moves: int
    outbound_move_count: int
    max_outbound_moves: int
    tenant_count: int
    max_tenants: int
    driver: str = "standin"


class ServerSample(_Record):
    report: ServerReport
    observed_at: float


class DiskSample(_Record):
    """A lower bound on the inodes that existed at one instant under a member's data directory."""

    server: str
    member: str
    inode_count: int
    observed_at: float


class CopySample(_Record):
    """The first time that a copy's directory was seen on a server's disk."""

    server: str
    tenant: str
    epoch: int
    observed_at: float


Record = Header | Operation | MoveInterval | MoveResult | ServerSample | DiskSample | CopySample


class History:
    """The records of a recording, by type."""

    def __init__(self, records: Iterable[Record] = ()) -> None:
        self.operations: list[Operation] = []
        self.move_intervals: list[MoveInterval] = []
        self.moves: list[Move] = []
        self.server_samples: list[ServerSample] = []
        self.disk_samples: list[DiskSample] = []
        self.copy_samples: list[CopySample] = []
        self.add_records(records)

    def add_records(self, records: Iterable[Record]) -> None:
        for record in records:
            match record:
                case Operation():
                    self.operations.append(record)
                case MoveInterval():
                    self.move_intervals.append(record)
                case MoveResult():
                    self.moves.append(record.move)
                case ServerSample():
                    self.server_samples.append(record)
                case DiskSample():
                    self.disk_samples.append(record)
                case CopySample():
                    self.copy_samples.append(record)
                case Header(format_version) if format_version != FORMAT_VERSION:
                    raise ValueError(f"history has {format_version=}, expected {FORMAT_VERSION}")


class HistoryWriter:
    """Creates the file `name` of the history in `directory` and appends records to it."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._file = (directory / f"{name}.jsonl").open("wb")
        self._encoder = msgspec.json.Encoder()
        self.append(Header(FORMAT_VERSION))

    def append(self, record: Record) -> None:
        self._file.write(self._encoder.encode(record) + b"\n")

    def flush(self) -> None:
        self._file.flush()

    def close(self) -> None:
        self._file.close()


def read_records(directory: Path, name_pattern: str = "*") -> Iterable[Record]:
    decoder = msgspec.json.Decoder(Record)
    for path in sorted(directory.glob(f"{name_pattern}.jsonl")):
        with path.open("rb") as file:
            yield from map(decoder.decode, file)
