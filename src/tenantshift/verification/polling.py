"""Blocking waits that tolerate an unavailable control plane."""

import time
from collections.abc import Callable
from typing import TypeVar

from tenantshift.verification.admin_client import ControlPlaneUnavailableError

Result = TypeVar("Result")

DEFAULT_TIMEOUT_SECONDS = 180.0
_POLL_INTERVAL_SECONDS = 0.05


def wait_until(
    condition: Callable[[], Result | None],
    description: str,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
) -> Result:
    """Returns the first truthy result of `condition`, or raises `TimeoutError`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        cause = None
        try:
            if result := condition():
                return result
        except ControlPlaneUnavailableError as error:
            cause = error
        if time.monotonic() >= deadline:
            raise TimeoutError(f"not true after {timeout_seconds=}: {description}") from cause
        time.sleep(_POLL_INTERVAL_SECONDS)


def retry_while_unavailable(request: Callable[[], Result]) -> Result:
    return wait_until(lambda: [request()], "the control plane answers")[0]
