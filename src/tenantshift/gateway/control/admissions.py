"""Asks a tenant's own server about each login."""

import functools
import ipaddress
from collections.abc import Callable, Mapping
from dataclasses import replace

from tenantshift.gateway.control.server_watch import ServerWatch
from tenantshift.gateway.control.tenant_route import TenantRoute
from tenantshift.gateway.interface import Admission, Rejection, TenantTarget
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    PrimaryUnreachableError,
    StaleEpochError,
    StaleIncarnationError,
    UnavailableError,
)
from tenantshift.protocol.gateways import GetLoginFacts, LoginFacts, LoginRefusal
from tenantshift.protocol.password_hashes import derive_verifier
from tenantshift.protocol.postgres import LEASE_ROLE
from tenantshift.protocol.types import CopyId

FACTS_TIMEOUT_SECONDS = 1.5
MAX_CACHED_ADMISSIONS = 100_000

_derive_verifier = functools.lru_cache(maxsize=4096)(derive_verifier)
_OWN_HOST_ADDRESSES = ("127.0.0.1", "::1")


def _normalize_address(address: str) -> str:
    """Return an IPv4 client of an IPv6 socket as its IPv4 address, and remove a zone."""
    parsed = ipaddress.ip_address(address.partition("%")[0])
    return str(getattr(parsed, "ipv4_mapped", None) or parsed)


def _build_rejection(refusal: LoginRefusal, tenant: str, role: str, address: str) -> Rejection:
    if refusal is LoginRefusal.CONNECT:
        return Rejection("42501", f'permission denied for database "{tenant}"')
    if refusal is LoginRefusal.ADDRESS:
        subject = f'host "{address}", user "{role}", database "{tenant}"'
        return Rejection("28000", f"pg_hba.conf rejects connection for {subject}")
    return Rejection("28P01", f'password authentication failed for user "{role}"')


class AdmissionClient:
    """Remembers each admission, for the time in which no agent of its server answers."""

    def __init__(self, get_passwords: Callable[[], Mapping[str, str]], may_use_tls: bool) -> None:
        self._get_passwords = get_passwords
        self._may_use_tls = may_use_tls
        self._admissions: dict[tuple[CopyId, str, str], Admission] = {}  # the latest last

    async def fetch_admission(
        self, route: TenantRoute, target: TenantTarget, role: str, client_address: str
    ) -> Admission:
        """Raises `UnavailableError` without an answer for the current copy and primary."""
        copy, watch = CopyId(target.tenant, target.location.epoch), route.watch
        if watch is None or route.epoch != copy.epoch:
            raise UnavailableError(f"copy {copy} is no longer current")
        if watch.primary and watch.primary.probe.is_unreachable:
            raise PrimaryUnreachableError(f"the gateway {watch.primary.probe.describe_failure()}")
        key = copy, role, _normalize_address(client_address)
        try:
            facts = await self._fetch_facts(watch, *key)
        except (StaleEpochError, StaleIncarnationError) as error:
            route.report_stale()
            raise UnavailableError(str(error)) from None
        except TRANSIENT_ERRORS:
            if cached := self._admissions.get(key):
                return replace(cached, needs_new_backend=True, is_fresh=False)
            raise
        if route.epoch == copy.epoch:
            route.set_pool_mode(facts.pool_mode)
        passwords, verifier = self._get_passwords(), facts.verifier
        stored_password = passwords.get(role) if facts.role_oid else None
        if verifier is None and stored_password:  # The server may use `trust`, LDAP or PAM.
            verifier = _derive_verifier(role, stored_password, passwords[LEASE_ROLE])
        admission = Admission(
            facts.role_oid,
            verifier,
            _build_rejection(facts.refusal, copy.tenant, role, key[2]) if facts.refusal else None,
            stored_password,
            facts.connection_limit,
            facts.settings_digest,
            facts.needs_new_backend,
        )
        self._admissions.pop(key, None)
        if admission.rejection is None:
            self._admissions[key] = admission
            if len(self._admissions) > MAX_CACHED_ADMISSIONS:
                del self._admissions[next(iter(self._admissions))]
        return admission

    async def _fetch_facts(
        self, watch: ServerWatch, copy: CopyId, role: str, client_address: str
    ) -> LoginFacts:
        assert watch.primary is not None
        own_address, endpoint = await watch.primary.probe.get_local_address(), watch.get_endpoint()
        request = GetLoginFacts(
            copy,
            role,
            # The server would see a client on this host at the gateway's own address.
            own_address if client_address in _OWN_HOST_ADDRESSES else client_address,
            own_address,
            self._may_use_tls,
            server=endpoint.name,
            incarnation=endpoint.incarnation,
        )
        facts = await watch.call_agent(request, FACTS_TIMEOUT_SECONDS)
        watch.accept_primary(facts.primary)
        return facts
