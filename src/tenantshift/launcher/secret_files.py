"""Creates, distributes and rotates a fleet's tokens and certificates.

A fleet with hosts has one *secrets directory*, which holds the authority, the credentials and a
subdirectory for each host. `up` copies a host's subdirectory into its state directory.
"""

import secrets
from enum import StrEnum
from pathlib import Path

import msgspec

from tenantshift.launcher.certificates import CertificateAuthority, has_certificate_for
from tenantshift.launcher.fleet import FleetConfig
from tenantshift.launcher.state import StateDirectory, write_json_file, write_private_file
from tenantshift.protocol.errors import InvalidRequestError, RefusedError
from tenantshift.protocol.postgres import LEASE_ROLE, OWNER_ROLE, SUPERUSER_ROLE
from tenantshift.runtime.credentials import Credentials, read_credentials
from tenantshift.runtime.tls import CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME

CREDENTIALS_FILE_NAME = "credentials.json"
HOSTS_DIRECTORY_NAME = "hosts"
GENERATED_PASSWORD_ROLES = (OWNER_ROLE, SUPERUSER_ROLE, LEASE_ROLE)


class TokenKind(StrEnum):
    ADMIN = "admin"
    READ_ONLY = "read-only"
    DATA = "data"
    CLUSTER = "cluster"


class RotationStep(StrEnum):
    """Every process must have read the result of one step before the next step starts."""

    ADD = "add"  # Servers also accept a new token.
    ACTIVATE = "activate"  # Clients send the new token.
    REVOKE = "revoke"  # Servers accept only the token that clients send.


def generate_token() -> str:
    return secrets.token_hex(24)


def _create_credentials(path: Path) -> None:
    if not path.exists():
        credentials = Credentials(
            cluster_tokens=(generate_token(),),
            admin_tokens=(generate_token(),),
            read_only_tokens=(generate_token(),),
            data_tokens=(generate_token(),),
            passwords={role: generate_token() for role in GENERATED_PASSWORD_ROLES},
        )
        write_json_file(path, credentials)


def create_local_secrets(state: StateDirectory) -> None:
    """Create what is missing for a fleet on loopback, where only etcd and Patroni use TLS."""
    _create_credentials(state.credentials_file)
    if not (state.tls_directory / CERTIFICATE_FILE_NAME).exists():
        CertificateAuthority(state.tls_directory).issue_certificate([], state.tls_directory)


def issue_host_secrets(fleet: FleetConfig, secrets_directory: Path, *, renew: bool) -> list[str]:
    """Write the subdirectory of each host with a new address, or all with `renew`. Return names."""
    _create_credentials(secrets_directory / CREDENTIALS_FILE_NAME)
    credentials = (secrets_directory / CREDENTIALS_FILE_NAME).read_bytes()
    authority = CertificateAuthority(secrets_directory)
    issued_hosts = []
    for host in fleet.hosts:
        host_directory = secrets_directory / HOSTS_DIRECTORY_NAME / host.name
        address = host.address or host.name
        is_complete = (host_directory / CREDENTIALS_FILE_NAME).exists()
        if renew or not (is_complete and has_certificate_for(address, host_directory)):
            authority.issue_certificate([address], host_directory)
            write_private_file(host_directory / CREDENTIALS_FILE_NAME, credentials)
            issued_hosts.append(host.name)
    return issued_hosts


def install_host_secrets(secrets_directory: Path, host: str, state: StateDirectory) -> None:
    host_directory = secrets_directory / HOSTS_DIRECTORY_NAME / host
    if not host_directory.is_dir():
        raise InvalidRequestError(
            f"{host_directory} does not exist: run `tenantshift certificates FLEET.toml` once, and "
            "copy that directory to this host, or give its location with --secrets-dir"
        )
    credentials = read_credentials(host_directory / CREDENTIALS_FILE_NAME)
    if state.credentials_file.exists():  # Keep what `role password` has stored on this host.
        passwords = read_credentials(state.credentials_file).passwords | credentials.passwords
        credentials = msgspec.structs.replace(credentials, passwords=passwords)
    write_json_file(state.credentials_file, credentials)
    for name in (CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME):
        write_private_file(state.tls_directory / name, (host_directory / name).read_bytes())


def store_webhook_url(fleet: FleetConfig, state: StateDirectory) -> None:
    """The URL often contains a secret, so it is not a command-line flag."""
    credentials = read_credentials(state.credentials_file)
    credentials = msgspec.structs.replace(credentials, webhook_url=fleet.webhook.url)
    write_json_file(state.credentials_file, credentials)


def apply_rotation_step(directory: Path, kind: TokenKind, step: RotationStep) -> None:
    """Change the credentials in a state directory or a secrets directory.

    The newest token stays last until `REVOKE`, so repeating `ACTIVATE` changes nothing.
    """
    credentials = read_credentials(directory / CREDENTIALS_FILE_NAME)
    field_name = f"{kind.replace('-', '_')}_tokens"
    tokens: tuple[str, ...] = getattr(credentials, field_name)
    if step == RotationStep.ADD:
        tokens = (*tokens, generate_token())
    elif step == RotationStep.REVOKE:
        if tokens[0] != tokens[-1]:
            raise RefusedError(
                f"the newest {kind} token is not active, so it would be revoked instead of the "
                f"earlier ones: run `tenantshift token rotate {kind} --activate` first"
            )
        tokens = tokens[:1]
    elif tokens[0] != tokens[-1]:
        tokens = (tokens[-1], *tokens)
    _write_credentials(directory, msgspec.structs.replace(credentials, **{field_name: tokens}))


def _write_credentials(directory: Path, credentials: Credentials) -> None:
    """In a secrets directory, also write the copy of each host."""
    path = directory / CREDENTIALS_FILE_NAME
    for copy_path in (path, *directory.glob(f"{HOSTS_DIRECTORY_NAME}/*/{CREDENTIALS_FILE_NAME}")):
        write_json_file(copy_path, credentials)


def store_password(directory: Path, key: str, password: str) -> None:
    """`directory` is a state directory or a secrets directory."""
    credentials = read_credentials(directory / CREDENTIALS_FILE_NAME)
    if key == SUPERUSER_ROLE and credentials.passwords.get(key, password) != password:
        earlier = (*credentials.earlier_superuser_passwords, credentials.passwords[key])
        credentials = msgspec.structs.replace(credentials, earlier_superuser_passwords=earlier)
    credentials.passwords[key] = password
    _write_credentials(directory, credentials)


def get_default_secrets_directory(fleet_path: Path) -> Path:
    return fleet_path.parent / "secrets"
