import asyncio

import pytest

from tenantshift.catalog import admission
from tenantshift.catalog.admission import AdmissionError, Constraint
from tenantshift.catalog.keys import FINISHED_MOVES, MOVE_TOTALS, OPEN_MOVES, TENANT_INDEX
from tenantshift.catalog.moves import MoveTransitions
from tenantshift.catalog.records import CapacityRecord, MoveRecord, Reservation
from tenantshift.catalog.server_lifecycle import build_server_record
from tenantshift.catalog.servers import ServerRecords, apply_report
from tenantshift.protocol.admin import ServerSpec
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import CopyId, DriverName, Footprint, MovePhase, ServerState
from tests.unit.catalog.record_harness import build_report


@pytest.fixture
async def move(records):
    await records.add_server("source")
    await records.add_server("target")
    await records.add_tenant("a")
    return await records.admit_move("a")


async def count_concurrent_admissions(records, other_catalog, **target_limits):
    """Request 500 moves of 100 files at once, through two orchestrators."""
    await records.add_server("source", max_outbound_moves=500)
    await records.add_server("target", **{"max_inbound_moves": 500, **target_limits})
    await asyncio.gather(*(records.add_tenant(f"t{index}") for index in range(500)))
    clients = [records.catalog, other_catalog]
    requests = [records.admit_move(f"t{i}", catalog=clients[i % 2]) for i in range(500)]
    results = await asyncio.gather(*requests, return_exceptions=True)
    assert all(isinstance(result, MoveRecord | AdmissionError) for result in results)
    return len(await records.catalog.read_table(OPEN_MOVES))


@pytest.mark.parametrize(
    "limit",
    [
        {"file_budget": 5099},
        {"byte_budget": 50_000},
        {"max_tenants": 50},
        {"max_inbound_moves": 50},
    ],
    ids=str,
)
async def test_concurrent_moves_never_exceed_a_limit(records, other_catalog, limit):
    assert await count_concurrent_admissions(records, other_catalog, **limit) == 50


async def test_without_reservations_concurrent_moves_exceed_the_budget(
    records, other_catalog, monkeypatch
):
    reserve_copy = admission.reserve_copy

    def check_without_reserving(target, copy, reservation):
        reserve_copy(target, copy, reservation)
        return target.capacity

    monkeypatch.setattr(admission, "reserve_copy", check_without_reserving)
    assert await count_concurrent_admissions(records, other_catalog, file_budget=5099) == 500


@pytest.mark.parametrize(
    ("source", "target", "tenant", "expected"),
    [
        ({"max_outbound_moves": 0}, {}, {}, Constraint.OUTBOUND_MOVES),
        ({"record_fields": {"quarantine_reason": "old disk"}}, {}, {}, Constraint.SOURCE_STATE),
        ({}, {"file_budget": 99, "max_inbound_moves": 0}, {}, Constraint.FILE_BUDGET),
        ({}, {"record_fields": {"state": ServerState.CORDONED}}, {}, Constraint.TARGET_STATE),
        ({}, {"record_fields": {"needs_unseal": True}}, {}, Constraint.TARGET_STATE),
        ({}, {"record_fields": {"confirmed_boot_id": None}}, {}, Constraint.TARGET_STATE),
        ({}, {"record_fields": {"is_lost": True}}, {}, Constraint.TARGET_STATE),
        ({}, {"driver": DriverName.POSTGRES}, {}, Constraint.DRIVER),
        ({}, {}, {"pinned": True}, Constraint.PINNED),
        ({}, {"labels": {"disk": "hdd"}}, {"selector": {"disk": "ssd"}}, Constraint.SELECTOR),
        ({}, {}, {"workflow_id": "deletion-1"}, Constraint.OPEN_WORKFLOW),
        ({}, {}, {"server": "target"}, Constraint.PLACEMENT_CHANGED),
    ],
)
async def test_refusal_names_its_constraint_and_reserves_nothing(
    records, source, target, tenant, expected
):
    await records.add_server("source", **source)
    await records.add_server("target", **target)
    await records.add_tenant("a", **tenant)
    with pytest.raises(AdmissionError) as refusal:
        await records.admit_move("a")
    assert refusal.value.constraint is expected
    assert (await records.read_ledger("target")).reservations == {}
    assert (await records.read_placement("a")).last_epoch == 1


