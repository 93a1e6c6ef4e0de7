"""Keeps an instance closed from each start until an agent has checked it.

An adopted instance has the rules of gated_rules.py. An instance that `up` starts has an admission
file instead, which its supervisor resets. That supervisor also controls its replication.
"""

import contextlib
import json
import shlex
from collections.abc import AsyncIterator
from dataclasses import replace
from functools import partial
from typing import NamedTuple, Self

from tenantshift.postgres.fencing.gated_rules import Audience, RuleFile, list_rules, split_tokens
from tenantshift.postgres.fencing.hba_rules import PATRONI_HEADER
from tenantshift.postgres.fencing.server_files import (
    build_program_statement,
    edit_file,
    read_file,
    reload_after,
)
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.sql.settings_check import (
    ADMISSION_FILE_SETTING,
    ADMISSION_HOLD_SUFFIX,
    LAUNCHED_SETTING,
    read_settings_manager,
)
from tenantshift.protocol.errors import UnavailableError

ACCEPTANCE_SETTING = "tenantshift.allow_open_start"
EDIT_NOTICE = "# tenantshift has gated these rules: see its docs/postgresql-standbys.md"

_MARKER = "tenantshift-admitted"
_SETTINGS_QUERY = f"""
SELECT current_setting('hba_file'), current_setting('data_directory'),
    coalesce(current_setting('{ADMISSION_FILE_SETTING}', true), ''),
    current_setting('{LAUNCHED_SETTING}', true) IS NOT DISTINCT FROM 'on',
    current_setting('{ACCEPTANCE_SETTING}', true) IS NOT DISTINCT FROM 'on'
"""
# From version 16, the rules can be in included files.
_INCLUDED_FILES_QUERY = "SELECT DISTINCT to_jsonb(r) ->> 'file_name' FROM pg_hba_file_rules r"
_MATCHED_DATABASE_QUERY = """
SELECT min(datname::text) FROM pg_database, unnest(%s::text[]) token
WHERE datallowconn AND datname <> ALL(%s::text[]) AND (
    datname = token OR (%s AND datname ~ '^[0-9]+$')
    OR CASE WHEN %s AND starts_with(token, '/') THEN datname ~ substr(token, 2) END)
"""
_TERMINATE_SENDERS = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE backend_type = 'walsender' AND datid IS NULL
"""


def build_closing_command(audience: Audience) -> str:
    """Return a shell command for the data directory. It takes effect at the next reload."""
    return f"sed -i /{_MARKER}/d {audience.file_name}"


def _build_opening_command(audience: Audience) -> str:
    """`pg_ctl` ignores a line without a line end, and `" "` ends the last option for Patroni."""
    line = shlex.quote(f'" " {audience.keyword} # {_MARKER}')
    return f"printf %s {line} >> {audience.file_name}"


class Obstacle(NamedTuple):
    """A reason why an instance would admit connections at its next start."""

    problem: str
    fix: str


class StartGate:
    """The gates of the one start of an instance to which `session` is connected."""

    def __init__(
        self, session: SqlSession, rules: RuleFile, is_launched: bool, is_open_start_allowed: bool
    ) -> None:
        self._session = session
        self._rules = rules
        self._is_open_start_allowed = is_open_start_allowed
        self.is_launched = is_launched

    @classmethod
    async def load(cls, session: SqlSession) -> Self:
        ((path, directory, admission_file, *flags),) = await session.fetch_rows(_SETTINGS_QUERY)
        databases = tuple(dict.fromkeys(("postgres", "template1", session.info.dbname)))
        return cls(session, RuleFile(path, directory, databases, admission_file), *flags)

    async def open(self, audience: Audience, requires_standby: bool = False) -> None:
        """Admit `audience` until the next start, and gate its rules for that start.

        With `requires_standby`, the gate stays closed if a promotion begins meanwhile.
        """
        if audience is Audience.CLIENTS:
            await self._check_admission_hold()
            await self._write_admission_file((audience.keyword,))
        await self.write_keyword(audience, requires_standby)
        await self._install_rules(audience)

    async def write_keyword(self, audience: Audience, requires_standby: bool = False) -> None:
        """Make the gated rules of `audience` match, without gating any other rule."""
        if self.is_launched or await self._has_keyword(audience):
            return
        program = _build_opening_command(audience)
        if requires_standby:  # A promotion removes this file, and then closes the gate.
            is_standby = "test -e standby.signal"
            closing = build_closing_command(audience)
            program = f"{is_standby} && {program}; {is_standby} || {closing}"
        await reload_after(self._session, build_program_statement(program))

    async def close(self, audience: Audience) -> None:
        """Refuse new connections of `audience`, and end the running physical replication."""
        if self.is_launched:
            return
        if audience is Audience.CLIENTS:
            await self._write_admission_file(self._rules.open_databases)
        if await self._has_keyword(audience):
            statement = build_program_statement(build_closing_command(audience))
            await reload_after(self._session, statement)
        await self._install_rules(audience)
        if audience is Audience.REPLICATION:
            await self._session.execute(_TERMINATE_SENDERS)

    async def _has_keyword(self, audience: Audience) -> bool:
        return _MARKER in await read_file(self._session, audience.file_name)

    async def _check_admission_hold(self) -> None:
        """Raise while the instance's supervisor prepares the databases for their clients."""
        path, query = self._rules.admission_file, "SELECT pg_read_file(%s, 0, 1000, true)"
        if self.is_launched and (
            reason := await self._session.fetch_value(query, path + ADMISSION_HOLD_SUFFIX)
        ):
            raise UnavailableError(f"PostgreSQL admits no client yet: {reason}")

    async def _write_admission_file(self, lines: tuple[str, ...]) -> None:
        path = self._rules.admission_file
        if not path:
            return
        if self.is_launched or (await read_file(self._session, path)).splitlines() != [*lines]:
            rows = ", ".join(f"({quote_literal(line)})" for line in lines)
            await reload_after(self._session, f"COPY (VALUES {rows}) TO {quote_literal(path)}")

    async def _iterate_files(self) -> AsyncIterator[RuleFile]:
        paths = [path for (path,) in await self._session.fetch_rows(_INCLUDED_FILES_QUERY) if path]
        for path in dict.fromkeys((self._rules.path, *paths)):
            yield replace(self._rules, path=path)

    async def _install_rules(self, audience: Audience) -> None:
        """Edit what can be edited. `find_obstacles` reports the rest."""

        def gate_rules(file: RuleFile, text: str) -> str:
            gated = file.gate_rules(text, audience)
            return gated if gated == text or EDIT_NOTICE in text else f"{EDIT_NOTICE}\n{gated}"

        if self.is_launched:
            return
        with contextlib.suppress(SqlError):
            await self._check_gate_files()
            async for file in self._iterate_files():
                await edit_file(self._session, file.path, partial(gate_rules, file))

    async def _read_gate_tokens(self) -> list[str]:
        """Return what PostgreSQL itself has written to the gates' files. Rules match that too."""
        texts = [await read_file(self._session, audience.file_name) for audience in Audience]
        lines = (line for text in texts for line in text.splitlines() if _MARKER not in line)
        return [token for line in lines for token in split_tokens(line)]

    async def _check_gate_files(self) -> None:
        """Raise `SqlError` if PostgreSQL could not start with a rule that includes those files."""
        for token in await self._read_gate_tokens():
            if token.startswith("@"):
                raise SqlError(f"pg_hba.conf cannot include the setting {token}")
            if self._session.major_version >= 16 and (name := token.strip('"')).startswith("/"):
                await self._session.fetch_value("SELECT '' ~ %s", name[1:])

    async def find_obstacles(self) -> list[Obstacle]:
        """Return what keeps `open` from gating the next start, unless the operator accepts that."""
        if self.is_launched or self._is_open_start_allowed:
            return []
        obstacles, admits_any_role = [], False
        try:
            await self._check_gate_files()
            async for file in self._iterate_files():
                text = gated = await read_file(self._session, file.path)
                for audience in Audience:
                    gated = file.gate_rules(gated, audience)
                obstacles += await self._find_file_obstacles(file, text, gated)
                admits_any_role |= file.admits_any_role_to_replication(gated)
        except SqlError as error:
            return [Obstacle(f"its rules cannot be gated: {error}", "remove that cause")]
        return obstacles + await self._find_matched_database(admits_any_role)

    async def _find_file_obstacles(self, file: RuleFile, text: str, gated: str) -> list[Obstacle]:
        obstacles = [
            Obstacle(
                f"the rule `{rule}` in {file.path} cannot be gated",
                "write `all` as its database or as its role, and restrict the other with "
                "REVOKE CONNECT",
            )
            for rule in file.list_ungated_rules(gated)
        ]
        if PATRONI_HEADER in text and (gated != text or EDIT_NOTICE in text):
            scope = (await read_settings_manager(self._session)).patroni_scope or "SCOPE"
            setting = shlex.quote(f"postgresql.pg_hba={json.dumps(list_rules(gated))}")
            fix = (
                f"run `patronictl edit-config {shlex.quote(scope)} --set {setting}`, or put that "
                "list in each Patroni's own file if it has `pg_hba`"
            )
            obstacles.append(Obstacle(f"Patroni overwrites {file.path}", fix))
        elif gated != text and not await self._is_writable(file.path):
            rules = json.dumps(list_rules(gated))
            fix = f"let PostgreSQL write to it and its directory, or give it the rules {rules}"
            obstacles.append(Obstacle(f"{file.path} is read-only", fix))
        return obstacles

    async def _is_writable(self, path: str) -> bool:
        file = f'"$(readlink -f {shlex.quote(path)})"'
        try:
            program = f'test -w {file} && test -w "$(dirname {file})"'
            await self._session.execute(build_program_statement(program))
        except SqlError:
            return False
        return True

    async def _find_matched_database(self, admits_any_role: bool) -> list[Obstacle]:
        """Find a database whose name is in a gate's file, or may be the next postmaster's PID.

        Only the replication rules include that PID. A role that they name can copy all data anyway.
        """
        tokens = [token.strip('"') for token in await self._read_gate_tokens()]
        port = str(self._session.info.port)
        tokens = [token for token in tokens if token == port or not token.isdecimal()]
        exempt, has_expressions = [*self._rules.open_databases], self._session.major_version >= 16
        name = await self._session.fetch_value(
            _MATCHED_DATABASE_QUERY, tokens, exempt, admits_any_role, has_expressions
        )
        if name is None:
            return []
        fix = "rename that database"
        if name.isdecimal() and name not in tokens:
            fix = "name the standbys' role, instead of `all`, in each replication rule"
        return [Obstacle(f'a token in postmaster.pid or .opts can match database "{name}"', fix)]


def describe_fix(obstacle: Obstacle) -> str:
    return (
        f"{obstacle.fix}. To accept that an old disk can serve direct clients and overwrite its "
        f"standbys, put `{ACCEPTANCE_SETTING} = on` in postgresql.conf, and reload"
    )
