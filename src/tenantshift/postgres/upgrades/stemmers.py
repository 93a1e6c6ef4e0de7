"""Finds the words whose stems are stored in a `tsvector` or `tsquery`, and differ on the target.

A stored value does not name its configuration, so the stemmers that explain its lexemes count.
"""

import unicodedata
from collections.abc import Collection

from msgspec import Struct

from tenantshift.postgres.schema.differences import Difference
from tenantshift.postgres.sql.server import PostgresServer

WORDS_PER_QUERY = 10_000
NO_STEMMER = "simple"

_STEMS = """
SELECT dictname::text, word, (ts_lexize(d.oid, word))[1] AS stem
FROM pg_ts_dict d, unnest(%s::text[]) word WHERE d.oid < 16384
"""
_STEMS_QUERY = f"SELECT word, stem FROM ({_STEMS} AND dictname = %s) stems"
_MATCHES_QUERY = f"""
SELECT dictname, array_agg(DISTINCT stem) FROM ({_STEMS} OFFSET 0) stems
WHERE stem IN (SELECT unnest(%s::text[])) GROUP BY 1
"""
# Artificial words show that a stemmer has changed, but not that it is the same.
_PROBE_QUERY = """
SELECT md5(string_agg(concat(ts_lexize(d.oid, concat(root, ending))), '' ORDER BY position, ending))
FROM pg_ts_dict d, (
    SELECT concat(prefix, vowel, repeat(chr(code), count)), row_number() OVER ()
    FROM unnest('{"", st, kompl}'::text[]) prefix, unnest('{a, e, i, o, u}'::text[]) vowel,
        generate_series(97, 122) code, generate_series(1, 2) count
) roots(root, position), (
    SELECT ending COLLATE "C" FROM unnest('{"", a, e, i, o, s, y, ed, em, en, er, es, ing, in, ly,
        ist, ion, ation, ung, heit, ment, mente, erin, ern, ar, ir, et, ene, lar, tje}'::text[]
    ) ending
) endings(ending) WHERE d.oid < 16384 AND dictname = %s
"""


class StemSample(Struct, frozen=True):
    """How the source stems the words of one column, with one dictionary."""

    column: str
    dictionary: str
    stems: dict[str, str | None]  # by word; None for a stop word
    unexplained_lexeme: str | None  # one that comes from no word in the column's table
    probe_hash: str | None  # present with `unexplained_lexeme`


def format_stemmer_difference(column: str) -> str:
    return "stemmer:" + column.replace('"', "")


def build_stemmer_difference(column: str, problem: str) -> Difference:
    fix = "index an expression instead of storing its value"
    condition = "you will compute the column again after the move"
    return Difference(format_stemmer_difference(column), problem, fix, condition)


def _split_words(words: Collection[str]) -> list[list[str]]:
    items = sorted(words)
    return [
        items[start : start + WORDS_PER_QUERY] for start in range(0, len(items), WORDS_PER_QUERY)
    ]


def _remove_accents(word: str) -> str:
    return "".join(c for c in unicodedata.normalize("NFKD", word) if not unicodedata.combining(c))


async def _read_stems(
    server: PostgresServer, dictionary: str, words: Collection[str]
) -> dict[str, str | None]:
    stems: dict[str, str | None] = {}
    for batch in _split_words(words):
        stems.update(await server.fetch_rows(_STEMS_QUERY, batch, dictionary))
    return stems


async def _find_best_dictionaries(
    server: PostgresServer, words: set[str], lexemes: set[str], preferred: Collection[str]
) -> list[str]:
    """Return the dictionaries that turn `words` into the most `lexemes`."""
    matches: dict[str, set[str]] = {}
    for batch in _split_words(words):
        initials = {_remove_accents(word[0]) for word in batch}
        candidates = [lexeme for lexeme in lexemes if _remove_accents(lexeme[0]) in initials]
        for dictionary, stems in await server.fetch_rows(_MATCHES_QUERY, batch, candidates):
            matches.setdefault(dictionary, set()).update(stems)
    count = max(map(len, matches.values()), default=0)
    best = sorted(dictionary for dictionary, stems in matches.items() if len(stems) == count)
    return [d for d in best if d in preferred] or [d for d in best if d == NO_STEMMER] or best


async def sample_stems(
    server: PostgresServer, column: str, words: set[str], lexemes: set[str], likely: Collection[str]
) -> list[StemSample]:
    """`words` are those of the column's rows. The `likely` dictionaries win a tie."""
    words = words | {_remove_accents(word) or word for word in words if not word.isascii()}
    remaining_words, unexplained = set(words), set(lexemes)
    stems_by_dictionary: dict[str, dict[str, str | None]] = {}
    while unexplained and (
        best := await _find_best_dictionaries(server, remaining_words, unexplained, likely)
    ):
        for dictionary in best:
            stems = await _read_stems(server, dictionary, words)
            stems = {word: stem for word, stem in stems.items() if stem is None or stem in lexemes}
            stems_by_dictionary[dictionary] = stems
            remaining_words -= stems.keys()
            unexplained.difference_update(stems.values())
    # A single letter is an initial or a label, and the stem of no real word.
    lexeme = min((item for item in unexplained if len(item) > 1), default=None)
    if lexeme and not stems_by_dictionary:
        stems_by_dictionary = {dictionary: {} for dictionary in likely}
    return [
        StemSample(
            column, name, stems, lexeme, await _probe_stemmer(server, name) if lexeme else None
        )
        for name, stems in stems_by_dictionary.items()
    ]


async def _probe_stemmer(server: PostgresServer, dictionary: str) -> str | None:
    return next(iter(await server.fetch_column(_PROBE_QUERY, dictionary)), None)


async def _describe_change(target: PostgresServer, sample: StemSample) -> str | None:
    stems = await _read_stems(target, sample.dictionary, sample.stems)
    if words := [word for word, stem in sample.stems.items() if stems.get(word) != stem]:
        word = min(words)
        return (
            f"the target's {sample.dictionary} turns {word!r} into {stems.get(word)!r} instead of "
            f"{sample.stems[word]!r} (changed words: {len(words)})"
        )
    if sample.probe_hash and sample.probe_hash != await _probe_stemmer(target, sample.dictionary):
        return (
            f"the target's {sample.dictionary} differs, and the table lacks the word of the lexeme "
            f"{sample.unexplained_lexeme!r}"
        )
    return None


async def find_stem_differences(
    target: PostgresServer, samples: list[StemSample]
) -> list[Difference]:
    return [
        build_stemmer_difference(
            sample.column, f"searches would miss rows of column {sample.column}, as {change}"
        )
        for sample in samples
        if (change := await _describe_change(target, sample))
    ]
