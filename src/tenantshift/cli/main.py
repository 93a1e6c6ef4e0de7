"""Builds the typer application from the command table, and maps errors to exit codes."""

import gc
import inspect
import json
import os
import pkgutil
import sys
from collections.abc import Callable, Collection
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from tenantshift.cli.command_table import COMMAND_SECTIONS, COMMANDS, GROUP_SUMMARIES, CommandEntry
from tenantshift.cli.common_options import COMMON_PARAMETERS, CommonOptions

COMPLETION_VARIABLE = "_TENANTSHIFT_COMPLETE"
GARBAGE_COLLECTION_THRESHOLD = 200_000  # above the objects that a command's imports create
_CONTEXT_SETTINGS = {"help_option_names": ["-h", "--help"], "max_content_width": 100}


def main() -> None:
    gc.set_threshold(GARBAGE_COLLECTION_THRESHOLD)
    try:
        _run_application()
    except SystemExit as exit_request:
        # typer has printed the usage error. The session prints the document for other errors.
        if (
            isinstance(error := exit_request.__context__, typer.TyperException)
            and "--json" in sys.argv
        ):
            document = {
                "code": "invalid_request",
                "message": error.format_message(),
                "retryable": False,
            }
            typer.echo(json.dumps(document, indent=2))
        raise
    finally:
        gc.freeze()  # Skips the full collections of the interpreter's exit.


def _run_application() -> None:
    for command in COMMANDS:
        words = command.path.split()
        if sys.argv[1 : len(words) + 1] == words:
            # With no option before the command, its groups need not be built or parsed.
            application = typer.Typer(add_completion=False, rich_markup_mode=None)
            application.command(context_settings=_CONTEXT_SETTINGS)(_load_command(command, {}))
            application(sys.argv[len(words) + 1 :], prog_name=f"tenantshift {command.path}")
            return
    is_completing = COMPLETION_VARIABLE in os.environ
    selected = [c for c in COMMANDS if is_completing or set(c.path.split()) <= set(sys.argv)]
    build_application(selected)(prog_name="tenantshift")


def build_application(selected_commands: Collection[CommandEntry]) -> typer.Typer:
    """Only `selected_commands` are imported. The others appear in listings, but cannot run."""
    option_values: dict[str, Any] = {}
    root = typer.Typer(
        cls=_SectionedGroup,
        help="Moves per-tenant databases between servers with a write pause of milliseconds.",
        callback=_add_common_options(_configure_root, option_values),
        no_args_is_help=True,
        rich_markup_mode=None,  # Importing rich would double the time of --help.
        context_settings=_CONTEXT_SETTINGS,
    )
    groups = {"": root}
    for name, summary in GROUP_SUMMARIES.items():
        callback = _add_common_options(lambda: None, option_values)
        groups[name] = typer.Typer(help=summary, callback=callback, no_args_is_help=True)
        root.add_typer(groups[name], name=name)
    for command in COMMANDS:
        group_name, _, name = command.path.rpartition(" ")
        is_selected = command in selected_commands
        function = _load_command(command, option_values) if is_selected else lambda: None
        groups[group_name].command(name, short_help=command.summary)(function)
    return root


class _SectionedGroup(TyperGroup):
    def format_commands(self, ctx: Any, formatter: Any) -> None:
        width = max(len(command.path) for command in COMMANDS)
        for title, commands in COMMAND_SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl([(entry.path.ljust(width), entry.summary) for entry in commands])


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"tenantshift {version('tenantshift')}")
        raise typer.Exit


def _configure_root(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    pass


def _load_command(command: CommandEntry, option_values: dict[str, Any]) -> Callable[..., None]:
    from tenantshift.cli.session import CommandSession  # Not needed for a listing of the commands.

    function = pkgutil.resolve_name(f"tenantshift.cli.commands.{command.function}")

    def run_command(**arguments: Any) -> None:
        session = CommandSession(CommonOptions(**option_values))
        with session.report_errors():
            function(session, **arguments)

    _, *parameters = inspect.signature(function).parameters.values()
    _set_parameters(run_command, parameters)
    run_command.__doc__ = function.__doc__ or command.summary
    return _add_common_options(run_command, option_values)


def _add_common_options(
    function: Callable[..., None], option_values: dict[str, Any]
) -> Callable[..., None]:
    """Return `function` with the common options, which it collects in `option_values`."""

    def collect_options(**arguments: Any) -> None:
        for name in COMMON_PARAMETERS:
            if value := arguments.pop(name):
                option_values[name] = value
        function(**arguments)

    parameters = inspect.signature(function).parameters
    _set_parameters(collect_options, [*parameters.values(), *COMMON_PARAMETERS.values()])
    collect_options.__doc__ = function.__doc__
    return collect_options


def _set_parameters(function: Any, parameters: list[inspect.Parameter]) -> None:
    function.__signature__ = inspect.Signature(parameters)
    function.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
