"""Commands that report on the whole fleet."""

from typing import Annotated

import msgspec
import typer

from tenantshift.cli import formatting
from tenantshift.cli.commands.operations import format_operations
from tenantshift.cli.parameters import WatchOption
from tenantshift.cli.session import CommandSession
from tenantshift.protocol import admin
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.resources import ConnectionUsage
from tenantshift.runtime.admin_client import AdminClient, start_thread

MAX_PRINTED_PROBLEMS = 20
MAX_PRINTED_POOLS = 5


class RegionStatus(msgspec.Struct, kw_only=True):
    name: str
    available: bool
    problems: list[str]
    server_count: int = 0
    healthy_server_count: int = 0
    tenant_count: int = 0
    file_count: int = 0
    file_budget: int = 0
    size_bytes: int = 0
    load: float = 0.0
    open_move_count: int = 0
    staged_move_count: int = 0
    moves_paused_reason: str | None = None
    write_pause: admin.WritePauseView | None = None
    app_servers: list[admin.AppServerView] = []
    connections: dict[str, ConnectionUsage] = {}
    open_operations: list[admin.OperationView] = []


def show_status(session: CommandSession, watch: WatchOption = False) -> None:
    """Summarize each region, its open operations and its problems."""

    def print_status() -> None:
        stopped = start_thread(session.describe_stopped_processes)
        regions = list(session.fleet.call_regions(_read_region_status).values())
        for name, message in session.fleet.failures.items():
            regions.append(RegionStatus(name=name, available=False, problems=[message]))
        problems = [problem for region in regions for problem in region.problems]
        problems[:0] = [*filter(None, [stopped.result()]), *session.list_full_catalog_disks()]
        if problems:
            problems[:0] = session.list_instance_problems()
        problems += session.list_discarded_commits()
        document = {
            "healthy": not problems,
            "problems": problems,
            "server_count": sum(region.server_count for region in regions),
            "tenant_count": sum(region.tenant_count for region in regions),
            "regions": regions,
        }
        session.print_result(document, lambda: _format_status(session, regions, problems))

    session.run_view(print_status, watch=watch)


def _read_region_status(client: AdminClient) -> RegionStatus:
    probe = start_thread(client.list_stopped_urls)
    # Each further concurrent request would cost a TLS handshake.
    servers_reply = start_thread(lambda: client.get("/v1/servers", list[admin.ServerView]))
    operations = client.get("/v1/operations", list[admin.OperationView])
    region, servers = client.get("/v1/region", admin.RegionView), servers_reply.result()
    problems = [
        *(
            f"the orchestrator at {url} does not answer. Next: run `tenantshift up` on its host"
            for url in probe.result()
        ),
        *map(_format_problem, region.problems),
    ]
    return RegionStatus(
        name=client.region,
        available=True,
        problems=problems,
        server_count=len(servers),
        healthy_server_count=sum(server.healthy for server in servers),
        tenant_count=sum(server.tenant_count for server in servers),
        file_count=sum(server.file_count for server in servers),
        file_budget=sum(server.file_budget for server in servers),
        size_bytes=sum(server.size_bytes for server in servers),
        load=sum(server.load for server in servers),
        open_move_count=sum(server.outbound_move_count for server in servers),
        staged_move_count=sum(server.staged_inbound_move_count for server in servers),
        moves_paused_reason=region.moves_paused_reason,
        write_pause=region.write_pause,
        app_servers=region.app_servers,
        connections=region.connections,
        open_operations=[operation for operation in operations if not operation.state.is_final],
    )


def _format_problem(problem: Problem) -> str:
    is_named = problem.server is None or problem.server in problem.message.split()
    prefix = "" if is_named else f"{problem.server}: "
    return f"{prefix}{problem.message}. Next: {problem.next_step}"


def _format_status(
    session: CommandSession, regions: list[RegionStatus], problems: list[str]
) -> str:
    if len(problems) > MAX_PRINTED_PROBLEMS:
        problems = [*problems[:MAX_PRINTED_PROBLEMS], "`status --json` lists the others"]
    operations = [operation for region in regions for operation in region.open_operations]
    return formatting.join_sections(
        formatting.format_table((_build_row(r) for r in regions if r.available), ""),
        _format_connections(regions),
        _format_throttles(regions),
        format_operations(session, operations),
        "\n  - ".join(["Problems:", *problems]) if problems else "No problems.",
    )


