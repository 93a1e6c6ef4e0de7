"""Runs each statement of a move alone on a PostgreSQL server, beside a stationary tenant's traffic.

It prints that tenant's latencies and wait events. See journal/design/postgres-rebuild.md.
Run it on a disposable server with a synchronous standby: it creates and drops databases.
"""

import argparse
import itertools
import time
from collections.abc import Callable

import psycopg
from psycopg.conninfo import make_conninfo

from benchmarks.postgres import tenants
from benchmarks.postgres_rebuild.databases import OWNER_PASSWORD, TRAFFIC_TABLE, Tenant
from benchmarks.postgres_rebuild.traffic import Traffic
from benchmarks.postgres_rebuild.waits import sample_waits, summarize_waits
from tenantshift.verification.guards import summarize_durations

TEMPLATE = "stalls_template"
STATIONARY = Tenant("stalls", "", 1)


class Causes:
    """Each `run_` method is one cause. The drops need the databases of earlier creations."""

    def __init__(self, url: str) -> None:
        self._url = url
        self.settings: dict[str, str] = {}
        self._numbers = itertools.count(time.time_ns())
        self._empty: list[str] = []

    def execute(self, *statements: str, database: str = "postgres") -> None:
        settings = (f"SET {name} = '{value}'" for name, value in self.settings.items())
        conninfo = make_conninfo(self._url, dbname=database)
        tenants.execute_statements(conninfo, *settings, *statements)

    def prepare_databases(self) -> None:
        with psycopg.connect(self._url) as connection:
            if connection.execute(f"SELECT FROM pg_database WHERE datname = '{TEMPLATE}'").rowcount:
                return
        self.execute(
            f"CREATE ROLE {tenants.TEMPLATE}",
            f"CREATE ROLE {STATIONARY.owner} LOGIN PASSWORD '{OWNER_PASSWORD}'",
            f"CREATE DATABASE {STATIONARY.name} OWNER {STATIONARY.owner}",
            f"CREATE DATABASE {TEMPLATE}",
        )
        self.execute(f"SET ROLE {STATIONARY.owner}", TRAFFIC_TABLE, database=STATIONARY.name)
        self._restore_schema(TEMPLATE)
        self.execute("CHECKPOINT")

    def _restore_schema(self, database: str) -> None:
        statements = tenants.build_schema_statements()
        batches = (";".join(statements[i : i + 30]) for i in range(0, len(statements), 30))
        self.execute(*batches, database=database)

    def _create_database(self, options: str) -> str:
        self._empty.append(f"stalls_{next(self._numbers)}")
        self.execute(f"CREATE DATABASE {self._empty[-1]} {options}")
        return self._empty[-1]

    def run_idle(self) -> None:
        time.sleep(4)

    def run_create(self) -> None:
        self._create_database(f"TEMPLATE {TEMPLATE}")

    def run_create_file_copy(self) -> None:
        self._create_database(f"TEMPLATE {TEMPLATE} STRATEGY FILE_COPY")

    def run_restore(self) -> None:
        self._restore_schema(self._create_database(""))

    def run_load(self) -> None:
        self.execute(*tenants.build_row_statements(), database=self._empty.pop(0))

    def run_checkpoint(self) -> None:
        self.execute("CHECKPOINT")

    def run_drop(self) -> None:
        self.execute(f"DROP DATABASE {self._empty.pop()}")

    def run_scan(self) -> None:
        tenants.Schema(None).read_contents(make_conninfo(self._url, dbname=TEMPLATE))


def measure_cause(name: str, action: Callable[[], None], traffic: Traffic, url: str) -> None:
    """The window includes 0.3 s after the statement, in which the standby catches up."""
    with sample_waits({"": url}) as samples:
        started_at = time.time()
        action()
        finished_at = time.time()
        time.sleep(0.3)
    time.sleep(1)
    requests = [r for r in traffic.requests if started_at <= r.due_at < finished_at + 0.3]
    print(f"{name}: {finished_at - started_at:.2f} s, WAL ", end="")
    print(f"{(samples[''][-1].inserted_lsn - samples[''][0].inserted_lsn) / 1e6:.1f} MB")
    for label, is_write in (("reads", False), ("writes", True)):
        latencies = [r.latency_seconds for r in requests if r.is_write == is_write]
        print(f"  {label}: {summarize_durations(latencies)}")
    print(f"  {summarize_waits(samples[''])}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    names = [name.removeprefix("run_") for name in vars(Causes) if name.startswith("run_")]
    parser.add_argument("url", help="a superuser's connection string")
    parser.add_argument("causes", nargs="+", help=f"{names}, or SETTING=VALUE for the later ones")
    parser.add_argument("--requests-per-second", type=float, default=300)
    options = parser.parse_args()
    causes = Causes(options.url)
    causes.prepare_databases()
    login = {"dbname": STATIONARY.name, "user": STATIONARY.owner, "password": OWNER_PASSWORD}
    conninfo = make_conninfo(options.url, **login)
    causes.execute("TRUNCATE public.traffic", database=STATIONARY.name)
    traffic = Traffic([STATIONARY], options.requests_per_second, 1, lambda _: conninfo)
    with traffic.keep_sending():
        time.sleep(1)
        for name in options.causes:
            if "=" in name:
                print(name)
                causes.settings.update([name.split("=")])
            else:
                measure_cause(name, getattr(causes, f"run_{name}"), traffic, options.url)


if __name__ == "__main__":
    main()
