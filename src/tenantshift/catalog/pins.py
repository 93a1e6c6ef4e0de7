"""Pins that end at a given time."""

from datetime import UTC, datetime

from msgspec.structs import replace

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.placements import read_placement, write_placement
from tenantshift.catalog.records import Placement, Record
from tenantshift.catalog.servers import get_server_keys, read_server, write_server
from tenantshift.catalog.tables import AnyKey, Table
from tenantshift.catalog.transaction import RecordTransaction


class PinExpiry(Record, frozen=True, kw_only=True):
    tenant: str
    first_epoch: int  # tells the tenant from a later one of the same name
    expires_at: float


PIN_EXPIRIES = Table("fleet/pin-expiry/", PinExpiry)


def get_pin_keys(tenant: str, server: str | None) -> list[AnyKey]:
    return [PIN_EXPIRIES[tenant], PLACEMENTS[tenant], *(get_server_keys(server) if server else ())]


def find_pin_expiry(mirror: Mirror, tenant: str, placement: Placement) -> datetime | None:
    expiry = mirror.get_record(PIN_EXPIRIES[tenant])
    if expiry is None or expiry.first_epoch != placement.first_epoch:
        return None
    return datetime.fromtimestamp(expiry.expires_at, UTC)


def write_pin_expiry(
    transaction: RecordTransaction, tenant: str, placement: Placement, expires_at: float | None
) -> None:
    if expires_at is None:
        transaction.delete(PIN_EXPIRIES[tenant])
    else:
        expiry = PinExpiry(tenant=tenant, first_epoch=placement.first_epoch, expires_at=expires_at)
        transaction.put(PIN_EXPIRIES[tenant], expiry)


def write_pin(
    transaction: RecordTransaction,
    tenant: str,
    server: str,
    pinned: bool | None,
    selector: dict[str, str] | None,
    expires_at: float | None,
) -> bool:
    """None keeps `pinned` or `selector`. Return False if the tenant has left `server`."""
    placement = read_placement(transaction, tenant)
    if placement.server != server:
        return False
    placement = replace(
        placement,
        pinned=placement.pinned if pinned is None else pinned,
        selector=placement.selector if selector is None else selector,
        has_pin_decision=True,
    )
    write_placement(transaction, tenant, placement)
    write_pin_expiry(transaction, tenant, placement, expires_at)
    # The server learns the new version, and can then detect a catalog that has lost this change.
    write_server(transaction, read_server(transaction, server).server)
    return True


def expire_pin(transaction: RecordTransaction, expiry: PinExpiry, server: str | None) -> None:
    """Remove the pin, unless it has been replaced or the tenant has left `server`."""
    placement = read_placement(transaction, expiry.tenant)
    if transaction.get(PIN_EXPIRIES[expiry.tenant]) != expiry or placement.server != server:
        return
    if server is not None and placement.first_epoch == expiry.first_epoch:
        write_pin(transaction, expiry.tenant, server, False, {}, None)
    else:
        transaction.delete(PIN_EXPIRIES[expiry.tenant])
