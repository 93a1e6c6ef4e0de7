"""Directed schedules: one move under steady writes, interrupted at a chosen step."""

import asyncio
import contextvars
import itertools

from tenantshift.protocol import admin
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.types import Strategy
from tests.simulation.scenario import (
    check_convergence,
    ignore_product_errors,
    submit_operation,
)

TENANT, SOURCE, TARGET = "t0", "db-0", "db-1"
STEPS = (
    "server.after_export_started",
    "server.before_freeze",
    "server.after_freeze",
    "server.before_import_prepared",
    "server.after_import_prepared",
    "server.before_handoff_committed",
    "server.after_handoff_committed",
    "server.before_import_activated",
    "server.after_import_activated",
    "orchestrator.after_handoff",
    "orchestrator.after_publish",
    "server.before_deletion_finished",
)
PROBE_INTERVAL_SECONDS = 0.25


def list_members(fleet, server):
    return [node for node in fleet.members if node.server.name == server]


class InterruptedMove:
    def __init__(self, fleet):
        self._fleet = fleet
        self._acknowledgement_times = []

    async def run_until_step(self, step, interrupt, strategy=Strategy.STREAM):
        """Start the move, and call `interrupt()` inside the failpoint `step`."""
        fleet, reached = self._fleet, asyncio.Event()

        def handle_failpoint(node, name):
            if name == step and not reached.is_set():
                reached.set()
                contextvars.Context().run(interrupt)

        for _ in range(20):  # Both app servers cache the route.
            await fleet.wait_until_passing(lambda: fleet.write_row((TENANT, "probe", b"a")))
        fleet.handle_failpoint = handle_failpoint
        probe = asyncio.create_task(self.measure_longest_gap(60, interval_seconds=0.002))
        spec = admin.MoveSpec(tenant=TENANT, target=TARGET, strategy=strategy)
        self.operation_id = await submit_operation(fleet, spec)
        await asyncio.wait_for(reached.wait(), 60)
        probe.cancel()

    async def measure_longest_gap(self, seconds, interval_seconds=PROBE_INTERVAL_SECONDS):
        """Write for `seconds`, and return the longest time without an acknowledged write."""
        get_time = self._fleet.loop.time
        self._acknowledgement_times = times = [get_time()]
        while get_time() < times[0] + seconds:
            self._fleet.start_background_task(self._write_row())
            await asyncio.sleep(interval_seconds)
        return max(later - earlier for earlier, later in itertools.pairwise([*times, get_time()]))

    async def _write_row(self):
        try:
            await self._fleet.write_row((TENANT, "probe", b"a"))
        except TenantshiftError:
            return
        self._acknowledgement_times.append(self._fleet.loop.time())

    def cancel(self):
        return self._fleet.call_admin(
            lambda api: api.operations.control_operation(self.operation_id, "cancel")
        )


async def cancel_and_replay(fleet, step, source_fault):
    """Cancel the move while its source is out, then deliver every server request again.

    The replay is what a paused orchestrator or a slow network can do at any later time.
    """
    first_requests, send_request = {}, fleet.network.call

    def record_request(address, request, timeout_seconds):
        if isinstance(request, ServerRequest):
            first_requests.setdefault((address, type(request)), request)
        return send_request(address, request, timeout_seconds)

    async def send_requests_again():
        for (address, _), request in reversed(list(first_requests.items())):
            await ignore_product_errors(send_request(address, request, 1))

    def replay_requests():
        return fleet.orchestrators[0].process.create_task(send_requests_again())

    fleet.network.call = record_request
    (source,), (target,) = list_members(fleet, SOURCE), list_members(fleet, TARGET)
    move = InterruptedMove(fleet)
    interrupt = {"pause": source.process.pause, "power_loss": source.cut_power}[source_fault]
    await move.run_until_step(step, interrupt)
    await move.cancel()
    await move.measure_longest_gap(0.5)

    # The source returns and aborts, while the target does not learn of that.
    fleet.network.blocked_links = {(node.name, target.name) for node in fleet.orchestrators}
    target.process.pause()
    source.start()
    await move.measure_longest_gap(8)
    target.process.resume()
    await replay_requests()
    fleet.network.blocked_links = set()
    await check_convergence(fleet)

    await replay_requests()
    await check_convergence(fleet)
