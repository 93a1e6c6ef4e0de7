"""`plan` and `generate-inventory`: campaign planning without a running fleet."""

import csv
import dataclasses
import io
import math
import multiprocessing
import signal
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import typer

from tenantshift.cli.commands.operations import describe_missing_spares
from tenantshift.cli.formatting import (
    format_bytes,
    format_count,
    format_duration,
    format_table,
    join_sections,
)
from tenantshift.cli.inventory_files import RegionInventory, read_regions, write_regions
from tenantshift.cli.parameters import (
    MaxDrainingOption,
    SelectorOption,
    SetLabelOption,
    parse_labels,
)
from tenantshift.cli.progress import ProgressBar
from tenantshift.cli.session import CommandSession
from tenantshift.planner.campaign import order_servers
from tenantshift.planner.estimate import CampaignEstimate, estimate_campaign
from tenantshift.planner.fleet import FleetArrays, PlannedMove
from tenantshift.planner.simulation import Timing
from tenantshift.planner.synthetic import generate_region, split_fleet
from tenantshift.protocol.errors import InvalidRequestError, RefusedError

MAX_WORKER_COUNT = 3
_DEFAULT_TIMING = Timing()


def _check_finite(value: float | None) -> float | None:
    if value is not None and not math.isfinite(value):
        raise typer.BadParameter(f"{value} is not a finite number")
    return value


def _build_timing_option(description: str, minimum: float = 1) -> Any:
    return typer.Option(
        min=minimum, help=description, callback=_check_finite, rich_help_panel="Measured rates"
    )


def plan_campaign(
    session: CommandSession,
    servers_path: Annotated[Path, typer.Argument(metavar="SERVERS.csv")],
    tenants_path: Annotated[Path, typer.Argument(metavar="TENANTS.csv")],
    selector: SelectorOption = None,
    server: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="Rebuild these servers, in order.")
    ] = None,
    max_unavailable: Annotated[
        int, typer.Option(min=1, help="Servers of one region that are sealed at once.")
    ] = 1,
    max_draining: MaxDrainingOption = None,
    set_label: SetLabelOption = None,
    moves_file: Annotated[
        Path | None, typer.Option(help="Write every move to a new CSV file.")
    ] = None,
    move_files_per_second: Annotated[
        float, _build_timing_option("Files that one move copies and deletes.")
    ] = _DEFAULT_TIMING.move_files_per_second,
    move_bytes_per_second: Annotated[
        float, _build_timing_option("Bytes that one move copies.")
    ] = _DEFAULT_TIMING.move_bytes_per_second,
    server_files_per_second: Annotated[
        float, _build_timing_option("Files that all moves into one server create together.")
    ] = _DEFAULT_TIMING.server_files_per_second,
    staging_files_per_second: Annotated[
        float | None, _build_timing_option("The same while it stages. Default: no faster.")
    ] = None,
    source_files_per_second: Annotated[
        float | None,
        _build_timing_option("The same for its outbound moves. Default: 2.5 times that."),
    ] = None,
    fleet_files_per_second: Annotated[
        float | None, _build_timing_option("The same for a region whose servers share one disk.")
    ] = None,
    conversion_seconds: Annotated[
        float, _build_timing_option("Duration of one conversion.", minimum=0)
    ] = _DEFAULT_TIMING.conversion_seconds,
    cutover_seconds: Annotated[
        float, _build_timing_option("Time between two staged moves' cutovers.", minimum=0)
    ] = _DEFAULT_TIMING.cutover_seconds,
) -> None:
    """Estimate a rebuild campaign from CSV inventories. No fleet needs to be running.

    Server columns: name,file_budget and optionally region,labels,driver and the other limits.
    Tenant columns: name,server,file_count,size_bytes and optionally request_rate,pinned,selector.
    Without --selector or --server, every server is rebuilt.
    """
    timing = Timing(
        move_files_per_second=move_files_per_second,
        move_bytes_per_second=move_bytes_per_second,
        server_files_per_second=server_files_per_second,
        staging_files_per_second=staging_files_per_second,
        source_files_per_second=source_files_per_second,
        fleet_files_per_second=fleet_files_per_second or math.inf,
        conversion_seconds=conversion_seconds,
        cutover_seconds=cutover_seconds,
    )
    labels = parse_labels(selector)
    regions = read_regions(servers_path, tenants_path)
    campaigns = _select_servers(regions, labels, server or [], max_unavailable)
    estimate = partial(
        _estimate_region,
        max_unavailable,
        max_draining,
        parse_labels(set_label),
        timing,
        moves_file is not None,
    )
    estimates = {}
    with (
        moves_file.open("x", newline="") if moves_file else io.StringIO() as output,
        multiprocessing.get_context("spawn").Pool(
            min(len(campaigns), MAX_WORKER_COUNT), signal.signal, (signal.SIGINT, signal.SIG_IGN)
        ) as pool,
        ProgressBar("regions") as bar,
    ):
        csv.writer(output).writerow(PlannedMove._fields)
        bar.set_progress(0, len(campaigns))
        results = pool.imap(estimate, ((regions[name], campaigns[name]) for name in campaigns))
        for name, (result, move_rows) in zip(campaigns, results, strict=True):
            estimates[name] = result
            output.write(move_rows)
            bar.set_progress(len(estimates), len(campaigns))
    _print_estimates(session, estimates)


