import pytest
from msgspec.structs import replace

from tenantshift.catalog.keys import CAPACITIES, PLACEMENTS, SERVERS, TENANT_INDEX
from tenantshift.protocol.types import ServerState
from tests.unit.orchestrator.region import simulate


async def list_mismatch_kinds(region):
    return {mismatch.kind for mismatch in (await region.call("region_admin.run_audit")).mismatches}


@pytest.mark.parametrize(
    ("key", "fields", "expected_kinds"),
    [
        (PLACEMENTS["t0"], {}, set()),
        (PLACEMENTS["t0"], {"server": "db-1"}, {"wrong_index_entry"}),
        (PLACEMENTS["t0"], {"workflow_id": "move-1"}, {"leaked_workflow"}),
        (CAPACITIES["db-0"], {"outbound_move_ids": ("move-1",)}, {"leaked_reservation"}),
        (CAPACITIES["db-0"], {"placement_count": 7}, {"wrong_tenant_count"}),
        (SERVERS["db-0"], {"state": ServerState.DRAINED}, {"not_sealed"}),
        (
            TENANT_INDEX["db-0/t0"],
            {"epoch": 7},
            {"wrong_index_entry", "missing_copy", "unexpected_copy"},
        ),
    ],
)
@simulate
async def test_audit_finds_a_corrupt_record(region, key, fields, expected_kinds):
    def corrupt_record(transaction):
        transaction.put(key, replace(transaction.get(key), **fields))

    await region.call("core.catalog.transact", [key], corrupt_record)
    assert await list_mismatch_kinds(region) == expected_kinds


@simulate
async def test_audit_finds_a_renamed_directory(region):
    directories = region.get_nodes("db-0")[0].volume.root.contents["tenants"].contents
    directories["t0.7"] = directories.pop("t0.1")
    assert await list_mismatch_kinds(region) >= {"orphan_on_disk", "missing_on_disk"}


@simulate
async def test_audit_reports_a_dead_server_but_not_its_open_move(region):
    await region.kill_during_move("server.after_handoff_committed", "db-1")
    assert await list_mismatch_kinds(region) == {"unreachable"}
