"""Reads and edits files on an instance's host, through a superuser's session."""

import asyncio
import base64
import hashlib
import shlex
from collections.abc import Callable

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession

POLL_INTERVAL_SECONDS = 0.01


def build_program_statement(program: str, input_text: str = "") -> str:
    """Return a statement that runs the shell command `program` in the data directory."""
    rows = f"SELECT {quote_literal(input_text)} WHERE {bool(input_text)}"
    return f"COPY ({rows}) TO PROGRAM {quote_literal(program)}"


async def read_file(session: SqlSession, path: str) -> str:
    """Return the text of `path`. Bytes that are not UTF-8 survive `edit_file`."""
    contents: bytes = await session.fetch_value("SELECT pg_read_binary_file(%s)", path)
    return contents.decode(errors="surrogateescape")


async def edit_file(session: SqlSession, path: str, edit: Callable[[str], str]) -> None:
    """Replace the text of `path` with `edit(text)`, atomically and durably, and reload.

    Raise `SqlError` if the file or its directory is read-only, or the file changes meanwhile.
    """
    text = await read_file(session, path)
    old, new = (item.encode(errors="surrogateescape") for item in (text, edit(text)))
    if old == new:
        return
    # The lock orders the edits of two agents. A host without `flock` does without it.
    program = (
        f'file=$(readlink -f {shlex.quote(path)}); copy="$file.$$"; trap \'rm -f "$copy"\' EXIT; '
        'cp -p "$file" "$copy" && base64 -d > "$copy" && sync "$copy" && { flock 9; '
        f'sha256sum < "$file" | grep -q {hashlib.sha256(old).hexdigest()} && '
        'mv "$copy" "$file"; } 9<. && sync "$(dirname "$file")"'
    )
    await reload_after(session, build_program_statement(program, base64.b64encode(new).decode()))


async def reload_after(session: SqlSession, statement: str) -> None:
    """Run `statement`, and return once new logins use the reloaded configuration.

    One round trip has both steps, so an agent's crash cannot separate them.
    """
    load_time = await session.fetch_value("SELECT pg_conf_load_time()")
    await session.execute(statement, "SELECT pg_reload_conf()")
    while await session.fetch_value("SELECT pg_conf_load_time()") == load_time:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
