"""Runs operations against a model of a fleet in virtual time, with the real planner and scheduler.

This serves dry runs and `tenantshift plan`. Only the duration of a move is modelled.
"""

import heapq
import itertools
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field, replace
from math import inf

from tenantshift.planner.balance import (
    MAX_SMALL_ROUNDS,
    REFILL_POLICY,
    SMALL_ROUND_MOVE_COUNT,
    BalancePolicy,
    CampaignServers,
    choose_refill_policy,
    is_balanced,
    plan_balance,
)
from tenantshift.planner.campaign import (
    REPLANNED_DRAINS_PER_SERVER,
    DrainSelection,
    Stage,
    Stages,
    choose_max_uncovered,
    count_withdrawn,
    list_servers,
    select_drains,
)
from tenantshift.planner.chains import (
    choose_chain_count,
    count_spares,
    list_refilled_servers,
    list_staging_targets,
    select_chain_drains,
    select_new_spares,
)
from tenantshift.planner.dispatch import (
    MoveQueue,
    Priority,
    ServerSlots,
    dispatch_moves,
    reduce_allowances,
)
from tenantshift.planner.drain import plan_drain
from tenantshift.planner.fleet import NO_LABELS, Constraints, FleetArrays, Labels, Plan, PlannedMove
from tenantshift.planner.inventory_model import InventoryModel
from tenantshift.planner.spreading import SOURCE_SPEED_FACTOR
from tenantshift.planner.steps import Planning
from tenantshift.planner.timing import Timing

_MAX_GROUP_COUNT = 64
"""The staged moves between two servers are simulated in about this many groups."""


@dataclass(slots=True)
class SimulationResult:
    """`waiting_seconds` is, by limit, for how long it determined the pace.

    With `missing_spare_count` more empty servers, every drain of a campaign would have had one.
    """

    move_count: int = 0
    file_count: int = 0
    size_bytes: int = 0
    duration_seconds: float = 0.0
    blocked_reason: str | None = None
    missing_spare_count: int = 0
    server_seconds: dict[str, float] = field(default_factory=dict)  # to drain and convert each
    waiting_seconds: dict[str, float] = field(default_factory=dict)


class _Job(MoveQueue):
    """The moves of one planning round. `source` is set for a drain."""

    def __init__(self, source: str | None) -> None:
        super().__init__(Priority.DRAIN if source else Priority.REBALANCE)
        self.planned_targets: dict[str, str] = {}  # by tenant
        self.source = source
        self.running_count = 0
        self.staged_targets: list[str] = []  # whose cutovers have yet to start
        self.cutover_seconds = 0.0
        self.groups: dict[str, list[PlannedMove]] = {}  # by the tenant of the move for each group

    def group_moves(self, moves: Sequence[PlannedMove]) -> list[PlannedMove]:
        """Return one move for each group of small staged moves, which occupy one slot in turn."""
        by_pair = defaultdict[tuple[str, str], list[PlannedMove]](list)
        for move in moves:
            by_pair[move.source, move.target].append(move)
        grouped = []
        for (source, target), pair_moves in by_pair.items():
            if target not in self.staged_targets or len(pair_moves) <= _MAX_GROUP_COUNT:
                grouped += pair_moves
                continue
            pair_moves.sort(key=lambda move: -move.size_bytes)
            large_count = _MAX_GROUP_COUNT // 4
            grouped += pair_moves[:large_count]
            for start in range(large_count, min(large_count + _MAX_GROUP_COUNT, len(pair_moves))):
                group = pair_moves[start::_MAX_GROUP_COUNT]
                tenants, _, _, rates, file_counts, sizes = zip(*group, strict=True)
                self.groups[tenants[0]] = group
                totals = sum(rates), sum(file_counts), sum(sizes)
                grouped.append(PlannedMove(tenants[0], source, target, *totals))
        return grouped


