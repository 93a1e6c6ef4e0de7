"""The maintenance windows of a region, and whether an operation is inside its windows."""

from tenantshift.catalog.records import Record
from tenantshift.catalog.tables import Table
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.admin import MoveSpec, OperationSpec, RebuildSpec
from tenantshift.protocol.windows import describe_closed_windows


class RegionWindows(Record, frozen=True, kw_only=True):
    windows: tuple[str, ...] = ()


REGION_WINDOWS = Table("fleet/windows/", RegionWindows)["region"]


def list_region_windows(core: OrchestratorCore) -> tuple[str, ...]:
    return (core.catalog.mirror.get_record(REGION_WINDOWS) or RegionWindows()).windows


async def write_region_windows(core: OrchestratorCore, windows: tuple[str, ...]) -> None:
    record = RegionWindows(windows=windows)
    await core.catalog.transact(
        [REGION_WINDOWS], lambda transaction: transaction.put(REGION_WINDOWS, record)
    )


def describe_window_wait(core: OrchestratorCore, spec: OperationSpec) -> str | None:
    """Return why the operation may start no move now, or None if it may.

    A campaign's own windows replace the region's. A manual move ignores windows.
    """
    if isinstance(spec, MoveSpec):
        return None
    own_windows = spec.windows if isinstance(spec, RebuildSpec) else ()
    windows = own_windows or list_region_windows(core)
    return describe_closed_windows(windows, core.environment.get_wall_time())
