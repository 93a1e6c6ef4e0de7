"""The inspections of a large target make progress, and their cache hides no change."""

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
        self.busy_databases, self.time = set(), 1000.0

        async def inspect_grantees(server, database):
            self.time += delay_seconds
            self.inspected_databases.append(database)
            return frozenset([PUBLIC] * (database in self.public_databases))

        async def read_connect_grants(server, databases):
            return dict.fromkeys(databases, OPEN_BOUNDARY)

        async def read_activity(server, databases):
            idle = set(databases) - self.busy_databases
            return {name: str(name in self.public_databases) for name in idle}

        monkeypatch.setattr(residents, "read_activity", read_activity)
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


@pytest.mark.parametrize("busy_databases", [set(), {"tenant7"}])
async def test_large_target_sees_each_new_grant(monkeypatch, busy_databases):
    target = Target(monkeypatch, 4000)
    target.busy_databases = busy_databases
    await target.check_new_login()
    target.public_databases.add("tenant7")
    with pytest.raises(RefusedError, match="tenant7"):
        await target.check_new_login()


async def test_slow_inspections_finish_over_several_attempts(monkeypatch):
    target = Target(monkeypatch, 40, delay_seconds=0.9)
    start_time, target.busy_databases = target.time, set(target.copies)
    for _ in range(40 // 3):
        with pytest.raises(MoveWaitingError):
            await target.check_new_login(start_time)
    await target.check_new_login(start_time)
    assert sorted(target.inspected_databases) == sorted(target.copies)


async def test_large_target_inspects_only_the_changed_databases_again(monkeypatch):
    target = Target(monkeypatch, 4000)
    await target.check_new_login()
    await target.check_new_login()
    assert len(target.inspected_databases) == 4000

    target.public_databases.add("tenant7")
    with pytest.raises(RefusedError, match="tenant7"):
        await target.check_new_login()
    target.public_databases.clear()
    await target.check_new_login()
    assert target.inspected_databases[4000:] == ["tenant7", "tenant7"]


async def test_tenant_that_returns_is_inspected_again(monkeypatch):
    target = Target(monkeypatch, 4000)
    await target.check_new_login()
    target.copies["tenant7"] = CopyId("tenant7", 3)
    await target.check_new_login()
    assert target.inspected_databases[4000:] == ["tenant7"]
