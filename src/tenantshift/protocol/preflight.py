"""Requests that find out, before any move starts, what would make a PostgreSQL move fail."""

from collections.abc import Container, Iterable, Iterator

from msgspec import Struct

from tenantshift.protocol.access import Boundary
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.postgres import Finding
from tenantshift.protocol.types import CopyId

_FEATURE_FIXES = {
    "extension": "install that version, or run ALTER EXTENSION ... UPDATE in the database",
    "collation": "install its locale, and run SELECT pg_import_system_collations('pg_catalog')",
    "locale": "install it, and run SELECT pg_import_system_collations('pg_catalog')",
    "tablespace": "create it with CREATE TABLESPACE",
    "superuser": "create it with CREATE ROLE ... SUPERUSER",
    "support": "run ALTER TABLE ONLY ... DROP NOT NULL on the parent, or SET NOT NULL on the child",
    "per-partition": "since version 17, a partition shares its parent's identity, so run "
    "ALTER TABLE ... ALTER COLUMN ... DROP IDENTITY, or DROP DEFAULT, on the partition",
}


def find_missing_features(required: Iterable[str], available: Container[str]) -> Iterator[Finding]:
    """A required feature can end with the object that uses it, in parentheses."""
    for feature in sorted(required):
        if feature not in available and feature.partition(" (")[0] not in available:
            yield Finding("error", f"{feature} is missing", _FEATURE_FIXES[feature.split()[0]])


class ListDatabases(ServerRequest[dict[str, str | None]], frozen=True):
    """The reply has the tenant of each live database, and None for each unmanaged one."""


class DatabaseFacts(Struct, frozen=True):
    findings: list[Finding]  # An error makes every move of the database fail.
    required_features: list[str] = []
    requirements: bytes = b""  # for `CheckRequirements` or `CheckUpgrades`
    disconnection_cause: str | None = None  # why a move ends the connections through a gateway
    boundary: Boundary | None = None  # only without `requirements`


class InspectDatabases(ServerRequest[list[DatabaseFacts]], frozen=True):
    """Runs the checks of a move's source."""

    databases: list[str]
    include_requirements: bool


class CheckRequirements(ServerRequest[list[list[Finding]]], frozen=True):
    """Runs the checks of a move's target, for each item of `requirements`."""

    requirements: list[bytes]


class InspectUpgrades(ServerRequest[list[DatabaseFacts]], frozen=True):
    """Describes databases for a target of another major version, which gets `CheckUpgrades`."""

    databases: list[str]
    target_version: int


class CheckUpgrades(ServerRequest[list[list[Finding]]], frozen=True):
    """Compares each item of `requirements` with the target, which restores its schema for that."""

    requirements: list[bytes]


class DropTemplates(ServerRequest[None], frozen=True):
    """Drop the cached schemas of moves and trial restores. A removed server's agents cannot."""


class SetDifferenceAcceptance(ServerRequest[list[str]], frozen=True):
    """The reply has all of the tenant's accepted differences."""

    copy: CopyId
    object_name: str
    is_accepted: bool
