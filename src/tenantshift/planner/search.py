"""Local search for a cheap assignment in which servers are inside their bands."""

import numpy as np

from tenantshift.planner.assignment import Assignment
from tenantshift.planner.bands import Bands
from tenantshift.planner.fleet import FILES, LOAD, Floats, Indexes, Mask
from tenantshift.planner.steps import Planning

# One step scores about this many (tenant, target) pairs, which takes about a millisecond.
_PAIRS_PER_STEP = 3_000
_MIN_PARTNER_COUNT, _MAX_PARTNER_COUNT = 2, 16
# A move must reduce the penalty by this fraction of the tenant's own relative size.
_MIN_RELATIVE_GAIN = 0.05
# Further moves between the best pair of servers are taken while they are nearly as efficient.
_BATCH_EFFICIENCY = 0.8
_EXCHANGE_ATTEMPT_COUNT = 16
_MIN_EXCHANGE_GAIN = 0.005
_EPSILON = 1e-9


class BalanceSearch:
    """Greedy descent by penalty reduction per unit of move cost, with exchanges at local minima.

    `sources` and `targets` mask the servers that may give and receive tenants. The search ends
    after `max_step_count` steps even if it could continue.
    """

    def __init__(
        self,
        assignment: Assignment,
        bands: Bands,
        sources: Mask,
        targets: Mask,
        max_step_count: int,
    ) -> None:
        self._assignment = assignment
        self._bands = bands
        self._sources = sources
        self._targets = targets
        self._servers = np.arange(len(sources))
        self._participants = np.flatnonzero(sources | targets)
        self._remaining_step_count = max_step_count

    def correct_servers(self, selected: Mask) -> Planning[None]:
        """Bring the `selected` servers into their bands without leaving another one worse."""
        accepted_penalties = np.where(selected, 0.0, self._compute_penalties())
        yield from self._descend(accepted_penalties)
        for server in np.argsort(-self._compute_penalties(), kind="stable").tolist():
            while self._compute_penalty(server) > accepted_penalties[server] + _MIN_EXCHANGE_GAIN:
                if not (yield from self._try_exchanges(server)):
                    break

    def _compute_penalties(self) -> Floats:
        penalties, servers = np.zeros(len(self._servers)), self._participants
        penalties[servers] = self._bands.compute_penalty(servers, self._assignment.usage[servers])
        return penalties

    def _compute_penalty(self, server: int) -> float:
        return float(self._bands.compute_penalty(server, self._assignment.usage[server]))

    def _descend(self, accepted_penalties: Floats, fixed_tenant: int = -1) -> Planning[None]:
        """Improve the worst server until no single move helps one above its accepted penalty."""
        is_stuck = np.zeros(len(self._servers), dtype=bool)
        has_changed_since_stuck = False
        while self._remaining_step_count > 0:
            excess = np.where(is_stuck, 0.0, self._compute_penalties() - accepted_penalties)
            server = int(excess.argmax())
            if excess[server] <= _EPSILON:
                if not has_changed_since_stuck:
                    return
                is_stuck[:] = has_changed_since_stuck = False
            elif self._improve_server(server, fixed_tenant):
                has_changed_since_stuck = bool(is_stuck.any())
            else:
                is_stuck[server] = True
            yield ()

    def _improve_server(self, server: int, fixed_tenant: int) -> bool:
        tenants, targets = self._list_candidates(server)
        demand = self._assignment.demand[tenants]
        efficiencies = self._compute_efficiencies(
            tenants, self._compute_gains(tenants, targets, demand)
        )
        efficiencies[tenants == fixed_tenant] = 0.0
        if not efficiencies.any():
            return False
        best = int(efficiencies.argmax())
        threshold = _BATCH_EFFICIENCY * efficiencies[best]
        locations = self._assignment.locations[tenants]
        rows = np.flatnonzero(
            (efficiencies >= threshold)
            & (locations == locations[best])
            & (targets == targets[best])
        )
        rows = rows[np.argsort(-efficiencies[rows], kind="stable")]
        self._assign_batch(tenants[rows], targets[rows], threshold)
        return True

    def _assign_batch(self, tenants: Indexes, targets: Indexes, min_efficiency: float) -> None:
        """Assign the first tenant, and the following ones while each still has `min_efficiency`."""
        cumulative_demand = self._assignment.demand[tenants].cumsum(axis=0)
        cumulative_gains = np.maximum(self._compute_gains(tenants, targets, cumulative_demand), 0)
        efficiencies = self._compute_efficiencies(tenants, np.diff(cumulative_gains, prepend=0))
        for row, tenant in enumerate(tenants.tolist()):
            if row > 0 and efficiencies[row] < min_efficiency:
                return
            self._assignment.assign_tenant(tenant, int(targets[row]))

    def _compute_gains(self, tenants: Indexes, targets: Indexes, demand: Floats) -> Floats:
        """Return the penalty reduction of moving each row of `demand`; -inf if it is forbidden."""
        usage, sources = self._assignment.usage, self._assignment.locations[tenants]
        penalties = self._compute_penalties()
        gains = penalties[sources] + penalties[targets]
        gains -= self._bands.compute_penalty(sources, usage[sources] - demand)
        gains -= self._bands.compute_penalty(targets, usage[targets] + demand)
        is_allowed = self._assignment.check_constraints(tenants, targets, demand)
        return np.where(is_allowed, gains, -np.inf)

    def _compute_efficiencies(self, tenants: Indexes, gains: Floats) -> Floats:
        is_worthwhile = gains > _MIN_RELATIVE_GAIN * self._compute_sizes(tenants) + _EPSILON
        return np.where(is_worthwhile, gains / self._assignment.compute_costs(tenants), 0.0)

    def _compute_sizes(self, tenants: Indexes) -> Floats:
        relative_demand = self._assignment.demand[tenants] / self._bands.scale
        return np.asarray(np.maximum(relative_demand[:, LOAD], relative_demand[:, FILES]))

    def _list_candidates(self, server: int) -> tuple[Indexes, Indexes]:
        """Return `(tenants, targets)`: moves off `server` if it has an excess, and onto it."""
        self._remaining_step_count -= 1
        usage, tenants_by_server = self._assignment.usage, self._assignment.tenants_by_server
        bands, own_tenants = self._bands, tenants_by_server[server]
        is_other, can_send = self._servers != server, self._assignment.can_send
        excess = np.maximum(usage[server] - bands.upper[server], 0) / bands.scale
        deficit = np.maximum(bands.lower[server] - usage[server], 0) / bands.scale
        deviation = (usage - bands.even_usage) / bands.scale
        groups = [(own_tenants[:0], server)]
        if excess.any() and self._sources[server]:
            partners = _rank_servers(
                deviation @ excess, self._targets & is_other & can_send[server]
            )
            groups += _limit_groups([(own_tenants, partner) for partner in partners])
        if deficit.any() and self._targets[server]:
            partners = _rank_servers(
                -deviation @ deficit, self._sources & is_other & can_send[:, server]
            )
            groups += _limit_groups([(tenants_by_server[partner], server) for partner in partners])
        tenants = np.concatenate([tenants for tenants, _ in groups])
        targets = np.repeat([target for _, target in groups], [len(group) for group, _ in groups])
        return tenants, targets

    def _try_exchanges(self, server: int) -> Planning[bool]:
        """Force a move that does not help by itself, and keep it if the following descent does.

        This finds swaps, and frees capacity for a hot tenant by moving other ones off its target.
        """
        if self._remaining_step_count <= 0:
            return False
        assignment = self._assignment
        tenants, targets = self._list_candidates(server)
        demand = assignment.demand[tenants]
        gains = self._compute_gains(tenants, targets, demand)
        usage = assignment.usage[server] + np.where((targets == server)[:, None], demand, -demand)
        reduction = self._bands.compute_penalty_reduction(server, assignment.usage[server], usage)
        rows = np.flatnonzero(np.isfinite(gains) & (reduction >= reduction.max(initial=0) / 2))
        penalties, log_length = self._compute_penalties(), len(assignment.undo_log)
        accepted_penalties = np.where(self._servers == server, 0.0, penalties)
        for row in rows[np.argsort(-gains[rows], kind="stable")][:_EXCHANGE_ATTEMPT_COUNT]:
            assignment.assign_tenant(int(tenants[row]), int(targets[row]))
            yield from self._descend(accepted_penalties, fixed_tenant=int(tenants[row]))
            if self._compute_penalties().sum() < penalties.sum() - _MIN_EXCHANGE_GAIN:
                return True
            assignment.roll_back(log_length)
        return False

    def remove_unnecessary_moves(self) -> Planning[None]:
        """Return to its origin each tenant whose move later ones have made unnecessary."""
        assignment = self._assignment
        for tenant in assignment.list_moved_tenants():
            servers = np.array([assignment.locations[tenant], assignment.origins[tenant]])
            usage, demand = assignment.usage[servers], assignment.demand[tenant]
            with_move = self._bands.compute_penalty(servers, usage).sum()
            without_move = self._bands.compute_penalty(
                servers, usage + np.array([-demand, demand])
            ).sum()
            if without_move <= with_move + _EPSILON:
                assignment.assign_tenant(tenant, int(servers[1]))
            yield ()


def _rank_servers(scores: Floats, mask: Mask) -> list[int]:
    """Return the servers in `mask` with the lowest scores, lowest first."""
    servers = np.flatnonzero(mask)
    return list(servers[np.argsort(scores[servers], kind="stable")[:_MAX_PARTNER_COUNT]].tolist())


def _limit_groups(groups: list[tuple[Indexes, int]]) -> list[tuple[Indexes, int]]:
    pair_counts = np.cumsum([len(tenants) for tenants, _ in groups])
    return groups[: max(_MIN_PARTNER_COUNT, int(np.searchsorted(pair_counts, _PAIRS_PER_STEP)))]
