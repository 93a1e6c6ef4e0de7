"""Sends single HTTP requests to an orchestrator's admin API.

It uses `http.client` because importing aiohttp would triple the start-up time of a command.
"""

import http.client
import itertools
import os
import socket
import ssl
import threading
import time
import weakref
from collections import defaultdict
from typing import NamedTuple
from urllib.parse import quote, urlsplit

import msgspec

from tenantshift.protocol.admin import ACTOR_HEADER, ErrorView
from tenantshift.protocol.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    TenantshiftError,
    UnauthorizedError,
    UnavailableError,
    build_error,
)

PROBE_TIMEOUT_SECONDS = 3.0
CONNECTION_REUSE_SECONDS = 1.0


class HttpReply(NamedTuple):
    body: bytes
    etag: str | None


class _ConnectionPool:
    """Connections that were in use a moment ago. Each one that is reused saves a TLS handshake."""

    def __init__(self) -> None:
        self._idle: dict[str, list[tuple[float, http.client.HTTPConnection]]] = defaultdict(list)
        self._lock = threading.Lock()

    def take_connection(self, url: str) -> http.client.HTTPConnection | None:
        with self._lock:
            while self._idle[url]:
                expiry_time, connection = self._idle[url].pop()
                if time.monotonic() < expiry_time:
                    return connection
                connection.close()
        return None

    def add_connection(self, url: str, connection: http.client.HTTPConnection) -> None:
        with self._lock:
            self._idle[url].append((time.monotonic() + CONNECTION_REUSE_SECONDS, connection))

    def close(self) -> None:
        with self._lock:
            for _, connection in itertools.chain.from_iterable(self._idle.values()):
                connection.close()


class HttpTransport:
    def __init__(self, token: str, ca_file: str | None) -> None:
        user = os.getenv("SUDO_USER") or os.getenv("USER") or f"uid-{os.getuid()}"
        actor = os.getenv("TENANTSHIFT_ACTOR") or f"{user}@{socket.gethostname()}"
        self.token = token.strip()
        if not (self.token.isascii() and self.token.isprintable()):
            raise InvalidRequestError("the token must be printable ASCII: copy it again")
        self._headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/json",
            ACTOR_HEADER: quote(actor, safe="@ :/"),
        }
        try:
            self._tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        except OSError as error:
            raise InvalidRequestError(f"cannot use {ca_file=}: {error.strerror}") from None
        self._pool = _ConnectionPool()
        weakref.finalize(self, self._pool.close)

    def check_health(self, url: str) -> str:
        """Return `url` if its process is running."""
        self.send_request("GET", url, "/healthz", None, PROBE_TIMEOUT_SECONDS)
        return url

    def send_request(
        self,
        method: str,
        url: str,
        path: str,
        body: bytes | None,
        timeout_seconds: float,
        if_match: str | None = None,
    ) -> HttpReply:
        parts = urlsplit(url)
        connection = self._pool.take_connection(url) or (
            http.client.HTTPSConnection(parts.netloc, timeout=timeout_seconds, context=self._tls)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=timeout_seconds)
        )
        headers = self._headers | ({"If-Match": if_match} if if_match else {})
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_seconds)
            connection.request(method, parts.path.rstrip("/") + path, body, headers)
            response = connection.getresponse()
            contents = response.read()
        except ssl.SSLCertVerificationError as error:
            connection.close()
            raise UnauthorizedError(
                f"cannot verify {url} ({error.verify_message}): pass its ca.pem with --ca-file"
            ) from None
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise OutcomeUnknownError(f"{url}: {error}") from None
        if connection.sock and response.status < 300:
            self._pool.add_connection(url, connection)
        else:
            connection.close()
        if response.status >= 300:
            raise _decode_error(url, response, contents)
        return HttpReply(contents, response.getheader("ETag"))


def _decode_error(url: str, response: http.client.HTTPResponse, body: bytes) -> TenantshiftError:
    try:
        error = msgspec.json.decode(body, type=ErrorView)
    except msgspec.DecodeError:
        return UnavailableError(f"{url} answered {response.status} {response.reason}")
    return build_error(error.code, error.message)
