"""Shows the progress of a request that adopts or checks the databases of PostgreSQL servers."""

import contextlib
from collections.abc import Callable, Collection
from concurrent.futures import wait
from typing import TypeVar

import msgspec

from tenantshift.cli.progress import ProgressBar
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.postgres_admin import ProgressView
from tenantshift.runtime.admin_client import AdminClient, start_thread

POLL_INTERVAL_SECONDS = 0.5
MIN_DATABASE_COUNT = 20
"""A smaller request shows no bar."""

ResultT = TypeVar("ResultT")


def run_with_progress(
    clients: Collection[AdminClient], unit: str, send_request: Callable[[], ResultT]
) -> ResultT:
    """Any orchestrator of `clients` may receive the request, so each one is asked."""
    reply, total_count = start_thread(send_request), 0
    with ProgressBar(unit) as bar:
        while not wait([reply], POLL_INTERVAL_SECONDS).done:
            calls = [start_thread(_fetch_progress, c, url) for c in clients for url in c.urls]
            views = [call.result() for call in calls]
            if (count := sum(view.total_count for view in views)) >= MIN_DATABASE_COUNT:
                bar.set_progress(sum(view.completed_count for view in views), total_count := count)
        if not reply.exception():
            bar.set_progress(total_count, total_count)
    return reply.result()


def _fetch_progress(client: AdminClient, url: str) -> ProgressView:
    with contextlib.suppress(TenantshiftError):
        send_request = client.transport.send_request
        reply = send_request("GET", url, "/v1/progress", None, POLL_INTERVAL_SECONDS)
        return msgspec.json.decode(reply.body, type=ProgressView)
    return ProgressView(completed_count=0, total_count=0)
