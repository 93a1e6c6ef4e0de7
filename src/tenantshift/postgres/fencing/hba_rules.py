"""Adds and removes the agents' `reject` rules in the `pg_hba.conf` of one instance."""

import asyncio
import shlex

from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.session import SqlError, SqlSession

POLL_INTERVAL_SECONDS = 0.01

_DATABASE_COMMENT = "tenantshift-database-"
_LINE_END = "[[:space:]]*$"  # An editor may have saved the file with CRLF line ends.
_FILE_QUERY = """
SELECT path, position(convert_to(%s, 'UTF8') IN pg_read_binary_file(path)) > 0, pg_conf_load_time()
FROM current_setting('hba_file') path
"""
_DATABASES_QUERY = f"""
SELECT (regexp_matches(encode(pg_read_binary_file(current_setting('hba_file')), 'escape'),
    '# {_DATABASE_COMMENT}((?:[0-9a-f][0-9a-f])+){_LINE_END}', 'gn'))[1]
"""
_ERROR_QUERY = "SELECT min(error) FROM pg_hba_file_rules"


async def set_hba_rule(
    session: SqlSession, rule: str, is_present: bool, local_rule: str | None = None
) -> None:
    """Put `rule` first, or remove it. It must end with a unique comment of letters, digits and `-`.

    `local_rule` has the same comment, and is added and removed in the same edit.
    Raise `SqlError` if the instance cannot change the file.
    """
    ((path, has_rule, load_time),) = await session.fetch_rows(_FILE_QUERY, rule)
    if has_rule == is_present:
        return
    insertions = ["1i " + line.replace("\\", "\\\\") for line in (rule, local_rule) if line]
    scripts = insertions * is_present + [f"/ all reject #{rule.rpartition('#')[2]}{_LINE_END}/d"]
    options = " ".join(f"-e {shlex.quote(script)}" for script in scripts)
    # The lock orders the edits of different rules. A host without `flock` does without it.
    program = (
        f"file=$(readlink -f {shlex.quote(path)}) && "
        f'{{ flock 9; sed -i {options} "$file"; }} 9<. && sync "$file"'
    )
    await session.execute(
        f"COPY (SELECT WHERE false) TO PROGRAM {quote_literal(program)}", "SELECT pg_reload_conf()"
    )
    while await session.fetch_value("SELECT pg_conf_load_time()") == load_time:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def check_hba_loaded(session: SqlSession) -> None:
    if error := await session.fetch_value(_ERROR_QUERY):
        path = await session.fetch_value("SHOW hba_file")
        raise SqlError(f"PostgreSQL does not load {path}: {error}")


async def _set_database_rules(session: SqlSession, database: str, is_present: bool) -> None:
    name, comment = quote_identifier(database), _DATABASE_COMMENT + database.encode().hex()
    rule, local_rule = f"host {name} all all reject", f"local {name} all reject"
    await set_hba_rule(session, f"{rule} # {comment}", is_present, f"{local_rule} # {comment}")


async def reject_database(session: SqlSession, database: str) -> None:
    """Refuse all connections to `database`, or raise `SqlError`."""
    if database.startswith("/") or not database.isprintable():  # "/" starts a regular expression.
        raise SqlError(f"pg_hba.conf cannot name {database=}")
    await _set_database_rules(session, database, is_present=True)
    await check_hba_loaded(session)


async def list_rejected_databases(session: SqlSession) -> list[str]:
    """A file that cannot be read has none, because no agent could have changed it."""
    try:
        rows = await session.fetch_rows(_DATABASES_QUERY)
    except SqlError:
        return []
    return [bytes.fromhex(name).decode(errors="replace") for (name,) in dict.fromkeys(rows)]


async def remove_rejection(session: SqlSession, database: str) -> None:
    if database in await list_rejected_databases(session):
        await _set_database_rules(session, database, is_present=False)
