"""Waits for an operation or a move, through restarts of the control plane."""

import contextlib
import math
import re
import time
from collections.abc import Callable, Iterator, Sequence
from datetime import UTC, datetime
from typing import TypeVar

from msgspec.structs import replace

from tenantshift.cli.fleet_client import FleetClient
from tenantshift.cli.formatting import format_count, format_elapsed, format_names
from tenantshift.cli.operation_parts import merge_parts
from tenantshift.cli.progress import ProgressBar
from tenantshift.cli.session import CommandSession
from tenantshift.protocol.admin import MoveView, OperationState, OperationView
from tenantshift.protocol.errors import NotFoundError, RefusedError, UnavailableError
from tenantshift.protocol.types import MovePhase

T = TypeVar("T")

POLL_SECONDS = 0.25
_IDLE_STEPS = ("pending", "done")
_DURATION_PATTERN = re.compile(r"\b[\d.]+ s\b")


def wait_for_operation(
    session: CommandSession, parts: list[OperationView], deadline: float
) -> None:
    """Wait, print the result, and raise unless the operation succeeds."""
    with _explain_interruption(session, parts[0].id):
        parts = follow_operation(session.fleet, parts, deadline)
    print_operation(session, parts)
    for part in parts:
        if not part.state.is_final:
            raise _build_timeout_error(part.id, _describe_state(part))
        if part.state != OperationState.SUCCEEDED:
            raise RefusedError(f"{part.id} {_describe_state(part)}")


def follow_operation(
    fleet: FleetClient, parts: list[OperationView], deadline: float
) -> list[OperationView]:
    """Show progress until every part is final or `deadline` passes. Return the last views."""
    notice_keys: dict[str, str] = {}  # by region; without durations, which change every second
    parts = list(parts)
    with ProgressBar("moves") as bar:
        while time.monotonic() < deadline and not all(part.state.is_final for part in parts):
            for index, part in enumerate(parts):
                parts[index], notice = _poll_part(fleet, part, POLL_SECONDS / len(parts))
                notice_key = _DURATION_PATTERN.sub("", notice or "")
                if notice and notice_key != notice_keys.get(part.region):
                    bar.print_line(notice)
                notice_keys[part.region] = notice_key
            bar.set_progress(
                sum(part.succeeded_move_count for part in parts),
                sum(part.total_move_count for part in parts),
                _describe_activity(parts),
            )
    return parts


def _poll_part(
    fleet: FleetClient, part: OperationView, wait_seconds: float
) -> tuple[OperationView, str | None]:
    """Return the part's newest view, and why it makes no progress."""
    if part.state.is_final:
        return part, None
    try:
        path = f"/v1/operations/{part.id}"
        newest = fleet.regions[part.region].get(path, OperationView, wait_seconds=wait_seconds)
        part = newest if newest.id == part.id else replace(newest, id=part.id)  # It is an alias.
    except UnavailableError:
        return part, f"Region {part.region} is unavailable. Still waiting."
    except NotFoundError:
        raise RefusedError(
            f"the catalog no longer has {part.id}: check `tenantshift status`, then start it again"
        ) from None
    if part.state == OperationState.BLOCKED:
        return part, f"{part.id} is {_describe_state(part)}. It continues when that is resolved."
    if part.state == OperationState.PAUSED:
        return part, f"{part.id} is {_describe_state(part)}. Run `tenantshift resume {part.id}`."
    return part, None


def _describe_activity(parts: Sequence[OperationView]) -> str:
    open_parts = [part for part in parts if not part.state.is_final]
    steps = [
        f"{server} {step}"
        for part in open_parts
        for server, step in part.server_steps.items()
        if step not in _IDLE_STEPS and server not in part.staging_phases
    ]
    steps += [
        f"{name} {phase}" for part in open_parts for name, phase in part.staging_phases.items()
    ]
    staged_count = sum(part.staged_move_count for part in open_parts)
    running_count = sum(part.running_move_count for part in open_parts)
    now = datetime.now(UTC)
    finish_time = max((part.estimated_finish_at or now for part in open_parts), default=now)
    details = [
        format_names(steps, max_count=3),
        f"{running_count} running" if running_count else "",
        f"{staged_count:,} staged" if staged_count else "",
        f"{format_elapsed(now, finish_time)} left" if finish_time > now else "",
    ]
    return " | ".join(filter(None, details))


def _describe_state(operation: OperationView) -> str:
    return operation.state + (f": {operation.blocked_reason}" if operation.blocked_reason else "")


def print_operation(session: CommandSession, parts: Sequence[OperationView]) -> None:
    session.print_result(merge_parts(parts), "\n".join(map(_format_outcome, parts)))


def _format_outcome(operation: OperationView) -> str:
    moves = format_count(operation.succeeded_move_count, "move")
    elapsed = format_elapsed(operation.created_at, operation.finished_at)
    return f"{operation.id} {operation.state}: {moves} in {elapsed} (region {operation.region})"


def wait_for_move(session: CommandSession, move: MoveView, deadline: float) -> None:
    """Wait, print the result, and raise unless the move succeeds."""
    final_phases = (MovePhase.SUCCEEDED, MovePhase.ROLLED_BACK)
    with _explain_interruption(session, move.id):
        while move.phase not in final_phases and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
            with contextlib.suppress(UnavailableError):
                move = session.fleet.regions[move.region].get(f"/v1/moves/{move.id}", MoveView)
    session.print_result(move, f"{move.id} {move.phase}")
    if move.phase not in final_phases:
        raise _build_timeout_error(move.id, move.phase)
    if move.phase == MovePhase.ROLLED_BACK:
        raise RefusedError(f"{move.tenant} stays on {move.source}: {move.error or 'rolled back'}")


def retry_until_available(session: CommandSession, function: Callable[[], T], deadline: float) -> T:
    while True:
        try:
            return function()
        except UnavailableError as error:
            if time.monotonic() >= deadline:
                raise
            session.print_note(f"Still waiting: {error}")


def get_deadline(timeout_seconds: float | None) -> float:
    return math.inf if timeout_seconds is None else time.monotonic() + timeout_seconds


def _describe_next_steps(identifier: str) -> str:
    return f"Run `tenantshift wait {identifier}` or `tenantshift cancel {identifier}`."


def _build_timeout_error(identifier: str, state: str) -> RefusedError:
    return RefusedError(
        f"timed out while {identifier} is {state}. It continues. {_describe_next_steps(identifier)}"
    )


@contextlib.contextmanager
def _explain_interruption(session: CommandSession, identifier: str) -> Iterator[None]:
    try:
        yield
    except KeyboardInterrupt:
        session.print_note(f"{identifier} continues. {_describe_next_steps(identifier)}")
        raise
