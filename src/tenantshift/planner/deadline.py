"""Searches for the limits and the spare servers with which a campaign ends in time."""

import math
from collections.abc import Callable, Sequence

from tenantshift.planner.estimate import CampaignEstimate
from tenantshift.planner.fleet import FleetArrays
from tenantshift.planner.timing import Timing

_MAX_ATTEMPT_COUNT = 12
# Drains end at uneven times, so conversions need more slots than their mean number.
_CONVERSION_SLACK = 1.2


def search_deadline(
    fleet: FleetArrays,
    rebuilt: Sequence[str],
    timing: Timing,
    deadline_seconds: float,
    estimate: Callable[[int, int], CampaignEstimate],
) -> CampaignEstimate:
    """Return the first `estimate(max_unavailable, max_draining)` within the deadline.

    The search starts at the fewest concurrent drains that the total work allows. If no estimate
    meets the deadline, it returns the fastest.
    """
    usages, is_staged = fleet.usage[fleet.build_mask(rebuilt)], bool(fleet.can_stage.any())
    conversion_seconds = len(rebuilt) * timing.conversion_seconds
    total_seconds = conversion_seconds + sum(
        timing.compute_fill_seconds(usage, is_staged=is_staged) for usage in usages
    )
    conversion_share = conversion_seconds / max(total_seconds, 1e-9)
    drain_count = math.ceil(total_seconds / deadline_seconds)
    estimates = []
    for _ in range(_MAX_ATTEMPT_COUNT):
        drain_count = min(max(drain_count, 1), len(rebuilt))
        max_unavailable = math.ceil(drain_count * min(_CONVERSION_SLACK * conversion_share, 1))
        if drain_count == len(rebuilt):
            max_unavailable = drain_count
        estimates.append(result := estimate(max(max_unavailable, 1), drain_count))
        if result.blocked_reason or result.duration_seconds <= deadline_seconds:
            return result
        if drain_count == len(rebuilt):
            break
        factor = result.duration_seconds / deadline_seconds
        drain_count = max(drain_count + 1, math.floor(drain_count * factor))
    return min(estimates, key=lambda result: result.duration_seconds)
