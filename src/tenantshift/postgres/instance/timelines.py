"""Reads an instance's promotion history, to find data that a promotion has left behind."""

import asyncio
import contextlib
from collections.abc import Mapping
from pathlib import Path

from tenantshift.postgres.session import Session, SessionLostError

CHECK_INTERVAL_SECONDS = 0.5


def read_latest_timeline(pgdata: Path) -> int:
    """A standby fetches its primary's history file, even if it cannot follow that timeline."""
    return max((int(path.stem, 16) for path in pgdata.glob("pg_wal/*.history")), default=1)


def _parse_lsn(text: str) -> list[int]:
    return [int(part, 16) for part in text.split("/")]


def _read_end_lsn(pgdata: Path, timeline: int, latest_timeline: int) -> list[int] | None:
    """Return where `timeline` ends in the history of `latest_timeline`."""
    history = (pgdata / f"pg_wal/{latest_timeline:08X}.history").read_text()
    rows = (line.split("\t") for line in history.splitlines())
    return next((_parse_lsn(row[1]) for row in rows if row[0] == str(timeline)), None)


async def wait_for_divergence(pgdata: Path, parameters: Mapping[str, str]) -> None:
    """Return once the instance is a standby that has replayed WAL which its primary lacks."""
    timeline, parameters = 1, {**parameters, "replication": "database"}
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if (latest_timeline := read_latest_timeline(pgdata)) <= timeline:
            continue
        with (
            contextlib.suppress(SessionLostError),
            contextlib.closing(await Session.connect(parameters)) as session,
        ):
            # In this order, the position cannot belong to a later timeline.
            replayed_lsn = await session.fetch_value("SELECT pg_last_wal_replay_lsn()")
            ((_, timeline, *_),) = await session.fetch_rows("IDENTIFY_SYSTEM")
            end_lsn = _read_end_lsn(pgdata, timeline, latest_timeline)
            if end_lsn and replayed_lsn and _parse_lsn(replayed_lsn) > end_lsn:
                return
