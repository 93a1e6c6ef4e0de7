"""Reads and validates a fleet file. Each error names the file, the key and the value."""

import difflib
import json
import re
import tomllib
import typing
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from tenantshift.launcher.fleet import FleetConfig, Section, ServerConfig
from tenantshift.launcher.pgbouncer_upgrade import refuse_pgbouncer_keys
from tenantshift.launcher.zones import place_processes
from tenantshift.protocol.admin import describe_validation_error
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.types import FLUSHING_COMMIT_LEVELS, DriverName

CATALOG_MEMBER_COUNTS = {"sqlite": 1, "etcd": 3}


def read_fleet_file(path: Path) -> FleetConfig:
    """Return the fleet, with defaults applied to each server and absolute hook paths."""
    try:
        fleet = _convert_document(tomllib.loads(path.read_text(encoding="utf-8-sig")))
        fleet = place_processes(fleet, CATALOG_MEMBER_COUNTS[fleet.catalog])
        check_topology(fleet)
    except OSError as error:
        raise InvalidRequestError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise InvalidRequestError(f"{path} is not UTF-8 text: save it as UTF-8") from None
    except tomllib.TOMLDecodeError as error:
        raise InvalidRequestError(f"{path} is not valid TOML: {error}") from None
    except InvalidRequestError as error:
        raise InvalidRequestError(f"{path}: {error}") from None
    directory = path.absolute().parent
    if unknown := set(fleet.erasing_hooks).difference(fleet.hooks):
        raise InvalidRequestError(f"erasing_hooks has {sorted(unknown)}, which [hooks] lacks")
    hooks = {
        name: (str(directory / program) if "/" in program else program, *arguments)
        for name, (program, *arguments) in fleet.hooks.items()
    }
    return msgspec.structs.replace(fleet, hooks=hooks)


def build_server(fleet: FleetConfig, keys: dict[str, Any]) -> ServerConfig:
    """Return the server that has `keys`, and the fleet's defaults for all other keys."""
    defaults = msgspec.to_builtins(fleet.server_defaults)
    labels = fleet.server_defaults.labels | keys.get("labels", {})
    return msgspec.convert(defaults | keys | {"labels": labels}, ServerConfig)


def _convert_document(document: dict[str, Any]) -> FleetConfig:
    refuse_pgbouncer_keys(document)
    try:
        fleet = msgspec.convert(document, FleetConfig)
    except msgspec.ValidationError as error:
        _check_table(document, FleetConfig, "")
        raise InvalidRequestError(str(error)) from None
    for key in ("orchestrator_count", "app_server_count"):
        if fleet.hosts and key in document:
            raise InvalidRequestError(
                f"{_format_key(key, document[key])} is not valid with [[hosts]]: set it per host"
            )
    if fleet.hosts and "count" in document.get("gateway", ()):
        raise InvalidRequestError(
            f"gateway.count = {fleet.gateway.count} is not valid with [[hosts]]: "
            "set gateway_count per host"
        )
    servers = tuple(build_server(fleet, keys) for keys in document["servers"])
    return msgspec.structs.replace(fleet, servers=servers)


def _format_key(key: str, value: object) -> str:
    return f"{key} = {json.dumps(value, default=str, ensure_ascii=False)[:200]}"


def _check_table(table: dict[str, Any], section_type: type[Section], prefix: str) -> None:
    """Raise for the first bad key of `table`. msgspec's own errors omit the value."""
    fields = {field.name: field for field in msgspec.structs.fields(section_type)}
    for key, value in table.items():
        if key not in fields:
            matches = difflib.get_close_matches(key.lower(), fields, n=1)
            hint = f"did you mean {matches[0]}?" if matches else f"use {', '.join(fields)}"
            raise InvalidRequestError(f"unknown key {_format_key(prefix + key, value)}: {hint}")
        _check_value(value, fields[key].type, prefix + key)
    for field in fields.values():
        if field.required and field.name not in table:
            raise InvalidRequestError(f"the required key {prefix}{field.name} is missing")


def _is_section(value_type: object) -> bool:
    return isinstance(value_type, type) and issubclass(value_type, Section)


def _check_value(value: object, value_type: Any, key: str) -> None:
    item_type = next(iter(typing.get_args(value_type)), None)
    if _is_section(value_type) and isinstance(value, dict):
        _check_table(value, value_type, f"{key}.")
    elif _is_section(item_type) and isinstance(value, list):
        for index, item in enumerate(value):
            _check_value(item, item_type, f"{key}[{index}]")
    try:
        msgspec.convert(value, value_type)
    except msgspec.ValidationError as error:
        choices = _list_choices(value_type)
        reason = f"use {' or '.join(choices)}" if choices else describe_validation_error(error)
        raise InvalidRequestError(f"invalid {_format_key(key, value)}: {reason}") from None


