"""Commands that start and list operations."""

import contextlib
import time
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime
from typing import Annotated

import typer
from msgspec.structs import replace

from tenantshift.cli import formatting
from tenantshift.cli.commands.moves import format_queued_moves
from tenantshift.cli.database_progress import run_with_progress
from tenantshift.cli.operation_parts import RegionalSpecs, merge_parts, submit_operation
from tenantshift.cli.parameters import (
    DetachOption,
    DryRunOption,
    MaxDrainingOption,
    OptionalServersArgument,
    SelectorOption,
    ServersArgument,
    SetLabelOption,
    TenantArgument,
    TimeoutOption,
    WatchOption,
    YesOption,
    parse_labels,
    parse_server_name,
)
from tenantshift.cli.session import CommandSession
from tenantshift.cli.waiting import get_deadline, wait_for_operation
from tenantshift.protocol import admin
from tenantshift.protocol.errors import (
    InvalidRequestError,
    NotFoundError,
    RefusedError,
    TenantshiftError,
)
from tenantshift.protocol.types import Strategy
from tenantshift.runtime.admin_client import AdminClient

AllowDowngradeOption = Annotated[
    bool,
    typer.Option("--allow-downgrade", help="Also move tenants to older PostgreSQL major versions."),
]
EndBlockingSessionsOption = Annotated[
    bool,
    typer.Option(
        "--end-blocking-sessions",
        help="As a last resort, end the sessions of a tenant that cannot cut over.",
    ),
]


def move_tenant(
    session: CommandSession,
    tenant: TenantArgument,
    target: Annotated[
        str, typer.Option("--to", metavar="SERVER", parser=parse_server_name, help="The target.")
    ],
    strategy: Annotated[Strategy, typer.Option(help="How to copy.")] = Strategy.AUTO,
    end_blocking_sessions: EndBlockingSessionsOption = False,
    detach: DetachOption = False,
    dry_run: DryRunOption = False,
    timeout: TimeoutOption = None,
) -> None:
    """Move one tenant. Waits for a free move slot, and fails at once if the tenant cannot fit."""
    client, _ = session.fleet.find_tenant(tenant)
    _, server = session.fleet.find_server(target)
    if server.region != client.region:
        raise RefusedError(
            f"{tenant} is in region {client.region} and {target} is in region {server.region}: "
            "a tenant never leaves its region"
        )
    spec = admin.MoveSpec(
        tenant=tenant, target=target, strategy=strategy, end_blocking_sessions=end_blocking_sessions
    )
    specs = {client: spec}
    _run_operation(session, specs, detach=detach, dry_run=dry_run, timeout_seconds=timeout)


def drain_servers(
    session: CommandSession,
    names: OptionalServersArgument = None,
    selector: SelectorOption = None,
    allow_downgrade: AllowDowngradeOption = False,
    end_blocking_sessions: EndBlockingSessionsOption = False,
    detach: DetachOption = False,
    dry_run: DryRunOption = False,
    timeout: TimeoutOption = None,
) -> None:
    """Cordon and empty servers. A server in the state `drained` is safe to erase."""
    labels = parse_labels(selector)
    groups = _select_servers(session, names, labels)
    if not groups:  # Success would tell a script that the intended servers are empty.
        session.fleet.require_all_regions()
        raise NotFoundError(f"no server has the labels {formatting.format_labels(labels)}")
    specs = {
        client: admin.DrainSpec(
            servers=group,
            allow_downgrade=allow_downgrade,
            end_blocking_sessions=end_blocking_sessions,
        )
        for client, group in groups.items()
    }
    _run_operation(session, specs, detach=detach, dry_run=dry_run, timeout_seconds=timeout)


def fill_servers(
    session: CommandSession,
    names: ServersArgument,
    allow_downgrade: AllowDowngradeOption = False,
    detach: DetachOption = False,
    dry_run: DryRunOption = False,
    timeout: TimeoutOption = None,
) -> None:
    """Uncordon servers, and move their share of the tenants onto them."""
    groups = session.fleet.group_servers(names)
    specs = {
        client: admin.FillSpec(servers=group, allow_downgrade=allow_downgrade)
        for client, group in groups.items()
    }
    _run_operation(session, specs, detach=detach, dry_run=dry_run, timeout_seconds=timeout)