class _Conversions:
    """The empty servers of a campaign, of which `max_count` convert at once."""

    def __init__(self, max_count: int, duration_seconds: float) -> None:
        self._max_count = max_count
        self._duration_seconds = duration_seconds
        self._finish_times: dict[str, float] = {}
        self._slow_times: dict[str, float] = {}  # when it has converted for as long as it drained

    def __len__(self) -> int:
        return len(self._finish_times)

    def add_server(self, server: str, drain_start_time: float, now: float) -> None:
        running = sorted(self._finish_times.values(), reverse=True)
        start_time = max([now, *running[self._max_count - 1 :]])
        self._finish_times[server] = start_time + self._duration_seconds
        self._slow_times[server] = 2 * start_time - drain_start_time

    def count_slow(self, now: float) -> int:
        return sum(time <= now for time in self._slow_times.values())

    def find_next_event(self, now: float) -> float:
        slow_times = (time for time in self._slow_times.values() if time > now)
        return min([*self._finish_times.values(), *slow_times], default=inf)

    def remove_finished(self, now: float) -> list[str]:
        finished = [name for name, time in self._finish_times.items() if time <= now]
        for name in finished:
            del self._finish_times[name], self._slow_times[name]
        return finished


class Simulation:
    """Each `run_*` method modifies `fleet` and adds to `outcome`."""

    def __init__(
        self,
        fleet: FleetArrays,
        constraints: Constraints,
        timing: Timing,
        on_move_started: Callable[[PlannedMove], object] = lambda _: None,
    ) -> None:
        self.outcome = SimulationResult()
        self._fleet = fleet
        self._constraints = constraints
        self._timing = timing
        self._on_move_started = on_move_started
        self._model = InventoryModel()
        self._slots = {
            server.name: ServerSlots(
                server.max_inbound_moves, server.max_inbound_moves, server.max_outbound_moves
            )
            for server in fleet.servers
        }
        self._jobs: list[_Job] = []
        self._is_stalled = False
        self._drain_blockers: dict[str, str] = {}  # by server
        self._chain_targets: dict[str, str] = {}  # by source
        self._running: list[tuple[float, int, str, _Job, PlannedMove | None]] = []
        self._sequence = itertools.count()
        self._busy_until: dict[str | None, float] = {}  # by server; None is a shared disk

    def run_drain(self, servers: Sequence[str]) -> Planning[None]:
        self._fleet.is_draining |= self._fleet.build_mask(servers)
        self._fleet.is_active &= ~self._fleet.is_draining
        for server in servers:
            yield from self._continue_drain(server, stages={})
        while self._jobs:
            for server in (yield from self._run_moves(inf)):
                yield from self._continue_drain(server, stages={})

    def run_balance(
        self, policy: BalancePolicy, targets: Collection[str] | None = None
    ) -> Planning[None]:
        self._fleet.is_active |= self._fleet.build_mask(targets or ())
        self._fleet.is_spare &= ~self._fleet.build_mask(targets or ())
        constraints, round_count = self._constraints, 0
        while round_count < MAX_SMALL_ROUNDS:
            planning = plan_balance(self._fleet, policy, constraints, targets)
            plan = yield from self._model.run(planning)
            if not (moves := plan.moves):
                break
            round_count += len(moves) < SMALL_ROUND_MOVE_COUNT
            self._start_job(None, plan)
            yield from self._run_moves(inf)
            moved = {move.tenant for move in moves}
            constraints = replace(constraints, cooling_down=constraints.cooling_down | moved)

    def run_campaign(
        self,
        servers: Sequence[str],
        max_unavailable: int,
        max_draining: int | None = None,
        set_labels: Labels = NO_LABELS,
        limits_uncovered_drains: bool = False,
    ) -> Planning[None]:
        """`max_draining` defaults to `max_unavailable`."""
        stages = dict.fromkeys(servers, Stage.PENDING)
        conversions = _Conversions(max_unavailable, self._timing.conversion_seconds)
        max_uncovered = inf
        if limits_uncovered_drains:
            max_uncovered = choose_max_uncovered(max_unavailable, len(self._fleet.names))
        spare_count = count_spares(self._fleet, servers)
        chain_count = max_draining or max_unavailable
        if limits_uncovered_drains:
            chain_count = choose_chain_count(len(servers), spare_count, max_unavailable)
        drain_starts: dict[str, float] = {}
        blocked: list[str] = []
        unplanned: list[str] = []
        converted: list[str] = []
        while not self._is_stalled:
            now = self.outcome.duration_seconds
            max_count = (max_draining or max_unavailable) - count_withdrawn(stages)
            max_count += len(blocked) * limits_uncovered_drains
            arguments = self._fleet, stages, max_count, max_unavailable
            if self._fleet.can_stage.any():
                selection = select_chain_drains(
                    *arguments, chain_count=chain_count, set_labels=set_labels, blocked=blocked
                )
                self.outcome.missing_spare_count += self._count_new_chains(selection, len(servers))
            else:
                delayed_count = conversions.count_slow(now) + len(blocked)
                selection = select_drains(*arguments, set_labels, max_uncovered + delayed_count)
            self._start_drains(selection)
            stages |= dict.fromkeys(selection.servers, Stage.DRAINING)
            drain_starts |= dict.fromkeys(selection.servers, now)
            is_refill_early = list_refilled_servers(stages, spare_count) is not None
            idle = converted[len(selection.servers) :] if is_refill_early else []
            unplanned += self._end_longest_drain_plans(REPLANNED_DRAINS_PER_SERVER * len(idle))
            for server in unplanned + selection.servers:
                if (yield from self._continue_drain(server, stages)):
                    stages[server] = Stage.CONVERTING
                    conversions.add_server(server, drain_starts[server], now)
            if idle and (returning := list_refilled_servers(stages, spare_count)) is not None:
                yield from self._start_early_refill(idle, returning)
            previous_count, blocked = len(blocked), self._list_unplanned_drains(stages)
            if len(blocked) <= previous_count:  # Otherwise another drain may start now.
                if not (self._jobs or conversions):
                    break
                yield from self._run_moves(conversions.find_next_event(now))
            converted = conversions.remove_finished(self.outcome.duration_seconds)
            for server in converted:
                stages[server] = Stage.DONE
                seconds = self.outcome.duration_seconds - drain_starts[server]
                self.outcome.server_seconds[server] = seconds
                self._fleet.add_labels(server, set_labels)
                self._fleet.is_draining[self._fleet.indexes[server]] = False
                self._fleet.is_active[self._fleet.indexes[server]] = True
            unplanned = self._list_unplanned_drains(stages)
        if list_servers(stages, Stage.PENDING, Stage.DRAINING):
            self.outcome.blocked_reason = selection.blocked_reason or self.outcome.blocked_reason
        else:
            self.outcome.blocked_reason = None
            spares = select_new_spares(self._fleet, stages, spare_count)
            self._fleet.is_spare |= self._fleet.build_mask(spares)
            if not (spare_count and is_balanced(self._fleet)):
                yield from self.run_balance(choose_refill_policy(spare_count))

    def _count_new_chains(self, selection: DrainSelection, server_count: int) -> int:
        is_new = self._fleet.build_mask(set(selection.servers).difference(selection.targets))
        return int((is_new & ~self._fleet.select_empty_servers()).sum()) if server_count > 1 else 0

    def _start_drains(self, selection: DrainSelection) -> None:
        self._fleet.is_active &= ~self._fleet.build_mask(selection.servers)
        self._fleet.is_reserved |= self._fleet.build_mask(selection.targets.values())
        self._chain_targets.update(selection.targets)

    def _continue_drain(self, server: str, stages: Stages) -> Planning[bool]:
        """Queue the next moves off `server`, and return whether it is empty instead."""
        if target := self._chain_targets.pop(server, None):
            self._fleet.is_reserved[self._fleet.indexes[target]] = False
        plan = yield from self._model.run(
            plan_drain(self._fleet, server, self._constraints, stages, target)
        )
        if plan.moves:
            self._start_job(server, plan)
        elif plan.blocked_reason:
            self._drain_blockers[server] = plan.blocked_reason
            self.outcome.blocked_reason = "\n".join(dict.fromkeys(self._drain_blockers.values()))
        else:
            self._drain_blockers.pop(server, None)
        is_running = any(job.source == server for job in self._jobs)
        return not (plan.blocked_reason or is_running)

    def _list_unplanned_drains(self, stages: Stages) -> list[str]:
        planned = {job.source for job in self._jobs}
        return [name for name in list_servers(stages, Stage.DRAINING) if name not in planned]

    def _end_longest_drain_plans(self, count: int) -> list[str]:
        """Drop the queued moves of `count` drains, and return their sources."""
        drains = [job for job in self._jobs if job.source and len(job) and not job.staged_targets]
        sources = []
        for job in heapq.nlargest(count, drains, _Job.compute_total_cost):
            moves = job.remove_moves()
            self._apply_moves([m._replace(source=m.target, target=m.source) for m in moves])
            self._add_inbound_costs(moves, -1)
            sources.append(moves[0].source)
            if not job.running_count:
                self._jobs.remove(job)
        return sources

    def _start_early_refill(self, servers: list[str], returning: list[str]) -> Planning[None]:
        campaign = CampaignServers(self._fleet.names, returning)
        moving = {tenant for job in self._jobs for tenant in job.planned_targets}
        constraints = replace(self._constraints, cooling_down=moving)
        planning = plan_balance(self._fleet, REFILL_POLICY, constraints, servers, campaign)
        if (plan := (yield from self._model.run(planning))).moves:
            self._start_job(None, plan)

    def _apply_moves(self, moves: Sequence[PlannedMove]) -> None:
        self._fleet.apply_moves(moves)
        self._model.apply_moves(moves)

    def _add_inbound_costs(self, moves: Sequence[PlannedMove], factor: int) -> None:
        for move in moves:
            self._fleet.inbound_costs[self._fleet.indexes[move.target]] += factor * move.cost

    def _start_job(self, source: str | None, plan: Plan) -> None:
        job = _Job(source)
        job.staged_targets = list_staging_targets(self._fleet, plan.moves)
        for target in job.staged_targets:
            sizes = [move.size_bytes for move in plan.moves if move.target == target]
            seconds = self._timing.compute_cutover_seconds(len(sizes), max(sizes))
            job.cutover_seconds = max(job.cutover_seconds, seconds)
        self._fleet.is_reserved |= self._fleet.build_mask(job.staged_targets)
        self._apply_moves(plan.moves)
        grouped = job.group_moves(plan.moves) if job.staged_targets else plan.moves
        self._add_inbound_costs(grouped, 1)
        job.add_moves(grouped, self.outcome.duration_seconds)
        job.alternatives = plan.alternatives
        reduce_allowances(self._jobs, plan)
        job.planned_targets = {move.tenant: move.target for move in plan.moves}
        self._jobs.append(job)

    def _run_moves(self, deadline: float) -> Planning[list[str]]:
        """Advance to `deadline` or to the end of a job. Return the job's source, if it has one."""
        for step in itertools.count():
            if step % 256 == 0:
                yield ()
            for job, move in dispatch_moves(self._jobs, self._slots, self.outcome.duration_seconds):
                self._start_move(job, move)
            if not self._running and deadline == inf:
                self.outcome.blocked_reason = "a server's move limit is 0"
                self._jobs.clear()
                self._is_stalled = True
                break
            if not self._running or self._running[0][0] > deadline:
                self._advance_clock(deadline, "conversion_seconds")
                break
            if finished := self._finish_moves():
                return [job.source for job in finished if job.source is not None]
        return []

    def _finish_moves(self) -> list[_Job]:
        """Finish the moves that the next scheduling pass would find finished."""
        finish_time, _, rate_limit, job, move = self._running[0]
        limit = rate_limit or self._find_slot_limit(job, move)
        self._advance_clock(finish_time + self._timing.move_overhead_seconds, limit)
        finished_jobs = []
        while self._running and self._running[0][0] <= self.outcome.duration_seconds:
            _, _, _, job, move = heapq.heappop(self._running)
            if move is not None:
                self._slots[move.source].free_outbound_count += 1
                self._slots[move.target].free_inbound_count += 1
                self._add_inbound_costs([move], -1)
            job.running_count -= 1
            if job.running_count or len(job):
                continue
            if job.staged_targets:
                self._start_cutovers(job)
            else:
                self._jobs.remove(job)
                finished_jobs.append(job)
        return finished_jobs

    def _start_cutovers(self, job: _Job) -> None:
        """Model all cutovers of `job` as one running item that has no move."""
        self._fleet.is_reserved &= ~self._fleet.build_mask(job.staged_targets)
        job.staged_targets, job.running_count = [], 1
        finish_time = self.outcome.duration_seconds + job.cutover_seconds
        item = finish_time, next(self._sequence), "cutover_seconds", job, None
        heapq.heappush(self._running, item)

    def _advance_clock(self, time: float, limit: str) -> None:
        elapsed = max(time - self.outcome.duration_seconds, 0.0)
        self.outcome.duration_seconds += elapsed
        self.outcome.waiting_seconds[limit] = self.outcome.waiting_seconds.get(limit, 0.0) + elapsed

    def _find_slot_limit(self, job: _Job, move: PlannedMove | None) -> str:
        if move is None or not len(job):
            return "longest_move"
        has_free_slot = self._slots[move.source].free_outbound_count > 0
        return "max_inbound_moves" if has_free_slot else "max_outbound_moves"

    def _start_move(self, job: _Job, move: PlannedMove) -> None:
        """Model each shared resource as a queue that serves moves in the order of their starts."""
        now, timing = self.outcome.duration_seconds, self._timing
        finish_time, rate_limit = now + timing.compute_move_seconds(move), ""
        target_rate, target_limit = timing.server_files_per_second, "server_files_per_second"
        source_rate = timing.source_files_per_second or SOURCE_SPEED_FACTOR * target_rate
        if move.target in job.staged_targets and timing.staging_files_per_second:
            target_rate, target_limit = timing.staging_files_per_second, "staging_files_per_second"
            source_rate = max(source_rate, SOURCE_SPEED_FACTOR * target_rate)
        target_seconds = move.file_count / target_rate
        if (byte_seconds := move.size_bytes / timing.server_bytes_per_second) > target_seconds:
            target_seconds, target_limit = byte_seconds, "server_bytes_per_second"
        for resource, seconds, name in (
            (move.source, move.file_count / source_rate, "source_files_per_second"),
            (move.target, target_seconds, target_limit),
            (None, move.file_count / timing.fleet_files_per_second, "fleet_files_per_second"),
        ):
            time = max(self._busy_until.get(resource, now), now) + seconds
            self._busy_until[resource] = time
            if time > finish_time:
                finish_time, rate_limit = time, name
        if (planned_target := job.planned_targets[move.tenant]) != move.target:
            self._apply_moves([move._replace(source=planned_target)])
            self._add_inbound_costs([move._replace(target=planned_target)], -1)
            self._add_inbound_costs([move], 1)
        for member in job.groups.get(move.tenant, [move]):
            self._on_move_started(member)
            self.outcome.move_count += 1
        self.outcome.file_count += move.file_count
        self.outcome.size_bytes += move.size_bytes
        job.running_count += 1
        heapq.heappush(self._running, (finish_time, next(self._sequence), rate_limit, job, move))
