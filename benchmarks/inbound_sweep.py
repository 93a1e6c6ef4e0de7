"""Measures live latency and move throughput against the inbound limit, with and without pacing.

Run `python -m benchmarks.inbound_sweep --plot FILE.svg`. For each limit, 64 tenants move from one
of two servers to the other, while each server's stationary tenants receive skewed traffic.
"""

import argparse
import itertools
import json
import secrets
import statistics
import time
from pathlib import Path
from typing import NamedTuple

from benchmarks.common import create_parser, format_range, start_cluster, verify_recording
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.polling import wait_until
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

SERVERS = ["db-0", "db-1"]
MOVING_TENANTS = [f"moving-{index}" for index in range(64)]
STATIONARY_TENANTS = [f"stationary-{index}" for index in range(20)]
BYTES_PER_FILE = 5000
IDLE_SECONDS = 4
MEASURES = {"p99_ratio": 1, "files_per_second": 0}  # with the printed precision


class Point(NamedTuple):
    is_paced: bool
    inbound_limit: int
    files_per_second: int
    p99_ms: float
    idle_p99_ms: float

    @property
    def p99_ratio(self) -> float:
        return self.p99_ms / self.idle_p99_ms


def move_all_tenants(cluster: LocalCluster, target: str) -> float:
    """Returns the seconds until the retired copies have been deleted."""
    admin, started_at = cluster.create_admin_client(), time.monotonic()
    paths = []
    for tenant in MOVING_TENANTS:
        spec = {"kind": "move", "tenant": tenant, "target": target}
        paths.append(f"/v1/operations/op-{secrets.token_hex(6)}")
        admin.send_request("PUT", paths[-1], spec)
    for path in paths:
        wait_until(
            lambda path=path: admin.send_request("GET", path)["state"] == "succeeded", path, 600
        )
    wait_until(lambda: not admin.list_moves(), "all moves have finished")
    return time.monotonic() - started_at


def measure_limits(arguments: argparse.Namespace, is_paced: bool) -> list[Point]:
    file_count, points = arguments.file_count, []
    tenants = [
        *(
            SeededTenant(n, SERVERS[0], file_count, file_count * BYTES_PER_FILE)
            for n in MOVING_TENANTS
        ),
        *(SeededTenant(n, SERVERS[i % 2], 1, 1000) for i, n in enumerate(STATIONARY_TENANTS)),
    ]
    workload = Workload(tenants=STATIONARY_TENANTS, requests_per_second=1000)
    with start_cluster(arguments, len(SERVERS), tenants, moves={"pacing": is_paced}) as cluster:
        for index, limit in enumerate(arguments.limits * arguments.repetitions):
            source, target = SERVERS[index % 2], SERVERS[1 - index % 2]
            cluster.run_json("server", "set", source, "--max-outbound-moves", len(MOVING_TENANTS))
            cluster.run_json("server", "set", target, "--max-inbound-moves", limit)
            directory = cluster.directory / f"history-{index}"
            with Recording(cluster.get_endpoints(), workload, directory) as recording:
                time.sleep(IDLE_SECONDS)
                seconds = move_all_tenants(cluster, target)
            worst = verify_recording(recording).worst_server_latency
            rate = round(len(MOVING_TENANTS) * file_count / seconds)
            p99s_ms = (round(item.p99_ms, 1) for item in (worst.during_moves, worst.without_moves))
            points.append(Point(is_paced, limit, rate, *p99s_ms))
            print(json.dumps(points[-1]), flush=True)
    return points


def group_by_limit(points: list[Point], is_paced: bool, measure: str) -> dict[str, list[float]]:
    series: dict[str, list[float]] = {}
    for point in points:
        if point.is_paced == is_paced:
            series.setdefault(str(point.inbound_limit), []).append(getattr(point, measure))
    return series


def draw_plot(points: list[Point], path: Path) -> None:
    from matplotlib import pyplot  # in the `benchmarks` dependency group

    pyplot.rcParams["svg.fonttype"] = "none"
    figure, (latency, throughput) = pyplot.subplots(1, 2, figsize=(9, 3.2), layout="constrained")
    for is_paced, label in ((False, "pacing off"), (True, "pacing on")):
        for axes, measure in zip((latency, throughput), MEASURES, strict=True):
            series = group_by_limit(points, is_paced, measure)
            median, low, high = (
                list(map(summarize, series.values())) for summarize in (statistics.median, min, max)
            )
            axes.plot(list(series), median, "o-", label=label)
            axes.fill_between(list(series), low, high, alpha=0.2)
    latency.axhline(2, color="gray", linestyle="--", label="guard")
    latency.legend()
    for axes, label in ((latency, "live p99 / idle p99"), (throughput, "files moved per second")):
        axes.set(xlabel="max_inbound_moves", ylabel=label)
        axes.set_ylim(bottom=0)
    figure.savefig(path, metadata={"Date": None})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--file-count", type=int, default=5000, help="of each moving tenant")
    parser.add_argument("--limits", type=int, nargs="+", default=[1, 4, 8, 16, 32, 64])
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--plot", type=Path)
    arguments = parser.parse_args()
    print(json.dumps(Point._fields))
    points = measure_limits(arguments, is_paced=False) + measure_limits(arguments, is_paced=True)
    for is_paced, (measure, precision) in itertools.product((False, True), MEASURES.items()):
        series = group_by_limit(points, is_paced, measure)
        cells = (format_range(values, precision) for values in series.values())
        print(f"{is_paced=} {measure}", *cells, sep=" | ")
    if arguments.plot:
        draw_plot(points, arguments.plot)


if __name__ == "__main__":
    main()
