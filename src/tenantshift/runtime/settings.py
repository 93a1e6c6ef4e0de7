"""Process settings. One struct defines a process's flags, their parser and the launcher's argv."""

import argparse
from collections.abc import Sequence
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, inspect


class ProcessSettings(msgspec.Struct, frozen=True, kw_only=True):
    """Each field is a flag. A string is given as it is, and any other type as JSON."""

    name: Annotated[str, Meta(description="name of this process, unique in the fleet")]
    region: str = "default"
    http_address: Annotated[str, Meta(description="HOST:PORT to advertise for HTTP")]
    rpc_address: Annotated[str, Meta(description="HOST:PORT to advertise for internal RPC")]
    listen_host: Annotated[
        str | None, Meta(description="interface to bind, if not the advertised host")
    ] = None
    credentials_file: Annotated[str, Meta(description="JSON file with the fleet's tokens")]
    tls_directory: Annotated[
        str | None, Meta(description="directory with ca.pem, cert.pem and key.pem")
    ] = None
    allow_plaintext: Annotated[
        bool, Meta(description="true: listen beyond loopback without TLS")
    ] = False
    failpoint_directory: Annotated[
        str | None, Meta(description="for tests: files in it make this process crash or pause")
    ] = None
    max_log_bytes: Annotated[
        int | None, Meta(description="size at which standard error's file is rotated to FILE.1")
    ] = None
    host_state_address: Annotated[
        str | None, Meta(description="HOST:PORT at which to serve --deployment-file to other hosts")
    ] = None
    deployment_file: str | None = None


SettingsT = TypeVar("SettingsT", bound=msgspec.Struct)


def _get_flag(field_name: str) -> str:
    return "--" + field_name.replace("_", "-")


def _is_text(field_type: inspect.Type) -> bool:
    if isinstance(field_type, inspect.Metadata):
        return _is_text(field_type.type)
    if isinstance(field_type, inspect.UnionType):
        return any(map(_is_text, field_type.types))
    return isinstance(field_type, inspect.StrType | inspect.EnumType | inspect.LiteralType)


def build_flags(settings: msgspec.Struct) -> list[str]:
    """Return the flags from which `parse_settings` rebuilds `settings`."""
    flags = []
    for field in msgspec.structs.fields(settings):
        value = getattr(settings, field.name)
        if value != field.default:
            text = value if isinstance(value, str) else msgspec.json.encode(value).decode()
            flags.append(f"{_get_flag(field.name)}={text}")
    return flags


def parse_settings(settings_type: type[SettingsT], flags: Sequence[str] | None = None) -> SettingsT:
    """Parse `flags` (default: the command line). Exits with status 2 on bad usage."""
    parser = argparse.ArgumentParser(
        description=settings_type.__doc__, argument_default=argparse.SUPPRESS
    )
    for field in msgspec.structs.fields(settings_type):
        field_type = inspect.type_info(field.type)
        schema: dict[str, Any] = getattr(field_type, "extra_json_schema", None) or {}
        parser.add_argument(
            _get_flag(field.name),
            required=field.required,
            type=str if _is_text(field_type) else msgspec.json.decode,
            help=schema.get("description", "").replace("%", "%%"),
        )
    try:
        return msgspec.convert(vars(parser.parse_args(flags)), settings_type)
    except msgspec.DecodeError as error:
        parser.error(str(error))
