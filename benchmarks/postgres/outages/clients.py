"""Open-loop writers and idle sessions that use the gateways, and record every outcome."""

import asyncio
import itertools
import random
import time
from collections import Counter
from dataclasses import dataclass, field

import psycopg

CONNECTION_COUNT = 2
"""For each tenant. One commits each statement, and the other uses explicit transactions."""
NOT_APPLIED_SQLSTATES = ("40001", "57P01", "57P03")
_CLIENT_PARAMETERS = {
    "autocommit": True,
    "connect_timeout": 2,
    "tcp_user_timeout": 3000,
    "keepalives_idle": 2,
    "keepalives_interval": 1,
}


@dataclass
class TenantClients:
    conninfo: str
    rate: float = float("inf")
    """Writes per second. The default is a closed loop."""
    acknowledgement_times: dict[int, float] = field(default_factory=dict)  # by row ID
    errors: list[tuple[float, int, str]] = field(default_factory=list)  # time, row ID, SQLSTATE
    _row_ids: itertools.count = field(default_factory=itertools.count)

    async def connect(self) -> psycopg.AsyncConnection:
        return await psycopg.AsyncConnection.connect(self.conninfo, **_CLIENT_PARAMETERS)

    async def create_table(self) -> None:
        async with await self.connect() as connection:
            await connection.execute("CREATE TABLE probe (id bigint PRIMARY KEY, body text)")

    async def write_rows(self) -> None:
        await asyncio.gather(*map(self._run_connection, range(CONNECTION_COUNT)))

    async def _run_connection(self, index: int) -> None:
        connection, due_time = None, time.monotonic()
        try:
            while True:
                due_time += random.expovariate(self.rate / CONNECTION_COUNT)
                await asyncio.sleep(due_time - time.monotonic())
                row_id = next(self._row_ids)
                try:
                    connection = connection or await self.connect()
                    await _insert_row(connection, row_id, uses_transaction=index % 2 == 1)
                except psycopg.Error as error:
                    sqlstate = (error.sqlstate or "closed") if connection else "login"
                    self.errors.append((time.monotonic(), row_id, sqlstate))
                    connection = connection and await connection.close()
                    await asyncio.sleep(0.02)
                else:
                    self.acknowledgement_times[row_id] = time.monotonic()
        finally:
            if connection:
                connection.pgconn.finish()

    def has_write_after(self, start_time: float) -> bool:
        return next(reversed(self.acknowledgement_times.values()), 0) > start_time

    def compute_longest_gap(self, start_time: float) -> float:
        later_times = (at for at in self.acknowledgement_times.values() if at > start_time)
        times = [start_time, *later_times, time.monotonic()]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    def count_errors(self, start_time: float) -> Counter[str]:
        return Counter(sqlstate for at, _, sqlstate in self.errors if at > start_time)

    async def check_rows(self, is_direct: bool = False) -> None:
        """Every acknowledged row must exist, and none whose error says that it was not applied."""
        expected = set(self.acknowledgement_times)
        refused = {row_id for _, row_id, code in self.errors if code in NOT_APPLIED_SQLSTATES}
        async with await self.connect() as connection:
            cursor = await connection.execute("SELECT array_agg(id) FROM probe")
            actual = set((await cursor.fetchone())[0])
        assert expected <= actual, f"acknowledged rows are lost: {sorted(expected - actual)}"
        # PostgreSQL's own 57P01 can follow a commit.
        assert is_direct or not refused & actual, f"refused rows exist: {sorted(refused & actual)}"

    async def open_idle_session(self) -> psycopg.AsyncConnection:
        connection = await self.connect()
        await connection.execute("SET app.marker = 'kept'")
        return connection


async def _insert_row(
    connection: psycopg.AsyncConnection, row_id: int, uses_transaction: bool
) -> None:
    if uses_transaction:
        await connection.execute("BEGIN")
    await connection.execute("INSERT INTO probe VALUES (%s, 'body')", [row_id])
    if uses_transaction:
        await connection.execute("COMMIT")


async def has_survived(idle_session: psycopg.AsyncConnection) -> bool:
    """Closes the session. One that has survived must have its setting."""
    try:
        cursor = await idle_session.execute("SELECT current_setting('app.marker', true)")
        assert await cursor.fetchone() == ("kept",), "a session has lost its state silently"
    except psycopg.OperationalError:
        return False
    finally:
        await idle_session.close()
    return True
