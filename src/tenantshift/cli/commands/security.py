"""Commands for certificates, tokens and passwords."""

import sys
from pathlib import Path
from typing import Annotated, Literal

import typer

from tenantshift.cli.formatting import format_count
from tenantshift.cli.parameters import (
    FleetArgument,
    YesOption,
    parse_server_name,
    parse_tenant_name,
)
from tenantshift.cli.session import CommandSession
from tenantshift.launcher.cluster import Cluster
from tenantshift.launcher.deployment import read_deployment
from tenantshift.launcher.fleet_file import read_fleet_file
from tenantshift.launcher.secret_files import (
    GENERATED_PASSWORD_ROLES,
    HOSTS_DIRECTORY_NAME,
    RotationStep,
    TokenKind,
    apply_rotation_step,
    get_default_secrets_directory,
    issue_host_secrets,
    store_password,
)
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.postgres import format_password_key
from tenantshift.protocol.postgres_admin import RolePasswordSpec, RoleSyncView
from tenantshift.runtime.credentials import derive_tenant_token, wait_for_reload

KindArgument = Annotated[TokenKind, typer.Argument()]
SecretsOption = Annotated[
    Path | None,
    typer.Option(metavar="DIR", help="For a fleet with [[hosts]]: the output of `certificates`."),
]


def issue_secrets(
    session: CommandSession,
    fleet_path: FleetArgument,
    secrets_dir: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Default: secrets/ beside the fleet file.")
    ] = None,
    renew: Annotated[bool, typer.Option("--renew", help="Replace existing certificates.")] = False,
) -> None:
    """Issue a TLS certificate and the fleet's tokens for each host of a fleet file.

    Run it again after adding hosts: the authority and the tokens are kept.
    """
    fleet = read_fleet_file(fleet_path)
    if not fleet.hosts:
        raise InvalidRequestError(f"{fleet_path} has no [[hosts]], so `up` creates its secrets")
    directory = secrets_dir or get_default_secrets_directory(fleet_path)
    hosts = issue_host_secrets(fleet, directory, renew=renew)
    session.print_result(
        {"secrets_dir": str(directory), "issued_hosts": hosts},
        f"Issued {format_count(len(hosts), 'certificate')}. {_describe_distribution(directory)}",
    )


def _describe_distribution(directory: Path) -> str:
    return (
        f"Copy {directory / HOSTS_DIRECTORY_NAME}/NAME to each host, "
        "and run `tenantshift up FLEET.toml --host NAME` there."
    )


def show_token(
    session: CommandSession,
    kind: Annotated[Literal["admin", "read-only", "data"], typer.Argument()] = "admin",
    tenant: Annotated[
        str | None,
        typer.Option(
            metavar="NAME",
            parser=parse_tenant_name,
            help="With `data`: a token that opens only this tenant's rows over HTTP.",
        ),
    ] = None,
) -> None:
    """Print a token of the cluster in the state directory."""
    if tenant and kind != "data":
        raise InvalidRequestError(f"--tenant needs the kind `data`, not {kind!r}")
    cluster = session.state.read_cluster_file()
    token = getattr(cluster, f"{kind.replace('-', '_')}_token")
    if tenant:
        token = derive_tenant_token(token, tenant)
    session.print_result({"token": token}, token)


def rotate_token(
    session: CommandSession,
    kind: KindArgument,
    secrets_dir: SecretsOption = None,
    activate: Annotated[
        bool, typer.Option("--activate", help="With --secrets-dir: the second step.")
    ] = False,
) -> None:
    """Switch to a new token. Earlier tokens stay valid until `token revoke`.

    With --secrets-dir there are two steps, each distributed to every host: the first makes the
    new token valid, and --activate makes processes send it.
    """
    if secrets_dir:
        steps = [RotationStep.ACTIVATE if activate else RotationStep.ADD]
    else:
        steps = [RotationStep.ADD, RotationStep.ACTIVATE]
    next_step = f"Give your clients the new token, then run `tenantshift token revoke {kind}`."
    _apply_steps(session, kind, steps, secrets_dir, next_step)


