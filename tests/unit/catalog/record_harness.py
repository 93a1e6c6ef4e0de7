"""Catalog clients on one memory store, whose calls take time and whose commits can fail."""

import asyncio
import contextlib
import itertools
from functools import partial
from random import Random

from msgspec.structs import replace

from tenantshift.catalog import admission
from tenantshift.catalog.committer import MAX_KEYS_PER_TRANSACTION
from tenantshift.catalog.keys import CAPACITIES, OPEN_MOVES, PLACEMENTS
from tenantshift.catalog.moves import MoveTransitions, get_transition_keys
from tenantshift.catalog.placements import write_placement
from tenantshift.catalog.records import Placement
from tenantshift.catalog.server_lifecycle import add_server, build_server_record, get_lifecycle_keys
from tenantshift.catalog.store import open_session
from tenantshift.orchestrator.core.context import open_catalog
from tenantshift.protocol.admin import ServerSpec
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.types import Footprint, UsageReport
from tests.support.memory_store import MemoryStore


class InterleavingStore(MemoryStore):
    """Each entry of `commit_faults` replaces one commit, and receives a function that does it."""

    def __init__(self, **options):
        super().__init__(**options)
        self.commit_faults = []
        self.commit_count = 0

    async def commit(self, boot_id, transaction):
        await asyncio.sleep(0)
        key_count = max(len(transaction.writes), len(transaction.expected_versions))
        assert key_count <= MAX_KEYS_PER_TRANSACTION + 1  # with the commit marker
        self.commit_count += 1
        commit = partial(super().commit, boot_id, transaction)
        return await (self.commit_faults.pop(0)(commit) if self.commit_faults else commit())


@contextlib.asynccontextmanager
async def run_catalog(store, name):
    environment = Environment(network=None, random=Random(name))
    catalog = await open_catalog(await open_session(store), environment, name)
    task = asyncio.create_task(catalog.run())
    yield catalog
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


def build_report(sequence, file_count, activated=(), generation=1, incarnation=1):
    return UsageReport(incarnation, generation, sequence, file_count, 0, 0, 0.0, tuple(activated))


class RecordHarness:
    def __init__(self, catalog):
        self.catalog = catalog
        self._move_numbers = itertools.count()

    async def add_server(self, name, record_fields=None, **spec_fields):
        fields = {"confirmed_boot_id": self.catalog.session.boot_id, **(record_fields or {})}
        server = replace(build_server_record(ServerSpec(name=name, **spec_fields)), **fields)
        await self.catalog.transact(get_lifecycle_keys(name), partial(add_server, server=server))

    async def add_tenant(self, tenant, server="source", **fields):
        placement = Placement(server=server, epoch=1, last_epoch=1, **fields)
        write = partial(write_placement, tenant=tenant, placement=placement)
        await self.catalog.transact([PLACEMENTS[tenant], CAPACITIES[server]], write)

    async def admit_move(self, tenant, source="source", target="target", catalog=None):
        request = admission.MoveRequest(
            tenant=tenant,
            source=source,
            target=target,
            footprint=Footprint(100, 1000),
            operation_id="operation",
        )
        admit = partial(
            admission.admit_move,
            move_id=f"move-{tenant}-{next(self._move_numbers)}",
            request=request,
        )
        return await (catalog or self.catalog).transact(admission.get_move_keys(request), admit)

    async def advance_move(self, move, transition, *arguments):
        def apply_transition(transaction):
            transitions = MoveTransitions(transaction, transaction.get(OPEN_MOVES[move.id]))
            transition(transitions, *arguments)
            return transitions.move

        return await self.catalog.transact(get_transition_keys(move), apply_transition)

    async def read_ledger(self, server):
        return await self.catalog.read_record(CAPACITIES[server])

    async def read_placement(self, tenant):
        return await self.catalog.read_record(PLACEMENTS[tenant])
