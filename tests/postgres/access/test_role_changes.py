"""Roles change at random between moves. Tenants that never move show who should read what."""

import itertools
import random
import re
from dataclasses import dataclass, field

import pytest

from tests.postgres.access.tenants import can_read
from tests.postgres.support.connections import connect_to_server, create_postgres_cluster

SERVERS = ("db-0", "db-1", "db-2")
MOVE_COUNT = 8
CHANGES_PER_MOVE = 3
TENANTS_BY_ROLE = {
    "acme": ("acme",),
    "zeta": ("zeta",),
    "auditor": ("acme",),
    "analyst": ("acme",),  # It has only PUBLIC's privileges.
    "support": ("acme", "zeta"),
}
MEMBERSHIPS = (("auditor", "acme"), ("support", "acme"), ("support", "zeta"), ("zeta", "acme"))
"""A role, and the tenant whose readers it may belong to."""
READS = [
    *((role, tenant, "secret") for role, tenant in MEMBERSHIPS),
    *((tenant, tenant, "secret") for tenant in ("acme", "zeta")),
    ("analyst", "acme", "notice"),
]


@dataclass
class RoleState:
    passwords: list[str] = field(default_factory=list)  # The last one is valid.
    verifier: str = ""
    can_log_in: bool = True
    groups: set[str] = field(default_factory=set)


class Customers:
    """Two tenants. An operator changes a role only on the servers of the tenants that use it."""

    def __init__(self, cluster, prefix, roles):
        self.cluster, self.prefix, self.roles = cluster, prefix, roles
        self.servers = dict.fromkeys(("acme", "zeta"), SERVERS[0])
        self.execute(SERVERS[0], *(f"CREATE ROLE {prefix}{t}_readers" for t in self.servers))
        for role in roles:
            self.apply_role(role, SERVERS[0])
        for tenant in self.servers:
            name = prefix + tenant
            self.execute(SERVERS[0], f"CREATE DATABASE {name} OWNER {name}")
            with connect_to_server(cluster, SERVERS[0], name) as connection:
                connection.execute(
                    f"SET ROLE {name}; CREATE TABLE secret (); CREATE TABLE notice ()"
                )
                connection.execute(f"GRANT SELECT ON secret TO {name}_readers")
                if tenant == "acme":
                    connection.execute("GRANT SELECT ON notice TO PUBLIC")
            cluster.run_json("tenant", "adopt", name, f"--server={SERVERS[0]}")
        cluster.run_json("tenant", "roles", f"{prefix}acme", f"--add={prefix}analyst")
        for tenant in self.servers:
            cluster.run_json("tenant", "roles", prefix + tenant, "--restrict")

    def execute(self, server, *statements):
        with connect_to_server(self.cluster, server) as connection:
            for statement in statements:
                connection.execute(statement)

    def apply_role(self, role, server):
        name, state = self.prefix + role, self.roles[role]
        with connect_to_server(self.cluster, server) as connection:
            names = {name for (name,) in connection.execute("SELECT rolname FROM pg_roles")}
            connection.execute(
                f"{'ALTER' if name in names else 'CREATE'} ROLE {name} "
                f"{'LOGIN' if state.can_log_in else 'NOLOGIN'} PASSWORD '{state.verifier}'"
            )
            for tenant in self.servers:
                if (group := f"{self.prefix}{tenant}_readers") in names:
                    is_member = tenant in state.groups
                    connection.execute(
                        f"GRANT {group} TO {name}" if is_member else f"REVOKE {group} FROM {name}"
                    )

    def apply_change(self, role, earlier_groups):
        tenants = {*TENANTS_BY_ROLE[role], *earlier_groups, *self.roles[role].groups}
        for server in {self.servers[tenant] for tenant in tenants}:
            self.apply_role(role, server)

    def move_tenant(self, tenant, target):
        """After a refusal, the operator updates on both servers the roles that it names."""
        name, errors = self.prefix + tenant, []
        while self.cluster.run_command("move", name, f"--to={target}").returncode:
            errors.append(self.cluster.list_moves(tenant=name)[-1]["error"])
            roles = set(re.findall(rf"(?<!database \"){self.prefix}(\w+)", errors[-1]))
            assert roles & self.roles.keys() and errors[-1] not in errors[:-1], errors
            for role in roles & self.roles.keys():
                for server in (self.servers[tenant], target):
                    self.apply_role(role, server)
        self.servers[tenant] = target

    def list_successful_reads(self):
        return [
            (role, tenant, password)
            for role, tenant, table in READS
            for password in self.roles[role].passwords
            if self._can_read(role, tenant, table, password)
        ]

    def _can_read(self, role, tenant, table, password):
        arguments = self.servers[tenant], self.prefix + tenant, self.prefix + role
        return can_read(self.cluster, *arguments, password, table)


def set_new_password(cluster, state):
    state.passwords.append(password := f"password-{len(state.passwords)}")
    with connect_to_server(cluster, SERVERS[0]) as connection:
        verifier = connection.pgconn.encrypt_password(password.encode(), b"", b"scram-sha-256")
    state.verifier = verifier.decode()


def change_random_role(cluster, generator, roles):
    """Returns the role's name, and its earlier groups."""
    kind = generator.choice(["password", "login", "membership"])
    role, tenant = generator.choice(MEMBERSHIPS)
    if kind != "membership":
        role = generator.choice(list(roles))
    state, earlier_groups = roles[role], set(roles[role].groups)
    if kind == "password":
        set_new_password(cluster, state)
    elif kind == "login":
        state.can_log_in = not state.can_log_in
    else:
        state.groups ^= {tenant}
    return role, earlier_groups


@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(1, 4))]
)
def test_moves_change_nobodys_access(create_cluster, seed):
    generator = random.Random(seed)
    cluster = create_postgres_cluster(
        create_cluster, len(SERVERS), app_server_count=0, orchestrator_count=1
    )
    roles = {
        role: RoleState(groups={tenant for member, tenant in MEMBERSHIPS if member == role})
        for role in TENANTS_BY_ROLE
    }
    for state in roles.values():
        set_new_password(cluster, state)
    moved, unmoved = (Customers(cluster, prefix, roles) for prefix in ("moving", "fixed"))
    assert len(unmoved.list_successful_reads()) == len(READS)

    for index, tenant in zip(range(MOVE_COUNT), itertools.cycle(["acme", "acme", "acme", "zeta"])):
        target = generator.choice([name for name in SERVERS if name != moved.servers[tenant]])
        moved.move_tenant(tenant, target)
        assert moved.list_successful_reads() == unmoved.list_successful_reads(), f"{seed=} {index=}"
        for _ in range(CHANGES_PER_MOVE):
            change = change_random_role(cluster, generator, roles)
            for customers in (moved, unmoved):
                customers.apply_change(*change)
