"""The workflow peer: DBOS running workflows of six empty steps in one process.

Run `pg_virtualenv -o fsync=on python -m benchmarks.dbos_peer`, which provides a temporary
PostgreSQL server, or point the PG environment variables at a server of your own.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor

from dbos import DBOS

STEP_COUNT = 6
CONCURRENCY_LEVELS = (1, 8, 32)


@DBOS.step()
def run_step() -> None:
    pass


@DBOS.workflow()
def run_workflow() -> None:
    for _ in range(STEP_COUNT):
        run_step()


def run_workflows_until(deadline: float) -> int:
    workflow_count = 0
    while time.monotonic() < deadline:
        run_workflow()
        workflow_count += 1
    return workflow_count


def measure_workflows(concurrency: int, seconds: float) -> str:
    start_time, start_cpu_seconds = time.monotonic(), time.process_time()
    with ThreadPoolExecutor(concurrency) as pool:
        count = sum(pool.map(run_workflows_until, [start_time + seconds] * concurrency))
    cpu_ms = 1000 * (time.process_time() - start_cpu_seconds) / count
    return f"{count / (time.monotonic() - start_time):.0f} workflows/s, {cpu_ms:.1f} ms CPU each"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    try:
        url = "postgresql://{PGUSER}:{PGPASSWORD}@{PGHOST}:{PGPORT}/dbos_peer".format_map(
            os.environ
        )
    except KeyError as error:
        parser.error(f"the environment variable {error} is not set")
    # DBOS is faster on one core, where its threads do not contend for the interpreter lock.
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    DBOS(config={"name": "peer", "system_database_url": url, "log_level": "WARNING"})
    DBOS.launch()
    for concurrency in CONCURRENCY_LEVELS * arguments.repeats:
        print(f"{concurrency=}: {measure_workflows(concurrency, arguments.seconds)}", flush=True)
    DBOS.destroy()


if __name__ == "__main__":
    main()
