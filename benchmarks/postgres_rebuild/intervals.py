"""A union of time intervals."""

import bisect
from collections.abc import Iterable

import numpy as np


class IntervalSet:
    def __init__(self, intervals: Iterable[tuple[float, float]] = ()) -> None:
        self._boundaries: list[float] = []
        for start, end in sorted(intervals):
            if self._boundaries and start <= self._boundaries[-1]:
                self._boundaries[-1] = max(self._boundaries[-1], end)
            else:
                self._boundaries += [start, end]

    def __contains__(self, time: float) -> bool:
        return bisect.bisect(self._boundaries, time) % 2 == 1

    def build_mask(self, times: np.ndarray) -> np.ndarray:
        return np.searchsorted(self._boundaries, times, side="right") % 2 == 1

    @property
    def duration_seconds(self) -> float:
        return sum(self._boundaries[1::2]) - sum(self._boundaries[::2])