def _format_connections(regions: list[RegionStatus]) -> str:
    """Show the servers with the longest queues, and then those with the fullest budgets."""
    usages = [item for region in regions for item in region.connections.items()]
    usages.sort(key=lambda i: (-i[1].longest_wait_seconds, -i[1].backend_count / i[1].budget))
    rows = (
        {
            "SERVER": server,
            "GATEWAY CONNECTIONS": f"{usage.backend_count:,}/{usage.budget:,}",
            "IDLE": usage.idle_backend_count,
            "WAITING CLIENTS": usage.waiting_client_count,
            "LONGEST WAIT": formatting.format_milliseconds(1000 * usage.longest_wait_seconds),
        }
        for server, usage in usages[:MAX_PRINTED_POOLS]
    )
    return formatting.format_table(rows, "")


def _format_throttles(regions: list[RegionStatus]) -> str:
    rows = (
        {"THROTTLED TENANT": tenant, "SERVER": server, "WRITES TAKE": f"{slowdown:g} times as long"}
        for region in regions
        for server, usage in region.connections.items()
        for tenant, slowdown in usage.write_slowdowns.items()
    )
    return formatting.format_table(rows, "")


def _build_row(region: RegionStatus) -> dict[str, object]:
    pause = region.write_pause
    return {
        "REGION": region.name,
        "HEALTHY SERVERS": f"{region.healthy_server_count:,}/{region.server_count:,}",
        "TENANTS": region.tenant_count,
        "FILES": f"{region.file_count:,} ({region.file_count / max(region.file_budget, 1):.0%})",
        "SIZE": formatting.format_bytes(region.size_bytes),
        "LOAD": f"{region.load:,.0f}/s",
        "MOVES": region.open_move_count,
        "STAGED": region.staged_move_count or None,
        "WRITE PAUSE P99": formatting.format_milliseconds(pause.p99_ms if pause else None),
    }


def list_events(
    session: CommandSession,
    limit: Annotated[int, typer.Option(metavar="N", min=1, max=1000, help="The newest N.")] = 50,
    watch: WatchOption = False,
) -> None:
    """List who asked for which change, and the answer. $TENANTSHIFT_ACTOR sets your name."""

    def print_events() -> None:
        events = session.fleet.get_merged_list("/v1/events", list[admin.EventView], limit=limit)
        events = sorted(events, key=lambda event: event.time)[-limit:]
        rows = (
            {
                "TIME": formatting.format_time(event.time),
                "REGION": session.get_region_cell(event.region),
                "ACTOR": event.actor,
                "ACTION": event.action,
                "OUTCOME": formatting.format_state(event.outcome),
                "ARGUMENTS": event.arguments[:100],
            }
            for event in events
        )
        session.print_result(events, formatting.format_table(rows, "No events."))

    session.run_view(print_events, watch=watch)


def run_audit(session: CommandSession) -> None:
    """Compare the catalog with every server's disk. Exits 1 on any mismatch."""
    audits = session.fleet.call_regions(
        lambda c: c.call("GET", "/v1/audit", admin.AuditView)
    ).values()
    mismatches = [mismatch for audit in audits for mismatch in audit.mismatches]
    server_count = sum(audit.server_count for audit in audits)
    tenant_count = sum(audit.tenant_count for audit in audits)
    rows = (
        {"SERVER": item.server, "TENANT": item.tenant, "KIND": item.kind, "DETAIL": item.message}
        for item in mismatches
    )
    summary = (
        f"Checked {formatting.format_count(tenant_count, 'tenant')} on "
        f"{formatting.format_count(server_count, 'server')}: "
        f"{formatting.format_count(len(mismatches), 'mismatch')}."
    )
    session.print_result(
        {"server_count": server_count, "tenant_count": tenant_count, "mismatches": mismatches},
        formatting.join_sections(formatting.format_table(rows, ""), summary),
    )
    session.fleet.require_all_regions()
    if mismatches:
        raise RefusedError("the catalog and the servers' disks differ")


def show_dashboard_url(
    session: CommandSession,
    open_browser: Annotated[bool, typer.Option("--open", help="Open it in a browser.")] = False,
) -> None:
    """Print a URL that opens the dashboard. The URL contains your token."""
    client = session.fleet.get_default_region()
    url = f"{client.find_live_url(client.urls)}/#token={client.transport.token}"
    session.print_result({"url": url}, url)
    if open_browser:
        typer.launch(url)
