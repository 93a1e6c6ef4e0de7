"""Finds the characters that two servers' libc or ICU treat differently.

A library's version changes with every upgrade of the operating system, although it sorts most text
as before. So both servers sort the same probe, and only text with an affected character is refused.
"""

import asyncio
import bisect
import functools
import re
import weakref
import zlib
from collections.abc import Collection, Mapping

import msgspec

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.errors import RefusedError

MAX_CACHED_PROBES = 64
UNPROBED_LIBC_RANGES = (range(0x10000, 0x1F000), range(0x1FB00, 0x40000))
"""Sorting these rare characters takes glibc a minute, so they count as changed with its version."""

# Neither a body in a string nor a use of the collation `unicode` records a dependency.
USED_COLLATIONS = r"""
SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass
UNION SELECT oid FROM pg_collation WHERE collname IN (
    SELECT coalesce(captures[1], lower(captures[2])) FROM pg_proc,
        regexp_matches(prosrc, '\mcollate\s+(?:\w+\.)?(?:"([^"]+)"|(\w+))', 'gi') captures
    WHERE oid >= 16384 AND strpos(lower(prosrc COLLATE "C"), 'collate') > 0)
    AND collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding())) AND collprovider <> 'd'
UNION SELECT oid FROM pg_collation c WHERE oid < 12000 AND collprovider IN ('i', 'b') AND (
    oid IN (SELECT attcollation FROM pg_attribute UNION SELECT unnest(indcollation) FROM pg_index)
    OR EXISTS (SELECT FROM pg_rewrite r
        WHERE r.oid >= 16384 AND strpos(ev_action::text, concat(':collOid ', c.oid, ' ')) > 0))
"""
# to_jsonb reads the locale columns, whose names depend on the server's version.
_COLLATIONS_QUERY = f"""
SELECT '"default"', datlocprovider, datcollate, datctype, true,
    concat_ws(' ', d ->> 'datlocale', d ->> 'daticulocale', d ->> 'daticurules'), encoding,
    CASE datlocprovider WHEN 'c' THEN pg_database_collation_actual_version(oid) END
FROM pg_database, to_jsonb(pg_database) d WHERE datname = current_database()
UNION ALL SELECT c.oid::regcollation::text, collprovider, collcollate, collctype,
    collisdeterministic, concat_ws(' ', d ->> 'colllocale', d ->> 'colliculocale',
    d ->> 'collicurules'), pg_char_to_encoding(getdatabaseencoding()),
    CASE collprovider WHEN 'c' THEN pg_collation_actual_version(oid) END
FROM (SELECT oid FROM pg_collation
      WHERE oid >= 16384 AND collnamespace <> 'pg_catalog'::regnamespace
          AND collnamespace NOT IN (
              SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp_'))
      UNION SELECT to_regcollation(unnest(%s::text[]))::oid UNION {USED_COLLATIONS}) used
JOIN pg_collation c USING (oid), to_jsonb(c) d WHERE collprovider <> 'd'
"""
# A letter after a character shows whether it differs from its neighbors only in an accent. Pairs
# show contractions, numeric order and ignored punctuation. Unicode has no text above U+3FFFF.
_CHARACTERS = """
SELECT chr(code) FROM generate_series(1, least({}, CASE
    WHEN getdatabaseencoding() = 'UTF8' THEN 262143
    WHEN pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) = 1 THEN 255
    ELSE 127 END)) code WHERE code NOT BETWEEN 55296 AND 63743
"""
_ORDER_QUERY = f"""
SELECT json_agg(ARRAY[ascii(item), ascii(substr(item, 2))]
                ORDER BY item COLLATE {{}}, ascii(item), ascii(substr(item, 2)))::text
FROM ({_CHARACTERS.format(0x3FFFF)} AND NOT code <@ '{{}}'::int4multirange
      UNION ALL SELECT c || suffix FROM ({_CHARACTERS.format(0x33FF)}) characters(c),
          unnest(ARRAY['a', 'z']) suffix WHERE ascii(c) > 127
      UNION ALL SELECT chr(first) || chr(second)
      FROM generate_series(32, 126) first, generate_series(32, 126) second) items(item)
"""
_CASE_QUERY = f"""
SELECT coalesce(json_agg(ARRAY[ascii(c), ascii(lower(c COLLATE {{0}})),
                               ascii(upper(c COLLATE {{0}}))]), '[]')::text
FROM ({_CHARACTERS.format(0x1FFFF)}) characters(c)
WHERE lower(c COLLATE {{0}}) COLLATE "C" <> upper(c COLLATE {{0}}) COLLATE "C"
"""
_PLAIN_LOCALES = {"C", "POSIX"}
_CODE_POINT_LOCALE = re.compile(r"(C|POSIX)(\..*)?")

