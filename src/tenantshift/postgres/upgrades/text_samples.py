"""Collects the stored words and characters that another major version may treat differently."""

from collections.abc import AsyncIterator, Container, Sequence
from typing import NamedTuple, Protocol

from msgspec import Struct

from tenantshift.postgres.schema.differences import Difference, is_accepted
from tenantshift.postgres.schema.stored_code import IGNORED_OBJECTS_QUERY
from tenantshift.postgres.schema.tables import BASE_TYPES
from tenantshift.postgres.sql.binary_copy import RowChunk
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.upgrades import stemmers, unaccent_rules

MAX_WORD_COUNT = 2_000_000
"""In one table. The agent holds them in memory."""
FIRST_PROVIDER_CASE_VERSION = 18
"""From this version, text search converts case like `lower`, and no longer always with libc."""

_TABLES_QUERY = f"""
WITH RECURSIVE {BASE_TYPES}
SELECT format('%I.%I', nspname, relname),
    coalesce(array_agg(quote_ident(attname)) FILTER (WHERE typcategory IN ('S', 'A', 'E', 'C')
        OR typname IN ('json', 'jsonb', 'xml', 'hstore', 'ltree')), '{{}}'),
    coalesce(array_agg(ARRAY[quote_ident(attname), typname::text])
        FILTER (WHERE typname IN ('tsvector', 'tsquery')), '{{}}')
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
LEFT JOIN domains ON type_id = atttypid JOIN pg_type t ON t.oid = coalesce(base_id, atttypid)
WHERE c.oid >= 16384 AND relkind IN ('r', 'm') AND relispopulated AND attnum > 0
    AND (c.tableoid, c.oid) NOT IN ({IGNORED_OBJECTS_QUERY})
GROUP BY 1
"""
_DATABASE_QUERY = """
SELECT EXISTS (
        SELECT FROM pg_ts_dict JOIN pg_ts_template t ON t.oid = dicttemplate
        WHERE tmplname = 'unaccent' AND dictinitoption ~* 'rules = ''?unaccent\\M'),
    (SELECT datlocprovider <> 'c' FROM pg_database WHERE datname = current_database()),
    ARRAY(SELECT DISTINCT dictname::text FROM pg_ts_config c
        JOIN pg_ts_config_map ON mapcfg = c.oid JOIN pg_ts_dict d ON d.oid = mapdict
        WHERE cfgname = split_part(%s, '.', -1) AND maptokentype = 1 AND d.oid < 16384)
"""
# The token types are those of the default parser for words and for the parts of hyphenated ones.
_WORDS_QUERY = r"""
SELECT DISTINCT coalesce((pg_catalog.ts_lexize('pg_catalog.simple', token))[1], ''),
    CASE WHEN pg_catalog.lower(token) <> (pg_catalog.ts_lexize('pg_catalog.simple', token))[1]
        THEN token END
FROM (SELECT DISTINCT pg_catalog.string_to_table(
        pg_catalog.replace(pg_catalog.replace({text}, '\n', ' '), E'\n', ' '), ' ')
      FROM {source} t WHERE {condition}) parts(part), pg_catalog.ts_parse(3722::oid, part)
WHERE tokid IN (1, 2, 10, 11, 16, 17) LIMIT {limit}
"""
_LEXEMES = {
    "tsvector": "pg_catalog.unnest(pg_catalog.tsvector_to_array(t.{}))",
    "tsquery": "(pg_catalog.regexp_matches(pg_catalog.concat(t.{}), '''([^'']+)''', 'g'))[1]",
}
_CHARACTERS_QUERY = r"""
SELECT DISTINCT pg_catalog.string_to_table(
    pg_catalog.regexp_replace(content, '[\x01-\x7f]+', '', 'g'), NULL)
FROM (SELECT {text} FROM {source} t WHERE {condition} OFFSET 0) texts(content)
WHERE pg_catalog.textregexeq(content, '[^\x01-\x7f]')
"""


class RowReader(Protocol):
    def get_source(self, name: str) -> str: ...

    def read_query(
        self, name: str, query: str, column_types: Sequence[str]
    ) -> AsyncIterator[RowChunk]: ...


class TextSample(Struct, frozen=True):
    stems: list[stemmers.StemSample] = []
    replacements: dict[str, str] = {}  # of `unaccent` on the source, by character
    differences: list[Difference] = []  # that the source has found by itself

    def combine(self, other: "TextSample") -> "TextSample":
        return TextSample(
            self.stems + other.stems,
            self.replacements | other.replacements,
            self.differences + other.differences,
        )


class _Table(NamedTuple):
    text: str  # an expression for the text in a row
    search_columns: dict[str, str]  # the type, by name