def _list_choices(value_type: Any) -> list[str]:
    (schema,), definitions = msgspec.json.schema_components([value_type])
    return [
        f'"{item}"' for node in (schema, *definitions.values()) for item in node.get("enum", ())
    ]


def check_unique_names(description: str, names: Iterable[str]) -> None:
    for name, count in Counter(names).items():
        if count > 1:
            raise InvalidRequestError(f'{count} {description} have name = "{name}": rename one')


def check_topology(fleet: FleetConfig) -> None:
    """Check the rules that involve several tables."""
    check_unique_names("servers", (server.name for server in fleet.servers))
    check_unique_names("hosts", (host.name for host in fleet.hosts))
    host_names = {host.name for host in fleet.hosts}
    for server in fleet.servers:
        _check_server_hosts(server, host_names)
        _check_connection_string(server)
    check_durability(fleet)
    if fleet.etcd.clusters:
        _check_etcd_clusters(fleet)
    if fleet.hosts:
        for region in fleet.list_regions():
            _check_region_hosts(fleet, region)


def check_durability(fleet: FleetConfig) -> None:
    """Refuse the settings by which a promotion on a server that `up` starts could lose commits."""
    launched = (
        s for s in fleet.servers if s.driver is DriverName.POSTGRES and not s.connection_string
    )
    if replicated := next((server for server in launched if server.replica_count > 1), None):
        for name, value in fleet.postgres.parameters.items():
            if name.lower() == "synchronous_standby_names" or (
                name.lower() == "synchronous_commit"
                and str(value).lower() not in FLUSHING_COMMIT_LEVELS
            ):
                raise InvalidRequestError(
                    f"with {_format_key(f'postgres.parameters.{name}', value)}, a promotion on "
                    f"server {replicated.name} could lose acknowledged commits: remove that key "
                    "from the fleet file, and run `tenantshift up FLEET.toml`"
                )


def _check_etcd_clusters(fleet: FleetConfig) -> None:
    subject = _format_key("etcd.clusters", fleet.etcd.clusters)
    addresses = [address for members in fleet.etcd.clusters.values() for address in members]
    if fleet.catalog != "etcd" or fleet.etcd.tls_directory is None:
        raise InvalidRequestError(f'{subject} needs catalog = "etcd" and etcd.tls_directory')
    if unknown := fleet.etcd.clusters.keys() - set(fleet.list_regions()):
        raise InvalidRequestError(f"{subject} names the unknown region {min(unknown)}")
    if not all(re.fullmatch(r"[\w.-]+:\d{1,5}", address) for address in addresses):
        raise InvalidRequestError(f"invalid {subject}: write each address as HOST:PORT")
    if len(set(addresses)) < len(addresses):
        raise InvalidRequestError(f"{subject} repeats an address: each region needs its own etcd")


def _check_server_hosts(server: ServerConfig, host_names: set[str]) -> None:
    subject = f"server {server.name} has {_format_key('hosts', server.hosts)}"
    for name in server.hosts:
        if name not in host_names:
            raise InvalidRequestError(f'{subject}, but no [[hosts]] table has name = "{name}"')
    if host_names and not len(server.hosts) == len(set(server.hosts)) == server.replica_count:
        raise InvalidRequestError(
            f"{subject}, but replica_count = {server.replica_count} needs that many different hosts"
        )


def _check_connection_string(server: ServerConfig) -> None:
    """The errors omit the value, which may hold a password."""
    subject = f"the connection_string of server {server.name}"
    if server.connection_string is None:
        return
    if server.driver is not DriverName.POSTGRES:
        raise InvalidRequestError(f'{subject} needs driver = "postgres"')
    from tenantshift.runtime.libpq import split_password  # Importing psycopg takes 0.1 s.

    if split_password(server.connection_string)[1] is not None:
        raise InvalidRequestError(
            f"{subject} has a password, which would be visible in the agents' arguments: "
            "use ~/.pgpass, or `tenantshift server add --connection-string`"
        )


def _check_region_hosts(fleet: FleetConfig, region: str) -> None:
    hosts = [host for host in fleet.hosts if host.region == region]
    catalog_count = sum(host.catalog for host in hosts)
    is_existing = region in fleet.etcd.clusters
    expected_count = 0 if is_existing else CATALOG_MEMBER_COUNTS[fleet.catalog]
    setting = "etcd.clusters" if is_existing else f'catalog = "{fleet.catalog}"'
    if catalog_count != expected_count:
        raise InvalidRequestError(
            f"region {region} has {catalog_count} hosts with catalog = true, "
            f"but {setting} needs {expected_count}"
        )
    if not any(host.orchestrator_count for host in hosts):
        raise InvalidRequestError(f"region {region} needs a host with orchestrator_count = 1")
