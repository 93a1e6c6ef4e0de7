"""Judges a server by its view, for `status`, `servers` and `up`."""

from collections.abc import Iterator
from functools import partial

from tenantshift.protocol.admin import ServerView
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import ServerState

NEARLY_FULL_FRACTION = 0.9


def find_health_problem(server: ServerView) -> Problem | None:
    """Return None if every member is running and in sync."""
    name = server.name
    reason = f" ({server.state_reason})" if server.state_reason else ""
    is_down = not server.healthy and server.tenant_count > 0
    build_problem = partial(Problem, server=name, is_critical=is_down)
    if server.state == ServerState.QUARANTINED:
        return build_problem(
            kind="server_quarantined",
            message=f"{name} is quarantined{reason}",
            next_step=f"run `tenantshift server show {name}`, and follow docs/runbooks.md",
        )
    kind = "member_unhealthy" if server.healthy else "server_unavailable"
    next_step = "run `tenantshift up` on the members' hosts, and read their logs if that fails"
    if failed := [member.name for member in server.members if not member.healthy]:
        message = f"{name} has members that are not healthy: {', '.join(failed)}{reason}"
    elif not server.healthy:
        message = f"{name} cannot commit writes{reason}"
    elif lagging := [member.name for member in server.members if member.name not in server.in_sync]:
        message = f"{name} has members that are catching up: {', '.join(lagging)}"
        next_step = "wait, and read their logs if this lasts"
    else:
        return None
    return build_problem(kind=kind, message=message, next_step=next_step)


def iterate_server_problems(server: ServerView) -> Iterator[Problem]:
    if problem := find_health_problem(server):
        yield problem
    for name, used, budget in (
        ("file_budget", server.file_count, server.file_budget),
        ("byte_budget", server.size_bytes, server.byte_budget),
    ):
        if budget and used > NEARLY_FULL_FRACTION * budget:
            yield Problem(
                kind=f"{name}_exceeded" if used > budget else f"{name}_nearly_full",
                message=f"{server.name} uses {used:,} of its {name}={budget} ({used / budget:.0%})",
                next_step="add a server and run `tenantshift rebalance`, or raise the budget",
                server=server.name,
                is_critical=used > budget,
            )
