"""Restores a dumped schema, and verifies the result.

PostgreSQL syncs each new index to disk, even an empty one, and that wait is most of a restore.
So several sessions create the indexes and the tables, most of which have a TOAST index.
"""

import asyncio
import contextlib
import hashlib
import itertools
import math
import re
from collections import defaultdict, deque
from collections.abc import Callable, Iterator

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.schema.fingerprint import FingerprintReader
from tenantshift.postgres.schema.inventory import find_different_object
from tenantshift.postgres.schema.schema_roles import SchemaRole
from tenantshift.postgres.schema.script import (
    STATEMENT_PREFIX,
    has_storage_setting,
    is_setting,
    split_script,
    split_statements,
)
from tenantshift.postgres.sql.programs import has_restricted_psql
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession, embed_bytes
from tenantshift.protocol.errors import FailureCause, RefusedError

MAX_SESSION_COUNT = 8
MAX_SERVER_SESSION_COUNT = 24
PACED_SERVER_SESSION_COUNT = 4
"""On a server with traffic. Each session can occupy a core."""
MIN_PARALLEL_TABLE_COUNT = 16
TABLES_PER_SESSION = 48
"""Opening a session costs as much CPU time as creating more than ten tables."""
BATCH_STATEMENT_COUNT = 32
"""Each statement locks a few relations until its batch commits."""
MAX_VERIFIED_PAIR_COUNT = 1000
UNDUMPED_CHANGE_FIX = "undo the change to that object, or create the object again"

_DISABLE_TRIGGERS = "SET session_replication_role = replica"
# The other two are the start-up options of `run_client_program`.
_SCRIPT_SESSION_SETUP = _DISABLE_TRIGGERS, "SET search_path = public", "SET lock_timeout = 0"
_NAME = rb'(?:"[^"]*"|[^\s"])++'
_INDEX = re.compile(
    STATEMENT_PREFIX
    + rb"(?:CREATE (?:UNIQUE )?INDEX %s ON (%s) USING" % (_NAME, _NAME)
    + rb"|ALTER TABLE ONLY (%s)\s+ADD CONSTRAINT %s (?:PRIMARY KEY|UNIQUE|EXCLUDE))"
    % (_NAME, _NAME)
)
_TABLE = re.compile(STATEMENT_PREFIX + rb"CREATE (?:UNLOGGED )?TABLE ")
_TABLE_ADDITION = re.compile(
    STATEMENT_PREFIX
    + rb"(?:(?:CREATE|ALTER) SEQUENCE |COMMENT ON "
    + rb"|ALTER TABLE %s (?:OWNER TO|ALTER COLUMN %s ADD GENERATED) )" % (_NAME, _NAME)
)
_BATCHED = re.compile(STATEMENT_PREFIX + rb"(?:ALTER (?:TABLE|SEQUENCE)|COMMENT|GRANT|REVOKE) ")
_PATH_SETTING = re.compile(STATEMENT_PREFIX + rb"SET search_path = ('';)?")

Stage = list[list[int]]
"""For each table, the positions of its pieces."""


class SchemaMismatchError(RefusedError):
    def __init__(self, difference: str) -> None:
        self.problem = f"pg_dump does not reproduce this object exactly: {difference}"
        super().__init__(f"{self.problem}; {UNDUMPED_CHANGE_FIX}", cause=FailureCause.TENANT)


def plan_parallel_stages(pieces: list[bytes]) -> list[Stage]:
    """Return the stages in the script's order. Their sessions lack the script's settings."""
    if any(map(has_storage_setting, pieces)):
        return []
    visible_pieces = list(_hide_path_dependent_pieces(pieces))
    # An index must not overtake an earlier one of its table that stays in the script.
    index_groups = (
        list(itertools.takewhile(lambda p: visible_pieces[p] and pieces[p].isascii(), positions))
        for positions in _group_index_statements(pieces)
    )
    index_stage = [positions for positions in index_groups if positions]
    return sorted(filter(None, [*_group_table_statements(visible_pieces), index_stage]))


def _hide_path_dependent_pieces(pieces: list[bytes]) -> Iterator[bytes]:
    has_path = False
    for piece in pieces:
        if match := _PATH_SETTING.match(piece):
            has_path = not match[1]
        yield b"" if has_path else piece


def _group_table_statements(pieces: list[bytes]) -> list[Stage]:
    """Any other statement ends a stage. A function, for one, changes how later defaults resolve."""
    stages: list[Stage] = [[]]
    for position, piece in enumerate(pieces):
        if piece.isascii() and _TABLE.match(piece):
            stages[-1].append([position])
        elif stages[-1] and piece.isascii() and _TABLE_ADDITION.match(piece):
            stages[-1][-1].append(position)
        elif stages[-1]:
            stages.append([])
    return [stage for stage in stages if len(stage) >= MIN_PARALLEL_TABLE_COUNT]