class TextSampler:
    """Works on the source. `table_names` has the tables that need a sample."""

    def __init__(self, server: PostgresServer, encoding: str) -> None:
        self._server = server
        self._encoding = encoding
        self._tables: dict[str, _Table] = {}
        self._has_unaccent = self._changes_case = False
        self._default_dictionaries: list[str] = []
        self._dictionaries: dict[str, list[str]] = {}  # that earlier samples found, by column
        self._characters: set[str] = set()

    @property
    def table_names(self) -> list[str]:
        return sorted(self._tables)

    async def read_catalogs(
        self, session: SqlSession, target_version: int, configuration: str, accepted: Container[str]
    ) -> None:
        """`configuration` is the database's `default_text_search_config`."""
        ((has_unaccent, has_provider, self._default_dictionaries),) = await session.fetch_rows(
            _DATABASE_QUERY, configuration
        )
        self._has_unaccent = has_unaccent and not is_accepted(
            unaccent_rules.UNACCENT_DIFFERENCE, accepted
        )
        low, high = sorted((session.major_version, target_version))
        self._changes_case = has_provider and low < FIRST_PROVIDER_CASE_VERSION <= high
        for name, text_columns, columns in await session.fetch_schema_rows(_TABLES_QUERY):
            search_columns = {
                column: type_name
                for column, type_name in columns
                if not is_accepted(stemmers.format_stemmer_difference(f"{name}.{column}"), accepted)
            }
            if search_columns or (self._has_unaccent and text_columns):
                values = ", ".join(f"t.{column}" for column in text_columns) or "''"
                text = f"""pg_catalog.concat_ws(' ', {values}) COLLATE pg_catalog."default" """
                self._tables[name] = _Table(text, search_columns)

    async def sample_rows(self, reader: RowReader, name: str, condition: str) -> TextSample:
        """Return the sample of those rows of table `name` that satisfy `condition`."""
        if name not in self._tables:
            return TextSample()
        table, source = self._tables[name], reader.get_source(name)

        async def fetch_rows(template: str, column_count: int = 1) -> list[list[str]]:
            fields = {"text": table.text, "source": source, "condition": condition}
            query = template.format(**fields, limit=MAX_WORD_COUNT + 1)
            return [
                [field.decode(self._encoding, "replace") for field in row]
                async for chunk in reader.read_query(name, query, ["text"] * column_count)
                for row in chunk.parse_rows()
            ]

        sample = TextSample()
        if self._has_unaccent:
            characters = {row[0] for row in await fetch_rows(_CHARACTERS_QUERY)} - self._characters
            self._characters |= characters
            replacements = await unaccent_rules.read_replacements(self._server, characters)
            sample = TextSample(replacements=replacements)
        words = await fetch_rows(_WORDS_QUERY, 2) if table.search_columns else []
        for column, type_name in table.search_columns.items():
            values = _LEXEMES[type_name].format(column.replace("{", "{{").replace("}", "}}"))
            query = (
                f"SELECT DISTINCT {values} FROM {{source}} t WHERE {{condition}} LIMIT {{limit}}"
            )
            lexemes = [row[0] for row in await fetch_rows(query)]
            sample = sample.combine(await self._sample_column(f"{name}.{column}", words, lexemes))
        return sample

    async def _sample_column(
        self, column: str, words: list[list[str]], lexemes: list[str]
    ) -> TextSample:
        """Each item of `words` has a word in lowercase, and its spelling if `lower` disagrees."""
        problem = None
        if max(len(words), len(lexemes)) > MAX_WORD_COUNT:
            problem = f"column {column} has more than {MAX_WORD_COUNT} words, too many to compare"
        elif self._changes_case and (word := max((item[1] for item in words), default="")):
            problem = f"searches would miss rows of column {column}, as {word!r} gets another case"
        if problem and lexemes:
            return TextSample(differences=[stemmers.build_stemmer_difference(column, problem)])
        samples = await stemmers.sample_stems(
            self._server,
            column,
            {word for word, _ in words if word},
            set(filter(str.isalpha, lexemes)),
            self._dictionaries.get(column) or self._default_dictionaries,
        )
        if not self._dictionaries.get(column):
            self._dictionaries[column] = [sample.dictionary for sample in samples]
        return TextSample([s for s in samples if s.dictionary != stemmers.NO_STEMMER])


async def find_text_differences(target: PostgresServer, sample: TextSample) -> list[Difference]:
    return [
        *sample.differences,
        *await stemmers.find_stem_differences(target, sample.stems),
        *await unaccent_rules.find_unaccent_differences(target, sample.replacements),
    ]
