"""What a catalog stores to keep tenant names unique. See journal/design/tenant-names.md."""

import contextlib
from collections.abc import AsyncIterator, Collection, Mapping, Sequence

from tenantshift.catalog.client import guard_transactions, suspend_guards
from tenantshift.catalog.records import Record
from tenantshift.catalog.tables import Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.errors import TenantshiftError, UnavailableError

REVOCATION_AGE_SECONDS = 30.0
"""Another region may then take a reserved name. This limits only how long a crash blocks it."""
RETENTION_SECONDS = 86_400.0

RegionUrls = dict[str, list[str]]


class _NameReservation(Record, frozen=True, kw_only=True):
    names: list[str]
    created_at: float


OTHER_REGIONS = Table("fleet/other-regions/", RegionUrls, is_rarely_written=True)["urls"]
"""The regions that have announced themselves, which an orchestrator's flags may predate."""
_RESERVATIONS = Table("name-reservation/", _NameReservation, is_rarely_written=True)


@contextlib.asynccontextmanager
async def hold_reservation(
    core: OrchestratorCore, names: Sequence[str], known_urls: Mapping[str, Sequence[str]]
) -> AsyncIterator[RegionUrls]:
    """Yield the regions to ask. The block's transactions fail once the reservation is revoked."""
    if not known_urls and not core.catalog.mirror.get_record(OTHER_REGIONS):
        with guard_transactions([OTHER_REGIONS], _check_is_only_region):
            yield {}
        return
    key = _RESERVATIONS[core.generate_id("reservation")]

    def reserve(transaction: RecordTransaction) -> RegionUrls:
        transaction.put(key, _NameReservation(names=list(names), created_at=transaction.wall_time))
        return merge_region_urls(known_urls, transaction.get(OTHER_REGIONS) or {})

    def check_reserved(transaction: RecordTransaction) -> None:
        if transaction.get(key) is None:
            raise UnavailableError("another region has asked for one of the tenant names")

    try:
        urls = await core.catalog.transact([OTHER_REGIONS], reserve)
        with guard_transactions([key], check_reserved):
            yield urls
    finally:
        with suspend_guards(), contextlib.suppress(TenantshiftError):
            await core.catalog.delete_records([key])


def _check_is_only_region(transaction: RecordTransaction) -> None:
    if transaction.get(OTHER_REGIONS):
        raise UnavailableError("a region was added, which may use one of the tenant names")


def merge_region_urls(*directories: Mapping[str, Sequence[str]]) -> RegionUrls:
    return {
        region: sorted({url for directory in directories for url in directory.get(region, ())})
        for region in set[str]().union(*directories)
    }


async def list_reserved_names(core: OrchestratorCore, names: Collection[str]) -> set[str]:
    """Return those of `names` that a request may still take. Revokes their old reservations."""
    reserved_names, now = set[str](), core.environment.get_wall_time()
    for reservation_id, reservation in (await core.catalog.read_table(_RESERVATIONS)).items():
        shared_names = set(reservation.names).intersection(names)
        max_age_seconds = REVOCATION_AGE_SECONDS if shared_names else RETENTION_SECONDS
        if abs(now - reservation.created_at) > max_age_seconds:
            await core.catalog.delete_records([_RESERVATIONS[reservation_id]])
        else:
            reserved_names |= shared_names
    return reserved_names
