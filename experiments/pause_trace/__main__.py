"""Summarizes traces of syncs, commits, cutover steps and event loop stalls.

Start a cluster or a benchmark with `PYTHONPATH=$PWD/experiments/pause_trace` and
`PAUSE_TRACE_DIRECTORY=DIRECTORY`, then run `python -m experiments.pause_trace DIRECTORY`.
Results are in journal/design/write-pause.md.
"""

import sys
from collections import defaultdict
from pathlib import Path

MIN_STALL_TOTAL_MS = 40
PERCENTILES = (50, 90, 99, 100)


def main() -> None:
    paths = Path(sys.argv[1]).rglob("*.trace")
    rows = [line.split("\t") for path in paths for line in path.read_text().splitlines()]
    move_times = [float(row[1]) for row in rows if row[0].startswith(("commit.Import", "freeze"))]
    first_time, last_time = min(move_times), max(move_times)
    durations = defaultdict(list)
    for name, started_at, ended_at, detail in rows:
        if first_time <= float(started_at) <= last_time:
            durations[f"{name} {detail}"].append((float(ended_at) - float(started_at)) * 1000)
    print(f"{last_time - first_time:.0f} s of moves; count, and ms at percentiles {PERCENTILES}")
    for name, values in sorted(durations.items()):
        if not name.startswith("stall") or sum(values) >= MIN_STALL_TOTAL_MS:
            values.sort()
            cells = (values[(len(values) - 1) * percentile // 100] for percentile in PERCENTILES)
            print(f"{len(values):7}", *(f"{cell:7.1f}" for cell in cells), name)


if __name__ == "__main__":
    main()
