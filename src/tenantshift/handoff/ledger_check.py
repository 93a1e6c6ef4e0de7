"""Fences the copies that an old disk has brought back, before its server serves again."""

import asyncio
from collections.abc import Awaitable, Callable

import structlog
from msgspec.structs import replace

from tenantshift.handoff.driver import Driver
from tenantshift.handoff.records import CopyFenced, ExportAborted, Record
from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.errors import RefusedError, TenantshiftError
from tenantshift.protocol.membership import CheckLedger, LedgerVerdict
from tenantshift.protocol.types import CopyId, CopyRole

RETRY_SECONDS = 0.2

RequestVerdict = Callable[[CheckLedger], Awaitable[LedgerVerdict]]

logger = structlog.get_logger()


async def check_ledger(
    driver: Driver, server: str, incarnation: int, request_verdict: RequestVerdict
) -> LedgerVerdict:
    """Apply the catalog's verdict on the ledger, and return it. The server must not be serving."""
    verdict = await request_verdict(_build_request(driver, server, incarnation, None))
    for move in verdict.aborted:
        await _commit_unless_refused(driver, ExportAborted(move, "the move had already ended"))
    for move in verdict.superseded:
        logger.warning("fencing_copy", copy=str(move.source_copy), live_epoch=move.epoch)
        await _commit_unless_refused(driver, CopyFenced(move))
    if not verdict.superseded:
        return verdict
    request = _build_request(driver, server, incarnation, verdict.superseded[0].source_copy)
    while True:
        try:
            return await request_verdict(request)
        except TenantshiftError as error:  # A new check would not find the fenced copy again.
            if isinstance(error, RefusedError):
                raise
        await asyncio.sleep(RETRY_SECONDS)


async def request_repeated_verdict(
    driver: Driver,
    server: str,
    incarnation: int,
    request_verdict: RequestVerdict,
    copies: list[CopyId],
) -> LedgerVerdict:
    """Ask about those of `copies` that are still active. This starts no repair."""
    request = _build_request(driver, server, incarnation, None)
    active = [copy for copy in copies if driver.ledger.state.get_role(copy) is CopyRole.ACTIVE]
    exports = [move for move in request.exports if move.source_copy in active]
    floors = {c.tenant: driver.ledger.state.epoch_floors.get(c.tenant, 0) for c in active}
    request = replace(request, active_copies=active, exports=exports, epoch_floors=floors)
    return await request_verdict(replace(request, is_repeated=True))


async def request_suspects(
    driver: Driver,
    server: str,
    incarnation: int,
    request_verdict: RequestVerdict,
    identities: dict[str, str],
) -> list[str]:
    """Return the names in `identities` of the unmanaged databases that may be a tenant's."""
    request = replace(_build_request(driver, server, incarnation, None), is_repeated=True)
    request = replace(request, active_copies=[], exports=[], unmanaged_databases=identities)
    return (await request_verdict(request)).suspect_databases


def list_unconfirmed_copies(verdict: LedgerVerdict) -> list[CopyId]:
    """Return the active copies that are or may be superseded."""
    return [*verdict.undecided, *(move.source_copy for move in verdict.superseded)]


def list_held_copies(
    state: LedgerState, verdict: LedgerVerdict, candidates: list[CopyId]
) -> list[CopyId]:
    """Return the unconfirmed copies, and those of `candidates` that `verdict` cannot release."""
    copies = [*list_unconfirmed_copies(verdict), *(candidates if verdict.may_lack_moves else [])]
    return [copy for copy in copies if state.get_role(copy) is CopyRole.ACTIVE]


async def _commit_unless_refused(driver: Driver, record: Record) -> None:
    """One tenant must not keep its server from serving. The repair workflow retries the fence."""
    try:
        await driver.commit(record)
    except RefusedError as error:
        logger.info("record_refused", record=type(record).__name__, error=str(error))


def _build_request(
    driver: Driver, server: str, incarnation: int, fenced_copy: CopyId | None
) -> CheckLedger:
    state = driver.ledger.state
    return CheckLedger(
        server=server,
        incarnation=incarnation,
        catalog=state.catalog,
        catalog_boot_id=state.catalog_boot_id,
        active_copies=[e.copy for e in state.copies.values() if e.role is CopyRole.ACTIVE],
        exports=[export.move for export in state.exports.values()],
        fenced_copy=fenced_copy,
    )
