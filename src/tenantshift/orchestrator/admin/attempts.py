"""Fences a request that its client has abandoned and sent again to another orchestrator.

Otherwise a paused orchestrator could wake up and apply a `cordon` after the operator's later
`uncordon`. A repeated request records its attempt number, which voids the earlier attempts.
"""

from collections.abc import Callable, Sequence

from tenantshift.catalog.client import Catalog
from tenantshift.catalog.tables import AnyKey, Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.admin import RequestAttempt
from tenantshift.protocol.errors import RefusedError

MAX_RECORDED_REQUEST_COUNT = 256

_LATEST_ATTEMPTS = Table("fleet/attempts/", list[RequestAttempt], is_rarely_written=True)["latest"]


async def transact_unless_repeated(
    catalog: Catalog,
    attempt: RequestAttempt | None,
    keys: Sequence[AnyKey],
    change: Callable[[RecordTransaction], object],
) -> None:
    def apply_change(transaction: RecordTransaction) -> None:
        if attempt and attempt.request_id:
            _fence_earlier_attempts(transaction, attempt)
        change(transaction)

    await catalog.transact([*keys, _LATEST_ATTEMPTS], apply_change)


def _fence_earlier_attempts(transaction: RecordTransaction, attempt: RequestAttempt) -> None:
    recorded = transaction.get(_LATEST_ATTEMPTS) or []
    latest_number = {item.request_id: item.attempt_number for item in recorded}.get(
        attempt.request_id, 0
    )
    if attempt.attempt_number < latest_number:
        raise RefusedError(f"attempt {latest_number} has replaced attempt {attempt.attempt_number}")
    if attempt.attempt_number > latest_number:
        transaction.put(_LATEST_ATTEMPTS, [*recorded, attempt][-MAX_RECORDED_REQUEST_COUNT:])
