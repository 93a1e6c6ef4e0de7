"""Temporary views through which a role without privileges reads a relation on the source.

A view has the whole row of its table in one column. PostgreSQL resolves that row's fields for each
query, and lets the application alter them meanwhile. The planner still uses the table's indexes.
See journal/bugs/transfer/postgres-catalog-writes.md.
"""

import contextlib
from collections.abc import Sequence
from typing import NamedTuple

import structlog

from tenantshift.postgres.schema.confinement import SUPPRESS_EVENT_TRIGGERS
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession

VIEW_BATCH_SIZE = 100
"""Creating or dropping a view takes four of a default server's 6,400 lock table entries."""
EVENT_TRIGGER_QUERY = "SELECT evtname FROM pg_event_trigger WHERE evtenabled IN ('A', 'R')"
"""`SUPPRESS_EVENT_TRIGGERS` does not cover these."""

# Only its reader may use a view, whatever the default privileges are.
_GRANT_VIEW = """
UPDATE pg_class SET relacl = ARRAY[makeaclitem({}, relowner, 'SELECT', false)]
WHERE oid = '{}'::regclass
"""
# The application's DROP then also drops the view, instead of failing.
_WEAKEN_DEPENDENCIES = """
UPDATE pg_depend d SET deptype = 'a' FROM pg_class v JOIN pg_rewrite r ON ev_class = v.oid
WHERE v.oid = ANY('{{{}}}'::regclass[]) AND deptype = 'n'
    AND refclassid <> 'pg_namespace'::regclass
    AND (classid, objid) IN ((v.tableoid, v.oid), (r.tableoid, r.oid))
"""
_ADD_DEPENDENCY = """
INSERT INTO pg_depend
VALUES ('pg_class'::regclass, '{}'::regclass, 0, 'pg_class'::regclass, {}::oid, 0, 'a')
"""
# A table's rewrite opens each relation with a column of its row type, and fails if that is being
# dropped. `_ADD_DEPENDENCY` already keeps the view from outliving the type.
_DELETE_ROW_TYPE_DEPENDENCIES = """
DELETE FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = ANY('{{{}}}'::regclass[])
    AND objsubid > 0 AND refclassid = 'pg_type'::regclass
"""
# The end of a session drops what depends on its schema, in one transaction.
_DETACH_FROM_SESSION = """
DELETE FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = ANY('{{{}}}'::regclass[])
    AND refclassid = 'pg_namespace'::regclass
"""
_DETACHED_VIEWS_QUERY = f"""
SELECT string_agg(oid::regclass::text, ', ') FROM (
    SELECT oid FROM pg_class c
    WHERE relkind = 'v' AND relpersistence = 't' AND relname ~ '^tenantshift_[0-9]+$'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid)
                            AND refclassid = 'pg_namespace'::regclass)
    LIMIT {VIEW_BATCH_SIZE}) views
WHERE NOT EXISTS ({EVENT_TRIGGER_QUERY})
"""

logger = structlog.get_logger()


class ReadView(NamedTuple):
    relation_name: str
    relation_oid: int
    role_oid: int
    is_sequence: bool
    is_empty: bool = False  # Its role can only make the planner load the relation's indexes.

    @property
    def name(self) -> str:
        return f"pg_temp.tenantshift_{'0' * self.is_empty}{self.relation_oid}"

    @property
    def source(self) -> str:
        """A FROM item with the relation's columns, and with `ctid` and `xmin` for a table."""
        return self.name if self.is_sequence else f"(SELECT ctid, xmin, (r).* FROM {self.name})"

    def build_statements(self, language: str) -> list[str]:
        """The cast keeps `t.*` from being expanded. The check detects a renamed relation."""
        name = self.relation_name
        columns = "last_value, is_called" if self.is_sequence else f"ctid, xmin, t.*::{name} AS r"
        columns, limit = ("", " LIMIT 0") if self.is_empty else (columns, "")
        message = quote_literal(f"relation {name} was renamed")
        check = f"""BEGIN IF NOT EXISTS (
            SELECT FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
            WHERE ev_class = '{self.name}'::regclass AND refobjid = {self.relation_oid}::oid)
        THEN RAISE undefined_table USING MESSAGE = {message}; END IF; END"""
        return [
            f"CREATE VIEW {self.name} AS SELECT {columns} FROM ONLY {name} t{limit}",
            f"DO LANGUAGE {language} {quote_literal(check)}",
            _GRANT_VIEW.format(self.role_oid, self.name),
            _ADD_DEPENDENCY.format(self.name, self.relation_oid),
        ]


async def create_read_views(session: SqlSession, views: Sequence[ReadView], language: str) -> None:
    """All but the first batch outlive `session`, until `drop_read_views`."""
    for start in range(0, len(views), VIEW_BATCH_SIZE):
        batch = views[start : start + VIEW_BATCH_SIZE]
        names = ",".join(view.name for view in batch)
        await session.execute(
            SUPPRESS_EVENT_TRIGGERS,
            *(statement for view in batch for statement in view.build_statements(language)),
            _WEAKEN_DEPENDENCIES.format(names),
            _DELETE_ROW_TYPE_DEPENDENCIES.format(names),
            *([_DETACH_FROM_SESSION.format(names)] if start else []),
        )


async def drop_read_views(session: SqlSession) -> None:
    """Drop the views that earlier exports of the session's database have left."""
    while names := await session.fetch_value(_DETACHED_VIEWS_QUERY):
        await session.execute(SUPPRESS_EVENT_TRIGGERS, f"DROP VIEW IF EXISTS {names}")


async def clean_source_database(server: PostgresServer, database: str) -> None:
    """Call after an export's sessions have ended. After a failure, the next export drops them."""
    if not server.capabilities.is_superuser:
        return
    try:
        with contextlib.closing(await server.open_session(database)) as session:
            await drop_read_views(session)
    except (SqlError, SessionLostError) as error:
        logger.warning("read_views_not_dropped", database=database, error=str(error))
