"""Makes every member index the tables that it flushes, so that a new primary need not scan them.

Put this directory on the PYTHONPATH of a cluster. Results are in journal/design/peak-traffic.md.
"""

import contextlib

from tenantshift.dbserver.store.table_cache import TableCache
from tenantshift.protocol.errors import UnavailableError


async def index_every_flushed_table(cache, copy, changes):
    for table in {change.table for change in changes}:
        with contextlib.suppress(UnavailableError):
            await cache._join_scan(copy, table, changes[-1].lsn)
    await index_flushed_changes(cache, copy, changes)


index_flushed_changes = TableCache.index_flushed_changes
TableCache.index_flushed_changes = index_every_flushed_table
