"""Reads what a database's functions, views, policies and defaults can do to a session."""

import asyncio
import contextlib
import functools
import math

from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.errors import BackendError
from tenantshift.gateway.data.hidden_state import KEYWORD_PATTERN, MAX_NAME_COUNT, TextFindings
from tenantshift.gateway.data.messages import build_own_statement
from tenantshift.gateway.data.relation_oids import FIRST_USER_OID
from tenantshift.gateway.data.statement_effects import CODE_PATTERN
from tenantshift.gateway.interface import get_boot_time

MAX_TEXT_LENGTH = 200_000
LOGIN_CHECK_INTERVAL_SECONDS = 60.0

# A temporary function is its own session's state, and a move creates some for itself.
_IS_SHARED_FUNCTION = (
    "NOT pg_is_other_temp_schema(pronamespace) AND pronamespace <> pg_my_temp_schema()"
)
_EXPRESSION_SOURCES = (
    # The catalog, its expression trees, and their text.
    ("pg_proc", "prosqlbody, proargdefaults", "pg_get_functiondef(oid)"),
    ("pg_rewrite", "ev_qual, ev_action", "pg_get_ruledef(oid)"),
    (
        "pg_policy",
        "polqual, polwithcheck",
        "concat(pg_get_expr(polqual, polrelid), ' ', pg_get_expr(polwithcheck, polrelid))",
    ),
    ("pg_attrdef", "adbin", "pg_get_expr(adbin, adrelid)"),
    ("pg_constraint", "conbin", "pg_get_constraintdef(oid)"),
    ("pg_trigger", "tgqual", "pg_get_triggerdef(oid)"),
    ("pg_type", "typdefaultbin", "pg_get_expr(typdefaultbin, 0)"),
)
_VERSION_QUERY = " UNION ALL ".join(
    f"SELECT count(*), sum(xmin::text::bigint) FROM {catalog} WHERE oid >= {FIRST_USER_OID}"
    + f" AND {_IS_SHARED_FUNCTION if catalog == 'pg_proc' else f'num_nonnulls({trees}) > 0'}"
    for catalog, trees, _ in _EXPRESSION_SOURCES
).encode()
_EXPRESSION_QUERIES = " UNION ALL ".join(
    f"SELECT '{catalog}'::regclass, oid, '', {text} FROM {catalog} "
    f"WHERE oid >= {FIRST_USER_OID} AND num_nonnulls({trees}) > 0 "
    f"AND concat({trees}) ~ (TABLE call_pattern)"
    for catalog, trees, text in _EXPRESSION_SOURCES
)
_CODE_QUERY = f"""
WITH call_pattern AS (
    SELECT ':(op)?funcid (' || string_agg(oid::text, '|') || ') ' FROM pg_proc
    WHERE proname ~ $1 AND prolang IN (12, 13)),
texts(catalog, oid, language, text) AS (
    SELECT 'pg_proc'::regclass, p.oid, lanname, prosrc
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE p.oid >= {FIRST_USER_OID} AND lanname NOT IN ('c', 'internal')
        AND {_IS_SHARED_FUNCTION}
        AND (lanname NOT IN ('sql', 'plpgsql') OR prosrc ~* $1)
    UNION ALL SELECT 'pg_proc'::regclass, oid, '', 'as set ' || array_to_string(proconfig, ' set ')
    FROM pg_proc WHERE oid >= {FIRST_USER_OID} AND proconfig IS NOT NULL
    UNION ALL {_EXPRESSION_QUERIES})
SELECT pg_describe_object(catalog, oid, 0), language, left(text, {MAX_TEXT_LENGTH}),
    length(text) > {MAX_TEXT_LENGTH},
    EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = oid AND deptype = 'e')
FROM texts
""".encode()


