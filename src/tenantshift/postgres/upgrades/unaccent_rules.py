"""Compares the rules of `unaccent`, which each major version extends, for a database's text."""

import re

from tenantshift.postgres.schema.differences import Difference
from tenantshift.postgres.sql.server import PostgresServer

UNACCENT_DIFFERENCE = "file:unaccent.rules"
FIRST_QUOTING_VERSION = 17

_RULES_QUERY = """
SELECT pg_read_binary_file(path, 0, (pg_stat_file(path, true)).size)
FROM pg_config, concat(setting, '/tsearch_data/unaccent.rules') path WHERE name = 'SHAREDIR'
"""
_SCHEMA_QUERY = (
    "SELECT extnamespace::regnamespace::text FROM pg_extension WHERE extname = 'unaccent'"
)
_RULE = re.compile(r"^(\S+)[ \t]*(.*?)[ \t\r]*$", re.MULTILINE | re.ASCII)


async def _apply_rules(server: PostgresServer, characters: set[str]) -> dict[str, str]:
    """Ask the extension, which is trusted, and exists only within this transaction."""
    async with server.borrow_session() as session:
        await session.execute("BEGIN", "CREATE EXTENSION IF NOT EXISTS unaccent SCHEMA tenantshift")
        schema = await session.fetch_value(_SCHEMA_QUERY)
        query = f"SELECT item, {schema}.unaccent(item) FROM unnest(%s::text[]) item"
        rows = await session.fetch_rows(query, list(characters))
        await session.execute("ROLLBACK")
    return dict(rows)


async def read_replacements(server: PostgresServer, characters: set[str]) -> dict[str, str]:
    """Return what the default rules replace each of `characters` with."""
    if characters and not server.capabilities.is_superuser:
        return await _apply_rules(server, characters)
    (data,) = await server.fetch_column(_RULES_QUERY) if characters else [None]
    rules: dict[str, str] = {}
    for character, text in _RULE.findall((data or b"").decode()):
        if server.major_version >= FIRST_QUOTING_VERSION and text.startswith('"'):
            text = text[1:-1].replace('""', '"')
        rules.setdefault(character, text)
    return {character: rules.get(character, character) for character in characters}


async def find_unaccent_differences(
    target: PostgresServer, source: dict[str, str]
) -> list[Difference]:
    replacements = await read_replacements(target, set(source))
    changed = sorted(
        character for character in source if replacements[character] != source[character]
    )
    return [
        Difference(
            UNACCENT_DIFFERENCE,
            f"the target's unaccent turns the stored character {character!a} into "
            f"{replacements[character]!a} instead of {source[character]!a}",
            "give the dictionary its own copy of the rules",
            "no column stores a result of unaccent, or you will compute it again",
        )
        for character in changed[:1]
    ]
