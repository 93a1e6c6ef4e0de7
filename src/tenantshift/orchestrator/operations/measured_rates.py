"""Measures how fast the region's operations run, for forecasts. See journal/design/forecasts.md."""

import asyncio
import contextlib
import statistics
from dataclasses import dataclass
from functools import partial

from msgspec import field

from tenantshift.catalog.keys import OPEN_MOVES, SERVERS
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.records import MoveRecord, Record, ServerRecord
from tenantshift.catalog.tables import Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.orchestrator.core.operation_records import OPERATIONS, OperationRecord
from tenantshift.orchestrator.operations.context import OperationContext
from tenantshift.orchestrator.operations.server_states import is_converting
from tenantshift.orchestrator.operations.staging_records import (
    STAGINGS,
    StagingPhase,
    StagingRecord,
)
from tenantshift.planner.timing import LARGE_TENANT_BYTES
from tenantshift.protocol.admin import RebuildSpec
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.types import DriverName, MovePhase, ServerState

MAX_SAMPLE_COUNT = 9
"""Of each rate. Their median ignores the few that an outage or a large tenant has slowed."""
MIN_BUSY_MOVE_COUNT = 4
MIN_BUSY_SECONDS = 1.0
_CONVERSION = "conversion_seconds"


class RateSamples(Record, frozen=True, kw_only=True):
    """The latest samples, by the name of a field of `Timing`. A conversion's also has its hook."""

    samples: dict[str, tuple[float, ...]] = field(default_factory=dict)


MEASURED_RATES = Table("fleet/measured-rates/", RateSamples)  # by driver


def read_measured_rates(mirror: Mirror, driver: DriverName, hook: str | None) -> dict[str, float]:
    """Return the rates that have been measured, by the name of their field of `Timing`."""
    record = mirror.get_record(MEASURED_RATES[driver]) or RateSamples()
    rates = {
        name.removesuffix(f"/{hook or ''}"): statistics.median(samples)
        for name, samples in record.samples.items()
    }
    return {name: rate for name, rate in rates.items() if "/" not in name}


@dataclass
class _Period:
    """A time during which one server did one kind of work."""

    started_at: float
    operation_id: str | None
    running_count: int = 0
    move_count: int = 0
    file_count: int = 0


