"""A request's result does not depend on how its bytes are divided among reads."""

import pytest

from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.body_budget import BodyBudget
from tenantshift.runtime.http_parser import RequestParser

HEAD = b"PUT /row HTTP/1.1\r\nHost: a\r\n"
BODY = b"x" * 50_000
SIZED_BODY = b"Content-Length: 50000\r\n\r\n" + BODY
REQUESTS = {
    "upgrade": b"Connection: Upgrade\r\nUpgrade: h2c\r\n" + SIZED_BODY,
    "large_headers": b"X-Padding: %b\r\n" % (b"y" * 1000) * 12 + SIZED_BODY,
    "chunked": b"Transfer-Encoding: chunked\r\n\r\n" + b"5\r\nxxxxx\r\n" * 10_000 + b"0\r\n\r\n",
}


def parse_bodies(data, read_bytes):
    parser = RequestParser(lambda request: b"acme", BodyBudget(1 << 20))
    for offset in range(0, len(data), read_bytes):
        parser.feed_data(data[offset : offset + read_bytes])
    return [request.body for request in parser.requests]


@pytest.mark.parametrize("read_bytes", [1, 1400, 30_000, 1 << 20])
@pytest.mark.parametrize("kind", REQUESTS)
def test_valid_request_is_parsed_once(kind, read_bytes):
    assert parse_bodies((HEAD + REQUESTS[kind]) * 2, read_bytes) == [BODY, BODY]


def test_many_pipelined_upgrade_offers_are_parsed():
    request = HEAD + b"Connection: Upgrade\r\nUpgrade: h2c\r\n\r\n"
    assert len(parse_bodies(request * 1000, 1 << 20)) == 1000


@pytest.mark.parametrize("read_bytes", [1, 1400])
@pytest.mark.parametrize("headers", [b"X: " + BODY, b"X: y\r\n" * 9000], ids=["long", "many"])
def test_headers_above_the_limit_are_refused(headers, read_bytes):
    with pytest.raises(InvalidRequestError, match="headers exceed"):
        parse_bodies(HEAD + headers, read_bytes)
