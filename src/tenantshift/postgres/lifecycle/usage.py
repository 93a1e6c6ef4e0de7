"""Files, bytes and load of each database, measured through SQL."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass

from tenantshift.handoff.load import LoadMeter, RateMeter
from tenantshift.postgres.lifecycle.catalog_files import (
    EMPTY_DATABASE_FILE_COUNT,
    count_relation_files,
)
from tenantshift.postgres.lifecycle.catchup_counter import CatchupCounter
from tenantshift.postgres.lifecycle.database_sampler import DatabaseSample, DatabaseSampler
from tenantshift.postgres.lifecycle.orphan_directories import DATA_DIRECTORIES, OrphanDirectories
from tenantshift.postgres.sql.catalog_text import has_invalid_bytes, restore_bytes
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.names import TEMPLATE_PREFIX
from tenantshift.protocol.types import CopyId, Footprint, TenantUsage

MARGIN_FILE_COUNT = 256
"""For the server's own directories and status files, temporary files and new WAL segments."""
MEASUREMENT_SECONDS_PER_REFRESH = 0.1
MAX_UNMEASURED_ROW_COUNT = 200
MAX_UNMEASURED_SECONDS = 60.0
"""Within both limits, a database is measured again only if its directory has changed."""
MIN_RECOUNT_SECONDS = 10.0
"""Without a superuser, counting a database's files needs a new session in it."""
MIN_TRAFFIC_RATE = 10.0
"""Moves are not paced on a server with fewer transactions per second."""
MIN_TENANT_RATE = 1.0
"""The cutover of a tenant with fewer transactions per second does not suspend other moves."""
ASSUMED_RATE_SECONDS = 30.0
MIN_COUNTED_RATE = 0.001
"""A database with fewer transactions per second is not read at each refresh."""

# Sizes are stored, so that a new primary need not list millions of files before it can serve.
_MEASURE_QUERY = """
INSERT INTO tenantshift.footprints SELECT oid, {file_count}, size_bytes
FROM pg_database d, coalesce(pg_database_size(oid), 0) size_bytes WHERE {condition}
ON CONFLICT (database_oid) DO UPDATE
    SET file_count = excluded.file_count, size_bytes = excluded.size_bytes
RETURNING file_count, size_bytes, statement_timestamp()::text
"""
_LISTED_FILE_COUNT = f"""
1 + (SELECT count(*) FROM {DATA_DIRECTORIES}, pg_ls_dir(parent || '/' || d.oid, true, false))"""
# A relation has another file for each GiB. Without a count, the earlier one remains.
_ESTIMATED_FILE_COUNT = f"""coalesce({{}} + (size_bytes >> 30),
    (SELECT file_count FROM tenantshift.footprints WHERE database_oid = d.oid),
    {EMPTY_DATABASE_FILE_COUNT})"""
# The time of a file has whole seconds.
_HAS_NEW_FILES_QUERY = f"""
SELECT FROM pg_database d, {DATA_DIRECTORIES}, pg_stat_file(parent || '/' || d.oid, true)
WHERE datname = %s AND modification > %s::timestamptz - interval '2 s'
"""
_OVERHEAD_QUERY = """
SELECT (SELECT count(*) FROM pg_ls_dir('pg_wal')) + (SELECT count(*) FROM pg_ls_dir('global'))
    + (SELECT count(*) FROM pg_ls_dir('pg_xact'))
"""
_RESTRICTED_OVERHEAD_QUERY = """
SELECT (SELECT count(*) FROM pg_ls_waldir()) + 2 * (SELECT count(*) FROM pg_class WHERE relisshared)
"""


@dataclass
class _DatabaseUsage:
    requests: LoadMeter
    writes: RateMeter
    footprint: Footprint
    counters: tuple[int, int] | None = None  # transactions and written rows
    session_milliseconds: float = 0.0  # Only a client's backend adds to this, with its counters.
    ignored_count: int = 0  # not yet subtracted, because backends report their counters late
    assumed_rate: float = 0.0
    measured_at: float = -math.inf
    measurement_timestamp: str = ""  # by the server's clock
    unmeasured_row_count: int = 0
    assumed_until: float = -math.inf


