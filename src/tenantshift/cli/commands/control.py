"""Commands that explain, pause, resume, cancel or wait for running work."""

from collections import defaultdict
from typing import Annotated

import typer

from tenantshift.cli import formatting, waiting
from tenantshift.cli.commands.moves import format_move, format_queued_moves
from tenantshift.cli.commands.operations import describe_subject, format_remaining_time
from tenantshift.cli.operation_parts import find_operation_parts, merge_parts, require_all_parts
from tenantshift.cli.parameters import IdArgument, TimeoutOption, WatchOption, parse_region_name
from tenantshift.cli.session import CommandSession
from tenantshift.protocol import admin
from tenantshift.protocol.errors import InvalidRequestError, NotFoundError, RefusedError
from tenantshift.protocol.types import MovePhase

MAX_SHOWN_QUEUED_MOVES = 20


def _find_workflow(
    session: CommandSession, identifier: str
) -> list[admin.OperationView] | admin.MoveView:
    if parts := find_operation_parts(session.fleet, identifier):
        return parts
    try:
        return session.fleet.find_resource(f"/v1/moves/{identifier}", admin.MoveView)[1]
    except NotFoundError:
        raise NotFoundError(
            f"no operation or move has the ID {identifier}: "
            "`tenantshift operations` and `tenantshift moves --all` list them"
        ) from None


def show_workflow(
    session: CommandSession, identifier: IdArgument, watch: WatchOption = False
) -> None:
    """Show an operation's progress and what it waits for, or a move's timeline."""

    def print_workflow() -> None:
        workflow = _find_workflow(session, identifier)
        if isinstance(workflow, admin.MoveView):
            session.print_result(workflow, format_move(workflow))
        else:
            text = formatting.join_sections(*map(_format_operation, workflow))
            session.print_result(merge_parts(workflow), text)

    session.run_view(print_workflow, watch=watch)


def _format_operation(operation: admin.OperationView) -> str:
    servers_by_step = defaultdict(list)
    for server, step in operation.server_steps.items():
        servers_by_step[f"Servers {step}"].append(server)
    for server, phase in operation.staging_phases.items():
        servers_by_step[f"Targets {phase.replace('_', ' ')}"].append(server)
    staged = f"{operation.staged_move_count:,} staged, " if operation.staged_move_count else ""
    fields = {
        "Operation": f"{operation.id} (region {operation.region})",
        "Subject": describe_subject(operation.spec),
        "State": formatting.format_state(operation.state),
        "Reason": operation.blocked_reason,
        "Bottleneck": operation.bottleneck,
        "Moves": f"{operation.succeeded_move_count:,} of {operation.total_move_count:,} done, "
        f"{operation.running_move_count:,} running, {staged}"
        f"{operation.rolled_back_move_count:,} rolled back",
        "Started": formatting.format_time(operation.created_at),
        "Elapsed": formatting.format_elapsed(operation.created_at, operation.finished_at),
        "Time left": format_remaining_time(operation),
        **{step: formatting.format_names(names) for step, names in servers_by_step.items()},
    }
    queued_moves = format_queued_moves(operation.queued_moves[:MAX_SHOWN_QUEUED_MOVES], "")
    return formatting.join_sections(formatting.format_fields(fields), queued_moves)


def wait_for_workflow(
    session: CommandSession, identifier: IdArgument, timeout: TimeoutOption = None
) -> None:
    """Wait for an operation or a move. Exits 0 only if it succeeds."""

    def find_whole_workflow() -> list[admin.OperationView] | admin.MoveView:
        workflow = _find_workflow(session, identifier)
        if isinstance(workflow, list):
            require_all_parts(session.fleet, workflow)
        return workflow

    deadline = waiting.get_deadline(timeout)
    workflow = waiting.retry_until_available(session, find_whole_workflow, deadline)
    if isinstance(workflow, admin.MoveView):
        waiting.wait_for_move(session, workflow, deadline)
    else:
        waiting.wait_for_operation(session, workflow, deadline)


def pause_workflow(session: CommandSession, identifier: IdArgument) -> None:
    """Pause an operation or a move. An operation's running moves finish, and no more start."""
    _control_workflow(session, identifier, "pause")


