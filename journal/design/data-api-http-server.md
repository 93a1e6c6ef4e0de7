# The HTTP server of the data API

## Problem

An app server should answer 8,000 requests a second, which leaves 125 µs for HTTP, routing and one
RPC. Every database server process also serves HTTP, so memory counts thousands of times.

## Options

`python -m benchmarks.app_server --module experiments.aiohttp_app_server` runs the same router and
API behind both servers. Three alternating runs on a shared 32-core machine, at load average 20:

| | Requests/s | CPU per request | RSS |
|---|---|---|---|
| aiohttp's low-level server | 4,305-4,882 | 203-214 µs | 49 MiB |
| An `asyncio.Protocol` on httptools | 7,937-8,628 | 108-118 µs | 38 MiB |

The aiohttp variant converts each request and response from the other server's types, which a
native handler would not. That cost was not measured separately.

## Decision

httptools on the data path, and aiohttp for the admin API, where convenience matters more. The price
is about 230 lines that handle what a framework would:

- httptools skips the body of a request that offers an `Upgrade`. A `PUT` from a client that offers
  HTTP/2 would have stored an empty row, so the request is parsed again without that header.
- It buffers an unfinished header line without any limit.
- Closing at once after a 413 resets the connection before the client reads the response, so the
  rest of the body is read and discarded.
