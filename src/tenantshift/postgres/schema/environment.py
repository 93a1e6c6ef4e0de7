"""Compares two servers' settings, files and libraries that can change a database's results."""

import contextlib
import hashlib
import re
from collections.abc import Collection, Mapping

from msgspec import Struct

from tenantshift.postgres.schema.collations import find_changed_characters, probe_collations
from tenantshift.postgres.schema.defaults import compare_defaults, read_result_defaults
from tenantshift.postgres.schema.differences import format_acceptance_fix, is_accepted
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.schema.unsupported import read_accepted_differences
from tenantshift.postgres.sql.binary_copy import RowChunk, RowDigest
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import DatabaseRole

_EXTENSIONS_QUERY = "SELECT ARRAY(SELECT extname::text FROM pg_extension)"
# Each major version has its own rules for unaccent, which `unaccent_rules` compares by character.
_DICTIONARY_FILES_QUERY = r"""
SELECT option[2] || CASE lower(option[1])
        WHEN 'stopwords' THEN '.stop' WHEN 'afffile' THEN '.affix' WHEN 'synonyms' THEN '.syn'
        WHEN 'rules' THEN '.rules' ELSE CASE tmplname WHEN 'thesaurus' THEN '.ths' ELSE '.dict' END
    END, bool_and(tmplname = 'unaccent' AND option[2] = 'unaccent')
FROM pg_ts_dict JOIN pg_ts_template t ON t.oid = dicttemplate, regexp_matches(
    dictinitoption, '\m(stopwords|afffile|dictfile|synonyms|rules) = ''?(\w+)', 'gi') option
GROUP BY 1
"""
_FILES_QUERY = """
SELECT file, encode(sha256(pg_read_binary_file(path, 0, (pg_stat_file(path, true)).size)), 'hex')
FROM pg_config, unnest(%s::text[]) file, concat(setting, '/tsearch_data/', file) path
WHERE name = 'SHAREDIR'
"""
_ZONE_QUERY = """
SELECT md5(string_agg(date_part('epoch', timezone(%s, instant))::int8::text, ''))
FROM generate_series(timestamptz '1970-01-01', '2050-01-01', '25 hours') instant
"""
_TEXT_TYPE = re.compile(r'(.*\.)?"?(text|char|bpchar|name|json|citext|hstore|ltree|ts)|.*range')


class DatabaseEnvironment(Struct, frozen=True):
    """What a database gets from its source server."""

    major_version: int
    defaults: dict[str, str]  # as from `read_result_defaults`
    database_settings: list[str]
    extensions: list[str]
    file_hashes: dict[str, str | None]  # of text search dictionaries
    versioned_files: set[str]  # compared only between servers of one major version
    zone_hashes: dict[str, str | None]  # of the time zones that sessions start with
    collation_probes: dict[str, bytes]
    accepted_differences: set[str]


async def read_environment(
    server: PostgresServer,
    session: SqlSession,
    properties: DatabaseProperties,
    roles: list[DatabaseRole],
    has_probes: bool = True,
) -> DatabaseEnvironment:
    """Only a move needs `has_probes`, because only it reads the rows."""
    settings = properties.collect_settings(roles)
    defaults = await read_result_defaults(server)
    files = dict(await session.fetch_rows(_DICTIONARY_FILES_QUERY))
    return DatabaseEnvironment(
        server.major_version,
        defaults,
        properties.settings.get("", []),
        await session.fetch_value(_EXTENSIONS_QUERY),
        await _hash_files(server, files),
        {file for file, is_versioned in files.items() if is_versioned},
        {zone: await _hash_zone(server, zone) for zone in list_time_zones(settings, defaults)},
        await probe_collations(server, session) if has_probes else {},
        await read_accepted_differences(session),
    )


async def _hash_files(server: PostgresServer, names: Collection[str]) -> dict[str, str | None]:
    """Only a superuser can read them. A managed service has only those of its packages."""
    if not server.capabilities.is_superuser:
        return {}
    return dict(await server.fetch_rows(_FILES_QUERY, list(names)))


