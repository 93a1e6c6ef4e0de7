"""The interfaces between a move and the code that copies its data."""

from typing import Protocol

from tenantshift.handoff.driver import ProgressCallback
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.messages import ApplyBatch
from tenantshift.protocol.commands import FreezePoint


class CopySource(Protocol):
    """One transfer of a database to a `CopyTarget`. A caller's timeout does not cancel its work.

    Each run of a move has a new transfer. So has each `TransferInterruptedError` of either side.
    """

    @property
    def schema_version(self) -> int:
        """The number of schema changes that `catch_up` has followed. `freeze` follows none."""

    def share_results(self, session: SqlSession) -> None:
        """Give a session on the source's database the cached results for the copied schema."""

    async def stage(self, report_progress: ProgressCallback) -> None:
        """Return once the target has a complete and verified copy, and all that resumes it."""

    async def wait_for_copy(self, report_progress: ProgressCallback, may_cut_over: bool) -> None:
        """Return once the target has the database. This is the first part of `catch_up`."""

    async def catch_up(self, report_progress: ProgressCallback, suspends_work: bool) -> None:
        """Return once the remaining changes fit into a write pause.

        With `suspends_work`, both servers suspend their other copies until the cutover ends.
        `CutoverBlockedError` names a session or a table that prevents a short pause.
        """

    async def freeze(self, spared_pids: list[int]) -> FreezePoint:
        """Stop the database's writes, send the last changes, and return the copy's position.

        The sessions `spared_pids`, which cannot write, stay connected.
        """

    async def wait_for_fence(self) -> None:
        """Return once no statement of an earlier `freeze` can still stop the writes."""

    async def close(self) -> None:
        """Release the sessions, snapshot and slot."""


class CopyTarget(Protocol):
    """Stores what one transfer sends. An earlier one may have left a partial or complete copy."""

    @property
    def has_new_type_oids(self) -> bool:
        """Whether the gateways must end the tenant's sessions, whose clients cache those OIDs."""

    async def apply_batch(self, request: ApplyBatch) -> list[str] | None:
        """Return the results of the batch's steps, or None while they are still running."""

    def check_freeze_point(self, point: FreezePoint) -> None:
        """Raise unless the copy has exactly the source's data at `point`."""

    async def close(self) -> None:
        """Stop all work, and release the sessions."""
