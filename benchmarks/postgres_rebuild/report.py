"""Prints the report of a run again, from its result.json."""

import argparse
import math
from collections import Counter
from pathlib import Path

import msgspec

from benchmarks.postgres_rebuild import breakdown
from benchmarks.postgres_rebuild.guards import format_guards
from benchmarks.postgres_rebuild.result import Result
from benchmarks.postgres_rebuild.traffic import Request

LISTED_ERROR_COUNT = 3


def _format_rebuild_time(result: Result) -> str:
    seconds, move_count = result.duration_seconds, len(result.moves)
    if move_count >= result.planned_move_count:
        return f"rebuild time: {seconds:.1f} s"
    return (
        f"stopped after {move_count} of {result.planned_move_count} moves and {seconds:.1f} s; "
        f"extrapolated: {seconds * result.planned_move_count / move_count:.0f} s"
    )


def format_report(result: Result) -> str:
    """The last lines have the guards and the rebuild time."""
    rollbacks = Counter(result.rollback_errors)
    failed_count = sum(math.isinf(request.latency_seconds) for request in result.requests)
    lines = [
        *breakdown.format_phases(result),
        *breakdown.format_move_steps(result),
        *breakdown.format_machine_states(result),
        *breakdown.format_waits(result),
        "",
        *breakdown.format_requests(result),
        *(f"{n} rolled back: {error}" for error, n in rollbacks.most_common(LISTED_ERROR_COUNT)),
        breakdown.format_limit(result),
        f"moves: {len(result.moves)}; rollbacks: {rollbacks.total()}; "
        f"failed requests: {failed_count}; "
        f"the command returned after {result.returned_at - result.started_at:.1f} s",
        *breakdown.format_idle_cost(result),
        breakdown.format_steal(result),
        *(
            f"forecast {time} the run: {value:.0f} s ({value / result.duration_seconds - 1:+.0%})"
            for time, value in result.forecast_seconds.items()
        ),
        breakdown.format_rates(result),
        breakdown.format_move_cost(result),
        *format_guards(result),
        _format_rebuild_time(result),
    ]
    return "\n".join(lines)


def read_result(path: Path) -> Result:
    """JSON has no infinity, so the latency of a failed request is stored as null."""
    document = msgspec.json.decode(path.read_bytes())
    document["requests"] = [
        Request(tenant, due_at, math.inf if latency is None else latency, is_write)
        for tenant, due_at, latency, is_write in document["requests"]
    ]
    return msgspec.convert(document, Result)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_file", type=Path)
    print(format_report(read_result(parser.parse_args().result_file)))
