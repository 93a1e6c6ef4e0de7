"""Keeps a delayed admin request from acting on later state.

Otherwise a paused orchestrator could wake up and apply an `uncordon` after the operator's later
`drain`. Each request for a change first writes `_LAST_REQUEST`, and each of its transactions reads
that key. A delayed commit therefore conflicts with any later request, and is checked again.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable

from msgspec.structs import replace

from tenantshift.catalog.client import guard_transactions
from tenantshift.catalog.records import Record
from tenantshift.catalog.tables import AnyKey, Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.consistency.revisions import RequestScope, format_etag
from tenantshift.orchestrator.consistency.witnesses import store_change_evidence
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.admin import RequestAttempt
from tenantshift.protocol.commands import IssueTicket, ServerRequest
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.network import ReplyT

MAX_RECORDED_REQUEST_COUNT = 256
REVISION_READ_TIMEOUT_SECONDS = 0.5
_UNCONDITIONAL = RequestScope()


class _LastRequest(Record, frozen=True, kw_only=True):
    orchestrator: str
    revision: int = 0  # see `revisions`


_LATEST_ATTEMPTS = Table("fleet/attempts/", list[RequestAttempt], is_rarely_written=True)["latest"]
_LAST_REQUEST = Table("fleet/last-request/", _LastRequest, is_rarely_written=True)["region"]


class RequestFence:
    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core
        self._peer_request_time = -math.inf  # when another orchestrator's was last observed
        core.catalog.mirror.subscribe(_LAST_REQUEST.table, self._observe_request)

    async def read_etag(self) -> str:
        """Call this before the read that it describes. An older revision only refuses more."""
        catalog = self._core.catalog
        request = catalog.mirror.get_record(_LAST_REQUEST)
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(REVISION_READ_TIMEOUT_SECONDS):
                request = await catalog.read_record(_LAST_REQUEST)
        return format_etag(self._core, request.revision if request else 0)

    @contextlib.asynccontextmanager
    async def guard_request(
        self,
        attempt: RequestAttempt,
        renewal_count: int,
        check_client: Callable[[], None],
        scope: RequestScope = _UNCONDITIONAL,
        needs_witness: bool = True,
    ) -> AsyncIterator[str]:
        """Refuse the block's transactions once its request may have been abandoned.

        That is when `check_client` raises, when a later `attempt` has arrived, or when another
        orchestrator took a request while this one, which read its own at the leases'
        `renewal_count`, was paused or cut off. After a successful block, a server stores evidence.

        The block starts only if the precondition of `scope` holds, and receives the new ETag.
        """
        revision: int | None = None

        def check_request(transaction: RecordTransaction) -> None:
            latest_number = _get_latest_attempt_number(transaction, attempt)
            if attempt.attempt_number < latest_number:
                raise RefusedError(
                    f"attempt {latest_number} has replaced attempt {attempt.attempt_number}"
                )
            check_client()
            if revision is not None:
                scope.check_not_overtaken(transaction, revision)
            lapse_start = self._core.leases.find_lapse_start(renewal_count)
            if lapse_start is not None and lapse_start < self._peer_request_time:
                raise UnavailableError(
                    f"{self._core.settings.name} was paused or cut off, and another orchestrator "
                    "has taken changes meanwhile: send the request again if it still applies"
                )

        def record_request(transaction: RecordTransaction) -> int:
            previous = transaction.get(_LAST_REQUEST)
            request = _LastRequest(
                orchestrator=self._core.settings.name,
                revision=previous.revision + 1 if previous else 1,
            )
            scope.accept_request(self._core, transaction, attempt, request.revision)
            transaction.put(_LAST_REQUEST, request)
            _record_attempt(transaction, attempt)
            return request.revision

        keys: list[AnyKey] = [_LAST_REQUEST, _LATEST_ATTEMPTS, *scope.list_keys()]
        with guard_transactions(keys, check_request):
            revision = await self._core.catalog.transact([], record_request)
            yield format_etag(self._core, revision)
        if needs_witness:
            await store_change_evidence(self._core)

    def _observe_request(self, _: str, __: object, request: _LastRequest | None) -> None:
        if request and request.orchestrator != self._core.settings.name:
            self._peer_request_time = asyncio.get_running_loop().time()


async def check_request_is_current(core: OrchestratorCore) -> None:
    """Run the checks of `guard_request`. Call it before a change that needs no transaction."""
    await core.catalog.transact([], lambda _: None)


async def send_change(
    core: OrchestratorCore, request: ServerRequest[ReplyT], subject: str
) -> ReplyT:
    """Send a change that only a server stores, unless a later one for `subject` overtakes it.

    The check follows the ticket. A request that is accepted after the check replaces the ticket.
    """
    issue = IssueTicket(subject, server=request.server, incarnation=request.incarnation)
    ticket = await core.commands.send(issue)
    await check_request_is_current(core)
    return await core.commands.send(replace(request, ticket=ticket))


def _get_latest_attempt_number(transaction: RecordTransaction, attempt: RequestAttempt) -> int:
    recorded = transaction.get(_LATEST_ATTEMPTS) or []
    numbers = (item.attempt_number for item in recorded if item.request_id == attempt.request_id)
    return max(numbers, default=0)


def _record_attempt(transaction: RecordTransaction, attempt: RequestAttempt) -> None:
    latest_number = _get_latest_attempt_number(transaction, attempt)
    if attempt.request_id and attempt.attempt_number > latest_number:
        recorded = transaction.get(_LATEST_ATTEMPTS) or []
        others = [item for item in recorded if item.request_id != attempt.request_id]
        transaction.put(_LATEST_ATTEMPTS, [*others, attempt][-MAX_RECORDED_REQUEST_COUNT:])
