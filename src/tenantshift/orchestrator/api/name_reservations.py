"""What a catalog stores to keep tenant names unique. See journal/design/tenant-names.md."""

import contextlib
from collections.abc import AsyncIterator, Collection, Mapping, Sequence
from functools import partial

from tenantshift.catalog.client import guard_transactions, suspend_guards
from tenantshift.catalog.keys import ROSTER
from tenantshift.catalog.records import Record
from tenantshift.catalog.tables import Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.roster import (
    REGIONS_ENTRY_NAME,
    RosterEntry,
    list_joined_ids,
    mark_joined,
    mark_removed,
)

REVOCATION_AGE_SECONDS = 30.0
"""Another region may then take a reserved name. This limits only how long a crash blocks it."""
RETENTION_SECONDS = 86_400.0

RegionUrls = dict[str, list[str]]


class _NameReservation(Record, frozen=True, kw_only=True):
    names: list[str]
    created_at: float


OTHER_REGIONS = ROSTER[REGIONS_ENTRY_NAME]
"""The regions that have announced themselves, which an orchestrator's flags may predate."""
_RESERVATIONS = Table("name-reservation/", _NameReservation, is_rarely_written=True)


@contextlib.asynccontextmanager
async def hold_reservation(
    core: OrchestratorCore, names: Sequence[str], known_urls: Mapping[str, Sequence[str]]
) -> AsyncIterator[RegionUrls]:
    """Yield the regions to ask. The block's transactions fail once the reservation is revoked."""
    if not known_urls and not parse_region_urls(core.catalog.mirror.get_record(OTHER_REGIONS)):
        with guard_transactions([OTHER_REGIONS], partial(_check_regions_asked, ())):
            yield {}
        return
    key = _RESERVATIONS[core.generate_id("reservation")]

    def reserve(transaction: RecordTransaction) -> RegionUrls:
        transaction.put(key, _NameReservation(names=list(names), created_at=transaction.wall_time))
        return merge_region_urls(known_urls, parse_region_urls(transaction.get(OTHER_REGIONS)))

    def check_reserved(transaction: RecordTransaction) -> None:
        if transaction.get(key) is None:
            raise UnavailableError("another region has asked for one of the tenant names")
        _check_regions_asked(urls, transaction)

    try:
        urls = await core.catalog.transact([OTHER_REGIONS], reserve)
        with guard_transactions([key, OTHER_REGIONS], check_reserved):
            yield urls
    finally:
        with suspend_guards(), contextlib.suppress(TenantshiftError):
            await core.catalog.delete_records([key])


def _check_regions_asked(asked_regions: Collection[str], transaction: RecordTransaction) -> None:
    """A region can have announced itself, or a recovery can have restored it, since the lookup."""
    if parse_region_urls(transaction.get(OTHER_REGIONS)).keys() - asked_regions:
        raise UnavailableError("a region was added, which may use one of the tenant names")


def parse_region_urls(entry: RosterEntry | None) -> RegionUrls:
    urls: RegionUrls = {}
    for key in list_joined_ids(entry):
        region, url = key.split(" ", 1)
        urls.setdefault(region, []).append(url)
    return urls


def set_region_urls(entry: RosterEntry, region: str, urls: Sequence[str]) -> RosterEntry:
    """Return `entry` with exactly `urls` for `region`."""
    keys = [f"{region} {url}" for url in urls]
    entry = mark_removed(entry, {key for key in entry if key.startswith(f"{region} ")} - {*keys})
    for key in keys:
        entry = mark_joined(entry, key)
    return entry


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
