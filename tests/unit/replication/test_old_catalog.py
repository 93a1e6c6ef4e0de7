"""A catalog that returns from an old disk promotes a member that had left `in_sync`."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from tenantshift.replication import rules
from tests.unit.replication.harness import SafetyViolationError, run_scenario


async def promote_removed_member(server):
    primary, removed, remaining = server.get_roles()
    old_configuration = server.configuration
    server.isolate(removed)
    await server.write_record(primary, timeout_seconds=5.0)
    primary.kill()

    server.configuration = old_configuration
    server.promote(removed.name)
    server.configuration = replace(server.configuration, may_be_stale=True)
    removed.process.context.run(removed.replica.observe_assignment, server.build_reply())
    server.network.blocked_links.clear()
    for _ in range(100):
        for member in (removed, remaining):
            await server.read_records(member)
            await server.write_record(member)
        await asyncio.sleep(0.05)
    primary.start()
    await server.wait_until_healthy()


@pytest.mark.parametrize("has_witnesses", [True, False])
def test_removed_member_declines_its_promotion(has_witnesses, monkeypatch):
    if not has_witnesses:
        monkeypatch.setattr(rules, "count_witnesses", lambda *_: 0)
    with contextlib.nullcontext() if has_witnesses else pytest.raises(SafetyViolationError):
        run_scenario(promote_removed_member)


def test_uncommitted_entry_of_one_member_does_not_block_a_promotion():
    async def scenario(server):
        primary, candidate, _ = server.get_roles()
        server.disconnect(primary.name, server.names)
        await server.write_record(primary)
        primary.restart()
        await asyncio.sleep(0.05)
        server.network.blocked_links.clear()
        server.promote(candidate.name)
        server.configuration = replace(server.configuration, may_be_stale=True)
        candidate.process.context.run(candidate.replica.observe_assignment, server.build_reply())
        await server.wait_until(lambda: candidate.get_report().is_serving, timeout_seconds=0.3)

    run_scenario(scenario)