def revoke_tokens(
    session: CommandSession,
    kind: KindArgument,
    secrets_dir: SecretsOption = None,
    yes: YesOption = False,
) -> None:
    """Stop accepting every token of a kind except the current one."""
    session.confirm_action(f"Refuse clients that use an earlier {kind} token?", assume_yes=yes)
    _apply_steps(session, kind, [RotationStep.REVOKE], secrets_dir, "Earlier ones are refused.")


def _apply_steps(
    session: CommandSession,
    kind: TokenKind,
    steps: list[RotationStep],
    secrets_directory: Path | None,
    local_message: str,
) -> None:
    for step in steps:
        if secrets_directory:
            apply_rotation_step(secrets_directory, kind, step)
        else:
            _apply_local_step(session, kind, step)
    message = _describe_distribution(secrets_directory) if secrets_directory else local_message
    session.print_result({"kind": kind, "steps": steps}, f"Changed the {kind} tokens. {message}")


def _apply_local_step(session: CommandSession, kind: TokenKind, step: RotationStep) -> None:
    if read_deployment(session.state).fleet.hosts:
        raise InvalidRequestError("this fleet has [[hosts]]: change its tokens with --secrets-dir")
    with session.state.acquire_lock():
        apply_rotation_step(session.state.path, kind, step)
        Cluster(session.state, read_deployment(session.state)).save_files()
        wait_for_reload()


def set_role_password(
    session: CommandSession,
    role: Annotated[str, typer.Argument(metavar="ROLE")],
    secrets_dir: SecretsOption = None,
    server: Annotated[
        str | None,
        typer.Option(
            "--server",
            metavar="SERVER",
            parser=parse_server_name,
            help="Store only its verifier, on this server without a superuser.",
        ),
    ] = None,
) -> None:
    """Give this host's processes an existing role's password.

    The password is read from the terminal or standard input. The role itself is not changed.
    The data API needs it for an adopted database's owner, and a gateway for a role without a
    hash. ROLE `server:NAME` is the agents' role on the existing server NAME. For that,
    `postgres`, `tenant_owner` and `tenantshift_sidecar`, run `down` and `up` afterwards.
    """
    if server:
        if secrets_dir:
            raise InvalidRequestError("pass either --server or --secrets-dir")
        client, _ = session.fleet.find_server(server)
        spec = RolePasswordSpec(role=role, password=_read_password(role))
        client.call("POST", f"/v1/servers/{server}/role-password", RoleSyncView, spec)
        session.print_result({"role": role}, f"Stored the verifier of {role} on {server}.")
        return
    is_generated = role in GENERATED_PASSWORD_ROLES
    if secrets_dir:
        store_password(secrets_dir, role, _read_password(role))
        next_step = _describe_distribution(secrets_dir)
    else:
        if read_deployment(session.state).fleet.hosts and is_generated:  # `up` would replace it.
            raise InvalidRequestError(
                f"this fleet has [[hosts]]: store the password of {role} with --secrets-dir"
            )
        password = _read_password(role)
        with session.state.acquire_lock():
            store_password(session.state.path, role, password)
        next_step = "It applies within 2 s."
    if is_generated or role.startswith(format_password_key("")):
        start_step = next_step if secrets_dir else "Then run `tenantshift up`."
        next_step = f"Once the servers have it, run `tenantshift down` on each host. {start_step}"
    session.print_result({"role": role}, f"Stored the password of {role}. {next_step}")


def _read_password(role: str) -> str:
    if sys.stdin.isatty():
        password: str = typer.prompt(f"Password of {role}", hide_input=True, err=True)
    else:
        password = sys.stdin.readline().rstrip("\r\n")
    if not password or not password.isprintable():
        raise InvalidRequestError("expected a password of printable characters on standard input")
    return password
