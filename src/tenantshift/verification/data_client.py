"""Sends data API requests and records each one in the history."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Mapping
from urllib.parse import quote

import msgspec
import xxhash

from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.history import HistoryWriter, Method, Operation, Outcome
from tenantshift.verification.http_client import (
    HandshakePacer,
    HttpClient,
    NoResponseError,
    RequestNotSentError,
    Response,
)
from tenantshift.verification.parallel import apply_concurrently
from tenantshift.verification.workload import MIN_VALUE_BYTES

MIN_RETRY_DELAY_SECONDS = 0.005
MAX_RETRY_DELAY_SECONDS = 0.1
EJECTION_SECONDS = 2.0
_CHECKSUM_BYTES = 8
_SUCCESS_HEADERS = ("tenant-server", "tenant-epoch", "tenant-lsn")

_ERROR_OUTCOMES = {
    (409, "stale_epoch"): Outcome.REFUSED,
    (412, "precondition_failed"): Outcome.PRECONDITION_FAILED,
    (503, "unavailable"): Outcome.REFUSED,
    (504, "outcome_unknown"): Outcome.UNKNOWN,
    (507, "file_budget_exceeded"): Outcome.REFUSED,
}


class _ErrorBody(msgspec.Struct):
    code: str


def format_row_path(tenant: str, table: str, key: str) -> str:
    return f"/v1/tenants/{tenant}/tables/{table}/rows/{quote(key, safe='')}"


def encode_value(value: str, padding_bytes: int) -> bytes:
    """The body starts with its checksum, so a reader detects any corrupted or missing byte."""
    content = value.encode() + b":" + random.randbytes(padding_bytes)
    return xxhash.xxh3_64_digest(content) + content


def decode_value(body: bytes) -> str:
    content = body[_CHECKSUM_BYTES:]
    if not body.startswith(xxhash.xxh3_64_digest(content)):
        return f"corrupt body {body[:32].hex()}"
    return content.partition(b":")[0].decode()


def _find_missing_headers(method: Method, response: Response) -> list[str]:
    names: tuple[str, ...] = ("retry-after",) if response.status == 503 else ()
    if response.status in (200, 204):
        names = _SUCCESS_HEADERS if method is Method.DELETE else (*_SUCCESS_HEADERS, "etag")
    return [name for name in names if name not in response.headers]


def apply_response(operation: Operation, response: Response) -> None:
    """Sets the result fields of `operation`."""
    if missing_headers := _find_missing_headers(operation.method, response):
        operation.outcome = Outcome.INVALID
        operation.error = f"{response.status} without {missing_headers}"
        return
    if response.status in (200, 204):
        operation.outcome = Outcome.SUCCEEDED
        operation.server = response.headers["tenant-server"]
        operation.epoch = int(response.headers["tenant-epoch"])
        operation.lsn = int(response.headers["tenant-lsn"])
        if operation.method is Method.GET:
            operation.value = decode_value(response.body)
        return
    try:
        code = msgspec.json.decode(response.body, type=_ErrorBody).code
    except msgspec.DecodeError:
        code = repr(response.body[:200])
    if (response.status, code) == (404, "row_not_found") and operation.method is not Method.PUT:
        # A DELETE that finds no row only observes that the row is absent.
        operation.method, operation.outcome = Method.GET, Outcome.SUCCEEDED
        return
    operation.outcome = _ERROR_OUTCOMES.get((response.status, code), Outcome.INVALID)
    operation.error = f"{response.status} {code}"


class AppServerPool:
    """A round-robin load balancer that avoids app servers which recently did not respond."""

    def __init__(self, endpoints: Endpoints) -> None:
        tls_context, pacer = endpoints.create_tls_context(), HandshakePacer()
        self._clients = [
            HttpClient(url, endpoints.data_token, tls_context, pacer)
            for url in endpoints.app_server_urls
        ]
        self._request_counter = itertools.count()
        self._ejected_until: dict[HttpClient, float] = {}

    async def open_connections(self) -> None:
        """Connects to each reachable app server, so that no measured request includes that."""

        async def check_health(client: HttpClient) -> None:
            with contextlib.suppress(RequestNotSentError, NoResponseError):
                await client.send_request("GET", "/healthz", {}, b"", EJECTION_SECONDS)

        await apply_concurrently(check_health, self._clients)

    async def send_request(
        self,
        method: str,
        path: str,
        headers: Mapping[str, str],
        body: bytes,
        timeout_seconds: float,
    ) -> Response:
        first_index, now = next(self._request_counter) % len(self._clients), time.monotonic()
        clients = self._clients[first_index:] + self._clients[:first_index]
        clients.sort(key=lambda client: self._ejected_until.get(client, 0.0) > now)
        while True:
            client = clients.pop(0)
            try:
                return await client.send_request(method, path, headers, body, timeout_seconds)
            except (RequestNotSentError, NoResponseError) as error:
                self._ejected_until[client] = time.monotonic() + EJECTION_SECONDS
                if isinstance(error, NoResponseError) or not clients:
                    raise

    def close(self) -> None:
        for client in self._clients:
            client.close()


class DataClient:
    """`name` must be unique in the history, because it prefixes the values that are written."""

    def __init__(
        self, name: str, endpoints: Endpoints, writer: HistoryWriter, timeout_seconds: float
    ) -> None:
        self._values = (f"{name}-{index}" for index in itertools.count())
        self.app_servers = AppServerPool(endpoints)
        self._writer = writer
        self._timeout_seconds = timeout_seconds

    async def execute_operation(
        self,
        operation: Operation,
        headers: Mapping[str, str] | None = None,
        destination: HttpClient | None = None,
        value_bytes: int = MIN_VALUE_BYTES,
    ) -> str | None:
        """Completes and records `operation`, and returns the response's ETag, if any.

        `destination` defaults to the next app server.
        """
        body, etag = b"", None
        if operation.method is Method.PUT:
            operation.value = next(self._values)
            body = encode_value(operation.value, value_bytes)
        path = format_row_path(operation.tenant, operation.table, operation.key)
        operation.sent_at = time.monotonic()
        try:
            response = await (destination or self.app_servers).send_request(
                operation.method, path, headers or {}, body, self._timeout_seconds
            )
        except RequestNotSentError as error:
            operation.outcome, operation.error = Outcome.REFUSED, f"not sent: {error}"
        except NoResponseError as error:
            operation.outcome, operation.error = Outcome.UNKNOWN, f"no response: {error}"
        else:
            apply_response(operation, response)
            etag = response.headers.get("etag")
        operation.completed_at = time.monotonic()
        self._writer.append(operation)
        return etag

    async def retry_operation(self, failed: Operation) -> Operation:
        """Repeats `failed` once, unconditionally, after a delay that grows with its age."""
        delay_seconds = (time.monotonic() - failed.due_at) / 10
        await asyncio.sleep(
            min(max(delay_seconds, MIN_RETRY_DELAY_SECONDS), MAX_RETRY_DELAY_SECONDS)
        )
        retry = Operation(
            failed.origin, failed.method, failed.tenant, failed.table, failed.key, failed.due_at
        )
        await self.execute_operation(retry)
        return retry

    def close(self) -> None:
        self.app_servers.close()
