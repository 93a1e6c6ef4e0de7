"""The contract between the replicated log and the state machine that it drives.

A record is an opaque byte string. The primary groups the records of one commit into an entry.
Every member applies committed entries, and no others, in log order.
"""

import asyncio
from collections.abc import Sequence
from typing import Protocol

import msgspec

from tenantshift.protocol.types import LogPosition
from tenantshift.replication.wal_format import LogEntry


class Peer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Another member of the same server."""

    name: str
    rpc_address: str
    boot_id: int = 0  # of a required peer: changes once the primary notices that it restarted


class ReplicatedLog(Protocol):
    """What the state machine may ask of the log."""

    def append_record(
        self, record: bytes, *, may_use_reserve: bool = False
    ) -> asyncio.Future[None]:
        """Order `record` into the log. Records commit in the order of the calls.

        Raises UnavailableError, with nothing appended, unless this member is serving and its
        queue has room. The future completes after the record is committed and applied on this
        member. It fails with OutcomeUnknownError if the member stops serving first. Cancelling
        the future does not withdraw the record. `len(record)` is at most 1/8 of the WAL.
        On a full disk, only records with `may_use_reserve` are accepted.
        """

    def expedite_commit(self) -> None:
        """Replicate the records just appended without waiting for the commit in progress."""

    async def confirm_read(self) -> None:
        """Return once this member's applied state is known to be no older than the call.

        Concurrent calls share one round trip. With replica_count=1 the call does not suspend.
        On return, every required peer has also applied all that this member had applied when
        the call began. Raises NotPrimaryError if the member is not serving.
        """

    def get_required_peers(self) -> Sequence[Peer]:
        """Return the other members that a commit waits for now; empty on a standby.

        A record that refers to files outside the log (prepare, seed) may be appended only if
        every peer in this list holds those files, with no `await` between check and append.
        A member that joins later is in sync only once `StateMachine.is_complete` is true.
        """

    def get_primary(self) -> Peer | None:
        """Return the primary that this standby follows; None on the primary or if unknown."""

    def is_out_of_sync(self) -> bool:
        """Return whether this member follows a primary whose commits do not count on it."""


class StateMachine(Protocol):
    """What the log asks of the state machine. The log calls it on the event loop."""

    def get_checkpoint_position(self) -> LogPosition:
        """Return the last entry whose effects are durable without the WAL.

        It is EMPTY_LOG_POSITION on an empty disk. After a restart, `apply_entry` resumes with
        the next entry, so a replay over table files that are already newer must be harmless.
        """

    def apply_entry(self, position: LogPosition, records: Sequence[bytes]) -> None:
        """Apply one committed entry, which may have no records. Deterministic; never fails."""

    async def write_checkpoint(self) -> None:
        """Advance the checkpoint position to at least the entry last applied before the call.

        The log calls this when the WAL is a quarter full, and retries after an OSError. Entries
        are applied meanwhile. The state machine may also write checkpoints on its own.
        """

    def start_serving(self, generation: int) -> None:
        """This member is the primary of `generation` and has applied every earlier entry."""

    def stop_serving(self) -> None:
        """Drop the primary's volatile state: uncommitted writes, freezes and exports."""

    def encode_snapshot(self) -> bytes:
        """Return the applied state without table contents: copies, their LSNs, the ledger."""

    async def install_snapshot(
        self, position: LogPosition, snapshot: bytes, unapplied: Sequence[LogEntry]
    ) -> None:
        """Durably replace the state with another member's snapshot, taken at `position`.

        No entry is applied during the call. Afterwards the checkpoint position is `position`,
        and each copy whose local files do not match the snapshot is incomplete, also after a
        restart. Entries after `position` are applied while incomplete copies are repaired.
        `unapplied` is the end of the replaced log, and may be uncommitted.
        """

    def notify_caught_up(self) -> None:
        """This member has applied all that was committed before its start or its last snapshot.

        Until then its files may be newer than the applied state.
        """

    def get_flush_problem(self) -> str | None:
        """Return why this member cannot keep its files current, unless a retry may still do so."""

    def is_complete(self) -> bool:
        """Return whether this disk holds verified files for every live or prepared copy."""
