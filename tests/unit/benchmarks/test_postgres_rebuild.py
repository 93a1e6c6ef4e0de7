"""The PostgreSQL rebuild benchmark's guards can fail, and it counts each CPU second once."""

import math

import msgspec
import pytest

from benchmarks.postgres_rebuild.guards import format_guards
from benchmarks.postgres_rebuild.report import read_result
from benchmarks.postgres_rebuild.resources import ProcessAccounting, ProcessStatus
from benchmarks.postgres_rebuild.result import Floor, Result, TimedMove
from benchmarks.postgres_rebuild.traffic import Request

TENANTS = ["first", "second"]


def build_result(slow_interval=(0, 0), slow_seconds=0.1, pause_ms=100, target="spare") -> Result:
    """Both tenants are staged from second 10, and switch at seconds 20 and 30."""
    start, end = slow_interval
    requests = [
        Request(tenant, index / 100, slow_seconds if start <= index / 100 < end else 0.01, True)
        for index in range(3200)
        for tenant in TENANTS
    ]
    return Result(
        [
            TimedMove("first", "db", "spare", 10, 20, 21, "stream", pause_ms),
            TimedMove("second", "db", target, 10, 30, 31, "stream", 100),
        ],
        idle_since=0,
        started_at=10,
        returned_at=31,
        finished_at=32,
        servers=sorted({"db", "spare", target}),
        spare_count=int(target == "spare"),
        floor=Floor(2.1, 0.43),
        first_placements=dict.fromkeys(TENANTS, "db"),
        load_weights=dict.fromkeys(TENANTS, 1.0),
        planned_move_count=2,
        rollback_errors=[],
        conversions={},
        checkpoints={},
        machines=[],
        requests=requests,
        waits={},
    )


def list_missed_guards(result: Result) -> list[str]:
    return [line.split()[1] for line in format_guards(result) if line.endswith("MISSED")]


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        pytest.param({}, [], id="no-disturbance"),
        pytest.param({"slow_interval": (12, 13)}, ["stationary"], id="slow-while-all-are-staged"),
        pytest.param({"slow_interval": (29.5, 30.5)}, ["stationary"], id="slow-on-the-spare"),
        pytest.param(
            {"slow_interval": (12, 18), "slow_seconds": math.inf},
            ["stationary", "goodput"],
            id="failed-writes",
        ),
        pytest.param({"pause_ms": 251}, ["write"], id="long-pause"),
        pytest.param({"target": "other"}, ["balance"], id="empty-server-without-a-spare"),
    ],
)
def test_disturbance_misses_only_its_guards(changes, expected):
    assert list_missed_guards(build_result(**changes)) == expected


def test_stored_result_keeps_failed_requests(tmp_path):
    result = build_result((12, 13), math.inf)
    (tmp_path / "result.json").write_bytes(msgspec.json.encode(result))
    assert read_result(tmp_path / "result.json") == result


def test_reaped_process_counts_once_for_its_own_kind():
    accounting, kinds = ProcessAccounting(), {10: "supervisor", 11: "agent"}
    accounting.add_sample(kinds, {10: ProcessStatus(1, 1.0), 11: ProcessStatus(10, 5.0)})
    accounting.add_sample(kinds, {10: ProcessStatus(1, 1.0 + 5.0 + 0.5)})
    assert accounting.seconds == {"supervisor": 1.5, "agent": 5.0}
