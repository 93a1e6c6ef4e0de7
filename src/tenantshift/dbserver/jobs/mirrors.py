"""Finds the other members of a sender's server that have the same table files.

A move waits for the slowest of its connections, unless each receiver reads from all members of the
source. See journal/design/streaming-copy.md.
"""

import asyncio
import contextlib
from collections.abc import Collection

from tenantshift.dbserver.jobs.messages import GetManifest, ListStandbys, PullJob
from tenantshift.dbserver.jobs.read_limiter import MIRROR_TIMEOUT_SECONDS, Mirrors
from tenantshift.dbserver.tables.manifest import Manifest, decode_manifest
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Network


async def add_mirrors(
    mirrors: Mirrors,
    network: Network,
    job: PullJob,
    primary_address: str,
    remote: Manifest,
    tables: Collection[str],
) -> None:
    """Add each member besides `job.sender_address` as soon as it has offered its manifest.

    `remote` is the sender's manifest, against which the pull verifies what any member sends.
    """

    async def add_mirror(address: str) -> None:
        with contextlib.suppress(TenantshiftError):
            request = GetManifest(job.sender_copy, job.min_lsn, ())
            offer = await network.call(address, request, MIRROR_TIMEOUT_SECONDS)
            entries = decode_manifest(offer.manifest, f"the manifest from {address}").tables
            mirrors[offer.read_address] = {
                table for table in tables if entries.get(table) != remote.tables[table]
            }

    with contextlib.suppress(TenantshiftError):
        standbys = await network.call(primary_address, ListStandbys(), MIRROR_TIMEOUT_SECONDS)
        addresses = [item for item in (primary_address, *standbys) if item != job.sender_address]
        await asyncio.gather(*map(add_mirror, addresses))