async def _scan_code(backend: Backend) -> TextFindings:
    findings = TextFindings()
    pattern = b"%s|%s" % (KEYWORD_PATTERN, CODE_PATTERN)
    rows = await backend.read_catalogs(build_own_statement(_CODE_QUERY, pattern))
    for name, language, text, is_truncated, is_in_extension in rows:
        previous_obstacle = findings.obstacle
        if is_in_extension == b"t":
            findings.scan_code(text.lower(), includes_executions=False)
        elif is_truncated == b"t":
            findings.add_obstacle(f"over {MAX_TEXT_LENGTH} characters")
        elif language in (b"", b"sql", b"plpgsql"):
            findings.scan_code(text.lower(), includes_executions=language != b"")
        else:
            findings.add_obstacle(f"code in {language.decode(errors='replace')}")
        if findings.obstacle != previous_obstacle:
            findings.obstacle += f" in {name.decode(errors='replace')}"
        await asyncio.sleep(0)
    return findings


class DatabaseCode:
    """The findings of one tenant. A session may have run code that is gone, so they accumulate."""

    def __init__(self) -> None:
        self._findings = TextFindings()
        self._version: object = None
        self._next_result: asyncio.Future[TextFindings | None] | None = None
        self._checked_at = -math.inf
        self._former_names: set[bytes] = set()
        self._former_obstacle = "", -math.inf  # and the latest time at which it may have existed
        self._stateful_code_at = -math.inf  # likewise, of code that can change a session

    def add_former_code(self, findings: TextFindings) -> None:
        """Record code that the sessions which exist now may run, and a later read may not find."""
        if len(self._former_names) < MAX_NAME_COUNT:
            self._former_names |= findings.names
        elif not findings.names <= self._former_names:
            findings.add_obstacle(f"over {MAX_NAME_COUNT} custom settings")
        if findings.can_change_session:
            self._stateful_code_at = get_boot_time()
        if findings.obstacle:
            self._former_obstacle = findings.obstacle, get_boot_time()
            self._checked_at = -math.inf  # It may still exist for the sessions that start later.

    def list_names(self) -> set[bytes]:
        return self._findings.names | self._former_names

    def get_former_obstacle(self, since: float) -> str:
        obstacle, existed_at = self._former_obstacle
        return obstacle if existed_at >= since else ""

    def can_change_session(self, since: float) -> bool:
        """Return whether any code that is known to have existed after `since` can do that."""
        findings = self._findings
        has_former_code = self._stateful_code_at >= since or self.get_former_obstacle(since)
        return findings.can_change_session or bool(findings.obstacle or has_former_code)

    async def check_at_login(self, backend: Backend) -> None:
        """See the code before a deployment replaces it. A failure also fails the later probes."""
        now = get_boot_time()
        if self._findings.obstacle or now - self._checked_at > LOGIN_CHECK_INTERVAL_SECONDS:
            self._checked_at = now
            with contextlib.suppress(BackendError):
                await self._refresh_findings(backend)

    async def read_findings(self, backend: Backend) -> TextFindings:
        """Return the findings of a read that starts after this call.

        The callers of one event-loop iteration share it.
        """
        if self._next_result:
            return await asyncio.shield(self._next_result) or await self._refresh_findings(backend)
        result, findings = asyncio.Future[TextFindings | None](), None
        try:
            self._next_result = result
            await asyncio.sleep(0)
            self._next_result = None
            findings = await self._refresh_findings(backend)
            return findings
        finally:
            if self._next_result is result:
                self._next_result = None
            result.set_result(findings)

    async def _refresh_findings(self, backend: Backend) -> TextFindings:
        rows = await backend.read_catalogs(build_own_statement(_VERSION_QUERY))
        if (version := (backend.target.location.epoch, rows)) != self._version:
            findings = await _scan_code(backend)
            self.add_former_code(self._findings)
            self._findings, self._version = findings, version
        return self._findings


@functools.lru_cache(maxsize=10_000)
def get_database_code(tenant: str) -> DatabaseCode:
    """The findings outlast a tenant's connections, so that short ones do not repeat the scan."""
    return DatabaseCode()