def _group_index_statements(pieces: list[bytes]) -> Stage:
    positions = defaultdict(list)
    for position, piece in enumerate(pieces):
        if match := _INDEX.match(piece):
            positions[match[1] or match[2]].append(position)
    return list(positions.values())


def join_batches(pieces: list[bytes]) -> Iterator[bytes]:
    """Have psql send adjacent `_BATCHED` statements in one round trip, and so one transaction."""
    for is_batched, group in itertools.groupby(
        filter(None, pieces), lambda p: bool(_BATCHED.match(p))
    ):
        adjacent = list(group)
        for index, piece in enumerate(adjacent, start=1):
            continues = is_batched and index % BATCH_STATEMENT_COUNT and index < len(adjacent)
            yield piece[:-1] + rb"\;" if continues else piece


async def run_groups(
    session: SqlSession,
    pieces: list[bytes],
    remaining_groups: deque[list[int]],
    admit_statement: Callable[[], contextlib.AbstractAsyncContextManager[None]],
) -> None:
    """Clear the pieces that succeed. The others run again, in the script's order."""
    while remaining_groups:
        positions = remaining_groups.popleft()
        with contextlib.suppress(SqlError):
            async with admit_statement():
                await session.execute(b"".join(pieces[p] for p in positions).decode())
            for position in positions:
                pieces[position] = b""


class SchemaVerifier:
    """Databases with one fingerprint have the same inventory, so only the first one lists it."""

    def __init__(self, server: PostgresServer) -> None:
        self._fingerprints = FingerprintReader(server)
        self._verified_pairs = deque[tuple[bytes, bytes]](maxlen=MAX_VERIFIED_PAIR_COUNT)

    async def verify_schema(
        self, session: SqlSession, schema: SchemaDefinition, roles: list[SchemaRole]
    ) -> None:
        """Nothing else may alter the session's database."""
        fingerprint = await self._fingerprints.read_fingerprint(session, roles)
        pair = fingerprint, hashlib.sha256(schema.compressed_inventory).digest()
        if pair in self._verified_pairs:
            self._verified_pairs.remove(pair)
        elif difference := await find_different_object(session, roles, schema.get_inventory()):
            raise SchemaMismatchError(difference)
        self._verified_pairs.append(pair)


class SchemaRestorer:
    def __init__(
        self,
        server: PostgresServer,
        has_traffic: Callable[[], bool],
        admit_statement: Callable[[], contextlib.AbstractAsyncContextManager[None]],
    ) -> None:
        self._has_traffic = has_traffic
        self._admit_statement = admit_statement
        self._server = server
        self._session_slots = asyncio.Semaphore(MAX_SERVER_SESSION_COUNT)
        self._paced_session_slots = asyncio.Semaphore(PACED_SERVER_SESSION_COUNT)

    async def restore_schema(self, database: str, schema: SchemaDefinition) -> None:
        entries = schema.get_entries(self._server.major_version)
        script = b"".join(entry.script for entry in entries)
        pieces = await asyncio.to_thread(split_script, script)
        start, uses_psql = 0, await self._can_use_psql()
        for stage in [*await asyncio.to_thread(plan_parallel_stages, pieces), []]:
            end = stage[0][0] if stage else len(pieces)
            settings = filter(is_setting, pieces[:start])
            batches = join_batches(pieces[start:end]) if uses_psql else pieces[start:end]
            await self.run_script(database, b"".join([*settings, *batches]))
            await self._run_stage(database, pieces, stage)
            start = end

    async def _run_stage(self, database: str, pieces: list[bytes], stage: Stage) -> None:
        remaining_groups = deque(stage)

        async def run_session() -> None:
            async with self._paced_session_slots if self._has_traffic() else self._session_slots:
                if remaining_groups:
                    with contextlib.closing(await self._server.open_session(database)) as session:
                        await run_groups(session, pieces, remaining_groups, self._admit_statement)

        session_count = min(math.ceil(len(stage) / TABLES_PER_SESSION), MAX_SESSION_COUNT)
        await gather_all(run_session() for _ in range(session_count))

    async def _can_use_psql(self) -> bool:
        """Without its restricted mode, it rejects a current dump, and could run a shell command."""
        return await asyncio.to_thread(has_restricted_psql, self._server.major_version)

    async def _run_in_session(self, database: str, script: bytes) -> None:
        statements = await asyncio.to_thread(lambda: list(split_statements(script)))
        with contextlib.closing(await self._server.open_session(database)) as session:
            await session.execute(*_SCRIPT_SESSION_SETUP)
            for statement in statements:
                await session.execute(embed_bytes(statement))

    async def run_script(self, database: str, script: bytes) -> None:
        """Use many transactions, because a single one could fill the server's lock table."""
        async with self._admit_statement():
            if not await self._can_use_psql():
                await self._run_in_session(database, script)
                return
            await self._server.run_client_program(
                "psql",
                database,
                "--no-psqlrc",
                "--quiet",
                "--set=ON_ERROR_STOP=1",
                f"--command={_DISABLE_TRIGGERS}",
                "--file=-",
                standard_input=script,
            )
