"""A blocking client of one region's admin API, with failover between its orchestrators."""

import contextlib
import itertools
import os
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, as_completed, wait
from typing import Any, Protocol, TypeVar
from urllib.parse import urlencode

import msgspec

from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    NotFoundError,
    OutcomeUnknownError,
    StaleRevisionError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.runtime.admin_transport import HttpReply, HttpTransport

T = TypeVar("T")
PageT = TypeVar("PageT", bound="_Page")

PROBE_INTERVAL_SECONDS = 1.0
PROBE_REUSE_SECONDS = 0.25
PREFERRED_URL_WAIT_SECONDS = 0.1
REQUEST_TIMEOUT_SECONDS = 3600.0
READ_RETRY_SECONDS = 5.0
DEFAULT_RETRY_SECONDS = 15.0
MAX_RETRY_DELAY_SECONDS = 1.0


class _Page(Protocol):
    @property
    def next_cursor(self) -> str | None: ...


def start_thread(function: Callable[..., T], *arguments: object) -> Future[T]:
    """Call `function` in a daemon thread, which unlike an executor's does not delay exit."""
    future: Future[T] = Future()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


class AdminClient:
    def __init__(self, region: str, urls: Sequence[str], transport: HttpTransport) -> None:
        self.region = region
        self.urls = urls
        self.read_retry_seconds = READ_RETRY_SECONDS
        self.transport = transport
        self.keeps_revision = False
        """Set once a user has confirmed a change for the state that was last read."""
        self._etag: str | None = None
        self._probes: dict[str, Future[str]] = {}  # by URL
        self._reply_times: dict[str, float] = {}  # by URL
        self._preferred_url: str | None = None
        self._probe_lock = threading.Lock()

    def get(self, path: str, reply_type: type[T], **query: object) -> T:
        """Read for at most about `read_retry_seconds`. A None in `query` is omitted."""
        deadline = time.monotonic() + self.read_retry_seconds
        return self.call("GET", path + _encode_query(query), reply_type, deadline=deadline)

    def delete(self, path: str) -> None:
        with contextlib.suppress(NotFoundError):  # An attempt whose reply was lost succeeded.
            self.call("DELETE", path, type(None))

    def iterate_pages(self, path: str, page_type: type[PageT], **query: object) -> Iterator[PageT]:
        cursor = None
        while True:
            page = self.get(path, page_type, after=cursor, **query)
            yield page
            if (cursor := page.next_cursor) is None:
                return

    def call(
        self,
        method: str,
        path: str,
        reply_type: type[T],
        body: object = None,
        *,
        deadline: float | None = None,
    ) -> T:
        """Send an idempotent request, and repeat it until `deadline` while it fails.

        A request can run for minutes, so the default deadline counts from the first failure.
        A change has the last ETag as `If-Match`, so it cannot follow a later request once this
        call has ended. Until then it is concurrent with others, and is repeated after a conflict.
        """
        encoded_body = None if body is None else msgspec.json.encode(body)
        paths = _generate_attempt_paths(method, path)
        delay_seconds = 0.05
        failure_times: dict[int, float] = {}  # of the first failure, by its HTTP status
        may_be_applied = False
        while True:
            try:
                if_match = None if method == "GET" else self._etag or self._fetch_etag()
                reply = self._send_to_any(method, paths, encoded_body, if_match)
                if method != "GET" or not self.keeps_revision:
                    self._etag = reply.etag
                return msgspec.json.decode(reply.body or b"null", type=reply_type)
            except (UnavailableError, StaleRevisionError) as error:
                if isinstance(error, StaleRevisionError):
                    if self.keeps_revision:
                        raise
                    self._etag = None
                may_be_applied |= isinstance(error.__cause__, OutcomeUnknownError)
                # An early conflict must not use up the retries of a request that runs for long.
                failed_at = failure_times.setdefault(error.http_status, time.monotonic())
                if time.monotonic() >= (deadline or failed_at + DEFAULT_RETRY_SECONDS):
                    if may_be_applied and method != "GET":
                        raise OutcomeUnknownError(str(error)) from None
                    raise
            time.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    def _fetch_etag(self) -> str | None:
        return self._send_to_any("GET", itertools.repeat("/v1/regions"), None, None).etag

    def _send_to_any(
        self, method: str, paths: Iterator[str], body: bytes | None, if_match: str | None
    ) -> HttpReply:
        """Try each running orchestrator once: one of them may be cut off from the catalog."""
        untried_urls = list(self.urls)
        failure, unknown_outcome = "", None
        while untried_urls:
            try:
                url = self.find_live_url(untried_urls)
            except TRANSIENT_ERRORS as error:
                failure = failure or f"region {self.region} is unavailable ({error})"
                break
            try:
                return self._send_while_live(method, url, next(paths), body, if_match)
            except TRANSIENT_ERRORS as error:
                failure = f"region {self.region}: {error}"
                if isinstance(error, OutcomeUnknownError):
                    unknown_outcome = error
                untried_urls.remove(url)
        raise UnavailableError(failure) from unknown_outcome

    def find_live_url(self, urls: Sequence[str]) -> str:
        """Return the first to answer, so that no request waits in a paused process's socket.

        The previous choice is preferred, because changes at different orchestrators can conflict.
        """
        if (preferred_url := self._preferred_url) and preferred_url in urls:
            with contextlib.suppress(TimeoutError, TenantshiftError):
                return self._start_probe(preferred_url).result(PREFERRED_URL_WAIT_SECONDS)
        probes = [self._start_probe(url) for url in urls]
        answered = (probe for probe in as_completed(probes) if probe.exception() is None)
        url = self._preferred_url = next(answered, probes[0]).result()
        return url

    def list_stopped_urls(self) -> list[str]:
        """Return the orchestrators that do not answer promptly."""
        probes = {url: self._start_probe(url) for url in self.urls}
        wait(probes.values(), PROBE_INTERVAL_SECONDS)
        return [url for url, probe in probes.items() if not probe.done() or probe.exception()]

    def _start_probe(self, url: str) -> Future[str]:
        """Requests that start together share a probe, because each costs a TLS handshake."""
        with self._probe_lock:
            probe = self._probes.get(url)
            if not probe or (probe.done() and (probe.exception() or self._is_reply_old(url))):
                probe = self._probes[url] = start_thread(self._probe_url, url)
            return probe

    def _probe_url(self, url: str) -> str:
        self.transport.check_health(url)
        self._reply_times[url] = time.monotonic()
        return url

    def _is_reply_old(self, url: str) -> bool:
        return time.monotonic() > self._reply_times[url] + PROBE_REUSE_SECONDS

    def _send_while_live(
        self, method: str, url: str, path: str, body: bytes | None, if_match: str | None
    ) -> HttpReply:
        """An audit can take minutes, so probes detect a failure, not the request's timeout."""
        send_request = self.transport.send_request
        reply = start_thread(
            send_request, method, url, path, body, REQUEST_TIMEOUT_SECONDS, if_match
        )
        while not wait([reply], PROBE_INTERVAL_SECONDS).done:
            self.transport.check_health(url)
        return reply.result()


def _generate_attempt_paths(method: str, path: str) -> Iterator[str]:
    """Number the attempts of a change, so that an abandoned one cannot be applied later."""
    request_id = os.urandom(8).hex()
    for number in itertools.count():
        query = {"request_id": request_id, "attempt_number": number}
        yield path if method == "GET" else f"{path}{'&' if '?' in path else '?'}{urlencode(query)}"


def _encode_query(query: Mapping[str, Any]) -> str:
    encoded = urlencode({key: value for key, value in query.items() if value is not None})
    return f"?{encoded}" if encoded else ""
