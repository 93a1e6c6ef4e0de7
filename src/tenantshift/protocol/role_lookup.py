"""The requests that give a new tenant's roles the passwords that they have on other servers."""

from typing import Literal

from msgspec import Struct

from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.postgres import DatabaseRole
from tenantshift.protocol.types import CopyId, InitialCopySpec


class ListAbsentRoles(ServerRequest[dict[str, list[str]]], frozen=True):
    """The reply has each role of `specs` that lacks a current password on the server.

    Its values are the tenants that have left the server with that role.
    """

    specs: list[InitialCopySpec]


class RoleReport(Struct, frozen=True):
    role: DatabaseRole
    user: Literal["tenant", "deleted_tenant", "other_database"]
    """Only one of the request's tenants proves that this is not another customer's role."""


class ReportRoles(ServerRequest[list[RoleReport]], frozen=True):
    tenants: dict[str, list[str]]  # by role, as from `ListAbsentRoles`


class OfferRoles(ServerRequest[None], frozen=True):
    """Precedes each attempt to create `copies`. The agent keeps it only in memory."""

    copies: list[CopyId]
    reports: dict[str, list[RoleReport]]  # by role, for each one that was looked up
    unreachable_servers: list[str]


class StoreRolePassword(ServerRequest[None], frozen=True):
    """An agent without a superuser checks `password`, and stores only the role's verifier."""

    role: str
    password: str
