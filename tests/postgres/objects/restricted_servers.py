"""Runs the object cases on servers whose agents are no superusers."""

import contextlib
import re

import psycopg
from psycopg.conninfo import make_conninfo

from tenantshift.verification.postgres import PostgresServers
from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    DatabasePair,
    open_connection,
)
from tests.postgres.support.managed_servers import grant_role_administration, run_managed_cluster

_ROLES_QUERY = "SELECT rolname FROM pg_roles WHERE starts_with(rolname, %s) AND NOT rolsuper"


class RestrictedServers(PostgresServers):
    def get_conninfo(self, server, database="postgres"):
        if instance := self.cluster.adopted_instances.get(f"{server}-postgres-0"):
            port = instance.external.port
            return make_conninfo(host="127.0.0.1", port=port, user="postgres", dbname=database)
        return super().get_conninfo(server, database)


@contextlib.contextmanager
def run_restricted_servers(create_cluster, versions, launched_names=(), **fleet_overrides):
    """The agents of `launched_names` are superusers."""
    managed = {name: version for name, version in versions.items() if name not in launched_names}
    launched = [{"name": name, "postgres_version": versions[name]} for name in launched_names]
    fleet_overrides |= {"orchestrator_count": 1, "rebalancer": {"enabled": False}}
    with run_managed_cluster(
        create_cluster, managed, servers=launched, **fleet_overrides
    ) as cluster:
        cluster.create_tenants(REFERENCE, file_count=0)  # This creates the owner's role.
        yield RestrictedServers(cluster)


def grant_administration(servers, role_prefix):
    """Runs the documented grant for the roles that a superuser has created."""
    for server in (SOURCE, TARGET):
        with open_connection(servers.get_conninfo(server)) as connection:
            names = [name for (name,) in connection.execute(_ROLES_QUERY, [role_prefix])]
            if names and connection.execute(_ROLES_QUERY, ["tenantshift"]).fetchall():
                with contextlib.suppress(psycopg.errors.UndefinedObject):  # A launched server.
                    grant_role_administration(connection, *names)


class RestrictedPair(DatabasePair):
    """Its writer reconnects if the gateway ends its idle session because of new type OIDs."""

    def __init__(self, servers, case):
        self.reconnection_count = 0
        super().__init__(servers, case)
        grant_administration(servers, f"{self.role_prefix}_")

    def accept_difference(self, name):
        self._cluster.run_json("tenant", "accept-difference", self.tenant, name)

    def accept_announced_differences(self, kinds):
        """Returns the reason for which the dry run then refuses."""
        names = []
        while reason := self.get_blocked_reason():
            match = re.search(rf"accept-difference TENANT '?((?:{'|'.join(kinds)}):[^`']+)", reason)
            if not match or match[1] in names:
                break
            names.append(match[1])
            self.accept_difference(match[1])
        return reason

    def _write_line(self, connection, line):
        try:
            return super()._write_line(connection, line)
        except psycopg.errors.AdminShutdown as error:
            assert "has other OIDs" in str(error)
            self.reconnection_count += 1
            return super()._write_line(open_connection(self._pooled), line)

    def _describe_database(self, *arguments):
        lines = super()._describe_database(*arguments)
        return [line for line in lines if "tenantshift.accepted_differences" not in line]