class RateRecorder:
    """Times the changes in the mirror. A period whose start it has not seen gives no sample."""

    def __init__(self, context: OperationContext) -> None:
        self._context = context
        self._fleet = context.core.fleet
        self._get_time = asyncio.get_running_loop().time
        self._periods: dict[tuple[str, str], _Period] = {}  # by server and kind of work
        self._new_samples: list[tuple[DriverName, str, float]] = []
        self._has_samples = Wakeup()
        mirror = context.core.catalog.mirror
        mirror.subscribe(STAGINGS, self._observe_staging)
        mirror.subscribe(SERVERS, self._observe_server)
        mirror.subscribe(OPEN_MOVES, self._observe_move)
        mirror.subscribe(OPERATIONS, self._observe_operation)

    async def run(self) -> None:
        while True:
            await self._has_samples.wait(None)
            samples, self._new_samples = self._new_samples, []
            keys = list({MEASURED_RATES[driver] for driver, _, _ in samples})
            with contextlib.suppress(TenantshiftError):  # A lost sample only costs accuracy.
                await self._context.core.catalog.transact(keys, partial(_store_samples, samples))

    def _add_sample(self, server: str, name: str, value: float) -> None:
        if value > 0 and server in self._fleet.servers and self._context.is_scheduling():
            self._new_samples.append((self._fleet.servers[server].driver, name, value))
            self._has_samples.notify()

    def _measure_seconds(self, period: _Period) -> float:
        return max(self._get_time() - period.started_at, 1e-3)

    def _observe_operation(
        self, operation_id: str, previous: OperationRecord | None, record: OperationRecord | None
    ) -> None:
        """A period that includes a pause says nothing about the servers."""
        if previous and record and record.state is not previous.state and not record.state.is_final:
            periods = self._periods.items()
            self._periods = {key: p for key, p in periods if p.operation_id != operation_id}

    def _observe_staging(
        self, target: str, previous: StagingRecord | None, record: StagingRecord | None
    ) -> None:
        period, phase = self._periods.pop((target, "staging"), None), record and record.phase
        capacity = self._fleet.get_capacity(target)
        if record:
            self._periods[target, "staging"] = _Period(
                self._get_time(), record.operation_id, move_count=capacity.staged_import_count
            )
        if not (period and previous):
            return
        seconds = self._measure_seconds(period)
        if (previous.phase, phase) == (StagingPhase.COPYING, StagingPhase.SYNCING):
            rate = capacity.staged.file_count / seconds
            self._add_sample(target, "staging_files_per_second", rate)
        elif (previous.phase, phase) == (StagingPhase.SYNCING, StagingPhase.CUTTING_OVER):
            self._add_sample(target, "sync_seconds", seconds)
        elif (previous.phase, phase) == (StagingPhase.CUTTING_OVER, None) and period.move_count:
            self._add_sample(target, "cutover_seconds", seconds / period.move_count)

    def _observe_server(
        self, name: str, previous: ServerRecord | None, server: ServerRecord | None
    ) -> None:
        if server and is_converting(server):
            if not (previous and is_converting(previous)):
                self._periods[name, _CONVERSION] = _Period(self._get_time(), server.operation_id)
        elif (period := self._periods.pop((name, _CONVERSION), None)) and server:
            campaign = self._context.operations.get(period.operation_id or "")
            spec = campaign.spec if campaign else None
            if isinstance(spec, RebuildSpec) and server.state is not ServerState.REBUILDING:
                key = f"{_CONVERSION}/{spec.hook or ''}"
                self._add_sample(name, key, self._measure_seconds(period))

    def _observe_move(self, _: str, previous: MoveRecord | None, move: MoveRecord | None) -> None:
        if move is None:
            return
        was_copying = previous is not None and previous.phase is MovePhase.COPYING
        has_ended = was_copying and move.phase is not MovePhase.COPYING
        has_copied = has_ended and move.abort_reason is None
        if has_copied and not move.run_number and move.footprint.size_bytes >= LARGE_TENANT_BYTES:
            seconds = max(move.events[-1].time - move.started_at, 1e-3)
            rate = move.footprint.size_bytes / seconds
            self._add_sample(move.target, "move_bytes_per_second", rate)
        if move.is_stage_only or move.run_number:
            return
        for key in (
            (move.target, "server_files_per_second"),
            (move.source, "source_files_per_second"),
        ):
            if previous is None:
                period = _Period(self._get_time(), move.operation_id)
                self._periods.setdefault(key, period).running_count += 1
            elif has_ended and key in self._periods:
                self._end_direct_move(key, move.footprint.file_count * has_copied)

    def _end_direct_move(self, key: tuple[str, str], file_count: int) -> None:
        period = self._periods[key]
        period.running_count -= 1
        period.move_count += 1
        period.file_count += file_count
        if period.running_count <= 0:
            seconds = self._measure_seconds(self._periods.pop(key))
            if period.move_count >= MIN_BUSY_MOVE_COUNT and seconds >= MIN_BUSY_SECONDS:
                self._add_sample(*key, period.file_count / seconds)


def _store_samples(
    samples: list[tuple[DriverName, str, float]], transaction: RecordTransaction
) -> None:
    for driver, name, value in samples:
        stored = (transaction.get(MEASURED_RATES[driver]) or RateSamples()).samples
        latest = (*stored.get(name, ()), value)[-MAX_SAMPLE_COUNT:]
        transaction.put(MEASURED_RATES[driver], RateSamples(samples=stored | {name: latest}))
