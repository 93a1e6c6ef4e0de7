"""The inspections of a large target make progress, and their cache hides no change."""

import asyncio
from types import SimpleNamespace

import pytest

from tenantshift.postgres.access import access_check, grant_inspector, residents
from tenantshift.postgres.access.activity import Activity
from tenantshift.protocol.access import PUBLIC, Boundary, RoleGraph, RoleNode
from tenantshift.protocol.errors import MoveWaitingError, RefusedError
from tenantshift.protocol.types import CopyId

OPEN_BOUNDARY = Boundary(frozenset([PUBLIC]), frozenset(["owner"]), frozenset(["owner"]))


class Target:
    """Has `count` tenants with default grants. Each inspection waits for `may_inspect`."""

    def __init__(self, monkeypatch, count):
        self.copies = {f"tenant{index}": CopyId(f"tenant{index}", 1) for index in range(count)}
        self.public_databases, self.inspected_databases = set(), []
        self.busy_databases, self.lock, self.may_inspect = set(), asyncio.Lock(), asyncio.Event()
        self.may_inspect.set()
        self._check = access_check.AccessCheck(self, self, self, dict)

        async def inspect_grantees(server, database):
            await self.may_inspect.wait()
            self.inspected_databases.append(database)
            return frozenset([PUBLIC] * (database in self.public_databases))

        async def read_connect_grants(server, databases):
            return dict.fromkeys(databases, OPEN_BOUNDARY)

        async def read_activity(server, databases):
            idle = set(databases) - self.busy_databases
            return {
                name: Activity(str(name in self.public_databases), frozenset()) for name in idle
            }

        async def read_role_graph(server):
            return RoleGraph({})

        monkeypatch.setattr(grant_inspector, "read_activity", read_activity)
        monkeypatch.setattr(grant_inspector, "inspect_grantees", inspect_grantees)
        monkeypatch.setattr(residents, "read_connect_grants", read_connect_grants)
        monkeypatch.setattr(access_check, "read_role_graph", read_role_graph)
        monkeypatch.setattr(access_check, "MAX_WAIT_SECONDS", 60)

    @property
    def state(self):
        return SimpleNamespace(copies=dict.fromkeys(self.copies.values()), exports={})

    async def list_databases(self):
        return list(self.copies)

    def get_copies_by_name(self):
        return self.copies

    async def fetch_column(self, query, *parameters):
        return []

    async def check_new_login(self, name="new"):
        graph, copy = RoleGraph({name: RoleNode(True, {})}), CopyId(name, 2)
        changes = SimpleNamespace(
            required=SimpleNamespace(boundary=None),
            is_empty=False,
            apply_to_graph=lambda _: graph,
            remove_logins=lambda before: before,
            list_affected_logins=lambda _: [name],
        )
        self._check._wait_for_imports = lambda *_: None
        await self._check.run_role_change(
            copy, self.lock, lambda: self._check.check_import(copy, changes)
        )


@pytest.mark.parametrize("busy_databases", [set(), {"tenant7"}])
async def test_large_target_sees_each_new_grant(monkeypatch, busy_databases):
    target = Target(monkeypatch, 4000)
    target.busy_databases = busy_databases
    await target.check_new_login()
    target.public_databases.add("tenant7")
    with pytest.raises(RefusedError, match="tenant7"):
        await target.check_new_login()


async def test_waiting_imports_hold_no_lock_and_share_their_inspections(monkeypatch):
    target, logins = Target(monkeypatch, 40), [f"login{index}" for index in range(8)]
    target.busy_databases = set(target.copies)
    target.may_inspect.clear()
    monkeypatch.setattr(access_check, "MAX_WAIT_SECONDS", 0.01)
    for _ in range(3):
        checks = map(target.check_new_login, logins)
        errors = await asyncio.gather(*checks, return_exceptions=True)
        assert all(isinstance(error, MoveWaitingError) for error in errors), errors
        assert not target.lock.locked()

    target.may_inspect.set()
    monkeypatch.setattr(access_check, "MAX_WAIT_SECONDS", 60)
    await asyncio.gather(*map(target.check_new_login, logins))
    assert set(target.inspected_databases) == set(target.copies)
    assert len(target.inspected_databases) <= 40 + grant_inspector.MAX_CONCURRENT_INSPECTIONS


async def test_database_that_was_found_unchanged_does_not_prolong_a_wait(monkeypatch):
    target = Target(monkeypatch, 40)
    await target.check_new_login()
    target.busy_databases = {"tenant7"}
    target.may_inspect.clear()
    monkeypatch.setattr(access_check, "MAX_WAIT_SECONDS", 0.01)
    with pytest.raises(MoveWaitingError):
        await target.check_new_login()

    target.busy_databases = set(target.copies)
    target.may_inspect.set()
    monkeypatch.setattr(access_check, "MAX_WAIT_SECONDS", 60)
    await target.check_new_login()
    assert target.inspected_databases[40:] == ["tenant7"]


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
