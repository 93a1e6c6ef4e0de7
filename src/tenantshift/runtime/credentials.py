"""The fleet's tokens, read from a file that can be replaced while processes run."""

import hmac
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import msgspec

from tenantshift.protocol.errors import InvalidRequestError, RefusedError
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

RELOAD_INTERVAL_SECONDS = 1.0

Token = Annotated[str, msgspec.Meta(min_length=1)]
Tokens = Annotated[tuple[Token, ...], msgspec.Meta(min_length=1)]


class Credentials(msgspec.Struct, frozen=True, kw_only=True):
    """Clients send the first token of a kind. Servers accept all, which allows rotation."""

    format_version: int = FORMAT_VERSION
    cluster_tokens: Tokens
    admin_tokens: Tokens
    read_only_tokens: Tokens
    data_tokens: Tokens
    passwords: dict[str, str] = {}  # by PostgreSQL role
    earlier_superuser_passwords: tuple[str, ...] = ()
    """Oldest first. A backup, or an instance that missed `ALTER ROLE`, accepts no other."""
    webhook_url: str | None = None  # often contains a secret


def contains_token(accepted_tokens: Iterable[str], token: str) -> bool:
    """Compare in constant time."""
    encoded = token.encode(errors="replace")
    return any(hmac.compare_digest(accepted.encode(), encoded) for accepted in accepted_tokens)


def derive_tenant_token(data_token: str, tenant: str) -> str:
    """Return the token that opens only `tenant`, for as long as `data_token` is accepted."""
    digest = hmac.digest(data_token.encode(), f"tenant:{tenant}".encode(), "sha256")
    return f"{tenant}.{digest.hex()}"


def find_token_tenant(data_tokens: Iterable[str], token: str) -> str | None:
    """Return the tenant that `token` opens, if it is derived from one of `data_tokens`."""
    tenant = token.partition(".")[0]
    derived_tokens = (derive_tenant_token(data_token, tenant) for data_token in data_tokens)
    return tenant if contains_token(derived_tokens, token) else None


def read_credentials(path: Path) -> Credentials:
    try:
        return decode_stored_json(path.read_bytes(), Credentials, path)
    except OSError as error:
        raise InvalidRequestError(
            f"cannot read the credentials file {path}: {error.strerror}"
        ) from None


def wait_for_reload() -> None:
    """Return once running processes no longer use the credentials from before a change."""
    time.sleep(1.5 * RELOAD_INTERVAL_SECONDS)


class CredentialsFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._credentials = read_credentials(path)
        self._read_at = time.monotonic()

    def get_credentials(self) -> Credentials:
        """Return the file's contents as of at most `RELOAD_INTERVAL_SECONDS` ago."""
        now = time.monotonic()
        if now - self._read_at > RELOAD_INTERVAL_SECONDS:
            self._read_at = now
            try:
                self._credentials = read_credentials(self._path)
            except RefusedError as error:
                import structlog  # Slow to import, and commands never get here.

                structlog.get_logger().warning("credentials_not_reloaded", error=str(error))
        return self._credentials
