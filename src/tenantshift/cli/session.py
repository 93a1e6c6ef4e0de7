"""One run of a command: the fleet that it addresses, and its output."""

import contextlib
import functools
import os
import re
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import typer

from tenantshift.cli.common_options import CommonOptions
from tenantshift.cli.fleet_client import FleetClient, discover_regions
from tenantshift.cli.formatting import format_names
from tenantshift.handoff.disk_space import measure_disk_space
from tenantshift.launcher.state import StateDirectory, resolve_state_directory
from tenantshift.postgres.instance.discarded_data import describe_discarded_data
from tenantshift.protocol.admin import ErrorView
from tenantshift.protocol.errors import (
    InvalidRequestError,
    NotFoundError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.runtime.admin_client import AdminClient, start_thread
from tenantshift.runtime.admin_transport import HttpTransport

WATCH_INTERVAL_SECONDS = 1.0
SUPERVISOR_TIMEOUT_SECONDS = 0.5
EXIT_FAILURE = 1
EXIT_BAD_INPUT = 2
_CLEAR_SCREEN = "\x1b[H\x1b[2J"


def _is_interactive() -> bool:
    return sys.stdin.isatty() and sys.stderr.isatty()


class CommandSession:
    def __init__(self, options: CommonOptions) -> None:
        self.options = options
        self.state = StateDirectory(resolve_state_directory(options.state_dir, os.environ))
        environment_url = None if options.state_dir else os.getenv("TENANTSHIFT_API_URL")
        self.api_url = options.api_url or environment_url
        """None if the command addresses the cluster in `state`."""
        self._has_printed_result = False

    @functools.cached_property
    def fleet(self) -> FleetClient:
        token = self.options.token or os.getenv("TENANTSHIFT_TOKEN")
        ca_file = self.options.ca_file or os.getenv("TENANTSHIFT_CA_FILE")
        if self.api_url:
            if not token:
                raise InvalidRequestError("--api-url needs a token: set TENANTSHIFT_TOKEN")
            transport = HttpTransport(token, ca_file)
            region_urls = discover_regions(_split_urls(self.api_url), transport)
        else:
            cluster = self.state.read_cluster_file()
            transport = HttpTransport(token or cluster.admin_token, ca_file or cluster.ca_file)
            region_urls = cluster.get_region_urls()
        fleet = FleetClient(region_urls, transport, self.print_warning)
        if region := self.options.region:
            if region not in region_urls:
                raise NotFoundError(f"unknown region {region!r}: use {', '.join(region_urls)}")
            fleet.select_region(region)
        return fleet

    def get_selected_region(self) -> AdminClient:
        """Return the region of --region or --api-url, or the only one. A tenant stays in it."""
        if len(self.fleet.regions) > 1 and not self.api_url:
            regions = ", ".join(sorted(self.fleet.regions))
            raise InvalidRequestError(f"the fleet has several regions: pass --region ({regions})")
        return self.fleet.get_default_region()

    def print_result(self, document: object, text: str | Callable[[], str]) -> None:
        """Print `document` with --json, and otherwise `text`."""
        self._has_printed_result = True
        if self.options.json:
            typer.echo(msgspec.json.format(msgspec.json.encode(document)))
        else:
            typer.echo(text() if callable(text) else text)

    def get_region_cell(self, region: str) -> str | None:
        """Return the value of a table's REGION column, which a single region does not need."""
        return region if len(self.fleet.regions) > 1 else None

    def print_note(self, message: str) -> None:
        typer.echo(message, err=True)

    def print_warning(self, message: str) -> None:
        self.print_note(f"{typer.style('warning:', fg='yellow', bold=True)} {message}")

    def describe_stopped_processes(self) -> str | None:
        """Name the processes of a local cluster that are not running."""
        if self.api_url or not self.state.cluster_file.exists():
            return None
        if not (records := self.state.read_cluster_file().processes):
            return None
        from tenantshift.launcher.processes import find_processes  # psutil is slow to import.

        running = find_processes(self.state)
        names = [
            record.name
            for record in records
            if record.name not in running and self.options.region in (None, record.region)
        ]
        return f"not running: {format_names(names)}; run `tenantshift up` again" if names else None

    def list_full_catalog_disks(self) -> list[str]:
        """Describe the local catalog processes without disk space. They send no heartbeats."""
        if self.api_url or not self.state.cluster_file.exists():
            return []
        disks = (
            measure_disk_space(record.name, Path(record.data_dir))
            for record in self.state.read_cluster_file().processes
            if record.role == "catalog" and record.data_dir
        )
        problems = (problem for disk in disks if disk for problem in disk.list_problems())
        return [f"{problem.message}. Next: add disk space" for problem in problems]

    def list_instance_problems(self) -> list[str]:
        """Ask the local PostgreSQL supervisors. An agent sees only that their instance is down."""
        if self.api_url or not self.state.cluster_file.exists():
            return []
        send_request = next(iter(self.fleet.regions.values())).transport.send_request
        probes = {
            record.name: start_thread(
                send_request, "GET", record.url, "/healthz", None, SUPERVISOR_TIMEOUT_SECONDS
            )
            for record in self.state.read_cluster_file().processes
            if record.name.startswith(f"{record.server}-postgres-")
            if self.options.region in (None, record.region)
        }
        problems = []
        for name, probe in probes.items():
            try:
                probe.result()
            except TenantshiftError as error:
                if "the tablespace" in str(error):
                    problems.append(f"{name} does not start: {error}")
                elif "the disk of" in str(error):
                    problems.append(f"{name} is stalled: {error}. Next: repair that disk")
                elif ". Next: " in str(error):
                    problems.append(f"{name} is not ready: {error}")
        return problems

    def list_discarded_commits(self) -> list[str]:
        """Describe the local data directories that were kept after a forced promotion."""
        if self.api_url or not self.state.cluster_file.exists():
            return []
        return [
            description
            for record in self.state.read_cluster_file().processes
            if record.data_dir and self.options.region in (None, record.region)
            for description in describe_discarded_data(record.name, Path(record.data_dir))
        ]

    def confirm_action(self, question: str, *, assume_yes: bool) -> None:
        """On a terminal, abort unless the user agrees. A script is never asked."""
        if not assume_yes and _is_interactive():
            typer.confirm(question, abort=True, err=True)

    def confirm_current_state(self, question: str, *, assume_yes: bool) -> None:
        """Like `confirm_action`, but the answer lapses if another request changes its subject."""
        self.confirm_action(question, assume_yes=assume_yes)
        if not assume_yes and _is_interactive():
            for client in self.fleet.regions.values():
                client.keeps_revision = True

    def confirm_data_loss(self, question: str, *, assume_yes: bool) -> None:
        """Like `confirm_current_state`, but a script must pass --yes."""
        if not (assume_yes or _is_interactive()):
            raise InvalidRequestError(f"this can lose data, so pass --yes to confirm: {question}")
        self.confirm_current_state(question, assume_yes=assume_yes)

    def run_view(self, print_view: Callable[[], None], *, watch: bool) -> None:
        """Call `print_view` once, or with `watch` repeatedly until interrupted."""
        if not watch:
            return print_view()
        if self.options.json:
            raise InvalidRequestError("--json prints one document, so it excludes --watch")
        while True:
            if sys.stdout.isatty():
                sys.stdout.write(_CLEAR_SCREEN)  # Stays buffered until the view is printed.
            try:
                print_view()
            except UnavailableError as error:
                self.print_warning(str(error))
            time.sleep(WATCH_INTERVAL_SECONDS)

    @contextlib.contextmanager
    def report_errors(self) -> Iterator[None]:
        """Turn every exception into a message and an exit code."""
        try:
            yield
        except (typer.Exit, typer.Abort, typer.BadParameter, BrokenPipeError):
            raise
        except Exception as cause:
            if os.getenv("TENANTSHIFT_DEBUG"):
                raise
            error = _convert_error(cause)
            self.print_note(f"{typer.style('error:', fg='red', bold=True)} {error}")
            if isinstance(error, UnavailableError) and (hint := self.describe_stopped_processes()):
                self.print_note(hint)
            if self.options.json and not self._has_printed_result:
                view = ErrorView(code=error.code, message=str(error), retryable=error.retryable)
                self.print_result(view, "")
            is_bad_input = isinstance(error, InvalidRequestError | NotFoundError)
            raise typer.Exit(EXIT_BAD_INPUT if is_bad_input else EXIT_FAILURE) from None


def _convert_error(error: Exception) -> TenantshiftError:
    if isinstance(error, TenantshiftError):
        return error
    if isinstance(error, OSError):
        return TenantshiftError(str(error))
    return TenantshiftError(f"internal error {error!r}: set TENANTSHIFT_DEBUG=1 for the details")


def _split_urls(text: str) -> list[str]:
    urls = [url.strip().rstrip("/") for url in text.split(",")]
    for url in urls:
        if not re.fullmatch(r"https?://([\w.-]+|\[[\da-fA-F:]+\])(:\d{1,5})?(/[!-~]*)?", url):
            raise InvalidRequestError(f"invalid API URL {url!r}: expected http(s)://HOST:PORT")
    return urls
