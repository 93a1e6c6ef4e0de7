from datetime import datetime

import pytest

from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.windows import describe_closed_windows, parse_window

BERLIN_NIGHTS = "Mon-Fri 22:00-06:00 Europe/Berlin"


@pytest.mark.parametrize(
    ("window", "now", "expected"),
    [
        (BERLIN_NIGHTS, "2030-01-07T20:59Z", "2030-01-07T21:00Z"),  # a Monday
        (BERLIN_NIGHTS, "2030-01-12T04:59Z", "2030-01-12T04:59Z"),  # Friday's window, on Saturday
        (BERLIN_NIGHTS, "2030-01-12T05:00Z", "2030-01-14T21:00Z"),
        (BERLIN_NIGHTS, "2030-03-30T12:00Z", "2030-04-01T20:00Z"),  # Summer time begins between.
        ("sat-mon, WED 0:00-24:00", "2030-01-07T23:59Z", "2030-01-07T23:59Z"),
        ("sat-mon, WED 0:00-24:00", "2030-01-08T00:00Z", "2030-01-09T00:00Z"),
        ("Mon 01:00-02:00", "2030-01-07T02:00Z", "2030-01-14T01:00Z"),
        ("03:00-03:00", "2030-01-07T02:00Z", "2030-01-07T02:00Z"),
    ],
)
def test_next_opening(window, now, expected):
    opening = parse_window(window).find_opening(datetime.fromisoformat(now))
    assert opening == datetime.fromisoformat(expected)


def test_earliest_of_several_windows_counts():
    noon = datetime.fromisoformat("2030-01-07T12:00Z").timestamp()
    assert describe_closed_windows([], noon) is None
    assert describe_closed_windows(["20:00-21:00", "11:00-13:00"], noon) is None
    assert "2030-01-07 14:00" in describe_closed_windows(["20:00-21:00", "14:00-15:00"], noon)


@pytest.mark.parametrize(
    "window", ["", "22:00", "25:00-26:00", "Monday 1:00-2:00", "1:00-2:00 Mars", "1:00-2:00 Europe"]
)
def test_invalid_window_is_named(window):
    with pytest.raises(InvalidRequestError, match=f"invalid window {window!r}"):
        parse_window(window)
