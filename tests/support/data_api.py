"""A blocking client of the data API."""

import asyncio
import contextlib
import json

from tenantshift.verification.data_client import format_row_path
from tenantshift.verification.http_client import HttpClient, NoResponseError, RequestNotSentError
from tenantshift.verification.parallel import apply_concurrently
from tenantshift.verification.polling import wait_until


def wait_for_response(send_request, retried_statuses=()):
    """Repeats `send_request` until it has a response whose status is not in `retried_statuses`."""

    def try_request():
        with contextlib.suppress(NoResponseError, RequestNotSentError):
            response = send_request()
            return None if response.status in retried_statuses else response

    return wait_until(try_request, "the request is answered")


class DataApi:
    """Sends each request once. A response has `status`, `body` and lower-case `headers`."""

    def __init__(self, url, endpoints):
        self._client_arguments = (url, endpoints.data_token, endpoints.create_tls_context())

    def put_row(self, tenant, table, key, body, headers=None):
        return self.send_request("PUT", format_row_path(tenant, table, key), headers, body)

    def get_row(self, tenant, table, key, headers=None):
        return self.send_request("GET", format_row_path(tenant, table, key), headers)

    def delete_row(self, tenant, table, key, headers=None):
        return self.send_request("DELETE", format_row_path(tenant, table, key), headers)

    def send_request(self, method, path, headers=None, body=b"", timeout_seconds=120):
        return self.send_requests(method, [path], headers, body, timeout_seconds)[0]

    def send_requests(self, method, paths, headers=None, body=b"", timeout_seconds=120):
        """Sends one request for each of `paths` concurrently. Returns the responses in order."""
        responses = {}

        async def send_all_requests():
            async def send_one_request(path):
                arguments = (method, path, headers or {}, body, timeout_seconds)
                responses[path] = await client.send_request(*arguments)

            with contextlib.closing(HttpClient(*self._client_arguments)) as client:
                await apply_concurrently(send_one_request, paths)

        asyncio.run(send_all_requests())
        return [responses[path] for path in paths]

    def get_cached_route(self, tenant):
        """Returns the app server's `{"server", "epoch"}` for `tenant`, or an error body."""
        return json.loads(self.send_request("GET", f"/v1/tenants/{tenant}/route").body)
