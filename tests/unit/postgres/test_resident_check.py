"""The inspections of a large target make progress, and their cache never causes a refusal."""

import asyncio
from types import SimpleNamespace

import pytest

from tenantshift.postgres.access import residents
from tenantshift.protocol.access import PUBLIC, Boundary, RoleGraph, RoleNode
from tenantshift.protocol.errors import MoveWaitingError, RefusedError
from tenantshift.protocol.types import CopyId

OPEN_BOUNDARY = Boundary(frozenset([PUBLIC]), frozenset(["owner"]), frozenset(["owner"]))


class Target:
    """Has `count` tenants with default grants. Each inspection takes `delay_seconds`."""

    def __init__(self, monkeypatch, count, delay_seconds=0.0):
        self.copies = {f"tenant{index}": CopyId(f"tenant{index}", 1) for index in range(count)}
        self.public_databases, self.inspected_databases, self.inspections = set(), [], {}
        self.time = 1000.0

        async def inspect_grantees(server, database):
            self.time += delay_seconds
            self.inspected_databases.append(database)
            return frozenset([PUBLIC] * (database in self.public_databases))

        async def read_connect_grants(server, databases):
            return dict.fromkeys(databases, OPEN_BOUNDARY)

        monkeypatch.setattr(residents, "inspect_grantees", inspect_grantees)
        monkeypatch.setattr(residents, "read_connect_grants", read_connect_grants)
        monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: self.time)

    async def list_databases(self):
        return list(self.copies)

    def get_copies_by_name(self):
        return self.copies

    async def fetch_column(self, query, *parameters):
        return []

    async def check_new_login(self, start_time=None):
        self.time += 0.001
        state = SimpleNamespace(copies=dict.fromkeys(self.copies.values()), exports={})
        ledger, times = SimpleNamespace(state=state), (start_time or self.time, self.time + 2)
        check = residents.ResidentCheck(self, ledger, self, self.inspections, *times)
        await check.refuse_gains(RoleGraph({}), RoleGraph({"new": RoleNode(True, {})}), ["new"], ())


async def test_small_target_sees_each_new_grant(monkeypatch):
    target = Target(monkeypatch, residents.UNCACHED_DATABASE_COUNT)
    await target.check_new_login()
    target.public_databases.add("tenant7")
    with pytest.raises(RefusedError, match="tenant7"):
        await target.check_new_login()


async def test_slow_inspections_finish_over_several_attempts(monkeypatch):
    target = Target(monkeypatch, 40, delay_seconds=0.9)
    start_time = target.time
    for _ in range(40 // 3):
        with pytest.raises(MoveWaitingError):
            await target.check_new_login(start_time)
    await target.check_new_login(start_time)
    assert sorted(target.inspected_databases) == sorted(target.copies)


async def test_large_target_keeps_only_the_results_without_a_grant(monkeypatch):
    target = Target(monkeypatch, 4000)
    await target.check_new_login()
    await target.check_new_login()
    assert len(target.inspected_databases) == 4000

    target.public_databases.add("tenant7")
    target.time += 4000 * residents.CACHE_SECONDS_PER_DATABASE
    with pytest.raises(RefusedError, match="tenant7"):
        await target.check_new_login()
    target.public_databases.clear()
    await target.check_new_login()


async def test_tenant_that_returns_is_inspected_again(monkeypatch):
    target = Target(monkeypatch, 4000)
    await target.check_new_login()
    target.copies["tenant7"] = CopyId("tenant7", 3)
    target.public_databases.add("tenant7")
    with pytest.raises(RefusedError, match="tenant7"):
        await target.check_new_login()


@pytest.mark.xfail(reason="W19", raises=pytest.fail.Exception, strict=True)
async def test_large_target_sees_each_new_grant(monkeypatch):
    target = Target(monkeypatch, residents.UNCACHED_DATABASE_COUNT + 1)
    await target.check_new_login()
    target.public_databases.add("tenant7")
    with pytest.raises(RefusedError, match="tenant7"):
        await target.check_new_login()
