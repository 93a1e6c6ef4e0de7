"""Lists a database's objects independently of pg_dump, to verify a restore."""

import re

from msgspec import Struct

from tenantshift.postgres.schema.inventory_query import (
    MAINTAIN_PREFIX,
    InventoryScope,
    build_inventory_query,
)
from tenantshift.postgres.schema.maintain_privilege import FIRST_MAINTAIN_VERSION
from tenantshift.postgres.schema.schema_roles import SchemaRole
from tenantshift.postgres.sql.session import SqlSession


class SchemaInventory(Struct, frozen=True):
    """One line for each object."""

    own_objects: str
    built_in_objects: str  # those that may have been altered since `initdb`
    has_maintain_privilege: bool = False  # whether its server's version has that

    def get_lines(self) -> set[str]:
        return {*self.own_objects.split("\n"), *self.built_in_objects.split("\n")} - {""}


async def read_inventory(
    session: SqlSession, roles: list[SchemaRole], scope: InventoryScope = InventoryScope.CHANGED
) -> SchemaInventory:
    query = build_inventory_query([role.oid for role in roles], scope)
    (row,) = await session.fetch_rows(query)
    return SchemaInventory(row[0], row[1], session.major_version >= FIRST_MAINTAIN_VERSION)


async def find_different_object(
    session: SqlSession, roles: list[SchemaRole], expected: SchemaInventory
) -> str | None:
    """Describe a difference, preferably an object that the session's database lacks."""
    actual = await read_inventory(session, roles)
    if actual == expected:
        return None
    expected_lines = expected.get_lines()
    if missing_lines := expected_lines - actual.get_lines():
        missing_lines -= (await read_inventory(session, roles, InventoryScope.ALL)).get_lines()
    extra_lines = set(actual.own_objects.split("\n")) - expected_lines
    if actual.has_maintain_privilege != expected.has_maintain_privilege:
        missing_lines, extra_lines = (
            {line for line in lines if not line.startswith(MAINTAIN_PREFIX)}
            for lines in (missing_lines, extra_lines)
        )
    line = min(missing_lines or extra_lines, default=None)
    names = {f"${position}": role.name for position, role in enumerate(roles, start=1)}
    return line and re.sub(r"\$\d+", lambda label: names.get(label[0], label[0]), line)
