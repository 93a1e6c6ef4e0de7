"""Turns an HTTP request into a call of its route's handler, and the result into a response."""

import asyncio
import select
import time
from collections.abc import Callable
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from typing import Any

import msgspec
import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from tenantshift.catalog.store import CatalogRestartedError, ConflictError
from tenantshift.orchestrator.api.authorization import authorize_request
from tenantshift.orchestrator.api.context import AdminContext
from tenantshift.orchestrator.api.event_log import record_event
from tenantshift.orchestrator.api.other_regions import CALLER_HEADER
from tenantshift.orchestrator.api.preconditions import build_request_scope, parse_if_match
from tenantshift.orchestrator.api.routes import HttpRoute
from tenantshift.protocol.admin import (
    ACCESS_HEADER,
    ACTOR_HEADER,
    ErrorView,
    EventView,
    RequestAttempt,
    describe_validation_error,
)
from tenantshift.protocol.errors import (
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    StaleRevisionError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.runtime.body_budget import BodyBudget
from tenantshift.runtime.credentials import Credentials

MAX_ACTOR_LENGTH = 100
MAX_ARGUMENTS_LENGTH = 500
BODY_TIMEOUT_SECONDS = 60.0
BODY_BUDGET = web.AppKey("body_budget", BodyBudget)


def build_json_response(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(status=status, body=body, content_type="application/json")


def _convert_error(error: Exception) -> TenantshiftError:
    if isinstance(error, CatalogRestartedError | ConflictError):
        return UnavailableError(str(error))
    if isinstance(error, TenantshiftError):
        return error
    structlog.get_logger().error("admin_request_failed", exc_info=error)
    return TenantshiftError(f"internal error {error!r}: see the orchestrator's log")


def check_client_connected(request: web.Request) -> None:
    """Refuse a change that waited in a socket buffer until its client timed out.

    The client may since have made later changes at another orchestrator. The kernel is asked,
    because the event loop reads the end of the stream only after the request.
    """
    if connection := request.get_extra_info("socket"):
        poller = select.poll()
        poller.register(connection, select.POLLRDHUP)
        if not poller.poll(0):
            return
    raise UnavailableError("the client closed its connection, so its request was stopped")


async def _read_etag(context: AdminContext) -> str:
    try:
        return await context.get_services().request_fence.read_etag()
    except UnavailableError:  # A few routes answer without a catalog.
        return '"unavailable"'


@web.middleware
async def encode_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Refuse abandoned changes, and give every failure the body of an `ErrorView`."""
    try:
        if request.method != "GET":
            check_client_connected(request)
        return await handler(request)
    except web.HTTPError as http_error:
        code = NotFoundError.code if http_error.status == 404 else InvalidRequestError.code
        view = ErrorView(code=code, message=http_error.text or http_error.reason, retryable=False)
        response = build_json_response(view, http_error.status)
        if "Allow" in http_error.headers:
            response.headers["Allow"] = http_error.headers["Allow"]
    except Exception as cause:
        error = _convert_error(cause)
        message = str(error).encode(errors="replace").decode()
        code = UnavailableError.code if isinstance(error, OverloadedError) else error.code
        view = ErrorView(code=code, message=message, retryable=error.retryable)
        response = build_json_response(view, error.http_status)
        if error.retryable:
            response.headers["Retry-After"] = "1"
    return response


async def read_body(request: web.Request, token_id: str) -> bytes:
    """Read the body of an authenticated request, within its token's part of the memory."""
    if (coding := request.headers.get("Content-Encoding", "identity")).lower() != "identity":
        raise InvalidRequestError(f"Content-Encoding={coding!r} is not supported: send plain JSON")
    size_bytes = request.content_length or request.client_max_size * request.body_exists
    if size_bytes > request.client_max_size:
        raise web.HTTPRequestEntityTooLarge(request.client_max_size, size_bytes)
    try:
        with request.app[BODY_BUDGET].reserve_bytes(token_id, size_bytes):
            async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                return await request.read()
    except (TimeoutError, ConnectionResetError):
        raise UnavailableError(f"the body did not arrive in {BODY_TIMEOUT_SECONDS:g} s") from None


async def dispatch_request(
    route: HttpRoute,
    context: AdminContext,
    get_credentials: Callable[[], Credentials],
    request: web.Request,
) -> web.Response:
    token = authorize_request(request, get_credentials(), is_read_only=route.is_read_only)
    if caller := request.headers.get(CALLER_HEADER):
        await context.other_regions.observe_caller(caller)
    services = None if route.is_read_only else context.get_services()
    # Reading the body can take long, and a lapse during that time also delays the request.
    renewal_count = services.core.leases.renewal_count if services else 0
    arguments, attempt = await _parse_arguments(route, request, token.id)
    received_at = time.time()
    if_match = parse_if_match(route, request.headers.get("If-Match"))
    outcome = OutcomeUnknownError.code
    try:
        if services:
            check_client = partial(check_client_connected, request)
            scope = await build_request_scope(services.core, route, arguments, if_match)
            async with services.request_fence.guard_request(
                attempt, renewal_count, check_client, scope, route.needs_witness
            ) as etag:
                reply = await route.handler(
                    replace(context, get_services=lambda: services), **arguments
                )
        else:
            etag = await _read_etag(context)
            reply = await route.handler(context, **arguments)
        outcome = "ok"
    except Exception as cause:
        error = _convert_error(cause)
        outcome = error.code
        raise error from None
    finally:
        # A client repeats these requests, so recording them would only add duplicates.
        is_repeated = outcome in (UnavailableError.code, StaleRevisionError.code)
        if not route.is_read_only and not is_repeated:
            event = EventView(
                time=datetime.fromtimestamp(received_at, UTC),
                region=context.region,
                actor=ascii(request.headers.get(ACTOR_HEADER, "unknown"))[1:-1][:MAX_ACTOR_LENGTH],
                token_id=token.id,
                client_address=request.remote or "",
                action=route.handler.__name__,
                arguments=_summarize_arguments(arguments),
                outcome=outcome,
            )
            await record_event(context.store, event)
    response = build_json_response(reply) if route.reply_type else web.Response(status=204)
    response.headers["ETag"] = etag
    response.headers[ACCESS_HEADER] = "admin" if token.is_admin else "read-only"
    return response


async def _parse_arguments(
    route: HttpRoute, request: web.Request, token_id: str
) -> tuple[dict[str, Any], RequestAttempt]:
    arguments, query = {}, dict(request.query)
    attempt_query = {
        name: query.pop(name) for name in RequestAttempt.__struct_fields__ if name in query
    }
    try:
        subject = "query string"
        attempt = msgspec.convert(attempt_query, RequestAttempt, strict=False)
        for name, value_type in route.path_types.items():
            subject = f"{name} {request.match_info[name][:80]!r}"
            arguments[name] = msgspec.convert(request.match_info[name], value_type)
        if route.query_type:
            subject = "query string"
            arguments["query"] = msgspec.convert(query, route.query_type, strict=False)
        if route.body_type:
            subject = "request body"
            body = await read_body(request, token_id)
            arguments["body"] = msgspec.json.decode(body, type=route.body_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError, web.RequestPayloadError) as error:
        raise InvalidRequestError(
            f"invalid {subject}: {describe_validation_error(error)}"
        ) from None
    return arguments, attempt


def _summarize_arguments(arguments: dict[str, Any]) -> str:
    values = msgspec.to_builtins(arguments)
    for container in ("query", "body"):
        values |= values.pop(container, {})
    summary = " ".join(
        f"{name}={msgspec.json.encode(value).decode()}"
        for name, value in values.items()
        if value not in (None, [], {}, "") and name != "password"
    )
    return summary[:MAX_ARGUMENTS_LENGTH]
