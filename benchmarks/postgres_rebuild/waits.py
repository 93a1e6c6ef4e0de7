"""Samples what each server's processes wait for, to explain the tenants' slow requests."""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor

import msgspec
import psycopg

SAMPLE_INTERVAL_SECONDS = 0.02
RECONNECT_INTERVAL_SECONDS = 0.5

_SAMPLE_QUERY = r"""
WITH standby AS (
    SELECT * FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL)
SELECT coalesce(array_agg(wait) FILTER (WHERE usename ~ '_owner$'), '{}'),
    coalesce(array_agg(concat(task, ': ', wait)) FILTER (WHERE usename !~ '_owner$' IS NOT FALSE),
        '{}'),
    (pg_current_wal_insert_lsn() - '0/0')::bigint,
    (SELECT (min(flush_lsn) - '0/0')::bigint FROM standby),
    (SELECT (min(replay_lsn) - '0/0')::bigint FROM standby),
    ARRAY(SELECT substring(pg_read_file('/proc/pressure/' || name, 0, 200, true), 'total=(\d+)')
          FROM unnest('{cpu,io}'::text[]) name)::bigint[]
FROM (SELECT usename, coalesce(wait_event, 'CPU') AS wait,
        CASE backend_type WHEN 'client backend' THEN substring(query, '[A-Z]{2,}(?: [A-Z]{2,})?')
             ELSE backend_type END AS task
      FROM pg_stat_activity
      WHERE pid <> pg_backend_pid() AND wait_event_type IS DISTINCT FROM 'Activity'
        AND (wait_event_type IS DISTINCT FROM 'Client'
             OR state = 'active' AND backend_type = 'client backend')
     ) activity
"""


class WaitSample(msgspec.Struct, array_like=True):
    """`pressure_microseconds` has the primary's total stall times for CPU and for I/O."""

    time: float
    tenant_waits: list[str]
    other_waits: list[str]
    inserted_lsn: int
    standby_flushed_lsn: int | None
    standby_replayed_lsn: int | None
    pressure_microseconds: list[int | None]


@contextlib.contextmanager
def sample_waits(
    conninfos: Mapping[str, str], interval_seconds: float = SAMPLE_INTERVAL_SECONDS
) -> Iterator[dict[str, list[WaitSample]]]:
    """Yields the samples of each server in `conninfos`, with a gap during its conversion."""
    samples: dict[str, list[WaitSample]] = {server: [] for server in conninfos}
    is_stopped = threading.Event()

    def sample_server(server: str) -> None:
        while not is_stopped.is_set():
            with (
                contextlib.suppress(psycopg.OperationalError),
                psycopg.connect(conninfos[server], autocommit=True) as connection,
            ):
                while not is_stopped.wait(interval_seconds):
                    (row,) = connection.execute(_SAMPLE_QUERY)
                    samples[server].append(WaitSample(time.time(), *row))
            is_stopped.wait(RECONNECT_INTERVAL_SECONDS)

    with ThreadPoolExecutor(max(1, len(conninfos))) as executor:
        results = executor.map(sample_server, conninfos)
        try:
            yield samples
        finally:
            is_stopped.set()
        list(results)


def summarize_waits(samples: list[WaitSample]) -> str:
    """Returns the mean number of processes in the most frequent waits, and the worst lag."""

    def format_counts(counts: Counter[str]) -> str:
        return ", ".join(f"{name} {n / len(samples):.2f}" for name, n in counts.most_common(4))

    tenant_counts = Counter(wait for sample in samples for wait in sample.tenant_waits)
    other_counts = Counter(wait for sample in samples for wait in sample.other_waits)
    lags = (s.inserted_lsn - s.standby_flushed_lsn for s in samples if s.standby_flushed_lsn)
    return (
        f"tenants: {format_counts(tenant_counts)}; others: {format_counts(other_counts)}; "
        f"largest standby flush lag: {max(lags, default=0) / 1e6:.1f} MB"
    )
