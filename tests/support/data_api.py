"""A blocking client of the data API."""

import asyncio
import contextlib

from tenantshift.verification.data_client import format_row_path
from tenantshift.verification.http_client import HttpClient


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
        async def send_on_new_connection():
            with contextlib.closing(HttpClient(*self._client_arguments)) as client:
                return await client.send_request(method, path, headers or {}, body, timeout_seconds)

        return asyncio.run(send_on_new_connection())