def rebuild_servers(
    session: CommandSession,
    names: OptionalServersArgument = None,
    selector: SelectorOption = None,
    max_unavailable: Annotated[
        int, typer.Option(metavar="N", min=1, help="Servers sealed at once in each region.")
    ] = 1,
    max_draining: MaxDrainingOption = None,
    hook: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Command under [hooks] that converts a drained server."),
    ] = None,
    health_hook: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Command under [hooks] that checks a refilled server."),
    ] = None,
    set_label: SetLabelOption = None,
    pause_after: Annotated[
        int | None, typer.Option(metavar="N", min=1, help="Pause after N servers, as a canary.")
    ] = None,
    window: Annotated[
        list[str] | None,
        typer.Option(
            metavar="'[DAYS] HH:MM-HH:MM [ZONE]'",
            help="Start moves only then. Default: as `region windows` shows.",
        ),
    ] = None,
    allow_downgrade: AllowDowngradeOption = False,
    end_blocking_sessions: EndBlockingSessionsOption = False,
    detach: DetachOption = False,
    dry_run: DryRunOption = False,
    timeout: TimeoutOption = None,
    yes: YesOption = False,
) -> None:
    """Drain, convert, uncordon and refill each server.

    Without --hook, a stand-in server is reinitialized empty. A failed hook pauses the operation.
    """
    labels = parse_labels(selector)
    groups = _select_servers(session, names, labels)
    spec = admin.RebuildSpec(
        selector=labels,
        max_unavailable=max_unavailable,
        max_draining=max_draining,
        hook=hook,
        health_hook=health_hook,
        set_labels=parse_labels(set_label),
        pause_after=pause_after,
        windows=tuple(window or ()),
        allow_downgrade=allow_downgrade,
        end_blocking_sessions=end_blocking_sessions,
    )
    specs = {
        client: spec if labels else replace(spec, servers=group) for client, group in groups.items()
    }
    selected = formatting.format_names([name for group in groups.values() for name in group])
    if not dry_run:
        _print_server_blockers(session, specs)
    question = f"Drain, erase and refill {selected}?"
    session.confirm_action(question, assume_yes=yes or dry_run or not specs)
    _run_operation(session, specs, detach=detach, dry_run=dry_run, timeout_seconds=timeout)


def rebalance_fleet(
    session: CommandSession,
    detach: DetachOption = False,
    dry_run: DryRunOption = False,
    timeout: TimeoutOption = None,
) -> None:
    """Move tenants until load and file use are even in each region."""
    available = session.fleet.call_regions(lambda c: c.get("/v1/region", admin.RegionView))
    specs = {session.fleet.regions[region]: admin.RebalanceSpec() for region in available}
    _run_operation(session, specs, detach=detach, dry_run=dry_run, timeout_seconds=timeout)


def _select_servers(
    session: CommandSession, names: list[str] | None, labels: dict[str, str]
) -> dict[AdminClient, list[str]]:
    if bool(names) == bool(labels):
        raise InvalidRequestError("give either server names or --selector")
    if names:
        return session.fleet.group_servers(names)
    groups: dict[AdminClient, list[str]] = {}
    for server in session.fleet.list_servers():
        if labels.items() <= server.labels.items():
            groups.setdefault(session.fleet.regions[server.region], []).append(server.name)
    return groups


def _print_server_blockers(session: CommandSession, specs: RegionalSpecs) -> None:
    """Print only warnings. The submission reports a refusal, or attaches to an open rebuild."""
    for client, spec in specs.items():
        with contextlib.suppress(TenantshiftError):
            path, deadline = "/v1/server-blockers", time.monotonic()
            for reason in client.call("POST", path, list[str], spec, deadline=deadline):
                session.print_note(f"Warning: this will block the rebuild: {reason}")


def _run_operation(
    session: CommandSession,
    specs: RegionalSpecs,
    *,
    detach: bool,
    dry_run: bool,
    timeout_seconds: float | None,
) -> None:
    if dry_run:
        _print_plan(session, specs)
    elif not specs:
        session.print_result({"id": None}, "No server matches the selector: nothing to do.")
    else:
        parts = submit_operation(specs)
        if detach:
            session.print_result(merge_parts(parts), parts[0].id)
        else:
            session.print_note(f"Started {parts[0].id}.")
            wait_for_operation(session, parts, get_deadline(timeout_seconds))
    session.fleet.require_all_regions()  # A region that was skipped is a partial failure.