async def test_unconfirmed_source_admits_nothing(records):
    await records.add_server("source", {"confirmed_boot_id": "earlier-boot"})
    await records.add_server("target")
    await records.add_tenant("a")
    with pytest.raises(UnavailableError):
        await records.admit_move("a")


async def test_successful_move_turns_its_reservation_into_usage(records, move):
    for _ in range(2):  # Every transition is idempotent.
        await records.advance_move(move, MoveTransitions.record_handoff, b"token", 2.0)
        await records.advance_move(move, MoveTransitions.publish_route, build_report(1, 108))
    target = await records.read_ledger("target")
    assert (target.usage.file_count, target.reservations, target.placement_count) == (108, {}, 1)
    assert list(await records.catalog.read_table(TENANT_INDEX)) == ["target/a"]
    assert (await records.read_placement("a")).workflow_id is None
    assert (await records.read_ledger("source")).outbound_move_count == 1

    await records.advance_move(move, MoveTransitions.release_source, build_report(1, 8))
    (finished,) = (await records.catalog.read_table(FINISHED_MOVES)).values()
    assert [e.name for e in finished.events] == ["copying", "handed_off", "published", "succeeded"]
    assert finished.token == b""
    assert (await records.read_ledger("source")).is_empty
    assert (await records.catalog.read_record(MOVE_TOTALS["operation/source"])).succeeded_count == 1


async def test_requested_abort_releases_nothing(records, move):
    await records.advance_move(move, MoveTransitions.request_abort, "timeout")
    await records.advance_move(move, MoveTransitions.release_target, None)
    await records.advance_move(move, MoveTransitions.release_source, None)
    assert (await records.read_ledger("target")).reserved.file_count == 100
    assert (await records.read_ledger("source")).outbound_move_count == 1


async def test_handed_off_move_cannot_be_aborted(records, move):
    await records.advance_move(move, MoveTransitions.record_handoff, b"token", None)
    current = await records.advance_move(move, MoveTransitions.record_abort, "stale")
    assert current.phase is MovePhase.HANDED_OFF


async def test_aborted_move_frees_its_tenant_but_never_its_epoch(records, move):
    await records.advance_move(move, MoveTransitions.record_abort, "refused")
    current = await records.advance_move(move, MoveTransitions.release_source, None)
    assert current.phase is MovePhase.ABORTED
    assert (await records.admit_move("a")).epoch == move.epoch + 1
    assert (await records.read_ledger("target")).reserved.file_count == 200

    current = await records.advance_move(move, MoveTransitions.release_target, build_report(1, 8))
    assert current.phase is MovePhase.ROLLED_BACK
    assert (await records.read_ledger("target")).reserved.file_count == 100
    assert (await records.read_placement("a")).workflow_id is not None


@pytest.mark.parametrize(
    ("report", "expected_usage", "expected_reserved"),
    [
        (build_report(6, 30, generation=2), 30, 100),
        (build_report(1, 30, generation=3), 30, 100),
        (build_report(4, 30, generation=2), 10, 100),
        (build_report(9, 30, generation=1), 10, 100),
        (build_report(9, 30, generation=9, incarnation=2), 10, 100),
        (build_report(6, 110, [CopyId("a", 2)], generation=2), 110, 0),
    ],
)
def test_reports_apply_in_order_and_count_a_copy_once(report, expected_usage, expected_reserved):
    ledger = CapacityRecord(
        usage=Footprint(10, 0),
        report_order=(1, 2, 5),
        reservations={"a.2": Reservation("move-1", True, Footprint(100, 0))},
    )
    ledger = apply_report(ServerRecords(build_server_record(ServerSpec(name="s")), ledger), report)
    assert (ledger.usage.file_count, ledger.reserved.file_count) == (
        expected_usage,
        expected_reserved,
    )
    assert ledger.inbound_move_count == 1
