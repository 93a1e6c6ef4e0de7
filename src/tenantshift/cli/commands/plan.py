"""`plan` and `generate-inventory`: forecasts of campaigns."""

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

from tenantshift.cli.commands.operations import describe_missing_spares, describe_rates
from tenantshift.cli.formatting import (
    format_bytes,
    format_count,
    format_duration,
    format_table,
    join_sections,
)
from tenantshift.cli.inventory_files import RegionInventory, read_regions, write_regions
from tenantshift.cli.live_inventory import fetch_regions
from tenantshift.cli.parameters import (
    MaxDrainingOption,
    SelectorOption,
    SetLabelOption,
    parse_duration,
    parse_labels,
)
from tenantshift.cli.progress import ProgressBar
from tenantshift.cli.session import CommandSession
from tenantshift.planner.campaign import order_servers
from tenantshift.planner.deadline import search_deadline
from tenantshift.planner.estimate import CampaignEstimate, estimate_campaign
from tenantshift.planner.fleet import FleetArrays, PlannedMove
from tenantshift.planner.synthetic import generate_region, split_fleet
from tenantshift.planner.timing import build_timing
from tenantshift.protocol.errors import InvalidRequestError, RefusedError
from tenantshift.protocol.types import DriverName

MAX_WORKER_COUNT = 3


@dataclasses.dataclass(frozen=True)
class _PlanOptions:
    max_unavailable: int
    max_draining: int | None
    deadline_seconds: float | None
    set_labels: dict[str, str]
    rates: dict[str, float]  # by the name of a field of `Timing`
    is_live: bool
    lists_moves: bool


def _check_finite(value: float | None) -> float | None:
    if value is not None and not math.isfinite(value):
        raise typer.BadParameter(f"{value} is not a finite number")
    return value


def _build_timing_option(description: str, minimum: float = 1) -> Any:
    panel = "Rates (default: as the fleet has measured them, or else by its driver)"
    return typer.Option(
        min=minimum, help=description, callback=_check_finite, rich_help_panel=panel
    )


def plan_campaign(
    session: CommandSession,
    servers_path: Annotated[Path | None, typer.Argument(metavar="[SERVERS.csv]")] = None,
    tenants_path: Annotated[Path | None, typer.Argument(metavar="[TENANTS.csv]")] = None,
    selector: SelectorOption = None,
    server: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="Rebuild these servers, in order.")
    ] = None,
    max_unavailable: Annotated[
        int | None,
        typer.Option(min=1, help="Servers of one region that are sealed at once. Default: 1."),
    ] = None,
    max_draining: MaxDrainingOption = None,
    deadline: Annotated[
        float | None,
        typer.Option(
            metavar="DURATION",
            parser=parse_duration,
            help="Find the two limits and the spare servers that finish in this time, such as 24h.",
        ),
    ] = None,
    hook: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Use the fleet's measured duration of this hook."),
    ] = None,
    set_label: SetLabelOption = None,
    moves_file: Annotated[
        Path | None, typer.Option(help="Write every move to a new CSV file.")
    ] = None,
    move_files_per_second: Annotated[
        float | None, _build_timing_option("Files that one move copies and deletes.")
    ] = None,
    move_bytes_per_second: Annotated[
        float | None, _build_timing_option("Bytes that one move copies.")
    ] = None,
    server_files_per_second: Annotated[
        float | None, _build_timing_option("Files that all moves into one server create together.")
    ] = None,
    staging_files_per_second: Annotated[
        float | None, _build_timing_option("The same while it stages.")
    ] = None,
    source_files_per_second: Annotated[
        float | None, _build_timing_option("The same for its outbound moves.")
    ] = None,
    fleet_files_per_second: Annotated[
        float | None, _build_timing_option("The same for a region whose servers share one disk.")
    ] = None,
    server_bytes_per_second: Annotated[
        float | None, _build_timing_option("Bytes that all moves into one server copy together.")
    ] = None,
    conversion_seconds: Annotated[
        float | None, _build_timing_option("Duration of one conversion.", minimum=0)
    ] = None,
    cutover_seconds: Annotated[
        float | None, _build_timing_option("Time between two staged moves' cutovers.", minimum=0)
    ] = None,
) -> None:
    """Forecast a rebuild campaign of the running fleet, or of two CSV inventories.

    Server columns: name,file_budget and optionally region,labels,driver and the other limits.
    Tenant columns: name,server,file_count,size_bytes and optionally request_rate,pinned,selector.
    Without --selector or --server, every server is rebuilt.
    """
    if deadline and (max_unavailable or max_draining):
        raise InvalidRequestError("--deadline chooses --max-unavailable and --max-draining")
    rates = {
        "move_files_per_second": move_files_per_second,
        "move_bytes_per_second": move_bytes_per_second,
        "server_files_per_second": server_files_per_second,
        "staging_files_per_second": staging_files_per_second,
        "source_files_per_second": source_files_per_second,
        "fleet_files_per_second": fleet_files_per_second,
        "server_bytes_per_second": server_bytes_per_second,
        "conversion_seconds": conversion_seconds,
        "cutover_seconds": cutover_seconds,
    }
    options = _PlanOptions(
        max_unavailable or 1,
        max_draining,
        deadline,
        parse_labels(set_label),
        {name: rate for name, rate in rates.items() if rate is not None},
        is_live=servers_path is None,
        lists_moves=moves_file is not None,
    )
    labels = parse_labels(selector)
    if servers_path is None:
        regions = fetch_regions(session.fleet, hook)
    elif tenants_path is None or hook:
        raise InvalidRequestError(
            "give either both CSV files or none; --hook needs a running fleet"
        )
    else:
        regions = read_regions(servers_path, tenants_path)
    campaigns = _select_campaigns(regions, labels, server or [], options.max_unavailable)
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
        results = pool.imap(partial(_estimate_region, options), campaigns.values())
        for name, (result, move_rows) in zip(campaigns, results, strict=True):
            estimates[name] = result
            output.write(move_rows)
            bar.set_progress(len(estimates), len(campaigns))
    measured_rates = {name: region.measured_rates for name, (region, _) in campaigns.items()}
    _print_estimates(session, estimates, measured_rates, options)


