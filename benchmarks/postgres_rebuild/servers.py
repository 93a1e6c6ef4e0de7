"""Finds the PostgreSQL instances of the benchmark's fleet, on one machine or on several."""

import argparse
import json
import re
from collections import defaultdict

import psycopg
from psycopg.conninfo import make_conninfo

from benchmarks.postgres_rebuild.managed_servers import read_ports
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.polling import wait_until

REPLAY_TIMEOUT_SECONDS = 900


def _query_instance(conninfo: str, statements: tuple[str, ...]) -> object:
    """Repeats the statements after a conflict with a standby's replay."""
    while True:
        try:
            with psycopg.connect(conninfo, autocommit=True) as connection:
                for statement in statements:
                    cursor = connection.execute(statement)
                return cursor.fetchone()[0] if cursor.description else None
        except psycopg.OperationalError as error:  # That of a login has no SQLSTATE.
            if "conflict with recovery" not in str(error):
                raise


class ServerDirectory:
    def __init__(self, options: argparse.Namespace, cluster: LocalCluster) -> None:
        directory = options.secrets_dir if options.addresses else cluster.state_directory
        passwords = json.loads((directory / "credentials.json").read_bytes())["passwords"]
        self._password = passwords["postgres"]
        deployment = json.loads((cluster.state_directory / "deployment.json").read_bytes())
        self._instances = defaultdict[str, list[tuple[str, int]]](list)
        for key, host, port in sorted(
            (key, host, port)
            for host, ports in deployment["ports"].items()
            for key, port in ports.items()
        ):
            if match := re.fullmatch(r"(.+)-postgres-\d+/sql", key):
                self._instances[match[1]].append((host, port))
        if options.restricted_role:
            for server, ports in read_ports(options.directory).items():
                self._instances[server] = [("127.0.0.1", port) for port in ports]

    def list_instances(self, server: str) -> list[tuple[str, int]]:
        """The initial primary is first."""
        return self._instances[server]

    def get_conninfo(self, server: str, database: str = "postgres") -> str:
        """Returns the superuser's connection string for the primary of `server`."""
        hosts, ports = zip(*self.list_instances(server), strict=True)
        return make_conninfo(
            host=",".join(hosts),
            port=",".join(map(str, ports)),
            dbname=database,
            user="postgres",
            password=self._password,
            target_session_attrs="primary",
        )

    def query_instances(self, server: str, *statements: str) -> list[object]:
        """Runs `statements` on each instance, and returns each instance's last value, if any."""
        conninfo = self.get_conninfo(server)
        return [
            _query_instance(
                make_conninfo(conninfo, host=host, port=port, target_session_attrs="any"),
                statements,
            )
            for host, port in self.list_instances(server)
        ]

    def wait_for_replay(self, server: str) -> None:
        with psycopg.connect(self.get_conninfo(server)) as connection:
            ((position,),) = connection.execute("SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT NOT pg_is_in_recovery() OR pg_last_wal_replay_lsn() >= '{position}'"
        wait_until(
            lambda: all(self.query_instances(server, query)),
            f"the standbys of {server} have replayed {position}",
            REPLAY_TIMEOUT_SECONDS,
        )

    def disable_fsync(self, server: str) -> None:
        self.query_instances(server, "ALTER SYSTEM SET fsync = off", "SELECT pg_reload_conf()")

    def make_durable(self, server: str) -> None:
        """Undoes `disable_fsync`, with one `syncfs` on each instance."""
        self.query_instances(server, "CHECKPOINT")
        self.wait_for_replay(server)
        self.query_instances(
            server,
            "CHECKPOINT",
            "ALTER SYSTEM RESET fsync",
            "SELECT pg_reload_conf()",
            "COPY (SELECT WHERE false) TO PROGRAM 'sync --file-system .'",
        )
