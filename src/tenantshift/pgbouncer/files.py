"""The configuration files that a PgBouncer's two sidecars share."""

import asyncio
import contextlib
import fcntl
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

import msgspec

from tenantshift.pgbouncer.primary_check import PRIMARY_CHECK
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.postgres import (
    OWNER_ROLE,
    SUPERUSER_ROLE,
    DatabaseLocation,
    format_password_key,
)
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

DATABASES_FILE_NAME = "databases.ini"
USERS_FILE_NAME = "users.txt"
LOCK_TIMEOUT_SECONDS = 1.0
LOCK_POLL_SECONDS = 0.001

_UNUSABLE_VERIFIER = f"SCRAM-SHA-256$4096:{'A' * 22}==${'A' * 43}=:{'A' * 43}="
"""No password has these zero keys. PgBouncer would give an omitted role an empty password."""

Locations = dict[str, DatabaseLocation]


class Configuration(msgspec.Struct):
    """Stored in the first line of the databases file, as a comment."""

    locations: Locations = {}
    verifiers: dict[str, str] = {}  # empty for a role that may no longer log in
    pausing_epochs: dict[str, int] = {}
    """By tenant. While its route has this epoch, PgBouncer adds no server connection."""
    format_version: int = FORMAT_VERSION

    def remove_ended_pauses(self) -> None:
        self.pausing_epochs = {
            tenant: epoch
            for tenant, epoch in self.pausing_epochs.items()
            if tenant in self.locations and self.locations[tenant].epoch == epoch
        }


def merge_locations(current: Locations, updates: Locations) -> None:
    """A route never returns to an earlier copy, or to a primary that has been superseded."""
    for tenant, new in updates.items():
        old = current.get(tenant, new)
        if (new.epoch, new.generation) >= (old.epoch, old.generation):
            current[tenant] = new


def _quote_text(text: str, quote: str) -> str:
    return quote + text.replace(quote, 2 * quote) + quote


def _format_databases(configuration: Configuration) -> str:
    lines = [f"; {msgspec.json.encode(configuration, order='sorted').decode()}", "[databases]"]
    check = _quote_text(PRIMARY_CHECK, "'")
    for tenant, location in sorted(configuration.locations.items()):  # Sorted entries load faster.
        host, database = (_quote_text(text, "'") for text in (location.host, location.database))
        line = f"{tenant} = host={host} port={location.port} dbname={database}"
        if tenant in configuration.pausing_epochs:
            line += " max_db_connections=1"  # Existing connections stay, and 0 means no limit.
        lines.append(f"{line} connect_query={check}")
    return "\n".join(lines) + "\n"


def _format_users(verifiers: Mapping[str, str], passwords: Mapping[str, str]) -> str:
    """A password never replaces a SCRAM hash: PgBouncer would keep using that hash's keys."""
    hashes = {r: v for r, v in verifiers.items() if v.startswith("SCRAM-") and r != OWNER_ROLE}
    secrets = {**dict.fromkeys(verifiers, _UNUSABLE_VERIFIER), **passwords, **hashes}
    entries = [
        " ".join(_quote_text(text, '"') for text in (role, secret))
        for role, secret in sorted(secrets.items())
        if role != SUPERUSER_ROLE and not role.startswith(format_password_key(""))
    ]
    return "".join(f"{entry}\n" for entry in entries if entry.isprintable())


class ConfigurationFiles:
    def __init__(self, directory: Path) -> None:
        self._databases_file = directory / DATABASES_FILE_NAME
        self._users_file = directory / USERS_FILE_NAME
        self._lock_file = directory / "sidecars.lock"

    def create_files(self, passwords: Mapping[str, str]) -> None:
        if not self._databases_file.exists():
            self.write_configuration(Configuration(), passwords)

    def read_configuration(self) -> Configuration:
        try:
            with self._databases_file.open("rb") as file:
                return decode_stored_json(file.readline()[1:] or b"{}", Configuration, file.name)
        except FileNotFoundError:
            raise UnavailableError(f"{self._databases_file} does not exist yet") from None

    def write_configuration(
        self, configuration: Configuration, passwords: Mapping[str, str]
    ) -> bool:
        """Return whether a file changed."""
        has_changed = False
        for path, contents in (
            (self._users_file, _format_users(configuration.verifiers, passwords)),
            (self._databases_file, _format_databases(configuration)),
        ):
            if not path.exists() or path.read_bytes() != contents.encode():
                write_service_file(path, contents)
                has_changed = True
        return has_changed

    @contextlib.asynccontextmanager
    async def acquire_lock(self) -> AsyncIterator[None]:
        """A paused holder loses the lock. Whatever it writes later is repaired like any drift."""
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + LOCK_TIMEOUT_SECONDS
        while True:
            with self._lock_file.open("w") as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    if get_time() > deadline:
                        self._lock_file.unlink(missing_ok=True)
                else:
                    yield
                    return
            await asyncio.sleep(LOCK_POLL_SECONDS)