def _estimate_region(
    max_unavailable: int,
    max_draining: int | None,
    set_labels: dict[str, str],
    timing: Timing,
    lists_moves: bool,
    campaign: tuple[RegionInventory, list[str]],
) -> tuple[CampaignEstimate, str]:
    """Run in a worker process. Also return the moves as CSV rows, if `lists_moves`."""
    region, rebuilt = campaign
    move_rows = io.StringIO()
    estimate = estimate_campaign(
        region.servers,
        region.inventories,
        region.constraints,
        rebuilt=rebuilt,
        max_unavailable=max_unavailable,
        max_draining=max_draining,
        set_labels=set_labels,
        timing=timing,
        on_move_started=csv.writer(move_rows).writerow if lists_moves else lambda _: None,
    )
    return estimate, move_rows.getvalue()


def _select_servers(
    regions: dict[str, RegionInventory],
    selector: dict[str, str],
    names: list[str],
    max_unavailable: int,
) -> dict[str, list[str]]:
    """Return the servers to rebuild, by region, in the order that a live campaign would use."""
    if selector and names:
        raise InvalidRequestError("give --selector or --server, not both")
    campaigns = {}
    for region_name, region in regions.items():
        fleet = FleetArrays(region.servers)
        matching = fleet.list_names(fleet.match_selector(selector))
        matching = order_servers(fleet, matching, max_unavailable)
        named = [name for name in dict.fromkeys(names) if name in fleet.indexes]
        if selected := named if names else matching:
            campaigns[region_name] = selected
    if unknown := set(names).difference(*campaigns.values()):
        raise InvalidRequestError(f"server {min(unknown)} is not in the server file")
    if not campaigns:
        raise InvalidRequestError("no server's `labels` column matches --selector")
    return campaigns


def _print_estimates(session: CommandSession, estimates: dict[str, CampaignEstimate]) -> None:
    move_count = sum(estimate.move_count for estimate in estimates.values())
    tenant_count = sum(estimate.tenant_count for estimate in estimates.values())
    spare_count = sum(estimate.spare_server_count for estimate in estimates.values())
    missing_count = sum(estimate.missing_spare_count for estimate in estimates.values())
    slowest = max(estimates.values(), key=lambda estimate: estimate.duration_seconds)
    document = {
        "move_count": move_count,
        "tenant_count": tenant_count,
        "duration_seconds": slowest.duration_seconds,
        "spare_server_count": spare_count,
        "missing_spare_count": missing_count,
        "binding_limit": slowest.binding_limit,
        "regions": [{"region": name, **dataclasses.asdict(e)} for name, e in estimates.items()],
    }
    summary = (
        f"{format_count(move_count, 'move')} ({move_count / max(tenant_count, 1):.2f} per tenant) "
        f"in {format_duration(slowest.duration_seconds)}, "
        f"with {format_count(spare_count, 'spare server')}."
    )
    table = format_table((_format_row(*item) for item in estimates.items()), "")
    session.print_result(
        document, join_sections(table, summary, describe_missing_spares(missing_count))
    )
    for name, estimate in estimates.items():
        if estimate.blocked_reason:
            raise RefusedError(f"region {name} cannot finish: {estimate.blocked_reason}")


def _format_row(region: str, estimate: CampaignEstimate) -> dict[str, object]:
    return {
        "REGION": region,
        "SERVERS": estimate.server_count,
        "TENANTS": estimate.tenant_count,
        "MOVES": estimate.move_count,
        "DATA": format_bytes(estimate.size_bytes),
        "DURATION": format_duration(estimate.duration_seconds),
        "SPARES": estimate.spare_server_count,
        "BINDING LIMIT": estimate.binding_limit,
    }


def generate_inventory(
    session: CommandSession,
    output_directory: Annotated[Path, typer.Argument(metavar="DIRECTORY")],
    tenant_count: Annotated[int, typer.Option(min=1, max=20_000_000)] = 4_000_000,
    server_count: Annotated[int, typer.Option(min=2, max=100_000)] = 3_000,
    region_count: Annotated[int, typer.Option(min=1, max=1_000)] = 13,
    seed: Annotated[int, typer.Option(min=0)] = 0,
) -> None:
    """Write servers.csv and tenants.csv for a generated fleet with heavy-tailed tenants."""
    if server_count < 2 * region_count or tenant_count < server_count:
        raise InvalidRequestError("each region needs two servers, and each server one tenant")
    paths = output_directory / "servers.csv", output_directory / "tenants.csv"
    if existing := next(filter(Path.exists, paths), None):
        raise InvalidRequestError(f"{existing} exists; remove it or choose another directory")

    def generate_regions() -> Iterator[tuple[str, RegionInventory]]:
        for index, counts in enumerate(split_fleet(server_count, tenant_count, region_count)):
            region = generate_region(seed * region_count + index, *counts, name_prefix=f"r{index}-")
            yield f"region-{index}", RegionInventory(*region)

    output_directory.mkdir(parents=True, exist_ok=True)
    write_regions(*paths, generate_regions())
    session.print_result(
        {"servers": str(paths[0]), "tenants": str(paths[1])}, f"Wrote {paths[0]} and {paths[1]}."
    )
