"""The policy of continuous rebalancing: a dead band, a move allowance and file budget pressure."""

import copy
from dataclasses import replace
from math import inf

import numpy as np

from tenantshift.planner.balance import MOVE_PRICE, REBALANCE_POLICY, BalancePolicy, plan_balance
from tenantshift.planner.bands import DEFAULT_OVERLOAD_WEIGHT, Bands, Tolerance
from tenantshift.planner.campaign import Stage, Stages, list_servers
from tenantshift.planner.fleet import (
    FILES,
    SOFT_LIMIT_FRACTION,
    Constraints,
    FleetArrays,
    Mask,
    Plan,
)
from tenantshift.planner.steps import Planning

# Above this fraction of its file budget, a server that is fuller than the others is urgent.
FILE_PRESSURE_THRESHOLD = 0.8
# Only urgent rounds may use this fraction of the daily allowance.
_RESERVED_ALLOWANCE = 0.1
_MIN_GAIN = 0.02
# Refused writes are worse than a busy target.
_URGENT_OVERLOAD_WEIGHT = 0.1
# Imbalances on a smaller scale than this are not worth a move that nobody asked for.
_MINIMUM_SHARE = (20.0, 1_000.0, float(10 << 30), 20.0)


def _build_policy(dead_band: float) -> BalancePolicy:
    """Bytes and tenant count get wider bands, because they affect tenants only near a limit."""
    goal = REBALANCE_POLICY.goal
    band = max(dead_band, REBALANCE_POLICY.trigger.above[FILES])
    trigger = Tolerance((band, band, 5 * band, 5 * band), (band, band, inf, inf), _MINIMUM_SHARE)
    weights = (DEFAULT_OVERLOAD_WEIGHT,)
    return BalancePolicy(trigger, goal, _MIN_GAIN, move_price=MOVE_PRICE, overload_weights=weights)


def _build_relief_policy(policy: BalancePolicy) -> BalancePolicy:
    """Only an excess of files triggers moves. Load only influences the choice of targets."""
    unbounded = (inf, inf, inf, inf)
    above = (inf, policy.trigger.above[FILES], inf, inf)
    return BalancePolicy(
        trigger=replace(policy.trigger, above=above, below=unbounded),
        goal=replace(policy.goal, below=unbounded),
        overload_weights=(_URGENT_OVERLOAD_WEIGHT,),
    )


def list_imbalanced_servers(fleet: FleetArrays, dead_band: float) -> list[str]:
    fleet = fleet.copy_without_spares()
    bands = Bands(fleet, fleet.is_active, _build_policy(dead_band).trigger)
    is_outside = (fleet.usage > bands.upper) | (fleet.usage < bands.lower)
    return fleet.list_names(is_outside.any(axis=1) & fleet.is_active)


def has_file_pressure(fleet: FleetArrays, dead_band: float) -> bool:
    return bool(_select_pressured_servers(fleet, dead_band).any())


def _select_pressured_servers(fleet: FleetArrays, dead_band: float) -> Mask:
    """Select the active servers that approach their file budgets while others have capacity."""
    bands = Bands(fleet, fleet.is_active, _build_policy(dead_band).trigger)
    file_counts = fleet.usage[:, FILES]
    is_nearly_full = file_counts > FILE_PRESSURE_THRESHOLD * fleet.capacity[:, FILES]
    return np.asarray(is_nearly_full & (file_counts > bands.upper[:, FILES]) & fleet.is_active)


def plan_continuous_round(
    fleet: FleetArrays,
    constraints: Constraints,
    stages: Stages,
    *,
    dead_band: float,
    daily_move_allowance: int,
    used_move_count: int,
    is_sustained: bool,
) -> Planning[Plan]:
    """Relieve file pressure, or else correct an imbalance that `is_sustained`.

    The plan stays within the remaining allowance. Only to keep a server from reaching its budget
    may it use the pending servers in `stages` or a spare, or ignore the cooldown.
    """
    policy, max_move_count = _build_policy(dead_band), daily_move_allowance - used_move_count
    is_pending = fleet.build_mask(list_servers(stages, Stage.PENDING))
    without_pending = copy.copy(fleet)
    without_pending.has_inbound_slots = fleet.has_inbound_slots & ~is_pending
    if max_move_count > 0 and has_file_pressure(fleet, dead_band):
        is_pressured = _select_pressured_servers(fleet, dead_band)
        relief_policy = _build_relief_policy(policy)
        relief = yield from plan_balance(without_pending, relief_policy, constraints)
        is_critical = fleet.usage[:, FILES] > SOFT_LIMIT_FRACTION * fleet.capacity[:, FILES]
        if not relief.moves and (is_pressured & is_critical).any():
            without_cooldown = replace(constraints, cooling_down=set())
            with_spares = copy.copy(fleet)
            with_spares.is_spare = np.zeros_like(fleet.is_spare)
            relief = yield from plan_balance(with_spares, relief_policy, without_cooldown)
        sources = set(fleet.list_names(is_pressured))
        if moves := [move for move in relief.moves if move.source in sources]:
            return Plan(moves[:max_move_count])
    max_move_count -= int(_RESERVED_ALLOWANCE * daily_move_allowance)
    if max_move_count <= 0 or not is_sustained:
        return Plan([])
    is_filling = fleet.build_mask(list_servers(stages, Stage.FILLING))
    without_pending.is_active = fleet.is_active & ~is_filling
    plan = yield from plan_balance(without_pending, policy, constraints)
    return Plan(plan.moves[:max_move_count])
