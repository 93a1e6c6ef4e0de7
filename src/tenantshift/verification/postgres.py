"""Connection strings for the PostgreSQL servers and gateways of a local cluster."""

import json
import re
from urllib.parse import quote

import psycopg
from psycopg.conninfo import make_conninfo

from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.polling import wait_until

_HOST = "127.0.0.1"


class PostgresServers:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        directory = cluster.state_directory
        passwords = json.loads((directory / "credentials.json").read_bytes())["passwords"]
        self._ports = json.loads((directory / "deployment.json").read_bytes())["ports"]
        self._superuser_password = quote(passwords["postgres"], safe="")
        self.owner_login = {"user": "tenant_owner", "password": passwords["tenant_owner"]}

    def get_conninfo(self, server: str, database: str = "postgres") -> str:
        """Returns the superuser's URL for the primary of `server`."""
        hosts = ",".join(
            f"{_HOST}:{port}"
            for key, port in self._ports[_HOST].items()
            if re.fullmatch(rf"{re.escape(server)}-postgres-\d+/sql", key)
        )
        query = "?target_session_attrs=primary" if "," in hosts else ""
        return f"postgresql://postgres:{self._superuser_password}@{hosts}/{database}{query}"

    def wait_for_pooled_conninfo(self, tenant: str, **login: str) -> str:
        """Returns the gateway's connection string for `login` or the owner, once it works."""
        admin = self.cluster.create_admin_client()

        def find_conninfo() -> str | None:
            if not (url := admin.send_request("GET", f"/v1/tenants/{tenant}")["connection_url"]):
                return None
            conninfo = make_conninfo(url, **(login or self.owner_login))
            try:
                with psycopg.connect(conninfo, client_encoding="UTF8") as connection:
                    connection.execute("SELECT")
            except psycopg.OperationalError:
                return None
            return conninfo

        return wait_until(find_conninfo, f"the gateway routes {tenant=}")
