"""Restores a schema through the sessions of an import's login, in two parts around its rows."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable, Sequence

from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.restricted.login import SESSION_SETUP
from tenantshift.postgres.restricted.script import (
    NEEDS_INLINING,
    PINNED_PATH_MARKER,
    build_restore_scripts,
)
from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.schema.index_dependencies import DIRECTLY_CALLED_FUNCTIONS
from tenantshift.postgres.schema.restore import (
    BATCH_STATEMENT_COUNT,
    TABLES_PER_SESSION,
    plan_parallel_stages,
    run_groups,
)
from tenantshift.postgres.schema.settings import OwnerSettings, build_setting_statement
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.session import SqlSession, embed_bytes

# These would change how the script is parsed, or what it may read.
_SCRIPT_SETTINGS = (
    *("search_path", "standard_conforming_strings", "array_nulls", "transform_null_equals"),
    "row_security",
)
_PINNED_FUNCTIONS_QUERY = f"""
SELECT p.oid::regprocedure::text, nspname::text, proname::text, p.oid IN (
        {DIRECTLY_CALLED_FUNCTIONS}
        UNION ALL SELECT refobjid FROM pg_depend
        WHERE refclassid = 'pg_proc'::regclass AND (
            classid = ANY('{{pg_attrdef, pg_constraint}}'::regclass[]) OR (classid, objid) IN (
                SELECT r.tableoid, r.oid FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class
                WHERE relkind = 'm'))),
    proconfig::text ~ '{PINNED_PATH_MARKER}', {NEEDS_INLINING},
    ARRAY(SELECT lower(split_part(item, '=', 1)) FROM unnest(proconfig) item)
FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
WHERE p.oid >= 16384 AND lanpltrusted AND pg_has_role(proowner, 'USAGE')
    AND pronamespace <> pg_my_temp_schema()
"""


class LoginRestore:
    """PUBLIC must have CREATE and TEMPORARY on the closed database until the restore has ended."""

    def __init__(
        self,
        sessions: Sequence[SqlSession],
        admit_statement: Callable[[], contextlib.AbstractAsyncContextManager[None]],
    ) -> None:
        self._sessions = sessions
        self._admit_statement = admit_statement
        self._setting_resets: list[str] = []

    async def restore_without_rows(self, schema: SchemaDefinition) -> None:
        """No function is called for a row, so the owner's settings do not matter."""
        settings = OwnerSettings({"search_path": "public", "timezone": "UTC"}, {})
        await self.create_tables(schema)
        await self.lend_settings(settings)
        await self.complete_schema(settings)
        await self.reset_functions()

    async def create_tables(self, schema: SchemaDefinition) -> None:
        """Create everything that precedes the rows."""
        *entries, last = schema.get_entries(self._sessions[0].major_version)
        dump = b"".join(entry.script for entry in entries)
        self._scripts = await asyncio.to_thread(build_restore_scripts, dump, last.script)
        await self._run_script(self._scripts.before_rows, [])

    async def lend_settings(self, settings: OwnerSettings) -> None:
        """Give the owner's settings to the functions that a load or a build calls by itself.

        Since version 17, a build replaces its session's `search_path`.
        """
        session, statements = self._sessions[0], []
        values = {
            **settings.function_values,
            "search_path": settings.statement_values["search_path"],
        }
        rows = await session.fetch_rows(_PINNED_FUNCTIONS_QUERY)
        for signature, schema, name, is_called, is_pinned, needs_inlining, own_names in rows:
            qualified = f"{quote_identifier(schema)}.{quote_identifier(name)}"
            alter = f"ALTER ROUTINE {signature}"
            if is_pinned:
                own_names.remove("search_path")
                statements.append(f"{alter} RESET search_path")
            encoded = qualified.encode(session.info.encoding)
            is_inlined = needs_inlining and encoded in self._scripts.indexed_names
            if (is_called or encoded in self._scripts.called_names) and not is_inlined:
                for key in (key for key in values if key not in own_names):
                    statements.append(_build_function_setting(alter, key, values[key]))
                    self._setting_resets.append(f"{alter} RESET {quote_identifier(key)}")
        await self.execute_batches(statements)

    async def complete_schema(self, settings: OwnerSettings) -> None:
        """Create everything that follows the rows. The functions keep their lent settings."""
        values = {n: v for n, v in settings.statement_values.items() if n not in _SCRIPT_SETTINGS}
        await self._run_script(self._scripts.after_rows, [build_setting_statement(values, False)])

    async def reset_functions(self) -> None:
        await self.execute_batches(self._setting_resets)

    async def execute_batches(self, statements: Sequence[str]) -> None:
        for batch in split_batches(statements, BATCH_STATEMENT_COUNT):
            async with self._admit_statement():
                await self._sessions[0].execute(*batch)

    async def _run_script(self, script: list[bytes], setup: list[str]) -> None:
        """The first session runs the script in order, and the others its parallel stages."""
        pieces, start = list(filter(None, script)), 0
        await gather_all(session.execute(*setup) for session in self._sessions if setup)
        for stage in [*await asyncio.to_thread(plan_parallel_stages, pieces), []]:
            end = stage[0][0] if stage else len(pieces)
            await self.execute_batches([embed_bytes(piece) for piece in pieces[start:end] if piece])
            groups, start = deque(stage), end
            helpers = self._sessions[1:][: math.ceil(len(stage) / TABLES_PER_SESSION)]
            await gather_all(run_groups(s, pieces, groups, self._admit_statement) for s in helpers)
        await gather_all(map(_reset_session, self._sessions))


def _build_function_setting(alter: str, name: str, value: str) -> str:
    if name != "search_path":
        return f"{alter} SET {quote_identifier(name)} TO {quote_literal(value)}"
    return (
        f"SELECT set_config('search_path', {quote_literal(value)}, true); "
        f"{alter} SET search_path FROM CURRENT; RESET search_path"
    )


async def _reset_session(session: SqlSession) -> None:
    timeout = ["SET transaction_timeout = 0"] if session.major_version >= 17 else []
    await session.execute("RESET ALL", *timeout, *SESSION_SETUP)
