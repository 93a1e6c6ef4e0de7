"""The admin revision, which the API sends as `ETag` and compares with `If-Match`.

It counts the region's accepted requests. Each of them stamps its subjects with that count, even if
it changes nothing. A precondition holds if no subject has a later stamp, so requests for different
subjects do not conflict. See journal/design/admin-revisions.md.
"""

import hashlib
import re
import zlib
from collections.abc import Collection
from dataclasses import dataclass

from tenantshift.catalog.records import Record
from tenantshift.catalog.tables import Key, Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.admin import RequestAttempt
from tenantshift.protocol.errors import StaleRevisionError, UnavailableError

MAX_SUBJECT_COUNT = 16
"""A request with more subjects concerns the whole region."""
BUCKET_COUNT = 65_536
"""Subjects share stamps by hash, so the table does not grow with the tenants and operations."""


class _Stamp(Record, frozen=True, kw_only=True):
    revision: int
    attempt: RequestAttempt


_STAMPS = Table("admin-revision/", _Stamp, is_rarely_written=True)
_REGION_STAMP = _STAMPS["region"]


def format_etag(core: OrchestratorCore, revision: int) -> str:
    return f'"{_compute_catalog_digest(core)}-{revision}"'


def _compute_catalog_digest(core: OrchestratorCore) -> str:
    """A catalog that has restarted or was rebuilt can count the same revisions again."""
    return hashlib.sha256(f"{core.fleet.boot_id}/{core.fleet.identity}".encode()).hexdigest()[:16]


@dataclass(frozen=True)
class RequestScope:
    """What a request changes, and its `If-Match` header. `subjects` of None is the whole region."""

    subjects: Collection[str] | None = None
    if_match: str | None = None

    def list_keys(self) -> list[Key[_Stamp]]:
        return [_REGION_STAMP, *self._list_subject_keys()]

    def _list_subject_keys(self) -> list[Key[_Stamp]]:
        if self.subjects is None or len(self.subjects) > MAX_SUBJECT_COUNT:
            return []
        buckets = {zlib.crc32(subject.encode()) % BUCKET_COUNT for subject in self.subjects}
        return [_STAMPS[f"{bucket:04x}"] for bucket in sorted(buckets)]

    def accept_request(
        self,
        core: OrchestratorCore,
        transaction: RecordTransaction,
        attempt: RequestAttempt,
        revision: int,
    ) -> None:
        """Check the precondition, and stamp the subjects with the region's next `revision`."""
        subject_keys = self._list_subject_keys()
        if self.if_match is not None:
            stamps = list(filter(None, map(transaction.get, self.list_keys())))
            pattern = rf'"{_compute_catalog_digest(core)}-(\d{{1,18}})"'
            seen = [int(text) for text in re.findall(pattern, self.if_match, re.ASCII)]
            seen += [stamp.revision for stamp in stamps if _is_retry(attempt, stamp.attempt)]
            latest = max((s.revision for s in stamps), default=0) if subject_keys else revision - 1
            if not any(latest <= number < revision for number in seen):
                raise StaleRevisionError(
                    "another request was accepted, or the catalog has restarted, since the ETag "
                    "in If-Match was read: check the current state, and repeat the request"
                )
        for key in subject_keys or [_REGION_STAMP]:
            transaction.put(key, _Stamp(revision=revision, attempt=attempt))

    def check_not_overtaken(self, transaction: RecordTransaction, revision: int) -> None:
        """Stop a conditional request of `revision` once a later one has one of its subjects."""
        if self.if_match is not None and self._list_subject_keys():
            stamps = filter(None, map(transaction.get, self.list_keys()))
            if any(stamp.revision > revision for stamp in stamps):
                raise UnavailableError(
                    "a later request for the same subject was accepted, so this one was stopped"
                )


def _is_retry(attempt: RequestAttempt, earlier: RequestAttempt) -> bool:
    is_same_request = attempt.request_id is not None and attempt.request_id == earlier.request_id
    return is_same_request and attempt.attempt_number > earlier.attempt_number
