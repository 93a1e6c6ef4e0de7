"""Commits the handoff while the target prepares, in every process with this on its PYTHONPATH.

That has the timing of the protocols `two_commit`, `synchronous` and `staged`, but not their
recovery: after a failed prepare, the tenant returns to its source as if the target's disk were
old. Use it only to measure, on stand-in servers and without faults.
"""

import asyncio

from tenantshift.handoff.cutover import Cutover
from tenantshift.handoff.primary import Primary
from tenantshift.handoff.records import HandoffCommitted

freeze_and_prepare = Cutover._freeze_and_prepare


async def hand_off_during_prepare(cutover):
    point = await cutover._driver.freeze(cutover.move)
    preparing = asyncio.create_task(freeze_and_prepare(cutover))
    await asyncio.sleep(0)  # It freezes at the same point, and sends the prepare.
    await cutover._primary.commit(HandoffCommitted(cutover.move, point.lsn))
    await preparing
    return point


async def commit_unless_handed_off(primary, record):
    if not (isinstance(record, HandoffCommitted) and primary.state.is_handed_off(record.move)):
        await commit(primary, record)


Cutover._freeze_and_prepare = hand_off_during_prepare
commit = Primary.commit
Primary.commit = commit_unless_handed_off
