"""An urgent entry is replicated while earlier entries are uncommitted."""

import asyncio
from functools import partial

import pytest

from tenantshift.replication import rules
from tests.unit.replication import test_random_faults
from tests.unit.replication.harness import SafetyViolationError, run_scenario
from tests.unit.replication.test_rules import exercise_members


@pytest.mark.parametrize(("is_urgent", "expected_count"), [(False, 1), (True, 4)])
def test_only_urgent_entries_overtake_an_unanswered_one(is_urgent, expected_count):
    async def count_received_entries(server):
        primary, standby, absent = server.get_roles()
        await server.write_record(primary)
        end_index = standby.replica._log.end.index
        absent.process.pause()
        server.network.blocked_links.add((standby.name, primary.name))
        for _ in range(6):
            await server.write_record(primary, 0.01, is_urgent=is_urgent)
        return standby.replica._log.end.index - end_index

    assert run_scenario(count_received_entries) == expected_count


def test_restarted_primary_applies_no_entry_that_an_urgent_one_overtook(monkeypatch):
    async def restart_with_uncommitted_entries(server):
        primary, first, second = server.get_roles()
        server.isolate(primary)
        for _ in range(3):
            await server.write_record(primary, 0.02, is_urgent=True)
        primary.restart()
        await exercise_members(server, [first, second])

    run_scenario(restart_with_uncommitted_entries)
    monkeypatch.setattr(
        rules, "get_implied_commit_index", lambda e: e.position.index - 1 if e.records else 0
    )
    with pytest.raises(SafetyViolationError):
        run_scenario(restart_with_uncommitted_entries)


async def send_bursts(server, member):
    async def write_later():
        await asyncio.sleep(random.uniform(0, 0.004))
        await server.write_record(member, 0.1, random.randrange(1000), random.random() < 0.7)

    random = server.random
    while True:
        await asyncio.sleep(random.expovariate(10))
        await asyncio.gather(*(write_later() for _ in range(5)), server.read_records(member))


@pytest.mark.parametrize("injector_type", test_random_faults.INJECTOR_TYPES)
@pytest.mark.parametrize(
    "seeds",
    [
        range(12),
        *(
            pytest.param(range(n, n + 100), marks=pytest.mark.extended)
            for n in range(100, 1100, 100)
        ),
    ],
    ids=str,
)
def test_log_with_urgent_entries_stays_linearizable(seeds, injector_type, monkeypatch):
    monkeypatch.setattr(test_random_faults, "send_requests", send_bursts)
    for seed in seeds:
        print(f"seed={seed}")
        schedule = partial(test_random_faults.run_fault_schedule, injector_type)
        run_scenario(schedule, seed, member_count=[3, 3, 3, 1, 2, 5][seed % 6])


def test_standbys_that_diverge_after_a_whole_frame_catch_up(monkeypatch):
    """In this schedule, the uncommitted entries that all members share fill one frame."""
    monkeypatch.setattr(test_random_faults, "send_requests", send_bursts)
    injector_type = test_random_faults.CatalogFaultInjector
    run_scenario(partial(test_random_faults.run_fault_schedule, injector_type), seed=194)
