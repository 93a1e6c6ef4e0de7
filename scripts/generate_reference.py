"""Writes the reference pages for the CLI, the fleet file and the admin API from the code."""

import functools
import inspect
import itertools
import json
import re
import typing
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
import typer

from tenantshift.cli.command_table import COMMAND_SECTIONS, COMMANDS
from tenantshift.cli.common_options import COMMON_PARAMETERS
from tenantshift.cli.main import build_application
from tenantshift.launcher.fleet import FleetConfig, Section
from tenantshift.orchestrator.api.app import ROUTES
from tenantshift.orchestrator.api.openapi import build_openapi_document
from tenantshift.protocol.admin import RequestAttempt

DOCS_DIRECTORY = Path(__file__).parent.parent / "docs"
MARKER = "<!-- scripts/generate_reference.py writes the rest of this page. -->"
MIN_SHARED_OPTION_COUNT = 3

Option = tuple[str, str]  # its names and its help


def format_table(headers: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [headers, ["---"] * len(headers), *rows]
    if len(lines) == 2:
        return ""
    return "\n".join(f"| {' | '.join(map(escape_cell, line))} |" for line in lines)


def escape_cell(text: str) -> str:
    return " ".join(text.replace("|", "\\|").split())


def list_options(command: Any, *, is_common: bool) -> list[Option]:
    context = typer.Context(command)
    records = [
        parameter.get_help_record(context)
        for parameter in command.params
        if (parameter.name in COMMON_PARAMETERS) == is_common and parameter.help
    ]
    return [(f"`{name.removesuffix(' <list[str]>')}`", text) for name, text in records]


def format_options(options: Iterable[Option]) -> str:
    return "\n".join(f"- {name}: {' '.join(text.split())}" for name, text in options)


def generate_cli_blocks() -> Iterator[str]:
    """An option that several commands have is explained once, and only named under each."""
    root: Any = typer.main.get_command(build_application(COMMANDS))
    commands = {
        entry.path: functools.reduce(
            lambda group, word: group.commands[word], entry.path.split(), root
        )
        for entries in COMMAND_SECTIONS.values()
        for entry in entries
    }
    options = {path: list_options(command, is_common=False) for path, command in commands.items()}
    counts = Counter(itertools.chain(*options.values()))
    shared = [option for option, count in counts.items() if count >= MIN_SHARED_OPTION_COUNT]
    yield "## Options of every command"
    yield format_options(list_options(root, is_common=True))
    yield "## Options of several commands"
    yield format_options(shared)
    for title, entries in COMMAND_SECTIONS.items():
        yield f"## {title}"
        for entry in entries:
            command, own_options = commands[entry.path], options[entry.path]
            _, *arguments = command.collect_usage_pieces(typer.Context(command))
            flags = [f"[{re.findall('--[a-z-]+', o[0])[0]}]" for o in own_options if o in shared]
            usage = " ".join([entry.path, *arguments, *flags]).replace("{", "").replace("}", "")
            yield f"### `{usage}`"
            yield inspect.cleandoc(command.help)
            yield format_options(option for option in own_options if option not in shared)


def describe_schema(schema: dict[str, Any], definitions: dict[str, Any]) -> str:
    if "$ref" in schema:
        name = schema["$ref"].rpartition("/")[2]
        return describe_schema(definitions[name], {}) if "enum" in definitions[name] else name
    if "anyOf" in schema:
        options = (option for option in schema["anyOf"] if option.get("type") != "null")
        return " or ".join(describe_schema(option, definitions) for option in options)
    if "enum" in schema:
        return " or ".join(f"`{value}`" for value in schema["enum"])
    if "items" in schema:
        return f"list of {describe_schema(schema['items'], definitions)}"
    return str(schema["type"])


def generate_section_blocks(title: str, section_type: type[Section]) -> Iterator[str]:
    rows, subsections = [], []
    for field in msgspec.structs.fields(section_type):
        is_array = typing.get_origin(field.type) is tuple
        item_type = typing.get_args(field.type)[0] if is_array else field.type
        if isinstance(item_type, type) and issubclass(item_type, Section):
            heading = f"`[[{field.name}]]`" if is_array else f"`[{field.name}]`"
            subsections += generate_section_blocks(heading, item_type)
        elif field.name in inspect.get_annotations(section_type):
            (schema,), definitions = msgspec.json.schema_components([field.type])
            value_type = describe_schema(schema, definitions).replace("object", "table")
            meaning = schema["description"]
            rows.append((f"`{field.name}`", value_type, describe_default(field), meaning))
    yield f"## {title}"
    yield inspect.cleandoc(section_type.__doc__ or "")
    yield format_table(["Key", "Type", "Default", "Meaning"], rows)
    yield from subsections


def describe_default(field: msgspec.structs.FieldInfo) -> str:
    if field.default in (None, (), msgspec.NODEFAULT):
        return "required" if field.required else ""
    return f"`{json.dumps(field.default)}`"


def generate_api_blocks() -> Iterator[str]:
    document = build_openapi_document(ROUTES)
    definitions = document["components"]["schemas"]

    def describe_body(body: dict[str, Any] | None) -> str:
        return (
            describe_schema(body["content"]["application/json"]["schema"], definitions)
            if body
            else ""
        )

    def describe_route(method: str, path: str, operation: dict[str, Any]) -> str:
        names = (p["name"] for p in operation["parameters"] if p["in"] == "query")
        query = "&".join(name for name in names if name not in RequestAttempt.__struct_fields__)
        body = describe_body(operation.get("requestBody"))
        reply = describe_body(operation["responses"].get("200"))
        request = " ".join(
            filter(None, [f"`{method.upper()} {path}{query and '?' + query}`", body])
        )
        return f"- {request}{reply and ' → ' + reply}: {operation['summary']}"

    def collect_type_names(schema: object, names: set[str]) -> set[str]:
        for name in set(re.findall(r"schemas/(\w+)", json.dumps(schema))) - names:
            names.add(name)
            collect_type_names(definitions[name], names)
        return names

    routes = [
        (method, path, operation)
        for path, operations in document["paths"].items()
        for method, operation in operations.items()
    ]
    body_names = collect_type_names([route[2].get("requestBody") for route in routes], set())
    yield "## Routes"
    yield "\n".join(describe_route(*route) for route in routes)
    yield "## Request bodies"
    yield "`/openapi.json` also has the fields of each reply."
    yield format_options(
        (f"{name} (`{'`, `'.join(schema['properties'])}`)", schema.get("description", ""))
        for name, schema in sorted(definitions.items())
        if name in body_names and "properties" in schema
    )


def generate_pages() -> dict[Path, str]:
    """Return each page, with its text before `MARKER` unchanged."""
    blocks_by_path = {
        DOCS_DIRECTORY / "cli.md": generate_cli_blocks(),
        DOCS_DIRECTORY / "configuration.md": generate_section_blocks("Top level", FleetConfig),
        DOCS_DIRECTORY / "admin-api.md": generate_api_blocks(),
    }
    return {
        path: path.read_text().partition(MARKER)[0]
        + "\n\n".join([MARKER, *filter(None, blocks)])
        + "\n"
        for path, blocks in blocks_by_path.items()
    }


if __name__ == "__main__":
    for page_path, page in generate_pages().items():
        page_path.write_text(page)
