"""Copies large objects, which the change stream omits because they are in system catalogs."""

import msgspec
from msgspec import Struct

from tenantshift.postgres.quoting import quote_identifier, quote_literal
from tenantshift.postgres.schema.privileges import (
    Grant,
    build_grant_statements,
    build_grants_query,
)
from tenantshift.postgres.schema.tables import Column, KeyColumn, Table
from tenantshift.postgres.session import Session
from tenantshift.postgres.transfer.rows import RowCopier
from tenantshift.postgres.transfer.scans import SCAN_BATCH_SIZE
from tenantshift.postgres.transfer.sender import StepSender

_PAGES = Table(
    "pg_catalog.pg_largeobject",
    [Column("loid", "oid"), Column("pageno", "integer"), Column("data", "bytea")],
    [KeyColumn("loid", "oid")],
)

_OBJECTS_QUERY = f"""
SELECT coalesce(json_object_agg(m.oid, json_build_array(
    pg_get_userbyid(lomowner),
    CASE WHEN lomacl IS NOT NULL THEN {build_grants_query("lomacl")} END,
    description,
    (SELECT sum(hashtextextended(concat(p.xmin, p.ctid), 0))::text
     FROM pg_largeobject p WHERE loid = m.oid))), '{{}}')::text
FROM pg_largeobject_metadata m
LEFT JOIN pg_description ON objoid = m.oid AND classoid = 'pg_largeobject'::regclass
"""


class _LargeObject(Struct, frozen=True, array_like=True):
    owner: str
    grants: list[Grant] | None
    comment: str | None
    page_versions: str | None

    def build_statements(self, oid: int) -> list[str]:
        target = f"LARGE OBJECT {oid}"
        statements = [
            f"SELECT lo_create({oid})",
            f"ALTER {target} OWNER TO {quote_identifier(self.owner)}",
            f"COMMENT ON {target} IS {quote_literal(self.comment)}",
        ]
        if self.grants is not None:
            statements += build_grant_statements(target, self.owner, self.grants)
        return statements


class LargeObjectCopier:
    def __init__(self, session: Session, sender: StepSender) -> None:
        self._session = session
        self._sender = sender
        self._rows = RowCopier(session, sender)
        self._target_objects: dict[int, _LargeObject] = {}

    async def copy_changes(self) -> None:
        document = await self._session.fetch_value(_OBJECTS_QUERY)
        current = msgspec.json.decode(document, type=dict[int, _LargeObject])
        previous, self._target_objects = self._target_objects, current
        for oid in previous:
            if previous[oid] != current.get(oid):
                await self._sender.add_statements(f"large object {oid}", f"SELECT lo_unlink({oid})")
        changed = [oid for oid in current if current[oid] != previous.get(oid)]
        for oid in changed:
            statements = current[oid].build_statements(oid)
            await self._sender.add_statements(f"large object {oid}", *statements)
        for start in range(0, len(changed), SCAN_BATCH_SIZE):
            keys = [(f"'{oid}'",) for oid in changed[start : start + SCAN_BATCH_SIZE]]
            await self._rows.copy_rows(_PAGES, _PAGES.build_key_condition(keys))