def _estimate_region(
    options: _PlanOptions, campaign: tuple[RegionInventory, list[str]]
) -> tuple[CampaignEstimate, str]:
    """Run in a worker process. Also return the moves as CSV rows, if `options.lists_moves`."""
    region, rebuilt = campaign
    timing = build_timing(region.drivers[rebuilt[0]], region.measured_rates | options.rates)
    move_rows: dict[int | None, io.StringIO] = {}  # by `max_draining`

    def estimate(max_unavailable: int, max_draining: int | None) -> CampaignEstimate:
        rows = io.StringIO()
        withdrawn_count = 1 if options.is_live else None
        result = estimate_campaign(
            region.servers,
            region.inventories,
            region.constraints,
            rebuilt=rebuilt,
            max_unavailable=max_unavailable,
            max_draining=max_draining,
            set_labels=options.set_labels,
            timing=timing,
            on_move_started=csv.writer(rows).writerow if options.lists_moves else lambda _: None,
            withdrawn_count=max_draining if options.deadline_seconds else withdrawn_count,
        )
        move_rows[result.max_draining] = rows
        return result

    if options.deadline_seconds:
        fleet = FleetArrays(region.servers)
        result = search_deadline(fleet, rebuilt, timing, options.deadline_seconds, estimate)
    else:
        result = estimate(options.max_unavailable, options.max_draining)
    return result, move_rows[result.max_draining].getvalue()


def _select_campaigns(
    regions: dict[str, RegionInventory],
    selector: dict[str, str],
    names: list[str],
    max_unavailable: int,
) -> dict[str, tuple[RegionInventory, list[str]]]:
    """Return each region with its rebuilt servers, in the order that a live campaign would use."""
    if selector and names:
        raise InvalidRequestError("give --selector or --server, not both")
    campaigns = {}
    for region_name, region in regions.items():
        fleet = FleetArrays(region.servers)
        matching = fleet.list_names(fleet.match_selector(selector))
        matching = order_servers(fleet, matching, max_unavailable)
        named = [name for name in dict.fromkeys(names) if name in fleet.indexes]
        if selected := named if names else matching:
            campaigns[region_name] = region, selected
    if unknown := set(names).difference(*(selected for _, selected in campaigns.values())):
        raise InvalidRequestError(f"server {min(unknown)} is not in the server file or the fleet")
    if not campaigns:
        raise InvalidRequestError("no server's `labels` match --selector")
    return campaigns


