"""Checks that the target's loaded `pg_hba.conf` admits a tenant's roles from each gateway."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from functools import partial

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.gateways import GatewayAddress, LoginMethod
from tenantshift.protocol.postgres import OWNER_ROLE, DatabaseRole
from tenantshift.protocol.types import MoveParameters


def _is_usable(method: LoginMethod, role: DatabaseRole) -> bool:
    """For a role with a SCRAM hash, a gateway has only the key from the client's proof."""
    has_scram_hash = (role.verifier or "").startswith("SCRAM-")
    has_password = bool(role.verifier) and (not has_scram_hash or role.name == OWNER_ROLE)
    return {
        LoginMethod.NONE: True,
        LoginMethod.SASL: has_scram_hash,
        LoginMethod.REJECTED: False,
    }.get(method, has_password)


class HbaCheck:
    """Runs on the target of `move`. It probes a login again only after a reload."""

    def __init__(
        self, server: PostgresServer, gateways: GatewayClient, move: MoveParameters
    ) -> None:
        self._server = server
        self._gateways = gateways
        self._move = move
        self._checked_logins: set[tuple[GatewayAddress, str, str | None]] = set()
        self._checked_since: datetime | None = None

    async def detect_reload(self) -> None:
        ((load_time, now),) = await self._server.fetch_rows("SELECT pg_conf_load_time(), now()")
        if self._checked_since is None or load_time >= self._checked_since:
            self._checked_logins, self._checked_since = set(), now

    async def check_logins(
        self,
        addresses: Sequence[GatewayAddress],
        source_database: str,
        target_database: str,
        roles: Mapping[str, DatabaseRole],
    ) -> None:
        """Only the logins that the source admits are required. Call `detect_reload` first."""
        check = partial(self._check_gateway, source_database, target_database, roles)
        await gather_all(map(check, addresses))

    async def _check_gateway(
        self,
        source_database: str,
        target_database: str,
        roles: Mapping[str, DatabaseRole],
        gateway: GatewayAddress,
    ) -> None:
        logins = {(gateway, name, role.verifier) for name, role in roles.items()}
        names = sorted(name for _, name, _ in logins - self._checked_logins)
        probe_logins = partial(self._gateways.probe_logins, gateway)
        methods = await probe_logins(self._move.target, target_database, names)
        names = [name for name, method in methods.items() if not _is_usable(method, roles[name])]
        source_methods = await probe_logins(self._move.source, source_database, names)
        for name, method in source_methods.items():
            is_external = method is LoginMethod.CLEARTEXT  # LDAP, PAM and RADIUS need no hash.
            if method is not methods[name] and (is_external or _is_usable(method, roles[name])):
                raise RefusedError(
                    f'pg_hba.conf of the target does not admit role "{name}" to database '
                    f'"{target_database}" from the gateway at {gateway.sql}: '
                    "add a rule, and reload the server"
                )
        self._checked_logins |= logins
