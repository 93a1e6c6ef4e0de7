"""Restores a dumped schema, and verifies the result.

PostgreSQL syncs each new index to disk, even an empty one, and that wait is most of a restore.
So the indexes are built by several sessions, whose syncs the file system combines.
"""

import asyncio
import contextlib
import itertools
import re
import zlib
from collections import defaultdict

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.schema.inventory import find_different_object
from tenantshift.postgres.schema.schema_roles import SchemaRole
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import Session, SqlError
from tenantshift.protocol.errors import RefusedError

MAX_INDEX_SESSION_COUNT = 8

# A piece is a statement, or part of a rule or function body that has unquoted semicolons.
_PIECE = re.compile(
    rb"""(?:(?:--|\\)[^\n]*|'[^']*'|"[^"]*"|(\$\w*\$).*?\1|[^;'"$\\-]+|[^;])*;?""", re.DOTALL
)
_PREFIX = rb"(?:\s|(?:--|\\)[^\n]*\n)*+"
_SETTING = re.compile(_PREFIX + rb"(?:SET \w+ = |SELECT pg_catalog\.set_config)")
_NAME = rb'(?:"[^"]*"|[^\s"])++'
_INDEX = re.compile(
    _PREFIX
    + rb"(?:CREATE (?:UNIQUE )?INDEX %s ON (%s) USING" % (_NAME, _NAME)
    + rb"|ALTER TABLE ONLY (%s)\s+ADD CONSTRAINT %s (?:PRIMARY KEY|UNIQUE))" % (_NAME, _NAME)
)
_TABLESPACE_SETTING = re.compile(rb"\nSET default_tablespace = (?!'';)")

# Before version 17, a multirange type keeps its creator as owner when its range type gets another.
_MULTIRANGE_OWNERS = b"""
DO $$ DECLARE statement text; BEGIN
    FOR statement IN
        SELECT format('ALTER TYPE %s OWNER TO %s', m.oid::regtype, r.typowner::regrole)
        FROM pg_range JOIN pg_type r ON r.oid = rngtypid JOIN pg_type m ON m.oid = rngmultitypid
        WHERE m.typowner <> r.typowner
    LOOP EXECUTE statement; END LOOP;
END $$
"""


def split_script(script: bytes) -> list[bytes]:
    return [match[0] for match in _PIECE.finditer(script)]


def group_index_statements(pieces: list[bytes]) -> list[list[int]]:
    """Return for each table the positions of index statements that need no earlier `SET`."""
    if any(map(_TABLESPACE_SETTING.search, pieces)):
        return []
    positions = defaultdict(list)
    for position, piece in enumerate(pieces):
        if piece.isascii() and (match := _INDEX.match(piece)):
            positions[match[1] or match[2]].append(position)
    return list(positions.values())


async def verify_schema(
    session: Session, schema: SchemaDefinition, roles: list[SchemaRole]
) -> None:
    if difference := await find_different_object(session, roles, schema.get_inventory()):
        raise RefusedError(f"pg_dump does not reproduce this object exactly: {difference}")


class SchemaRestorer:
    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._index_sessions = asyncio.Semaphore(MAX_INDEX_SESSION_COUNT)

    async def restore_schema(self, database: str, schema: SchemaDefinition) -> None:
        pieces = await asyncio.to_thread(split_script, zlib.decompress(schema.compressed_script))
        groups = group_index_statements(pieces)
        head = pieces[: groups[0][0]] if groups else []
        if head:
            await self._run_script(database, head)
            await self._build_indexes(database, pieces, groups)
        settings = filter(_SETTING.match, head)
        await self._run_script(database, [*settings, *pieces[len(head) :], _MULTIRANGE_OWNERS])

    async def _build_indexes(
        self, database: str, pieces: list[bytes], groups: list[list[int]]
    ) -> None:
        """Clear each piece that succeeds. One that fails runs again, in the script's order."""
        remaining_groups = iter(groups)

        async def run_session() -> None:
            async with self._index_sessions:
                with contextlib.closing(await self._server.open_session(database)) as session:
                    for position in itertools.chain.from_iterable(remaining_groups):
                        with contextlib.suppress(SqlError):
                            await session.execute(pieces[position].decode())
                            pieces[position] = b""

        await gather_all(run_session() for _ in range(min(len(groups), MAX_INDEX_SESSION_COUNT)))

    async def _run_script(self, database: str, pieces: list[bytes]) -> None:
        """Each statement commits separately: one transaction could fill the server's lock table."""
        await self._server.run_client_program(
            "psql",
            database,
            "--no-psqlrc",
            "--quiet",
            "--set=ON_ERROR_STOP=1",
            "--command=SET session_replication_role = replica",
            "--file=-",
            standard_input=b"".join(pieces),
        )
