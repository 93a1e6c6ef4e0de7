"""A read can show the end of a recovery before the watch shows the records that it replaced."""

import asyncio
from unittest.mock import Mock

from tenantshift.catalog.keys import REGION
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.records import RegionRecord
from tenantshift.catalog.store import Change, Transaction, open_session
from tenantshift.catalog.tables import Table
from tenantshift.orchestrator.core.engine import Workflow, WorkflowEngine
from tenantshift.orchestrator.core.fleet import FleetView
from tests.support.memory_store import MemoryStore


class RecordingWorkflow(Workflow):
    kind = "example"
    table = Table("fleet/example/", str)

    def __init__(self):
        self.records = asyncio.Queue()

    async def run_step(self, record):
        self.records.put_nowait(record)
        await asyncio.Event().wait()


async def test_no_step_runs_on_a_record_that_the_recovery_replaced():
    session, workflow = await open_session(MemoryStore()), RecordingWorkflow()

    async def write_records(recovery_reason, record):
        region = REGION.table.encode(RegionRecord(identity="new", recovery_reason=recovery_reason))
        writes = {REGION.path: region, workflow.table["a"].path: workflow.table.encode(record)}
        return Change(REGION.path, region, await session.commit(Transaction({}, writes)))

    await write_records("the catalog is old", "replaced")
    mirror = Mirror(session)
    await mirror.load()
    engine = WorkflowEngine(Mock(), mirror, FleetView(mirror, Mock(), session.boot_id), Mock())
    engine.register(workflow)
    tasks = [asyncio.create_task(engine.run())]

    mirror.apply_changes([await write_records(None, "rebuilt")])
    for _ in range(10):
        await asyncio.sleep(0)
    tasks.append(asyncio.create_task(mirror.run()))

    assert await workflow.records.get() == "rebuilt"
    for task in tasks:
        task.cancel()
