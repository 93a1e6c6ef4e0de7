"""Runs one rebuild to its end, and samples how many of the usable move slots it keeps busy."""

import contextlib
import secrets
import time
from collections import Counter
from typing import Any

from tenantshift.verification.admin_client import CheckerAdminClient, ControlPlaneUnavailableError
from tenantshift.verification.polling import retry_while_unavailable

SAMPLE_INTERVAL_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 0.5
SAMPLES_PER_LINE = 5


def count_drain_slots(servers: list[dict[str, Any]], steps: dict[str, str]) -> tuple[int, int, int]:
    """Returns the busy, the usable and all outbound slots of draining servers with a tenant left.

    Usable slots are also limited by the inbound slots of the servers that are being refilled or
    have an inbound move. Any other target would cost its tenants a second move.
    """
    sources = [s for s in servers if s["state"] == "draining" and s["healthy"]]
    targets = [s for s in servers if steps.get(s["name"]) == "filling" or s["inbound_move_count"]]
    slot_count = sum(min(s["max_outbound_moves"], s["tenant_count"]) for s in sources)
    inbound_count = sum(target["max_inbound_moves"] for target in targets if target["healthy"])
    usable_count = min(slot_count, inbound_count) if targets else slot_count
    busy_count = sum(min(s["outbound_move_count"], s["tenant_count"]) for s in sources)
    return min(busy_count, usable_count), usable_count, slot_count


class OperationRunner:
    """`selector` has the labels of the servers whose slots count."""

    def __init__(self, admin: CheckerAdminClient, selector: dict[str, str]) -> None:
        self._admin = admin
        self._selector = selector
        self._slot_samples: list[tuple[int, int, int]] = []

    def describe_slot_use(self) -> str:
        busy, usable, total = map(sum, zip((0, 1, 1), *self._slot_samples, strict=True))
        return f"{busy / usable:.0%} of the usable ones, {busy / total:.0%} of all"

    def list_selected_servers(self) -> list[dict[str, Any]]:
        servers = self._admin.list_servers()
        return [s for s in servers if self._selector.items() <= s["labels"].items()]

    def run_operation(self, spec: dict[str, Any], timeout_seconds: float) -> dict[str, Any]:
        """Returns the view of the operation once it has succeeded. Prints its progress."""
        path = f"/v1/operations/{spec['kind']}-{secrets.token_hex(6)}"
        started_at = sampled_at = time.monotonic()
        view = retry_while_unavailable(lambda: self._admin.send_request("PUT", path, spec))
        while view["state"] in ("running", "blocked"):
            if time.monotonic() > started_at + timeout_seconds:
                break
            time.sleep(POLL_INTERVAL_SECONDS)
            with contextlib.suppress(ControlPlaneUnavailableError):
                view = self._admin.send_request("GET", path)
                if time.monotonic() >= sampled_at + SAMPLE_INTERVAL_SECONDS:
                    sampled_at = time.monotonic()
                    self._take_sample(view, sampled_at - started_at)
        if view["state"] != "succeeded":
            raise RuntimeError(f"{path} is {view['state']}: {view['blocked_reason']}")
        return view

    def _take_sample(self, view: dict[str, Any], elapsed_seconds: float) -> None:
        servers = self.list_selected_servers()
        self._slot_samples.append(count_drain_slots(servers, view["server_steps"]))
        busy_count, usable_count, _ = self._slot_samples[-1]
        if len(self._slot_samples) % SAMPLES_PER_LINE == 0:
            print(
                f"{elapsed_seconds:.0f} s: {view['succeeded_move_count']} moves, "
                f"{view['running_move_count']} open, {busy_count} of {usable_count} drain slots, "
                f"{sum(not server['healthy'] for server in servers)} unhealthy, "
                f"{dict(Counter(view['server_steps'].values()))} {view['blocked_reason'] or ''}",
                flush=True,
            )