_Items = list[tuple[int, ...]]  # Each begins with a character's code.
_probes = weakref.WeakKeyDictionary[PostgresServer, dict[tuple[object, ...], bytes]]()


async def probe_collations(
    server: PostgresServer, session: SqlSession, names: Collection[str] = ()
) -> dict[str, bytes]:
    """Return the sort order and case mappings of each collation that the database uses.

    `names` adds those of objects that it does not have yet.
    The result is cached until PostgreSQL restarts, which an upgrade of a library requires.
    """
    cache, probes = _probes.setdefault(server, {}), {}
    for row in await session.fetch_rows(_COLLATIONS_QUERY, list(names)):
        name, provider, collate, ctype = row[:4]
        if provider == "c" and {collate, ctype} <= _PLAIN_LOCALES:
            continue
        if (probe := cache.get(row[1:])) is None:
            probe = await _probe_collation(session, name, provider, collate, libc_version=row[-1])
            if len(cache) >= MAX_CACHED_PROBES:
                del cache[next(iter(cache))]
            cache[row[1:]] = probe
        probes[name] = probe
    return probes


async def _probe_collation(
    session: SqlSession, name: str, provider: str, locale: str, libc_version: str | None
) -> bytes:
    order, omitted = "[]", UNPROBED_LIBC_RANGES if provider == "c" else ()
    if provider == "i" or (provider == "c" and not _CODE_POINT_LOCALE.fullmatch(locale)):
        ranges = ", ".join(f"[{codes.start}, {codes.stop})" for codes in omitted)
        order = await session.fetch_value(_ORDER_QUERY.format(name, f"{{{ranges}}}"))
    cases = await session.fetch_value(_CASE_QUERY.format(name))
    probe = msgspec.json.encode((msgspec.Raw(order), msgspec.Raw(cases), libc_version))
    return await asyncio.to_thread(zlib.compress, probe, 1)


async def find_changed_characters(
    server: PostgresServer, session: SqlSession, source_probes: Mapping[str, bytes]
) -> dict[str, frozenset[str]]:
    """Return the characters that differ in the session's database, by collation."""
    probes = await probe_collations(server, session, source_probes) if source_probes else {}
    for name in sorted(source_probes.keys() - probes.keys()):
        if not await session.fetch_value("SELECT to_regcollation(%s)", name):
            raise RefusedError(f"collation {name} is missing on the target: install its locale")
    return {
        name: await asyncio.to_thread(compare_probes, expected, probes[name])
        for name, expected in source_probes.items()
        if probes.get(name, expected) != expected
    }


@functools.lru_cache(maxsize=8)
def compare_probes(*probes: bytes) -> frozenset[str]:
    (source_order, source_cases, source_version), (target_order, target_cases, target_version) = (
        msgspec.json.decode(zlib.decompress(probe), type=tuple[_Items, _Items, str | None])
        for probe in probes
    )
    items = _find_moved_items(source_order, target_order) | {*source_cases} ^ {*target_cases}
    unprobed = UNPROBED_LIBC_RANGES if source_version != target_version else ()
    return frozenset(map(chr, {item[0] for item in items}.union(*unprobed)))


def _find_moved_items(source_order: _Items, target_order: _Items) -> set[tuple[int, ...]]:
    """Return the fewest items without which both orders are equal."""
    ranks = {item: rank for rank, item in enumerate(target_order)}
    tails: list[int] = []  # the lowest last rank of an increasing subsequence of each length
    predecessors: dict[int, int | None] = {}
    for rank in (ranks[item] for item in source_order if item in ranks):
        index = bisect.bisect(tails, rank)
        predecessors[rank] = tails[index - 1] if index else None
        tails[index : index + 1] = [rank]
    kept_rank = tails[-1] if tails else None
    while kept_rank is not None:
        kept_rank = predecessors.pop(kept_rank)
    return {target_order[rank] for rank in predecessors}
