"""Answers the gateways: where a tenant is, how its clients are pooled, and who may log in."""

import asyncio
import contextlib

from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.routing.directory import Directory
from tenantshift.postgres.routing.hba_rules import HbaLogin, LoadedHbaRules, is_client_admitted
from tenantshift.postgres.state.pool_modes import STORED_MODE_EXPRESSION, PoolModes
from tenantshift.protocol import gateways
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.gateways import LoginFacts, LoginRefusal, PrimaryIdentity
from tenantshift.protocol.postgres import LEASE_ROLE, LocateDatabase
from tenantshift.protocol.types import CopyId, CopyRole, Redirect

MAX_CONCURRENT_LOGINS = 2
"""Each takes one of the agent's connections."""
MAX_VERIFIER_LENGTH = 2048
MAX_VERIFIER_AGE_SECONDS = 1.0
"""Without a superuser, the gateway learns of a new password this late."""

_LOGIN_QUERY = f"""
SELECT r.oid, left(rolpassword, {MAX_VERIFIER_LENGTH}),
    rolcanlogin AND NOT rolsuper AND coalesce(rolvaliduntil >= now(), true),
    has_database_privilege(r.oid, d.oid, 'CONNECT'),
    ARRAY(SELECT pg_get_userbyid(oid)::text FROM unnest(group_oids) oid WHERE oid IS NOT NULL),
    current_setting('ssl')::bool, pg_conf_load_time(), {STORED_MODE_EXPRESSION},
    least(nullif(rolconnlimit, -1), nullif(datconnlimit, -1)),
    encode(sha256(textsend(ARRAY(
        SELECT (setdatabase <> 0, setrole <> 0, setconfig)::text FROM pg_db_role_setting
        WHERE setdatabase IN (0, d.oid) AND setrole IN (0, r.oid)
        UNION ALL SELECT m::text FROM pg_auth_members m WHERE member = ANY (group_oids)
        ORDER BY 1)::text)), 'hex'),
    to_jsonb(d) @> '{{"dathasloginevt": true}}'
FROM pg_database d LEFT JOIN tenantshift.authid r ON rolname = %s::name,
    LATERAL (WITH RECURSIVE groups(oid) AS (
        SELECT r.oid UNION SELECT roleid FROM groups JOIN pg_auth_members ON member = groups.oid)
        SELECT array_agg(oid) FROM groups) memberships(group_oids)
WHERE datname = %s
"""


class GatewayRequests:
    def __init__(self, driver: PostgresDriver, directory: Directory, pool_modes: PoolModes) -> None:
        self._pool_modes = pool_modes
        self._driver = driver
        self._directory = directory
        self._server = driver.server
        self.rules = LoadedHbaRules(driver.server)
        self._login_slots = asyncio.Semaphore(MAX_CONCURRENT_LOGINS)

    async def locate_tenant(
        self, request: gateways.LocateTenant
    ) -> gateways.TenantLocation | Redirect:
        """Record the gateway first: a cutover that starts after the reply must pause it."""
        copy = request.copy
        self._driver.gateways.record_location(request.gateway, copy)
        query = LocateDatabase(
            copy, request.token, server=request.server, incarnation=request.incarnation
        )
        reply, pool_mode = await self._directory.locate_with_pool_mode(query, request.gateway)
        if isinstance(reply, Redirect):
            return reply
        return gateways.TenantLocation(reply.location, pool_mode)

    async def watch_copies(self, request: gateways.WatchCopies) -> gateways.WatchReply:
        self._driver.gateways.record_watch(request)
        await self._directory.refresh_timeline()
        get_role = self._driver.ledger.state.get_role
        inactive_tenants = [
            tenant
            for tenant, epoch in request.epochs.items()
            if get_role(CopyId(tenant, epoch)) is not CopyRole.ACTIVE
        ]
        return gateways.WatchReply(self._get_primary(), inactive_tenants)

    async def find_active_epoch(self, request: gateways.FindActiveEpoch) -> int | None:
        for copy, entry in self._driver.ledger.state.copies.items():
            if copy.tenant == request.tenant and entry.role is CopyRole.ACTIVE:
                return copy.epoch
        return None

    async def get_login_facts(self, request: gateways.GetLoginFacts) -> LoginFacts:
        copy, role = request.copy, request.role
        self._directory.require_active(copy)
        database = self._driver.names.get_name(copy)
        with contextlib.suppress(UnavailableError):  # The server also checks the password.
            await self._server.refresh_verifiers([role], MAX_VERIFIER_AGE_SECONDS)
        async with self._login_slots:
            rows = await self._server.fetch_rows(_LOGIN_QUERY, role, database)
        self._directory.require_active(copy)  # Otherwise `database` may name another copy.
        if not rows:
            raise UnavailableError(f"the database of copy {copy} is missing")
        oid, verifier, can_log_in, can_connect, groups, has_tls, load_time, mode, *limits = rows[0]
        limit, digest, has_login_trigger = limits
        pool_mode = self._pool_modes.parse_mode(mode)
        login = HbaLogin(database, role, groups, has_tls and request.may_use_tls)
        await self.rules.refresh_rules(load_time)
        primary, own_rule = (
            self._get_primary(),
            await self.rules.find_rule(login, request.gateway_address),
        )
        has_rules = self._server.capabilities.is_superuser
        if (
            has_rules
            and request.client_address != request.gateway_address
            and not is_client_admitted(
                await self.rules.find_rule(login, request.client_address), own_rule
            )
        ):
            return LoginFacts(primary, pool_mode, LoginRefusal.ADDRESS)
        if not can_log_in or role == LEASE_ROLE:
            return LoginFacts(primary, pool_mode, LoginRefusal.ROLE)
        is_doubtful = has_login_trigger or own_rule is None or own_rule.method == "reject"
        refusal = None if can_connect else LoginRefusal.CONNECT
        return LoginFacts(primary, pool_mode, refusal, oid, verifier, limit, digest, is_doubtful)

    def _get_primary(self) -> PrimaryIdentity:
        server = self._server
        return PrimaryIdentity(
            server.host,
            server.port,
            server.generation,
            self._directory.confirmer.timeline,
            server.start_time,
            server.major_version,
        )
