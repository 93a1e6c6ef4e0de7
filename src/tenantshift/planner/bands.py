"""The definition of "balanced": a band of acceptable usage for each server and resource."""

from dataclasses import dataclass

import numpy as np

from tenantshift.planner.fleet import FILES, LOAD, MINIMUM_SCALE, FleetArrays, Floats, Indexes, Mask

_RESOURCE_WEIGHTS = np.array([1.0, 1.0, 0.1, 0.1])
DEFAULT_OVERLOAD_WEIGHT = 8.0


@dataclass(frozen=True, slots=True)
class Tolerance:
    """Allowed deviation from a server's even share, as a fraction, per resource.

    The fraction applies to `minimum_share` where that is greater than the even share. The error of
    a measured load grows with its square root, so each side of the load band is narrowed by
    `load_noise_factor` times that root, by at most half.
    """

    above: tuple[float, float, float, float]
    below: tuple[float, float, float, float]
    minimum_share: tuple[float, float, float, float] = MINIMUM_SCALE
    load_noise_factor: float = 0.0


class Bands:
    """Scores usage by its distance from the band. A server inside its band scores zero."""

    def __init__(
        self,
        fleet: FleetArrays,
        members: Mask,
        tolerance: Tolerance,
        largest_demand: Floats | float = 0.0,
        overload_weight: float = DEFAULT_OVERLOAD_WEIGHT,
    ) -> None:
        """Compute the bands in which the servers in `members` share their total usage.

        `largest_demand` is that of each server's largest tenant, where known. A tenant larger than
        the even share raises its server's upper bound, and lowers the other servers' lower bounds,
        because no move can spread it. Overload harms tenants, so it counts `overload_weight` times
        as much as any other deviation.
        """
        self._excess_weights = _RESOURCE_WEIGHTS * [overload_weight, 1, 1, 1]
        shares = fleet.compute_shares(members)
        total = fleet.usage[members].sum(axis=0)
        self.even_usage = shares * total
        self.scale = fleet.compute_scale()
        widths = np.array([tolerance.above, tolerance.below])
        relative_noise = tolerance.load_noise_factor / np.sqrt(self.scale[LOAD])
        widths[:, LOAD] -= np.minimum(relative_noise, widths[:, LOAD] / 2)
        above, below = widths
        unit = np.maximum(self.even_usage, tolerance.minimum_share)
        ceiling = np.maximum(self.even_usage, largest_demand)
        self.upper = ceiling + above * np.maximum(ceiling, unit)
        # In a nearly full fleet the band would otherwise reach past the file budget.
        midpoint = (self.even_usage[:, FILES] + fleet.capacity[:, FILES]) / 2
        self.upper[:, FILES] = np.minimum(self.upper[:, FILES], midpoint)
        is_oversized = (largest_demand > self.even_usage) & members[:, None]
        divisible_total = total - (largest_demand * is_oversized).sum(axis=0)
        remaining_share = np.maximum((shares * ~is_oversized).sum(axis=0), 1e-9)
        attainable = shares * divisible_total / remaining_share
        self.lower = np.minimum(self.even_usage - below * unit, attainable - below * unit / 2)

    def scale_to_file_counts(self, file_counts: Floats) -> None:
        """Shift each server's bands to the fraction of its share that `file_counts` is."""
        fractions = file_counts / np.maximum(self.even_usage[:, FILES], 1)
        shift = self.even_usage * (fractions[:, None] - 1)
        self.even_usage, self.upper, self.lower = (
            bound + shift for bound in (self.even_usage, self.upper, self.lower)
        )

    def compute_distances(self, usage: Floats) -> Floats:
        return np.asarray(np.maximum(np.maximum(usage - self.upper, self.lower - usage), 0))

    def compute_penalty(self, servers: int | Indexes, usage: Floats) -> Floats:
        """Score `usage`, whose last axis is the resource, against the bands of `servers`.

        The quadratic term shares an unavoidable deviation evenly between servers.
        """
        excess = np.maximum(usage - self.upper[servers], 0) / self.scale
        deficit = np.maximum(self.lower[servers] - usage, 0) / self.scale
        return np.asarray(
            (excess * (1 + excess)) @ self._excess_weights
            + (deficit * (1 + deficit)) @ _RESOURCE_WEIGHTS
        )

    def compute_penalty_reduction(self, server: int, usage: Floats, new_usage: Floats) -> Floats:
        """Return how far each row of `new_usage` reduces the violations that `usage` has.

        Violations that `new_usage` would add are ignored.
        """
        nearest_inside = np.clip(usage, self.lower[server], self.upper[server])
        bounds = np.minimum(usage, nearest_inside), np.maximum(usage, nearest_inside)
        remaining = self.compute_penalty(server, np.clip(new_usage, *bounds))
        return self.compute_penalty(server, usage) - remaining
