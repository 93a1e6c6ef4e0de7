"""Arguments and options that several commands share."""

import math
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tenantshift.protocol import admin
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.names import validate_name
from tenantshift.protocol.types import CopyId

_SECONDS_BY_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86_400}


def match_duration(text: str) -> float | None:
    """Return the seconds of a text such as 90m or 12h, or None if it is no duration."""
    match = re.fullmatch(r"(\d+(?:\.\d+)?)([smhd])", text)
    return float(match[1]) * _SECONDS_BY_UNIT[match[2]] if match else None


def parse_duration(text: str) -> float:
    seconds = match_duration(text)
    if seconds is None or not 0 < seconds < math.inf:
        raise typer.BadParameter(f"{text!r} is not a positive duration such as 90m, 24h or 2d")
    return seconds


def _parse_name(kind: str, text: str) -> str:
    try:
        return validate_name(kind, text)
    except InvalidRequestError as error:
        raise typer.BadParameter(str(error)) from None


def parse_server_name(text: str) -> str:
    return _parse_name("server", text)


def parse_region_name(text: str) -> str:
    return _parse_name("region", text)


def parse_tenant_name(text: str) -> str:
    return _parse_name("tenant", text)


def parse_copy_name(text: str) -> CopyId:
    tenant, _, epoch = text.rpartition(".")
    if not (tenant and epoch.isdecimal()):
        raise typer.BadParameter(f"{text!r} is not TENANT.EPOCH, as `audit` prints it")
    return CopyId(parse_tenant_name(tenant), int(epoch))


def parse_load_weight(text: str) -> float:
    """JSON would turn NaN into null, which means "unchanged"."""
    try:
        return float(msgspec.convert(float(text), admin.LoadWeight))
    except (ValueError, msgspec.ValidationError) as error:
        raise typer.BadParameter(f"{text!r}: {error}") from None


def parse_identifier(text: str) -> str:
    try:
        return str(msgspec.convert(text, admin.Identifier))
    except msgspec.ValidationError:
        raise typer.BadParameter(f"{text!r} is not an ID from `operations` or `moves`") from None


def parse_labels(values: Iterable[str] | None) -> dict[str, str]:
    """Parse the values of a repeatable `KEY=VALUE,...` option."""
    labels: dict[str, str] = {}
    for pair in (pair for value in values or () for pair in value.split(",")):
        key, _, value = pair.partition("=")
        try:
            labels |= msgspec.convert({key.strip(): value.strip()}, admin.Labels)
        except msgspec.ValidationError:
            raise InvalidRequestError(
                f"invalid label {pair!r}: expected KEY=VALUE, of letters, digits and _./-"
            ) from None
    return labels


FleetArgument = Annotated[Path, typer.Argument(metavar="FLEET.toml")]
ServerArgument = Annotated[str, typer.Argument(metavar="SERVER", parser=parse_server_name)]
ServersArgument = Annotated[list[str], typer.Argument(metavar="SERVER", parser=parse_server_name)]
OptionalServersArgument = Annotated[
    list[str] | None, typer.Argument(metavar="SERVER", parser=parse_server_name)
]
TenantArgument = Annotated[str, typer.Argument(metavar="TENANT", parser=parse_tenant_name)]
IdArgument = Annotated[str, typer.Argument(metavar="ID", parser=parse_identifier)]

SetLabelOption = Annotated[
    list[str] | None, typer.Option(metavar="KEY=VALUE", help="Label each converted server.")
]
SelectorOption = Annotated[
    list[str] | None,
    typer.Option("--selector", "-l", metavar="KEY=VALUE", help="Servers with these labels."),
]
WatchOption = Annotated[bool, typer.Option("--watch", "-w", help="Refresh every second.")]
YesOption = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")]
DetachOption = Annotated[bool, typer.Option("--detach", help="Print the ID and do not wait.")]
DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Print the plan; change nothing.")]
TimeoutOption = Annotated[
    float | None,
    typer.Option(metavar="SECONDS", min=0, help="Exit 1 after this time. The work continues."),
]
MaxDrainingOption = Annotated[
    int | None,
    typer.Option(
        metavar="N",
        min=1,
        help="Servers draining or sealed at once. Default: by the fleet's size and spares.",
    ),
]
