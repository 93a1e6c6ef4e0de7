"""The fleet's tokens, read from a file that can be replaced while processes run."""

import hmac
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import msgspec

from tenantshift.protocol.errors import InvalidRequestError

RELOAD_INTERVAL_SECONDS = 1.0

Token = Annotated[str, msgspec.Meta(min_length=1)]
Tokens = Annotated[tuple[Token, ...], msgspec.Meta(min_length=1)]


class Credentials(msgspec.Struct, frozen=True, kw_only=True):
    """Clients send the first token of a kind. Servers accept all, which allows rotation."""

    format_version: Annotated[int, msgspec.Meta(le=1)] = 1
    cluster_tokens: Tokens
    admin_tokens: Tokens
    read_only_tokens: Tokens
    data_tokens: Tokens
    passwords: dict[str, str] = {}  # by PostgreSQL role
    webhook_url: str | None = None  # often contains a secret


def contains_token(accepted_tokens: Iterable[str], token: str) -> bool:
    """Compare in constant time."""
    encoded = token.encode(errors="replace")
    return any(hmac.compare_digest(accepted.encode(), encoded) for accepted in accepted_tokens)


def read_credentials(path: Path) -> Credentials:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Credentials)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidRequestError(f"cannot read the credentials file {path}: {error}") from None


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
            except InvalidRequestError as error:
                import structlog  # Slow to import, and commands never get here.

                structlog.get_logger().warning("credentials_not_reloaded", error=str(error))
        return self._credentials
