"""The choice of a server for a tenant that needs one: a new tenant, or one on a draining server."""

from collections.abc import Sequence

import numpy as np

from tenantshift.planner.fleet import (
    BYTES,
    FILES,
    HEADROOM_THRESHOLD,
    LOAD,
    MOVE_COST_WEIGHTS,
    RESOURCE_COUNT,
    SOFT_LIMIT_FRACTION,
    TENANTS,
    FleetArrays,
    Floats,
    Labels,
    Mask,
)

# Load and files define balance. Bytes and tenant count decide between otherwise equal servers.
_RESOURCE_WEIGHTS = np.array([1.0, 1.0, 0.02, 0.02])

# A preferred server loses its preference at this multiple of its even share of load or files.
PREFERENCE_THRESHOLD = 1.5

# Each tier outweighs any difference in balance.
_OVER_QUOTA_PENALTY = 1e3
_NOT_PREFERRED_PENALTY = 1e6
_FULLNESS_THRESHOLDS = np.array([SOFT_LIMIT_FRACTION, HEADROOM_THRESHOLD, 1.0])
_FULLNESS_PENALTIES = np.array([0.0, 1e4, 1e8, np.inf])


class Placer:
    """Assigns tenants one at a time, each to the server where it adds the least imbalance.

    Imbalance is the weighted sum of usage squared over even share. Its increase for demand `d`
    is linear in `(d, d * d, 1)`, so one matrix-vector product scores every server.
    """

    def __init__(
        self,
        fleet: FleetArrays,
        eligible: Mask,
        preferred: Mask | None = None,
        quotas: Floats | None = None,
    ) -> None:
        """A server is avoided once the cost of the tenants placed on it exceeds its quota."""
        self.usage = fleet.usage.copy()
        self.eligible = eligible
        self._capacity = fleet.capacity
        self._soft_capacity = fleet.capacity * SOFT_LIMIT_FRACTION
        scale = fleet.compute_scale()
        even_usage = fleet.compute_shares(fleet.is_active) * scale * fleet.is_active.sum()
        self._preference_limit = even_usage * PREFERENCE_THRESHOLD
        curvature = _RESOURCE_WEIGHTS / (np.maximum(even_usage, 1e-9) * scale)
        self._slope = 2 * curvature
        penalty = np.full(len(fleet.names), 0.0 if preferred is None else _NOT_PREFERRED_PENALTY)
        self._has_preference = preferred is not None
        if preferred is not None:
            is_below_limit = (self.usage < self._preference_limit)[:, [LOAD, FILES]].all(axis=1)
            penalty[preferred & is_below_limit] = 0.0
        self._quotas = np.full(len(fleet.names), np.inf) if quotas is None else quotas.copy()
        penalty[self._quotas <= 0] += _OVER_QUOTA_PENALTY
        penalty[~eligible] = np.inf
        self.has_reached_quota = bool((self._quotas[eligible] <= 0).any())
        self._coefficients = np.asfortranarray(np.hstack([self._slope * self.usage, curvature]))
        self._penalty = penalty

    def place_tenant(self, demand: Floats, allowed: Mask | None = None) -> int | None:
        """Add `demand` to the best eligible server in `allowed`; return None if none fits."""
        scores = self._coefficients @ np.concatenate((demand, demand * demand))
        scores += self._penalty
        if allowed is not None:
            scores[~allowed] = np.inf
        index = self._select_server(scores, demand)
        if index is not None:
            self.add_usage(index, demand)
        return index

    def add_usage(self, index: int, demand: Floats) -> None:
        usage = self.usage[index]
        usage += demand
        self._coefficients[index, :RESOURCE_COUNT] = self._slope[index] * usage
        limit = self._preference_limit[index]
        self._quotas[index] -= demand @ MOVE_COST_WEIGHTS
        if self._quotas[index] <= 0:
            self.has_reached_quota = True
            self._penalty[index] = max(self._penalty[index], _OVER_QUOTA_PENALTY)
        if self._has_preference and (usage[FILES] >= limit[FILES] or usage[LOAD] >= limit[LOAD]):
            self._penalty[index] = max(self._penalty[index], _NOT_PREFERRED_PENALTY)

    def _select_server(self, scores: Floats, demand: Floats) -> int | None:
        index = int(scores.argmin())
        if scores[index] == np.inf:
            return None
        if all((self.usage[index] + demand <= self._soft_capacity[index]).tolist()):
            return index
        fullness = (self.usage + demand) / np.maximum(self._capacity, 1e-9)
        fullness = np.maximum(
            np.maximum(fullness[:, FILES], fullness[:, BYTES]), fullness[:, TENANTS]
        )
        scores = scores + _FULLNESS_PENALTIES[np.searchsorted(_FULLNESS_THRESHOLDS, fullness)]
        index = int(scores.argmin())
        return index if scores[index] < np.inf else None


def place_new_tenants(
    fleet: FleetArrays, tenants: Sequence[tuple[int, int, Labels]]
) -> list[str | None]:
    """Choose a server for each `(file_count, size_bytes, selector)`, or None if none fits.

    A spare or a reserved server gets only the tenants that fit nowhere else.
    """
    if not fleet.is_active.any():
        return [None] * len(tenants)
    placer, is_used = Placer(fleet, fleet.is_active), ~(fleet.is_spare | fleet.is_reserved)
    servers = []
    for file_count, size_bytes, selector in tenants:
        demand = np.array([0.0, file_count, size_bytes, 1.0])
        allowed = fleet.match_selector(selector)
        if (index := placer.place_tenant(demand, allowed & is_used)) is None:
            index = placer.place_tenant(demand, allowed)
        servers.append(None if index is None else fleet.names[index])
    return servers
