"""`moves`, and the text form of moves and plans."""

from collections.abc import Iterator, Sequence
from typing import Annotated

import typer

from tenantshift.cli import formatting
from tenantshift.cli.parameters import (
    WatchOption,
    parse_identifier,
    parse_server_name,
    parse_tenant_name,
)
from tenantshift.cli.session import CommandSession
from tenantshift.protocol.admin import MAX_PAGE_SIZE, MovePage, MoveView, QueuedMoveView
from tenantshift.runtime.admin_client import AdminClient


def list_moves(
    session: CommandSession,
    include_finished: Annotated[
        bool, typer.Option("--all", help="Include finished moves.")
    ] = False,
    queued: Annotated[
        bool, typer.Option("--queued", help="List moves that have not started, and why.")
    ] = False,
    tenant: Annotated[
        str | None, typer.Option(metavar="NAME", parser=parse_tenant_name, help="Only this tenant.")
    ] = None,
    server: Annotated[
        str | None,
        typer.Option(metavar="NAME", parser=parse_server_name, help="Only this source or target."),
    ] = None,
    operation: Annotated[
        str | None, typer.Option(metavar="ID", parser=parse_identifier, help="Only this operation.")
    ] = None,
    watch: WatchOption = False,
) -> None:
    """List the moves in progress."""

    def iterate_moves(client: AdminClient) -> Iterator[MoveView]:
        filters = {"tenant": tenant, "server": server, "operation_id": operation}
        for page in client.iterate_pages(
            "/v1/moves", MovePage, include_finished=include_finished, limit=MAX_PAGE_SIZE, **filters
        ):
            yield from page.items

    def print_moves() -> None:
        moves = sorted(session.fleet.merge_lists(iterate_moves), key=lambda move: move.started_at)
        rows = (_build_row(move, session.get_region_cell(move.region)) for move in moves)
        empty_text = "No moves." if include_finished else "No moves in progress. Try --all."
        session.print_result(moves, lambda: formatting.format_table(rows, empty_text))

    def print_queued_moves() -> None:
        moves = [
            move
            for move in session.fleet.get_merged_list("/v1/queued-moves", list[QueuedMoveView])
            if tenant in (None, move.tenant)
            and server in (None, move.source, move.target)
            and operation in (None, move.operation_id)
        ]
        session.print_result(moves, lambda: format_queued_moves(moves, "No queued moves."))

    session.run_view(print_queued_moves if queued else print_moves, watch=watch)


def _build_row(move: MoveView, region: str | None) -> dict[str, object]:
    return {
        "ID": move.id,
        "REGION": region,
        "TENANT": move.tenant,
        "SOURCE": move.source,
        "TARGET": move.target,
        "STRATEGY": move.strategy,
        "PHASE": formatting.format_state("paused" if move.paused else move.phase),
        "FILES": move.file_count,
        "TIME": formatting.format_elapsed(move.started_at, move.finished_at),
        "WRITE PAUSE": formatting.format_milliseconds(move.write_pause_ms),
        "ERROR": move.error,
    }


def format_queued_moves(moves: Sequence[QueuedMoveView], empty_text: str) -> str:
    rows = (
        {
            "TENANT": move.tenant,
            "SOURCE": move.source,
            "TARGET": move.target,
            "FILES": move.file_count,
            "SIZE": formatting.format_bytes(move.size_bytes),
            "STRATEGY": move.strategy,
            "WAITING FOR": move.waiting_for,
        }
        for move in moves
    )
    return formatting.format_table(rows, empty_text)


def format_move(move: MoveView) -> str:
    fields = {
        "Move": f"{move.id} (region {move.region})",
        "Tenant": f"{move.tenant}, {formatting.format_count(move.file_count, 'file')}, "
        f"{formatting.format_bytes(move.size_bytes)}",
        "Route": f"{move.source} to {move.target} at epoch {move.epoch}, by {move.strategy}",
        "Phase": formatting.format_state(move.phase) + (" (paused)" if move.paused else ""),
        "Error": move.error,
        "Write pause": formatting.format_milliseconds(move.write_pause_ms),
        "Operation": move.operation_id,
        "Started": formatting.format_time(move.started_at),
    }
    timeline = (
        {
            "AFTER": formatting.format_elapsed(move.started_at, entry.time),
            "EVENT": entry.event,
            "DETAIL": entry.detail,
        }
        for entry in move.timeline
    )
    return formatting.join_sections(
        formatting.format_fields(fields), formatting.format_table(timeline, "")
    )