class UsageTracker:
    """A tenant's own DDL creates files without asking, so these figures lag by a few seconds."""

    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._catchup_counter = CatchupCounter(server)
        self.sampler = DatabaseSampler(server)
        self._loaded: set[str] = set()  # Their rates are part of the server's.
        self._refreshed_at = -math.inf
        self.orphans = OrphanDirectories(server)
        self._get_time = asyncio.get_running_loop().time
        self._databases: dict[str, _DatabaseUsage] = {}
        self._total = self._overhead = self._pending = Footprint()
        self._changed_during_refresh: set[str] = set()
        self._outdated: dict[str, None] = {}  # in the order of their first write
        self._rotation: deque[str] = deque()
        self._postponed: set[str] = set()  # outdated, but counted too recently
        self.reserved_databases: set[str] = set()
        """Databases that a reservation covers."""
        self.request_rate = self.write_rate = self._traffic_rate = 0.0

    def get_usage(self) -> Footprint:
        reserved = sum(map(self.get_footprint, self.reserved_databases), Footprint())
        return self._total + self._overhead + self._pending - reserved

    @contextlib.contextmanager
    def count_pending_files(self, footprint: Footprint) -> Iterator[None]:
        """Count `footprint` as usage while the block creates and measures it."""
        self._pending += footprint
        try:
            yield
        finally:
            self._pending -= footprint

    def get_file_count(self) -> int:
        """Return the measured files, with imports and without the margin."""
        return (self._total + self._overhead).file_count - MARGIN_FILE_COUNT

    def get_footprint(self, name: str) -> Footprint:
        return self._databases[name].footprint if name in self._databases else Footprint()

    def get_tenant_usage(self, copy: CopyId, name: str) -> TenantUsage:
        database, now = self._get_database(name), self._get_time()
        request_rate, observed_seconds = database.requests.compute_sustained_rate(now)
        return TenantUsage(
            copy.tenant,
            copy.epoch,
            database.footprint.file_count,
            database.footprint.size_bytes,
            request_rate,
            database.writes.compute_rate(now),
            observed_seconds,
        )

    def has_traffic(self) -> bool:
        return self._traffic_rate >= MIN_TRAFFIC_RATE

    def compute_request_rate(self, name: str) -> float:
        return self._get_database(name).requests.compute_rate(self._get_time())

    def assume_request_rate(self, name: str, rate: float) -> None:
        """Have `has_traffic` use `rate` for `ASSUMED_RATE_SECONDS`.

        A source would count its export's own transactions. A target would see the traffic late.
        """
        database = self._get_database(name)
        self._loaded.add(name)
        database.assumed_rate = rate
        database.assumed_until = self._get_time() + ASSUMED_RATE_SECONDS

    def ignore_transactions(self, counts: Mapping[str, int]) -> None:
        """Subtract transactions that no client has requested from the load of their databases."""
        for name, count in counts.items():
            if (database := self._databases.get(name)) and database.counters:
                database.ignored_count += count

    def _is_served(self, name: str) -> bool:
        is_internal = name == self._server.maintenance_database or name.startswith(TEMPLATE_PREFIX)
        return not is_internal and not name.endswith((".new", ".old"))

    def _sum_rates(self, names: set[str]) -> None:
        now, self._loaded = self._get_time(), set(self.reserved_databases)
        self.request_rate = self.write_rate = self._traffic_rate = 0.0
        for name in self._databases.keys() & names:
            database = self._databases[name]
            rate = database.requests.compute_rate(now)
            if rate >= MIN_COUNTED_RATE or now < database.assumed_until:
                self._loaded.add(name)
            if name != self._server.maintenance_database:
                self.request_rate += rate
            if self._is_served(name):
                is_assumed = now < database.assumed_until
                self._traffic_rate += database.assumed_rate if is_assumed else rate
                self.write_rate += 0 if is_assumed else database.writes.compute_rate(now)

    async def measure_database(self, name: str, session: SqlSession | None = None) -> Footprint:
        """Without a superuser, only a `session` in a closed database can count its files."""
        self._outdated.pop(name, None)
        count = _LISTED_FILE_COUNT
        if not self._server.capabilities.is_superuser:
            estimate = await count_relation_files(self._server, name, session)
            count = _ESTIMATED_FILE_COUNT.format(estimate or "NULL")
        if has_invalid_bytes(name):
            query = _MEASURE_QUERY.format(file_count=count, condition="namesend(datname) = %s")
            rows = await self._server.fetch_rows(query, restore_bytes(name))
        else:
            query = _MEASURE_QUERY.format(file_count=count, condition="datname = %s")
            rows = await self._server.fetch_rows(query, name)
        for file_count, size_bytes, timestamp in rows:
            self._set_footprint(name, Footprint(file_count, size_bytes))
            database = self._databases[name]
            database.measured_at, database.measurement_timestamp = self._get_time(), timestamp
            database.unmeasured_row_count = 0
            self._changed_during_refresh.add(name)
        return self.get_footprint(name)

    async def drop_database(self, name: str) -> None:
        statement = f"DROP DATABASE IF EXISTS {quote_identifier(name)} WITH (FORCE)"
        await self._server.execute(statement)
        self._remove_database(name)
        self._changed_during_refresh.add(name)

    def rename_database(self, name: str, new_name: str) -> None:
        if name != new_name and name in self._databases:
            self._remove_database(new_name)  # A refresh may have seen the new name already.
            self._databases[new_name] = self._databases.pop(name)
            self._changed_during_refresh.update((name, new_name))
            self._loaded.add(new_name)
            if self._is_served(new_name) and not self._is_served(name):
                self._traffic_rate += self._databases[new_name].assumed_rate

    async def refresh(self) -> None:
        """Update the load, then measure new databases and some of those that were written to."""
        catchup_count = await self._catchup_counter.count_new_transactions()
        self._changed_during_refresh.clear()
        samples = await self.sampler.read_samples(self._loaded)
        for name in self._databases.keys() - self.sampler.oids - self._changed_during_refresh:
            self._remove_database(name)
        for name in samples.keys() - self._changed_during_refresh:
            self._update_database(name, samples[name], catchup_count)
        self._sum_rates(self._loaded.union(samples))
        self._refreshed_at = self._get_time()
        is_superuser = self._server.capabilities.is_superuser
        query = _OVERHEAD_QUERY if is_superuser else _RESTRICTED_OVERHEAD_QUERY
        (file_count,) = await self._server.fetch_column(query)
        await self.orphans.refresh()
        self._overhead = Footprint(file_count + MARGIN_FILE_COUNT) + self.orphans.get_footprint()
        await self.measure_new_databases(samples.keys() - self.reserved_databases)
        await self._measure_outdated_databases()

    async def measure_new_databases(self, names: Iterable[str]) -> None:
        for name in names:
            if not self.get_footprint(name).file_count:
                await self.measure_database(name)

    async def _measure_outdated_databases(self) -> None:
        # VACUUM and checkpoints change files without writing a row.
        self._rotation = self._rotation or deque(self._databases)
        self._outdated[self._rotation.popleft()] = None
        self._outdated.update(dict.fromkeys(self._postponed))
        self._postponed.clear()
        deadline = self._get_time() + MEASUREMENT_SECONDS_PER_REFRESH
        while self._outdated and self._get_time() < deadline:
            name = next(iter(self._outdated))
            del self._outdated[name]
            if await self._may_have_changed(name):
                await self.measure_database(name)

    async def _may_have_changed(self, name: str) -> bool:
        """Measuring reads the status of every file."""
        database = self._databases.get(name)
        if database and not self._server.capabilities.is_superuser:
            return self._is_recount_due(name, database)
        return (
            database is None
            or database.unmeasured_row_count > MAX_UNMEASURED_ROW_COUNT
            or self._get_time() - database.measured_at > MAX_UNMEASURED_SECONDS
            or has_invalid_bytes(name)
            or bool(
                await self._server.fetch_rows(
                    _HAS_NEW_FILES_QUERY, name, database.measurement_timestamp
                )
            )
        )

    def _is_recount_due(self, name: str, database: _DatabaseUsage) -> bool:
        """A session in a template or an import would delay its clone or its rename."""
        if not (database.unmeasured_row_count and self._is_served(name)):
            return False
        if is_recent := self._get_time() - database.measured_at < MIN_RECOUNT_SECONDS:
            self._postponed.add(name)
        return not is_recent

    def _update_database(self, name: str, sample: DatabaseSample, catchup_count: int) -> None:
        """Each backend has run `catchup_count` transactions that are no load."""
        transaction_count, row_count, session_milliseconds, backend_count, *sizes = sample
        self._set_footprint(name, Footprint(*sizes))
        database = self._databases[name]
        if backend_count:  # Its new transactions are recent, however old its previous sample is.
            database.requests.compute_rate(self._refreshed_at)
        if database.counters:
            new_count = max(0, transaction_count - database.counters[0])
            if session_milliseconds == database.session_milliseconds:
                new_count = 0  # Autovacuum uses a transaction for each table.
            request_count = new_count - catchup_count * backend_count - database.ignored_count
            database.requests.count += max(0, request_count)
            database.ignored_count = max(0, -request_count)
            database.writes.count += max(0, row_count - database.counters[1])
            if row_count != database.counters[1]:
                database.unmeasured_row_count += abs(row_count - database.counters[1])
                self._outdated[name] = None
        database.session_milliseconds = session_milliseconds
        is_reserved = name in self.reserved_databases  # The copy's own writes are not load.
        if is_reserved:
            database.requests = LoadMeter(self._get_time())
        database.counters = None if is_reserved else (transaction_count, row_count)

    def _get_database(self, name: str) -> _DatabaseUsage:
        if name not in self._databases:
            now = self._get_time()
            self._databases[name] = _DatabaseUsage(LoadMeter(now), RateMeter(now), Footprint())
        return self._databases[name]

    def _set_footprint(self, name: str, footprint: Footprint) -> None:
        database = self._get_database(name)
        self._total += footprint - database.footprint
        database.footprint = footprint

    def _remove_database(self, name: str) -> None:
        self._set_footprint(name, Footprint())
        del self._databases[name]
