"""A primary and a standby that `up` did not start."""

import contextlib
import os
import shutil
import signal
import subprocess

import psycopg

from tenantshift.launcher.ports import allocate_loopback_port
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.verification.cluster import create_cluster_directory
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import MAJOR_VERSION, fetch_value

SERVICE_USER = "postgres" if os.geteuid() == 0 else None


def run_program(name, *arguments, group=None, major_version=MAJOR_VERSION):
    argv = [find_server_directory(major_version) / name, *arguments]
    subprocess.run(
        argv, check=True, user=SERVICE_USER, group=group, cwd="/", stdout=subprocess.DEVNULL
    )


class ExternalInstance:
    def __init__(self, data_directory, major_version=MAJOR_VERSION):
        self.major_version = major_version
        self.data_directory = data_directory
        self.pgdata = data_directory / "pgdata"
        self.port = allocate_loopback_port()
        self.address = f"127.0.0.1:{self.port}"
        data_directory.mkdir()
        shutil.chown(data_directory, SERVICE_USER or os.geteuid())

    def run_program(self, name, *arguments, group=None):
        run_program(name, *arguments, group=group, major_version=self.major_version)

    def start(self, *flags, group=None):
        options = f"-p {self.port} -h 127.0.0.1 -k '' --wal_level=logical"
        log_file = self.data_directory / "log"
        self.run_program(
            "pg_ctl",
            "start",
            "-D",
            self.pgdata,
            "-o",
            options,
            "-l",
            log_file,
            "-t",
            "180",
            *flags,
            group=group,
        )

    def print_log_tail(self):
        """pytest shows the output if the test has failed."""
        with contextlib.suppress(FileNotFoundError):
            log = (self.data_directory / "log").read_text(errors="replace")
            print(f"==> PostgreSQL at {self.address}", *log.splitlines()[-40:], sep="\n")

    def crash(self):
        if (self.pgdata / "postmaster.pid").exists():
            self.run_program("pg_ctl", "stop", "-D", self.pgdata, "--mode=immediate")

    def crash_backend(self):
        """Returns after the postmaster's own crash recovery, which keeps its start time."""

        def has_recovered():
            with contextlib.suppress(psycopg.OperationalError), self.connect() as connection:
                return fetch_value(connection, query) != checkpointer_pid

        query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
        with self.connect() as connection:
            checkpointer_pid = fetch_value(connection, query)
        os.kill(checkpointer_pid, signal.SIGKILL)
        wait_until(has_recovered, f"{self.address} has recovered")

    def change_setting(self, name, value):
        with self.connect() as connection:
            connection.execute(f"ALTER SYSTEM SET {name} = '{value}'")
            connection.execute("SELECT pg_reload_conf()")

    def open_gates(self, clients=True, replication=True):
        """Runs the documented commands that admit connections without an agent."""
        if clients:
            with (self.pgdata / "postmaster.opts").open("a") as file:
                file.write('" " all # tenantshift-admitted')
        if replication:
            with (self.pgdata / "postmaster.pid").open("a") as file:
                file.write('" " replication # tenantshift-admitted')
        self.reload()

    def reload(self):
        with self.connect() as connection:
            load_time = fetch_value(connection, "SELECT pg_conf_load_time()")
            connection.execute("SELECT pg_reload_conf()")
            query = "SELECT pg_conf_load_time() <> %s"
            wait_until(lambda: fetch_value(connection, query, load_time), "a reload")

    def wait_until_open(self, database):
        def is_open():
            with contextlib.suppress(psycopg.OperationalError), self.connect(database):
                return True

        wait_until(is_open, f"{self.address} admits clients to {database}")

    def promote(self):
        self.run_program("pg_ctl", "promote", "-D", self.pgdata, "--timeout=180")

    def clone(self, primary):
        self.crash()
        shutil.rmtree(self.pgdata, ignore_errors=True)
        url = f"postgresql://postgres@{primary.address}"
        self.run_program("pg_basebackup", "-d", url, "-D", self.pgdata, "-R", "--checkpoint=fast")

    def connect(self, database="postgres"):
        return psycopg.connect(f"postgresql://postgres@{self.address}/{database}", autocommit=True)


@contextlib.contextmanager
def run_external_server(standby_count=1, major_version=MAJOR_VERSION):
    """Yields the primary and its asynchronous standbys."""
    directory = create_cluster_directory("external")
    primary, *standbys = (
        ExternalInstance(directory / str(i), major_version) for i in range(1 + standby_count)
    )
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, directory)
        for instance in (primary, *standbys):
            cleanup.callback(instance.print_log_tail)
            cleanup.callback(instance.crash)
        primary.run_program(
            "initdb", "-D", primary.pgdata, "-U", "postgres", "-A", "trust", "-E", "UTF8"
        )
        primary.start()
        for standby in standbys:
            standby.clone(primary)
            standby.start()
        yield primary, *standbys


def add_external_server(create_cluster, instances):
    """Returns a new cluster whose only server, db-0, has `instances`."""
    cluster = create_cluster(0, app_server_count=0, orchestrator_count=1)
    url = f"postgresql://postgres@{','.join(item.address for item in instances)}/postgres"
    cluster.run_json(
        "server", "add", "db-0", f"--connection-string={url}", "--durability=asynchronous"
    )
    return cluster