def _print_plan(session: CommandSession, specs: RegionalSpecs) -> None:
    plans = run_with_progress(
        specs,
        "database checks",
        lambda: [c.call("POST", "/v1/preview", admin.PlanView, spec) for c, spec in specs.items()],
    )
    moves = [move for plan in plans for move in plan.moves]
    blocked_reason = "; ".join(plan.blocked_reason for plan in plans if plan.blocked_reason)
    totals = (
        formatting.format_count(len(moves), "move"),
        formatting.format_count(sum(move.file_count for move in moves), "file"),
        formatting.format_bytes(sum(move.size_bytes for move in moves)),
    )
    disconnections = dict(sorted(item for plan in plans for item in plan.disconnections.items()))
    tenant_count = sum(plan.tenant_count for plan in plans)
    missing_spare_count = sum(plan.missing_spare_count for plan in plans)
    is_rebuild = any(isinstance(spec, admin.RebuildSpec) for spec in specs.values())
    moves_per_tenant = round(len(moves) / tenant_count, 2) if is_rebuild and tenant_count else None
    duration_seconds = max((plan.estimated_duration_seconds or 0.0 for plan in plans), default=0.0)
    has_duration = bool(moves and duration_seconds and not blocked_reason)
    rates_text = describe_rates(plan.measured_rates for plan in plans)
    text = formatting.join_sections(
        format_queued_moves(moves, ""),
        "\n".join(
            f"The clients of {tenant} would be disconnected, because {cause}."
            for tenant, cause in disconnections.items()
        ),
        f"Dry run: {', '.join(totals)}. Nothing was changed.",
        f"That is {moves_per_tenant:.2f} moves per tenant." if moves_per_tenant else "",
        f"It would take about {formatting.format_duration(duration_seconds)}. {rates_text}"
        * has_duration,
        describe_missing_spares(missing_spare_count),
        blocked_reason and f"The operation would be blocked: {blocked_reason}",
    )
    servers = [name for plan in plans for name in plan.servers]
    document = {
        "servers": servers,
        "moves": moves,
        "blocked_reason": blocked_reason or None,
        "disconnections": disconnections,
        "moves_per_tenant": moves_per_tenant,
        "missing_spare_count": missing_spare_count,
        "duration_seconds": round(duration_seconds, 1) if duration_seconds else None,
        "measured_rates": {plan.region: plan.measured_rates for plan in plans},
    }
    session.print_result(document, text)


def describe_rates(rates_by_region: Iterable[Mapping[str, float]]) -> str:
    """Name the rates that every region has measured."""
    name_sets = [set(rates) for rates in rates_by_region]
    if names := sorted(set.intersection(*name_sets) if name_sets else ()):
        return f"Measured in this fleet: {', '.join(names)}. The other rates are assumed."
    return "The rates are assumed, until a drain or rebuild has measured them."


def describe_missing_spares(count: int) -> str:
    servers = formatting.format_count(count, "more empty server")
    return f"With {servers}, each tenant would move about once." if count else ""


def list_operations(
    session: CommandSession,
    state: Annotated[
        admin.OperationState | None, typer.Option(help="Only operations in this state.")
    ] = None,
    watch: WatchOption = False,
) -> None:
    """List open and recently finished operations. `show ID` explains one."""

    def print_operations() -> None:
        operations = session.fleet.get_merged_list("/v1/operations", list[admin.OperationView])
        operations = [operation for operation in operations if state in (None, operation.state)]
        operations.sort(key=lambda operation: operation.created_at)
        session.print_result(operations, format_operations(session, operations) or "No operations.")

    session.run_view(print_operations, watch=watch)


def format_operations(session: CommandSession, operations: list[admin.OperationView]) -> str:
    rows = (
        {
            "ID": operation.id,
            "REGION": session.get_region_cell(operation.region),
            "SUBJECT": describe_subject(operation.spec),
            "STATE": formatting.format_state(operation.state),
            "MOVES": f"{operation.succeeded_move_count:,}/{operation.total_move_count:,}",
            "TIME": formatting.format_elapsed(operation.created_at, operation.finished_at),
            "LEFT": format_remaining_time(operation),
            "REASON": operation.blocked_reason,
            "BOTTLENECK": operation.bottleneck,
        }
        for operation in operations
    )
    return formatting.format_table(rows, "")


def format_remaining_time(operation: admin.OperationView) -> str | None:
    finish_time = operation.estimated_finish_at
    return formatting.format_elapsed(datetime.now(UTC), finish_time) if finish_time else None


def describe_subject(spec: admin.OperationSpec) -> str:
    if isinstance(spec, admin.MoveSpec):
        return f"{spec.tenant} to {spec.target}"
    if isinstance(spec, admin.RebalanceSpec):
        return "all servers"
    if isinstance(spec, admin.RebuildSpec) and spec.selector:
        return formatting.format_labels(spec.selector)
    return formatting.format_names(spec.servers, max_count=3)
