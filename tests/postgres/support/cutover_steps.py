"""The steps of a cutover at which tests inject a fault."""

import re

import pytest

from tests.postgres.support.connections import assert_nothing_leaked

STEPS = [
    "postgres.after_fence",
    "server.before_handoff_committed",
    "server.after_handoff_committed",
    "server.before_import_activated",
    "gateway.after_pause",
    "gateway.before_resume",
    "server.after_import_prepared",
    "server.after_freeze",
    "server.after_import_activated",
    "postgres.after_pause",
    "postgres.after_first_round",
]
SERVERS = {"source": "db-0", "target": "db-1"}
FAULT_SECONDS = 7  # longer than max_write_pause and than every failure timeout
MAX_CUTOVER_SECONDS = 180
MAX_PROCESS_FAILURE_SECONDS = 5


def list_cases(faults):
    return [
        pytest.param(
            step, *fault, marks=[] if step_index == index % len(STEPS) else pytest.mark.extended
        )
        for index, fault in enumerate(faults)
        for step_index, step in enumerate(STEPS)
    ]


def pause_move_at(cluster, tenant, step):
    strategy = ("stream", "dump")[STEPS.index(step) % 2]
    return cluster.pause_operation_at(step, "move", tenant, "--to=db-1", f"--strategy={strategy}")


def assert_move_ends(cluster, tenant, operation):
    state = cluster.wait_for_operation(operation.id)["state"]
    assert_nothing_leaked(cluster)
    assert cluster.get_tenants()[tenant]["server"] == {"succeeded": "db-1", "failed": "db-0"}[state]


def assert_move_succeeds(cluster, tenant, operation):
    """No restart or failover costs the move its import, unless the outage lasts a minute."""
    assert_move_ends(cluster, tenant, operation)
    (move,) = cluster.list_moves(tenant=tenant)
    is_long_outage = re.search("no progress for .* has no reachable primary", move["error"] or "")
    assert move["phase"] == "succeeded" or is_long_outage, move


def assert_write_gap(writers, max_seconds, case):
    gap_seconds = writers.get_longest_gap_seconds()
    print(f"longest write gap: {gap_seconds:.2f} s {case}")
    assert gap_seconds <= max_seconds, f"a write gap of {gap_seconds:.2f} s exceeds {max_seconds=}"
