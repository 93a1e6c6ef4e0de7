"""Reads a session's state from its backend, and gives it to another backend.

The backend is asked for every kind of state that it can list. See `hidden_state` for the rest, and
journal/design/session-transfer.md.
"""

from collections import defaultdict

from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.database_code import DatabaseCode
from tenantshift.gateway.data.errors import BackendError, FatalError, SqlState
from tenantshift.gateway.data.hidden_state import RequestScanner
from tenantshift.gateway.data.messages import (
    OWN_STATEMENT,
    build_own_statement,
    build_parse,
    pack_type_oids,
)
from tenantshift.gateway.data.sql_text import find_prepared_query
from tenantshift.gateway.data.statements import MAX_STATEMENT_BYTES, StatementRegistry
from tenantshift.gateway.interface import get_boot_time

TRANSIENT_OBJECT_SECONDS = 10.0
"""A cursor or temporary object that lasts longer counts as permanent, and holds no cutover."""
MIN_SAVE_DELAY_SECONDS = 0.5
MAX_SAVE_DELAY_SECONDS = 8.0
"""The time between two reads for a possible failover doubles up to this."""

# It precedes the probe's own `SET LOCAL search_path`. $1 has the names of the role's and database's
# defaults, because a new backend would get their current values.
_SETTINGS_QUERY = b"""
SELECT CASE WHEN pg_catalog.texteq(source, 'session') THEN source ELSE 'default' END,
    pg_catalog.lower(name), pg_catalog.current_setting(name)
FROM pg_catalog.pg_show_all_settings()
WHERE pg_catalog.texteq(source, 'session')
    OR pg_catalog.lower(name) OPERATOR(pg_catalog.=) ANY (pg_catalog.string_to_array($1, ' '))
"""
_DEFAULT_NAMES_QUERY = b"""
SELECT 'default name', lower(split_part(item, '=', 1)), ''
FROM pg_db_role_setting, unnest(setconfig) item
WHERE setdatabase IN (0, (pg_get_object_address('database', ARRAY[current_database()], '{}')).objid)
    AND setrole IN (0, to_regrole(quote_ident(session_user)))
    AND NOT starts_with(item, 'tenantshift.')
"""
_STATEMENTS_QUERY = b"""
SELECT 'names', '', string_agg(encode(textsend(name), 'hex'), ' ') FROM pg_prepared_statements
WHERE name <> '%s'
UNION ALL SELECT 'prepared', name, array_to_string(parameter_types::oid[], ' ') || ':'
    || CASE WHEN octet_length(statement) < %d THEN statement ELSE '' END
FROM pg_prepared_statements WHERE from_sql
""" % (OWN_STATEMENT, MAX_STATEMENT_BYTES // 4)
_STATE_QUERY = b"""%s
UNION ALL %s
UNION ALL SELECT 'custom', name, value
FROM unnest(string_to_array($1, ' ')) name, current_setting(name, true) value
WHERE value IS NOT NULL
UNION ALL SELECT 'role', 'role', current_setting('role')
UNION ALL SELECT 'channel', name, '' FROM pg_listening_channels() name
UNION ALL SELECT 'obstacle', 'an advisory lock', '' WHERE EXISTS (
    SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid())
UNION ALL SELECT 'transient', 'a cursor WITH HOLD', extract(epoch FROM min(creation_time))::text
FROM pg_cursors WHERE is_holdable HAVING count(*) > 0
UNION ALL SELECT 'transient', 'a temporary object', min(objid)::text FROM pg_depend
WHERE pg_my_temp_schema() <> 0 AND refclassid = 'pg_namespace'::regclass
    AND refobjid = pg_my_temp_schema() HAVING count(*) > 0
""" % (_STATEMENTS_QUERY, _DEFAULT_NAMES_QUERY)
_ASSIGNMENT = b"SELECT pg_catalog.set_config($1, $2, false)"
_CONDITIONAL_ASSIGNMENT = (
    _ASSIGNMENT + b" WHERE pg_catalog.texteq(pg_catalog.current_setting($1, true), $2) IS NOT TRUE"
)
_COUNT_SESSION = b"SELECT pg_catalog.pg_stat_force_next_flush()"
"""The proof that a listener has missed nothing needs its session in the database's statistics."""
_TRANSACTION_SETTINGS = (
    b"transaction_isolation",
    b"transaction_read_only",
    b"transaction_deferrable",
)

_Rows = defaultdict[bytes, dict[bytes, bytes]]
"""The values by kind and name."""


async def _read_rows(backend: Backend, messages: bytes, first_messages: bytes = b"") -> _Rows:
    rows: _Rows = defaultdict(dict)
    for kind, name, value in await backend.read_catalogs(messages, first_messages):
        rows[kind][name] = value
    return rows


def _apply_listing(rows: _Rows, backend: Backend, statements: StatementRegistry) -> None:
    """For an SQL `PREPARE`, the server lists the whole query string."""
    is_conforming = backend.parameters[b"standard_conforming_strings"] == b"on"
    definitions = dict.fromkeys(rows[b"prepared"], b"")
    for name, listed in rows[b"prepared"].items():
        oids, _, text = listed.partition(b":")
        is_readable = b"\\" not in text or (is_conforming and not statements.has_syntax_changed)
        if is_readable and (query := find_prepared_query(text, name)):
            definitions[name] = build_parse(name, query, pack_type_oids([*map(int, oids.split())]))
    names = {bytes.fromhex(name.decode()) for name in rows[b"names"][b""].split()}
    statements.apply_listing(names, definitions)


async def list_statements(backend: Backend, statements: StatementRegistry) -> None:
    """Update `statements`, which is all the state that a `transaction` client has."""
    rows = await _read_rows(backend, build_own_statement(_STATEMENTS_QUERY))
    _apply_listing(rows, backend, statements)


class SessionState:
    """The state of a client with `session` pooling, other than its prepared statements."""

    def __init__(self, code: DatabaseCode) -> None:
        self.started_at = get_boot_time()
        self.scanner = RequestScanner(code.add_former_code)
        self._code = code
        self.channels: list[bytes] = []
        self._transient_objects: dict[bytes, bytes] = {}  # the oldest one's identity, by kind
        self._transient_since = 0.0
        self._names: set[bytes] = set()
        """The settings that are read by name: defaults, and those of libraries.

        A new backend lists a library's setting only once it has loaded the library.
        """
        self._restored_names: set[bytes] | None = None  # None before the first probe
        self._assignments = b""  # the messages that restore the settings
        self._saved_at = self._save_attempted_at = self.started_at
        self._save_delay_seconds = MIN_SAVE_DELAY_SECONDS
        self._saved_batch_count = 0  # the backend's `sent_batch_count` at the latest read
        self._needs_code_check = False

    def is_saved(self, backend: Backend) -> bool:
        """Return whether the state is that of its latest read, as far as the code is known."""
        if self.scanner.can_change_session or self.scanner.obstacle:
            return False
        is_unused = backend.sent_batch_count == self._saved_batch_count
        return is_unused or not self._code.can_change_session(self._saved_at)

    def record_read(self, backend: Backend, started_at: float, obstacle: str) -> None:
        self.scanner.can_change_session = bool(obstacle)
        self._saved_at, self._saved_batch_count = started_at, backend.sent_batch_count

    def start_save(self, backend: Backend, now: float) -> bool:
        """Return whether the state should be read now, in case the primary is lost."""
        if now - self._save_attempted_at < self._save_delay_seconds or self.is_saved(backend):
            return False
        self._save_attempted_at = now
        self._save_delay_seconds = min(2 * self._save_delay_seconds, MAX_SAVE_DELAY_SECONDS)
        return True

    def record_loss(self, backend: Backend) -> None:
        self._needs_code_check = backend.sent_batch_count != self._saved_batch_count

    async def check_code(self, backend: Backend) -> None:
        """Raise `FatalError` if a lost backend may have run code that only a new one shows."""
        if self._needs_code_check:
            await self._code.read_findings(backend)
            if self._code.can_change_session(self._saved_at):
                message = "the primary has failed, and a function may have changed the session"
                raise FatalError(SqlState.ADMIN_SHUTDOWN, f"{message}; reconnect")
        self._needs_code_check, self._saved_batch_count = False, backend.sent_batch_count

    async def check_defaults(self, backend: Backend) -> None:
        """Raise `FatalError` if a new `backend` has a default that the session cannot override."""
        try:
            rows = await _read_rows(backend, build_own_statement(_DEFAULT_NAMES_QUERY))
        except BackendError as error:
            if self._restored_names is not None or not backend.is_idle() or backend.is_closed:
                raise
            self.scanner.add_obstacle(f"defaults that could not be read ({error})")
            return
        names = set(rows[b"default name"])
        self._names |= names
        if self._restored_names is not None and (new_names := names - self._restored_names):
            name = min(new_names).decode(errors="replace")
            message = f"the database or the role has a new default for {name}; reconnect"
            raise FatalError(SqlState.ADMIN_SHUTDOWN, message)

    async def read_from_backend(self, backend: Backend, statements: StatementRegistry) -> str:
        """Return a description of state that cannot be carried, or an empty text."""
        rows = await self._read_state(backend)
        if not self._names.issuperset(rows[b"default name"]):
            self._names.update(rows[b"default name"])
            rows = await self._read_state(backend)
        _apply_listing(rows, backend, statements)
        self.channels = list(rows[b"channel"])
        settings, defaults = rows[b"session"], rows[b"default"] | rows[b"custom"]
        self._names.update(name for name in settings if b"." in name)
        self._restored_names = {name for name in self._names if b"." not in name}
        self._restored_names.update(settings, defaults)
        # The other values are in this encoding. The role is last, because it can lack rights.
        encoding = {b"client_encoding": backend.parameters[b"client_encoding"]}
        assignments = (
            (_CONDITIONAL_ASSIGNMENT, encoding | defaults),
            (_ASSIGNMENT, settings),
            (_CONDITIONAL_ASSIGNMENT, rows[b"role"]),
        )
        self._assignments = b"".join(
            build_own_statement(statement, name, value)
            for statement, values in assignments
            for name, value in values.items()
            if name not in _TRANSACTION_SETTINGS
        )
        if not statements.is_complete:
            return "a prepared statement that is too large, or whose text is ambiguous"
        objects = {} if rows[b"obstacle"] else rows[b"transient"]
        if not objects.items() & self._transient_objects.items():
            self._transient_since = get_boot_time()
        self._transient_objects = objects
        return next((name.decode() for name in rows[b"obstacle"] | objects), "")

    async def _read_state(self, backend: Backend) -> _Rows:
        names = self._names | self.scanner.names | self._code.list_names()
        query = build_own_statement(_STATE_QUERY, b" ".join(n for n in names if b"." in n))
        settings_query = build_own_statement(_SETTINGS_QUERY, b" ".join(self._names))
        return await _read_rows(backend, query, settings_query)

    def has_transient_objects(self) -> bool:
        """Return whether a cutover should wait for a cursor or a temporary object to go."""
        age_seconds = get_boot_time() - self._transient_since
        return bool(self._transient_objects) and age_seconds < TRANSIENT_OBJECT_SECONDS

    def build_assignments(self) -> bytes:
        """Return the messages that give a new backend the settings, the role and the channels."""
        listens = [b'LISTEN "%s"' % channel.replace(b'"', b'""') for channel in self.channels]
        statements = listens and [*listens, _COUNT_SESSION]
        return self._assignments + b"".join(map(build_own_statement, statements))
