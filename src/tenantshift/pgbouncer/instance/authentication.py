"""Decides with which secret, and to which tenants, PgBouncer admits each role.

A client gets pooled server connections, so the server itself may never check its password.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from tenantshift.pgbouncer.instance.files import quote_text
from tenantshift.pgbouncer.instance.route_table import RouteTable
from tenantshift.protocol.password_hashes import SCRAM_VERIFIER, is_hash_of_password
from tenantshift.protocol.postgres import (
    CONSOLE_DATABASE,
    NO_VERIFIER,
    OWNER_ROLE,
    POOLER_ADMIN_ROLE,
    SUPERUSER_ROLE,
    format_password_key,
)

MAX_NAME_BYTES = 63
MAX_SECRET_BYTES = 1023
"""Quoting can double it. At an entry of 2,048 bytes, PgBouncer stops reading the file."""
UNUSABLE_VERIFIER = f"SCRAM-SHA-256$4096:{'A' * 22}==${'A' * 43}=:{'A' * 43}="
"""No password has these zero keys. PgBouncer would give an omitted role an empty password."""

_RULE_FORMATS = ("host {} {} 0.0.0.0/0 {}\n", "host {} {} ::/0 {}\n")
_METHOD = "scram-sha-256"


class Authentication(NamedTuple):
    users: str = ""  # the contents of `auth_file`
    rules: str = ""  # the contents of `auth_hba_file`
    unverified_logins: frozenset[tuple[str, str]] = frozenset()
    """Tenants and roles with a stored password, for which the server has no hash to compare."""
    unusable_roles: tuple[str, ...] = ()  # Their SCRAM hash is malformed or too long.


def _is_loadable(text: str, max_bytes: int) -> bool:
    return text.isprintable() and 0 < len(text.encode()) <= max_bytes


def is_verifier_used(role: str, verifier: str) -> bool:
    """Otherwise PgBouncer needs the role's password."""
    return verifier.startswith("SCRAM-") and role != OWNER_ROLE


def _choose_secret(role: str, verifier: str, password: str) -> str | None:
    """A password never replaces a SCRAM hash: PgBouncer would keep using that hash's keys."""
    if is_verifier_used(role, verifier):
        # PgBouncer takes a hash that it cannot parse for a password in clear text.
        secret = verifier if SCRAM_VERIFIER.fullmatch(verifier) else ""
    else:
        secret = password if verifier else ""
    return secret if _is_loadable(secret, MAX_SECRET_BYTES) else None


def _format_names(names: Collection[str]) -> str:
    return ",".join(quote_text(name, '"') for name in sorted(names))


def _format_rules(databases: str, roles: str, method: str) -> str:
    formats = _RULE_FORMATS if databases and roles else ()
    return "".join(rule.format(databases, roles, method) for rule in formats)


def build_authentication(table: RouteTable, passwords: Mapping[str, str]) -> Authentication:
    """A role is admitted to a tenant only if its secret is valid on that tenant's server."""
    secrets = {
        role: _choose_secret(role, table.verifiers.get(role, ""), passwords.get(role, ""))
        for role in sorted({*table.verifiers, *passwords} - {SUPERUSER_ROLE})
        if _is_loadable(role, MAX_NAME_BYTES) and not role.startswith(format_password_key(""))
    }
    rules, unverified_logins = "", set[tuple[str, str]]()
    for role_set in table.role_sets:
        admitted = []
        for role, verifier in role_set.verifiers.items():
            if (secret := secrets.get(role)) is None:
                continue
            is_password = secret == passwords.get(role)
            if is_password and verifier == NO_VERIFIER:
                unverified_logins.update((tenant, role) for tenant in role_set.tenants)
                admitted.append(role)
            elif secret == verifier or (
                is_password and is_hash_of_password(verifier, role, secret)
            ):
                admitted.append(role)
        rules += _format_rules(_format_names(role_set.tenants), _format_names(admitted), _METHOD)
    usable = [role for role, secret in secrets.items() if secret]
    rules += _format_rules(
        _format_names(table.locations), _format_names([*usable, POOLER_ADMIN_ROLE]), "reject"
    )
    rules += _format_rules("all", "all", _METHOD)  # the console, and unknown tenants and roles
    # The Unix socket has no TLS, and a stalled login on it could not be ended.
    rules += f"local {CONSOLE_DATABASE} {POOLER_ADMIN_ROLE} {_METHOD}\nlocal all all reject\n"
    secrets[POOLER_ADMIN_ROLE] = passwords.get(POOLER_ADMIN_ROLE)
    users = "".join(
        " ".join(quote_text(text, '"') for text in (role, secret or UNUSABLE_VERIFIER)) + "\n"
        for role, secret in secrets.items()
    )
    unusable_roles = tuple(
        role
        for role, secret in secrets.items()
        if not secret and is_verifier_used(role, table.verifiers.get(role, ""))
    )
    return Authentication(users, rules, frozenset(unverified_logins), unusable_roles)