def list_time_zones(settings: Collection[str], defaults: Mapping[str, str]) -> set[str]:
    """Return the zones that sessions start with, except those with a fixed offset."""
    zones = {item.partition("=")[2] for item in settings if item.lower().startswith("timezone=")}
    return {zone for zone in {*zones, defaults["TimeZone"]} if not re.match("Etc/|UTC$", zone)}


async def _hash_zone(server: PostgresServer, zone: str) -> str | None:
    with contextlib.suppress(SqlError):
        return str((await server.fetch_column(_ZONE_QUERY, zone))[0])
    return None


async def check_environment(target: PostgresServer, source: DatabaseEnvironment) -> list[str]:
    """Refuse a difference, or return the `name=value` items that the database needs on `target`."""
    missing, different = await compare_defaults(
        target, source.defaults, source.database_settings, source.extensions
    )
    problems = {
        f"setting:{name}": f"the server-wide setting {name} differs on the target: "
        "make the servers equal, or set it for the database"
        for name in different
    }
    ignored_files = source.versioned_files if source.major_version != target.major_version else ()
    for file, actual in (await _hash_files(target, source.file_hashes)).items():
        if source.file_hashes[file] not in (actual, None) and file not in ignored_files:
            problems[f"file:{file}"] = (
                f"the text search file {file} differs on the target: make the files equal"
            )
    for zone, expected in source.zone_hashes.items():
        if expected not in (await _hash_zone(target, zone), None):
            problems[f"zone:{zone}"] = (
                f"time zone {zone} has other offsets on the target: install the same tzdata"
            )
    for name in sorted(problems):
        if not is_accepted(name, source.accepted_differences):
            raise _build_refusal(name, problems[name])
    return missing


def _build_refusal(name: str, problem: str) -> RefusedError:
    return RefusedError(f"{problem}, or {format_acceptance_fix(name, 'that is harmless')}")


class CollationCheck:
    """Refuses text that the target sorts, or converts between cases, unlike the source."""

    def __init__(self, changed_characters: Mapping[str, frozenset[str]], encoding: str) -> None:
        self._changed_characters = changed_characters
        self._codec = "utf-8" if encoding == "UTF8" else "latin-1"

    @classmethod
    async def create(
        cls, target: PostgresServer, session: SqlSession, source: DatabaseEnvironment, encoding: str
    ) -> "CollationCheck":
        probes = {
            name: probe
            for name, probe in source.collation_probes.items()
            if not is_accepted(_format_difference(name), source.accepted_differences)
        }
        return cls(await find_changed_characters(target, session, probes), encoding)

    @property
    def digest(self) -> bytes:
        """Two checks with the same digest accept the same text."""
        items = sorted((name, sorted(text)) for name, text in self._changed_characters.items())
        return hashlib.sha256(ascii(items).encode()).digest()

    def check_ascii(self) -> None:
        """Any query can compare such text, whatever the database contains."""
        self._check_text("ASCII", bytes(range(128)))

    def check_rows(self, table: SqlTable, data: bytes) -> None:
        """`data` is that of a `RowChunk`."""
        if not self._changed_characters:
            return
        columns = {
            index: column.name
            for index, column in enumerate(table.columns)
            if column.form != "binary" or _TEXT_TYPE.match(column.type_name)
        }
        rows = list(RowChunk(data, RowDigest()).parse_rows()) if columns else []
        for index, name in columns.items():
            text = b" ".join(row[index] for row in rows)
            if not text.isascii():
                self._check_text(f"column {table.name}.{name}", text)

    def _check_text(self, subject: str, text: bytes) -> None:
        characters = set(text.decode(self._codec, "ignore"))
        for name, changed in self._changed_characters.items():
            if character := min(characters & changed, default=None):
                raise _build_refusal(
                    _format_difference(name),
                    f"collation {name} gives {character!a} in {subject} another order or case on "
                    "the target: use a server with the same versions of libc and ICU",
                )


def _format_difference(collation: str) -> str:
    return "collation:" + collation.replace('"', "")
