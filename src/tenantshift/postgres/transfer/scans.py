"""Reads many relations in one transaction without keeping them all locked."""

import contextlib
from collections.abc import AsyncIterator, Mapping

from tenantshift.postgres.session import Session

SCAN_BATCH_SIZE = 100
"""With its indexes, a batch takes a few hundred of a default server's 6,400 lock table entries."""


@contextlib.asynccontextmanager
async def release_locks_afterwards(session: Session) -> AsyncIterator[None]:
    await session.execute("SAVEPOINT scan")
    yield
    await session.execute("ROLLBACK TO scan", "RELEASE scan")


async def scan_relations(
    session: Session, queries: Mapping[str, str], batch_size: int = SCAN_BATCH_SIZE
) -> dict[str, str]:
    """Return the text value of each query, under the same key."""
    texts, values = list(queries.values()), []
    for start in range(0, len(texts), batch_size):
        async with release_locks_afterwards(session):
            values += await session.evaluate_queries(texts[start : start + batch_size])
    return dict(zip(queries, values, strict=True))
