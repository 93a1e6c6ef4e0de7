"""Maintenance windows: the weekly times at which moves may start."""

import re
from collections.abc import Iterable
from datetime import UTC, datetime, time, timedelta, tzinfo
from typing import NamedTuple
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from tenantshift.protocol.errors import InvalidRequestError

_DAYS = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")
_DAY_RANGE = "(?:{0})(?:-(?:{0}))?".format("|".join(_DAYS))
_TIME = r"(?:[01]?\d|2[0-3]):[0-5]\d|24:00"
_WINDOW_PATTERN = re.compile(
    rf"(?:(?P<days>{_DAY_RANGE}(?:, ?{_DAY_RANGE})*) +)?(?P<start>{_TIME})-(?P<end>{_TIME})"
    r"(?: +(?P<zone>[\w+/-]{1,64}))?",
    re.IGNORECASE | re.ASCII,
)


class MaintenanceWindow(NamedTuple):
    """Opens on each of `weekdays`. `start` and `end` are local times from that day's midnight."""

    weekdays: frozenset[int]
    start: timedelta
    end: timedelta
    zone: tzinfo

    def find_opening(self, now: datetime) -> datetime:
        """Return `now` if the window is open, and otherwise the time at which it opens."""
        today = datetime.combine(now.astimezone(self.zone).date(), time(), self.zone)
        midnights = (today + timedelta(days=offset) for offset in range(-1, 8))
        return next(
            max(now, (midnight + self.start).astimezone(UTC))
            for midnight in midnights
            if midnight.weekday() in self.weekdays and now < midnight + self.end
        )


def parse_window(text: str) -> MaintenanceWindow:
    """Parse `[DAYS] HH:MM-HH:MM [ZONE]`. An end that is not after the start is on the next day."""
    match = _WINDOW_PATTERN.fullmatch(text.strip())
    if match is None:
        raise InvalidRequestError(
            f"invalid window {text!r}: expected [DAYS] HH:MM-HH:MM [ZONE], "
            "such as 'Mon-Fri 22:00-06:00 Europe/Berlin'"
        )
    try:
        zone = ZoneInfo(match["zone"]) if match["zone"] else UTC
    except (ZoneInfoNotFoundError, ValueError, OSError):
        raise InvalidRequestError(
            f"invalid window {text!r}: {match['zone']} is not an IANA time zone"
        ) from None
    start, end = _parse_time(match["start"]), _parse_time(match["end"])
    weekdays = frozenset(_parse_days(match["days"] or "mon-sun"))
    return MaintenanceWindow(weekdays, start, end + timedelta(days=end <= start), zone)


def check_windows(windows: Iterable[str]) -> None:
    for text in windows:
        parse_window(text)


def _parse_time(text: str) -> timedelta:
    hours, minutes = map(int, text.split(":"))
    return timedelta(hours=hours, minutes=minutes)


def _parse_days(text: str) -> Iterable[int]:
    for day_range in text.lower().split(","):
        indexes = [_DAYS.index(name) for name in day_range.strip().split("-")]
        length = (indexes[-1] - indexes[0]) % len(_DAYS) + 1
        yield from ((indexes[0] + offset) % len(_DAYS) for offset in range(length))


def describe_closed_windows(windows: Iterable[str], wall_time: float) -> str | None:
    """Return when the next of `windows` opens, or None if one is open or there is none."""
    now = datetime.fromtimestamp(wall_time, UTC)
    openings = [(parse_window(text).find_opening(now), text) for text in windows]
    opening, text = min(openings, default=(now, ""))
    return (
        f"maintenance window {text!r} opens at {opening:%Y-%m-%d %H:%M} UTC"
        if opening > now
        else None
    )
