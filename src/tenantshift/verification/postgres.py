"""Connection strings for the PostgreSQL servers and PgBouncers of a local cluster."""

import json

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
        self._superuser_password = passwords["postgres"]
        self.owner_login = {"user": "tenant_owner", "password": passwords["tenant_owner"]}

    def get_conninfo(self, server: str, database: str = "postgres", index: int = 0) -> str:
        """Returns the superuser's URL for one instance of `server`."""
        port = self._ports[_HOST][f"{server}-postgres-{index}/sql"]
        return f"postgresql://postgres:{self._superuser_password}@{_HOST}:{port}/{database}"

    def wait_for_pooled_conninfo(self, tenant: str) -> str:
        """Returns the owner's connection string through PgBouncer, once it works."""
        admin = self.cluster.create_admin_client()

        def find_conninfo() -> str | None:
            if not (url := admin.send_request("GET", f"/v1/tenants/{tenant}")["connection_url"]):
                return None
            conninfo = make_conninfo(url, **self.owner_login)
            try:
                with psycopg.connect(conninfo) as connection:
                    connection.execute("SELECT")
            except psycopg.OperationalError:
                return None
            return conninfo

        return wait_until(find_conninfo, f"PgBouncer routes {tenant=}")