def resume_workflow(session: CommandSession, identifier: IdArgument) -> None:
    """Resume a paused operation or move."""
    _control_workflow(session, identifier, "resume")


def cancel_workflow(session: CommandSession, identifier: IdArgument) -> None:
    """Cancel an operation or a move. A move that is past its cutover still completes."""
    _control_workflow(session, identifier, "cancel")


def _control_workflow(
    session: CommandSession, identifier: str, action: admin.ControlAction
) -> None:
    workflow = _find_workflow(session, identifier)
    clients = session.fleet.regions
    if isinstance(workflow, admin.MoveView):
        path = f"/v1/moves/{identifier}/{action}"
        move = clients[workflow.region].call("POST", path, admin.MoveView)
        session.print_result(move, format_move(move))
        if action == "cancel" and move.phase not in (
            MovePhase.COPYING,
            MovePhase.STAGED,
            MovePhase.ABORTED,
            MovePhase.ROLLED_BACK,
        ):
            raise RefusedError(
                f"{identifier} is past its cutover: to undo it, run "
                f"`tenantshift move {move.tenant} --to {move.source}`"
            )
    else:
        path = f"/v1/operations/{identifier}/{action}"
        parts = [clients[part.region].call("POST", path, admin.OperationView) for part in workflow]
        waiting.print_operation(session, parts)
        require_all_parts(session.fleet, workflow)


def pause_region(
    session: CommandSession,
    reason: Annotated[str, typer.Option(metavar="TEXT", help="Shown by `status`.")] = "",
) -> None:
    """Start no more moves in any region, or only in --region. Running moves finish."""
    _update_regions(session, admin.RegionUpdate(moves_paused=True, reason=reason), "Paused")


def resume_region(
    session: CommandSession,
    forget_absent_servers: Annotated[
        bool,
        typer.Option(
            "--forget-absent-servers",
            help="Resume although a rebuilt catalog lacks servers. Their tenants become unknown.",
        ),
    ] = False,
) -> None:
    """Start moves again in every region, or only in --region."""
    update = admin.RegionUpdate(moves_paused=False, forget_absent_servers=forget_absent_servers)
    _update_regions(session, update, "Resumed")


def forget_region(
    session: CommandSession,
    name: Annotated[str, typer.Argument(metavar="REGION", parser=parse_region_name)],
) -> None:
    """Let the other regions create tenants without asking a region that was removed.

    A creation needs every region's answer that its name is unused.
    """
    regions = session.fleet.call_regions(lambda client: client.delete(f"/v1/regions/{name}"))
    session.print_result({"name": name}, f"Region {', '.join(regions)} no longer asks {name}.")
    session.fleet.require_all_regions()


def set_windows(
    session: CommandSession,
    windows: Annotated[list[str] | None, typer.Argument(metavar="WINDOW")] = None,
    clear: Annotated[bool, typer.Option("--clear", help="Allow moves at any time.")] = False,
) -> None:
    """Show or replace the maintenance windows of every region, or only of --region.

    A window is `[DAYS] HH:MM-HH:MM [ZONE]`, such as 'Mon-Fri 22:00-06:00 Europe/Berlin'. The
    default is every day, in UTC. Outside the windows, only `move` starts a move.
    """
    if clear and windows:
        raise InvalidRequestError(f"--clear excludes the windows {windows}")
    update = admin.WindowsUpdate(windows=tuple(windows or ()))
    views = session.fleet.call_regions(
        lambda client: (
            client.call("PUT", "/v1/region/windows", admin.RegionView, update)
            if windows or clear
            else client.get("/v1/region", admin.RegionView)
        )
    )
    lines = [f"{name}: {'; '.join(view.windows) or 'any time'}" for name, view in views.items()]
    session.print_result({name: view.windows for name, view in views.items()}, "\n".join(lines))
    session.fleet.require_all_regions()


def _update_regions(session: CommandSession, update: admin.RegionUpdate, verb: str) -> None:
    views = session.fleet.call_regions(
        lambda client: client.call("PATCH", "/v1/region", admin.RegionView, update)
    )
    session.print_result(list(views.values()), f"{verb} moves in region {', '.join(views)}.")
    session.fleet.require_all_regions()
