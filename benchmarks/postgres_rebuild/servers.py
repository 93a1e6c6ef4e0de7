"""Finds the PostgreSQL instances of the benchmark's fleet, on one machine or on several."""

import argparse
import json
import re

from psycopg.conninfo import make_conninfo

from tenantshift.verification.cluster import LocalCluster


class ServerDirectory:
    def __init__(self, options: argparse.Namespace, cluster: LocalCluster) -> None:
        directory = options.secrets_dir if options.addresses else cluster.state_directory
        passwords = json.loads((directory / "credentials.json").read_bytes())["passwords"]
        self._password = passwords["postgres"]
        self._ports = json.loads((cluster.state_directory / "deployment.json").read_bytes())[
            "ports"
        ]

    def list_instances(self, server: str) -> list[tuple[str, int]]:
        """The initial primary is first."""
        instances = sorted(
            (key, host, port)
            for host, ports in self._ports.items()
            for key, port in ports.items()
            if re.fullmatch(rf"{re.escape(server)}-postgres-\d+/sql", key)
        )
        return [(host, port) for _, host, port in instances]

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
