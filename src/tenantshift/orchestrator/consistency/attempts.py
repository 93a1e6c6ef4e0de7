"""Keeps a delayed admin request from acting on later state.

Otherwise a paused orchestrator could wake up and apply an `uncordon` after the operator's later
`drain`. Each request for a change first writes `_LAST_REQUEST`, and each of its transactions reads
that key. A delayed commit therefore conflicts with any later request, and is checked again.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable

from tenantshift.catalog.client import guard_transactions
from tenantshift.catalog.records import Record
from tenantshift.catalog.tables import Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.consistency.witnesses import store_change_evidence
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.admin import RequestAttempt
from tenantshift.protocol.errors import RefusedError, UnavailableError

MAX_RECORDED_REQUEST_COUNT = 256
MAX_TRANSIT_SECONDS = 2.5
"""A request that arrives sooner counts as concurrent with the requests that overtook it."""


class _LastRequest(Record, frozen=True, kw_only=True):
    orchestrator: str


_LATEST_ATTEMPTS = Table("fleet/attempts/", list[RequestAttempt], is_rarely_written=True)["latest"]
_LAST_REQUEST = Table("fleet/last-request/", _LastRequest, is_rarely_written=True)["region"]


class RequestFence:
    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core
        self._peer_request_time = -math.inf  # when another orchestrator's was last observed
        self._own_request_time = asyncio.get_running_loop().time()  # A restart forgets it.
        core.catalog.mirror.subscribe(_LAST_REQUEST.table, self._observe_request)

    @contextlib.asynccontextmanager
    async def guard_request(
        self,
        attempt: RequestAttempt,
        renewal_count: int,
        check_client: Callable[[], None],
        transit_seconds: float = 0.0,
    ) -> AsyncIterator[None]:
        """Refuse the block's transactions once its request may have been abandoned.

        That is when `check_client` raises, when a later `attempt` has arrived, or when another
        orchestrator took a request while this one, which read its own at the leases'
        `renewal_count`, was paused or cut off. After a successful block, a server stores evidence.

        The block does not start if another request was taken during a long `transit_seconds`.
        """
        get_time = asyncio.get_running_loop().time
        sent_at = get_time() - transit_seconds

        def check_request(transaction: RecordTransaction) -> None:
            latest_number = _get_latest_attempt_number(transaction, attempt)
            if attempt.attempt_number < latest_number:
                raise RefusedError(
                    f"attempt {latest_number} has replaced attempt {attempt.attempt_number}"
                )
            check_client()
            lapse_start = self._core.leases.find_lapse_start(renewal_count)
            if lapse_start is not None and lapse_start < self._peer_request_time:
                raise UnavailableError(
                    f"{self._core.settings.name} was paused or cut off, and another orchestrator "
                    "has taken changes meanwhile: send the request again if it still applies"
                )

        def record_request(transaction: RecordTransaction) -> None:
            is_overtaken = sent_at < max(self._own_request_time, self._peer_request_time)
            if is_overtaken and transit_seconds > MAX_TRANSIT_SECONDS:
                raise UnavailableError(
                    f"the request took {transit_seconds:.1f} s to arrive, and a later change may "
                    "have overtaken it: send the request again if it still applies"
                )
            transaction.put(_LAST_REQUEST, _LastRequest(orchestrator=self._core.settings.name))
            _record_attempt(transaction, attempt)

        with guard_transactions([_LAST_REQUEST, _LATEST_ATTEMPTS], check_request):
            await self._core.catalog.transact([], record_request)
            self._own_request_time = get_time()
            yield
        await store_change_evidence(self._core)

    def _observe_request(self, _: str, __: object, request: _LastRequest | None) -> None:
        if request and request.orchestrator != self._core.settings.name:
            self._peer_request_time = asyncio.get_running_loop().time()


async def check_request_is_current(core: OrchestratorCore) -> None:
    """Run the checks of `guard_request`. Call it before a change that needs no transaction."""
    await core.catalog.transact([], lambda _: None)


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
