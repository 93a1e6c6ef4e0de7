"""Kills or pauses each process at each step of a cutover, while clients write to both copies.

The default run covers every step and every fault once. `-m extended` runs all combinations.
"""

import contextlib
import itertools
import time

import psutil
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    create_postgres_cluster,
    get_primary_instance,
    promote_standby,
)
from tests.postgres.support.cutover_steps import (
    FAULT_SECONDS,
    MAX_CUTOVER_SECONDS,
    MAX_PROCESS_FAILURE_SECONDS,
    SERVERS,
    assert_move_succeeds,
    assert_write_gap,
    list_cases,
    pause_move_at,
)
from tests.postgres.support.gateways import GATEWAY
from tests.postgres.support.writers import (
    Write,
    check_writers,
    find_violations,
    list_forfeited_writes,
)

REDUNDANT_FAULT_TARGETS = ["source-agent", "target-agent"]
FAULT_TARGETS = [
    *REDUNDANT_FAULT_TARGETS,
    "source-postgres",
    "target-postgres",
    "gateway",
    "orchestrators",
]


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster, 2, {"replica_count": 2}, app_server_count=0
    )


@pytest.fixture
def tenant(cluster):
    cluster.start()
    return cluster.create_tenants("db-0", file_count=0)[0]


def find_fault_targets(cluster, fault_target):
    side, _, kind = fault_target.rpartition("-")
    if kind == "orchestrators":
        return cluster.get_processes("orchestrator")
    if kind == "agent":
        return [cluster.get_primary(SERVERS[side])]
    if kind == "postgres":
        return [get_primary_instance(cluster, SERVERS[side])]
    return [cluster.get_process(GATEWAY)]


def inject_fault(cluster, tenant, step, fault_targets, action, repairs):
    """The process that has reached `step` continues, unless the fault applies to it."""
    with contextlib.ExitStack() as failpoint:
        operation = failpoint.enter_context(pause_move_at(cluster, tenant, step))
        for process in fault_targets:
            if process.find_process().status() == psutil.STATUS_STOPPED:
                repairs.push(failpoint.pop_all())
            repairs.callback(process.start if action == "kill" else process.resume)
            getattr(process, action)()
    return operation


@pytest.mark.parametrize(
    ("step", "fault_target", "action"),
    list_cases(itertools.product(FAULT_TARGETS, ["kill", "pause"])),
)
def test_fault_during_cutover(request, cluster, tenant, step, fault_target, action):
    fault_targets = find_fault_targets(cluster, fault_target)
    # A crash of PostgreSQL may lose asynchronous commits with or without a move.
    synchronous_commit = "on" if fault_target.endswith("postgres") and action == "kill" else "off"

    with check_writers(cluster, tenant, synchronous_commit) as writers:
        with contextlib.ExitStack() as repairs:
            operation = inject_fault(cluster, tenant, step, fault_targets, action, repairs)
            if fault_target.endswith("agent"):
                (agent,) = fault_targets
                wait_until(
                    lambda: cluster.get_primary(agent.server) != agent, "the other agent leads"
                )
            if fault_target in REDUNDANT_FAULT_TARGETS:
                cluster.wait_for_operation(operation.id)
            elif action == "pause":
                time.sleep(FAULT_SECONDS)
            if fault_target in (*REDUNDANT_FAULT_TARGETS, "orchestrators"):
                writers.wait_for_pooled_write()
        assert_move_succeeds(cluster, tenant, operation)

    # The default suite runs on an overloaded machine, which the shorter bound excludes.
    is_timed = fault_target in REDUNDANT_FAULT_TARGETS and request.node.get_closest_marker(
        "extended"
    )
    max_seconds = MAX_PROCESS_FAILURE_SECONDS if is_timed else MAX_CUTOVER_SECONDS
    assert_write_gap(writers, max_seconds, f"{fault_target} {action} {step}")


@pytest.mark.parametrize(("step", "side"), list_cases([["source"], ["target"]]))
def test_standby_promotion_during_cutover(cluster, tenant, step, side):
    old_primary = get_primary_instance(cluster, SERVERS[side])

    with check_writers(cluster, tenant):
        with pause_move_at(cluster, tenant, step) as operation:
            old_primary.kill()
            promote_standby(cluster, old_primary)
            old_primary.start()  # It becomes the synchronous standby that commits wait for.
        assert_move_succeeds(cluster, tenant, operation)

    assert get_primary_instance(cluster, SERVERS[side]) != old_primary


def test_checker_detects_a_lost_write_and_a_second_writer():
    first, second = Write("a", 1, "source", 1.0), Write("b", 2, "target", 2.0)
    rows = {"a": 1, "b": 2}
    assert find_violations([first, second], rows, "target") == []
    assert len(find_violations([first, second], {"b": 2}, "target")) == 1
    late = first._replace(server_time=3.0)
    assert len(find_violations([first, second, late], rows, "target")) == 1
    assert len(find_violations([second, late], rows, "target")) == 1


def test_checker_excuses_only_the_last_writes_before_an_asynchronous_promotion():
    writes = [Write(token, index, "source", index) for index, token in enumerate("abcde")]
    assert list_forfeited_writes(writes, {"c": 2}, (1, 3)) == [writes[3]]
    assert list_forfeited_writes(writes, {}, (0.5, 2)) == [writes[2], writes[1]]