def _print_estimates(
    session: CommandSession,
    estimates: dict[str, CampaignEstimate],
    measured_rates: dict[str, dict[str, float]],
    options: _PlanOptions,
) -> None:
    move_count = sum(estimate.move_count for estimate in estimates.values())
    tenant_count = sum(estimate.tenant_count for estimate in estimates.values())
    spare_count = sum(estimate.spare_server_count for estimate in estimates.values())
    missing_count = sum(estimate.missing_spare_count for estimate in estimates.values())
    slowest = max(estimates.values(), key=lambda estimate: estimate.duration_seconds)
    worst = max(estimates.values(), key=lambda estimate: estimate.slowest_server_seconds)
    document = {
        "move_count": move_count,
        "tenant_count": tenant_count,
        "duration_seconds": slowest.duration_seconds,
        "spare_server_count": spare_count,
        "missing_spare_count": missing_count,
        "binding_limit": slowest.binding_limit,
        "regions": [
            {"region": name, **dataclasses.asdict(item), "measured_rates": measured_rates[name]}
            for name, item in estimates.items()
        ],
    }
    lines = [
        f"{format_count(move_count, 'move')} ({move_count / max(tenant_count, 1):.2f} per tenant) "
        f"in {format_duration(slowest.duration_seconds)}, "
        f"with {format_count(spare_count, 'spare server')} added."
    ]
    if worst.slowest_server:
        duration = format_duration(worst.slowest_server_seconds)
        lines.append(f"The slowest server is {worst.slowest_server}, with {duration}.")
    if options.is_live:
        lines.append(describe_rates(measured_rates.values()))
    requirements = [
        f"{name}: rebuild --max-unavailable {item.max_unavailable} --max-draining "
        f"{item.max_draining}. That needs spare capacity for "
        f"{format_count(item.max_draining, 'server')}: add {item.spare_server_count}, and "
        f"{item.spare_capacity:.1%} of the file budgets are free."
        for name, item in estimates.items()
        if options.deadline_seconds
    ]
    table = format_table((_format_row(*item) for item in estimates.items()), "")
    sections = "\n".join(lines), "\n".join(requirements), describe_missing_spares(missing_count)
    session.print_result(document, join_sections(table, *sections))
    for name, estimate in estimates.items():
        if estimate.blocked_reason:
            raise RefusedError(f"region {name} cannot finish: {estimate.blocked_reason}")
        if estimate.duration_seconds > (options.deadline_seconds or math.inf):
            duration = format_duration(estimate.duration_seconds)
            raise RefusedError(f"region {name} misses the deadline: its best plan takes {duration}")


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
    driver: Annotated[DriverName, typer.Option(help="Of every server.")] = DriverName.STANDIN,
    spare_capacity: Annotated[
        float,
        typer.Option(min=0, max=0.9, callback=_check_finite, help="Free part of the file budgets."),
    ] = 0.3,
    largest_tenant_bytes: Annotated[
        int | None,
        typer.Option(min=1, max=10**15, help="Add a Pareto tail of sizes that ends here."),
    ] = None,
) -> None:
    """Write servers.csv and tenants.csv for a generated fleet with heavy-tailed tenants."""
    if server_count < 2 * region_count or tenant_count < server_count:
        raise InvalidRequestError("each region needs two servers, and each server one tenant")
    paths = output_directory / "servers.csv", output_directory / "tenants.csv"
    if existing := next(filter(Path.exists, paths), None):
        raise InvalidRequestError(f"{existing} exists; remove it or choose another directory")

    def generate_regions() -> Iterator[tuple[str, RegionInventory]]:
        for index, counts in enumerate(split_fleet(server_count, tenant_count, region_count)):
            servers, inventories = generate_region(
                seed * region_count + index,
                *counts,
                file_use=1 - spare_capacity,
                name_prefix=f"r{index}-",
                largest_size_bytes=largest_tenant_bytes,
            )
            drivers = dict.fromkeys(inventories, driver)
            yield f"region-{index}", RegionInventory(servers, inventories, drivers=drivers)

    output_directory.mkdir(parents=True, exist_ok=True)
    write_regions(*paths, generate_regions())
    session.print_result(
        {"servers": str(paths[0]), "tenants": str(paths[1])}, f"Wrote {paths[0]} and {paths[1]}."
    )
