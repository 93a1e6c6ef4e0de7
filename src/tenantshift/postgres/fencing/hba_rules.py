"""Adds and removes the agents' `reject` rules for single databases in one `pg_hba.conf`."""

import re
from collections.abc import Collection

from tenantshift.postgres.fencing.server_files import edit_file, read_file
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.session import SqlError, SqlSession

PATRONI_HEADER = "# It will be overwritten by Patroni!"

_COMMENT = "# tenantshift-database-"
# An editor may have saved the file with CRLF line ends.
_RULE = re.compile(rf"^.* all reject {_COMMENT}((?:[0-9a-f]{{2}})+)[ \t\r]*(?:\n|\Z)", re.MULTILINE)


def _decode_name(rule: re.Match[str]) -> str:
    return bytes.fromhex(rule[1]).decode(errors="replace")


def _format_rules(database: str) -> str:
    if database.startswith("/") or not database.isprintable():  # "/" starts a regular expression.
        raise SqlError(f"pg_hba.conf cannot name {database=}")
    name, comment = quote_identifier(database), _COMMENT + database.encode().hex()
    return f"host {name} all all reject {comment}\nlocal {name} all reject {comment}\n"


async def read_hba_path(session: SqlSession) -> str:
    path: str = await session.fetch_value("SHOW hba_file")
    return path


async def list_rejected_databases(session: SqlSession) -> set[str]:
    """Return the databases that have a rule. An unreadable file has none: no agent can edit it."""
    if not session.is_superuser:
        return set()
    try:
        text = await read_file(session, await read_hba_path(session))
    except SqlError:
        return set()
    return set(map(_decode_name, _RULE.finditer(text)))


async def set_rejected_databases(session: SqlSession, databases: Collection[str]) -> None:
    """Refuse all connections to exactly `databases`, or raise `SqlError`.

    An existing rule keeps its position, so that an operator's rule above it still applies.
    """

    def edit_rules(text: str) -> str:
        if added and PATRONI_HEADER in text:
            raise SqlError(f"Patroni would remove a rule from {path}")
        kept = _RULE.sub(lambda rule: rule[0] if _decode_name(rule) in databases else "", text)
        return "".join(map(_format_rules, sorted(added))) + kept

    rejected = await list_rejected_databases(session)
    if rejected != {*databases}:
        path, added = await read_hba_path(session), {*databases} - rejected
        await edit_file(session, path, edit_rules)
    if databases:
        await check_hba_loaded(session)


async def check_hba_loaded(session: SqlSession) -> None:
    if error := await session.fetch_value("SELECT min(error) FROM pg_hba_file_rules"):
        raise SqlError(f"PostgreSQL does not load {await read_hba_path(session)}: {error}")
