"""A client of one etcd member's JSON gateway."""

import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec

from tenantshift.catalog.etcd.messages import WatchLine, WatchReply
from tenantshift.protocol.errors import OutcomeUnknownError, UnavailableError, UnreachableError

ReplyT = TypeVar("ReplyT")

CONNECT_TIMEOUT_SECONDS = 1.5
REQUEST_TIMEOUT_SECONDS = 2.0
_REQUIRE_LEADER = {"Grpc-Metadata-hasleader": "true"}
_ERRORS_BEFORE_PROPOSAL = (
    "etcdserver: no leader",
    "too many requests",
    "not supported for learner",
)
"""Every other error is ambiguous. Even "database space exceeded" can follow an applied write."""


class Gateway:
    def __init__(self, session: aiohttp.ClientSession, base_url: str) -> None:
        self._session = session
        self._base_url = base_url

    async def call(
        self,
        path: str,
        body: Mapping[str, Any],
        reply_type: type[ReplyT],
        timeout_seconds: float | None = None,
    ) -> ReplyT:
        """Send one request. Raises `UnavailableError` or `OutcomeUnknownError`."""
        async with self._post(path, body, timeout_seconds or REQUEST_TIMEOUT_SECONDS) as response:
            return msgspec.json.decode(await response.read(), type=reply_type, strict=False)

    async def stream_watch(
        self, create_request: Mapping[str, Any], receive: Callable[[WatchReply], Awaitable[None]]
    ) -> None:
        """Pass each reply of one watch stream to `receive`, until the stream ends."""
        async with self._post("watch", {"create_request": create_request}, None) as response:
            # A line can exceed the limit of aiohttp's line iterator.
            fragments: list[bytes] = []
            async for chunk in response.content.iter_any():
                *line_ends, remainder = chunk.split(b"\n")
                for line_end in line_ends:
                    line, fragments = b"".join([*fragments, line_end]), []
                    reply = msgspec.json.decode(line, type=WatchLine, strict=False).result
                    if reply is None:
                        return
                    await receive(reply)
                fragments.append(remainder)

    @contextlib.asynccontextmanager
    async def _post(
        self, path: str, body: Mapping[str, Any], timeout_seconds: float | None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        url = f"{self._base_url}/v3/{path}"
        timeout = aiohttp.ClientTimeout(total=timeout_seconds, connect=CONNECT_TIMEOUT_SECONDS)
        try:
            async with self._session.post(
                url, data=msgspec.json.encode(body), headers=_REQUIRE_LEADER, timeout=timeout
            ) as response:
                if response.status != 200:
                    message = f"{url}: HTTP {response.status} {(await response.text())[:200]}"
                    is_refused = any(text in message for text in _ERRORS_BEFORE_PROPOSAL)
                    raise UnavailableError(message) if is_refused else OutcomeUnknownError(message)
                yield response
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            raise UnreachableError(f"{url}: {error}") from None
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise OutcomeUnknownError(f"{url}: {error!r}") from None


@contextlib.asynccontextmanager
async def connect_gateways(
    addresses: Sequence[str], tls: ssl.SSLContext
) -> AsyncIterator[list[Gateway]]:
    # The limit is per member, so that a paused one cannot occupy the whole pool.
    connector = aiohttp.TCPConnector(ssl=tls, limit=0, limit_per_host=64)
    async with aiohttp.ClientSession(connector=connector) as session:
        yield [Gateway(session, f"https://{address}") for address in addresses]
