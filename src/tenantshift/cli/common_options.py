"""The options that every command takes, before or after its name."""

import inspect
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer


@dataclass(frozen=True, kw_only=True)
class CommonOptions:
    """`Session` applies the environment variables, so that a flag at any level overrides them."""

    state_dir: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            help="Local cluster. Default: $TENANTSHIFT_STATE_DIR, or .tenantshift.",
        ),
    ] = None
    api_url: Annotated[
        str | None,
        typer.Option(
            metavar="URL,...", help="Remote orchestrators. Default: $TENANTSHIFT_API_URL."
        ),
    ] = None
    token: Annotated[
        str | None,
        typer.Option("--token", metavar="TOKEN", help="API token. Default: $TENANTSHIFT_TOKEN."),
    ] = None
    ca_file: Annotated[
        str | None,
        typer.Option(metavar="FILE", help="The fleet's ca.pem. Default: $TENANTSHIFT_CA_FILE."),
    ] = None
    region: Annotated[str | None, typer.Option(metavar="NAME", help="Use only this region.")] = None
    json: Annotated[bool, typer.Option("--json", help="Print one JSON document.")] = False


COMMON_PARAMETERS = inspect.signature(CommonOptions).parameters
