"""Typed request/reply messaging, independent of the transport."""

import asyncio
import functools
import typing
from collections.abc import Awaitable, Callable
from typing import Any, ClassVar, Generic, NamedTuple, Protocol, TypeVar

import msgspec

from tenantshift.protocol.errors import (
    InvalidRequestError,
    UnauthorizedError,
    UnsupportedVersionError,
)

ReplyT = TypeVar("ReplyT")


class Request(msgspec.Struct, Generic[ReplyT], frozen=True):
    """Base class of requests. The class name is the method name, and `ReplyT` the reply type."""

    allows_data_token: ClassVar[bool] = False
    """Whether a connection that authenticated with a data token may send this request."""


RequestT = TypeVar("RequestT", bound=Request[Any])


class Network(Protocol):
    def call(
        self, address: str, request: Request[ReplyT], timeout_seconds: float
    ) -> "asyncio.Future[ReplyT]":
        """Send `request` to `address` (`host:port`) once. The transport never retries.

        The future fails with `UnreachableError` if the request was not sent, with
        `OutcomeUnknownError` if it was sent and no reply came in time, or with the
        `TenantshiftError` that the handler raised. Requests to one address normally arrive in
        order, but no safety rule may depend on that.
        """


@functools.cache
def get_reply_decoder(request_type: type) -> msgspec.msgpack.Decoder[Any]:
    """Return a decoder for the type argument of the request's generic base class."""
    (reply_type,) = typing.get_args(request_type.__orig_bases__[0])  # type: ignore[attr-defined]
    return msgspec.msgpack.Decoder(reply_type)


class _Method(NamedTuple):
    decode: Callable[[bytes | memoryview], Any]
    handler: Callable[[Any], Awaitable[Any]]
    allows_data_token: bool


class Dispatcher:
    """The request handlers of one process."""

    def __init__(self) -> None:
        self._methods: dict[str, _Method] = {}

    def register(
        self, request_type: type[RequestT], handler: Callable[[RequestT], Awaitable[Any]]
    ) -> None:
        """Serve `request_type`. A handler that returns a future saves the cost of a task.

        A handler keeps running when its caller times out or disconnects.
        """
        self._methods[request_type.__name__] = _Method(
            msgspec.msgpack.Decoder(request_type).decode, handler, request_type.allows_data_token
        )

    def dispatch(
        self, method_name: str, body: bytes | memoryview, has_cluster_token: bool = True
    ) -> Awaitable[Any]:
        """Decode a request and call its handler."""
        method = self._methods.get(method_name)
        if method is None:
            raise UnsupportedVersionError(f"this process does not serve method={method_name!r}")
        if not (has_cluster_token or method.allows_data_token):
            raise UnauthorizedError(f"method={method_name} requires the cluster token")
        try:
            request = method.decode(body)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InvalidRequestError(f"malformed {method_name} request: {error}") from None
        return method.handler(request)


class ForwardingDispatcher(Dispatcher):
    """Serves its own handlers, and others that are replaced. `get_current` may refuse."""

    def __init__(self, get_current: Callable[[], Dispatcher]) -> None:
        super().__init__()
        self._get_current = get_current

    def dispatch(
        self, method_name: str, body: bytes | memoryview, has_cluster_token: bool = True
    ) -> Awaitable[Any]:
        if method_name in self._methods:
            return super().dispatch(method_name, body, has_cluster_token)
        return self._get_current().dispatch(method_name, body, has_cluster_token)
