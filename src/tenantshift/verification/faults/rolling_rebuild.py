"""Keeps moves in progress, so that faults interrupt them."""

import contextlib
import secrets
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import Any
from urllib.error import HTTPError

from tenantshift.verification.admin_client import CheckerAdminClient, ControlPlaneUnavailableError
from tenantshift.verification.checks.violation import Promise, Violation
from tenantshift.verification.polling import retry_while_unavailable, wait_until

_COMPLETION_TIMEOUT_SECONDS = 600


def _report_operations(operations: list[dict[str, Any]]) -> list[Violation]:
    return [
        Violation(Promise.TERMINATION, f"an operation did not succeed unattended: {operation}")
        for operation in operations
    ]


class RollingRebuild:
    """Rebuilds `servers`, `max_unavailable` at a time, and starts again after each success.

    `servers` is a list of names, or a label selector.
    """

    def __init__(
        self,
        admin: CheckerAdminClient,
        servers: Sequence[str] | dict[str, str],
        max_unavailable: int = 1,
        poll_interval_seconds: float = 0.1,
        hook: str | None = None,
    ) -> None:
        self._admin = admin
        self._specification = {
            "kind": "rebuild",
            "selector" if isinstance(servers, dict) else "servers": servers,
            "max_unavailable": max_unavailable,
            "hook": hook,
        }
        self._poll_interval_seconds = poll_interval_seconds
        operations = retry_while_unavailable(lambda: admin.list_items("/v1/operations"))
        self._earlier_operation_ids = {item["id"] for item in operations if item["finished_at"]}
        self.catalog_recovery_count = 0

    @contextlib.contextmanager
    def keep_running(self) -> Iterator[None]:
        is_stopped = threading.Event()

        def restart_until_stopped() -> None:
            while not is_stopped.wait(self._poll_interval_seconds):
                try:
                    with contextlib.suppress(ControlPlaneUnavailableError):
                        self._start_unless_running()
                except HTTPError as error:
                    # An empty catalog refuses the rebuild until a heartbeat reveals the loss.
                    if error.code not in (HTTPStatus.NOT_FOUND, HTTPStatus.CONFLICT):
                        raise
            retry_while_unavailable(self._start_unless_running)

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(restart_until_stopped)
            try:
                yield
            finally:
                is_stopped.set()
            future.result()

    def wait_for_move(self, server: str | None) -> None:
        """Waits until `server`, or any server if it is None, takes part in a move."""
        query = {"server": server} if server else {}
        try:
            wait_until(
                lambda: self._admin.list_items("/v1/moves", **query), f"{server=} has a move"
            )
        except TimeoutError as error:
            error.add_note(f"operations: {self._list_unsuccessful_operations()}")
            error.add_note(f"servers: {self._admin.list_servers()}")
            raise

    def wait_for_completion(self) -> list[Violation]:
        """Reports each operation that needs an operator."""
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: not self._list_unsuccessful_operations(),
                "the rebuild has succeeded",
                _COMPLETION_TIMEOUT_SECONDS,
            )
        return _report_operations(retry_while_unavailable(self._list_unsuccessful_operations))

    def cancel_operations(self) -> list[Violation]:
        """Cancels the open rebuild, and reports each operation that needed an operator."""
        operations = retry_while_unavailable(self._list_unsuccessful_operations)
        for operation in operations:
            if operation["finished_at"] is None:
                self._admin.send_request("POST", f"/v1/operations/{operation['id']}/cancel")
        return _report_operations(
            [item for item in operations if item["state"] not in ("running", "blocked")]
        )

    def _start_unless_running(self) -> None:
        # Catalog recovery pauses moves by design, because an operator's intent may have been lost.
        region = self._admin.send_request("GET", "/v1/region")
        if region["recovery_reason"]:
            raise ControlPlaneUnavailableError(region["recovery_reason"])
        if region["moves_paused_reason"]:
            try:
                self._admin.send_request("PATCH", "/v1/region", {"moves_paused": False})
            except HTTPError as error:  # The recovery lacked a server, and will be repeated.
                raise ControlPlaneUnavailableError(error.read().decode()) from error
            self.catalog_recovery_count += 1
        if not self._list_unsuccessful_operations():
            path = f"/v1/operations/rebuild-{secrets.token_hex(6)}"
            self._admin.send_request("PUT", path, self._specification)

    def _list_unsuccessful_operations(self) -> list[dict[str, Any]]:
        operations = self._admin.list_items("/v1/operations")
        # An operation from an old catalog cancels itself if its servers have moved on.
        end_states = ("succeeded", "cancelled") if self.catalog_recovery_count else ("succeeded",)
        return [
            operation
            for operation in operations
            if operation["kind"] == "rebuild"
            and operation["state"] not in end_states
            and operation["id"] not in self._earlier_operation_ids
        ]
