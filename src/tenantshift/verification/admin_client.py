"""A blocking client of the admin API that fails over between orchestrators."""

import http.client
import json
import urllib.error
import urllib.request
from typing import Any
from urllib.parse import urlencode

import msgspec

from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.history import Move


class ControlPlaneUnavailableError(Exception):
    """No orchestrator answered with a status below 500."""


class CheckerAdminClient:
    def __init__(self, endpoints: Endpoints, timeout_seconds: float = 30.0) -> None:
        self._urls = list(endpoints.orchestrator_urls)
        self._timeout_seconds = timeout_seconds
        self._headers = {
            "Authorization": f"Bearer {endpoints.admin_token}",
            "Content-Type": "application/json",
        }
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=endpoints.create_tls_context()),
        )

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        """Returns the decoded reply. Raises `urllib.error.HTTPError` for a 4xx status."""
        data = None if body is None else json.dumps(body).encode()
        failures = []
        for url in self._urls:
            request = urllib.request.Request(url + path, data, self._headers, method=method)
            try:
                with self._opener.open(request, timeout=self._timeout_seconds) as response:
                    reply = json.loads(response.read() or b"null")
            except (OSError, http.client.HTTPException) as error:
                if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                    raise
                failures.append(f"{url}: {error}")
            else:
                self._urls = [url, *(other for other in self._urls if other != url)]
                return reply
        raise ControlPlaneUnavailableError(f"{method} {path} failed: {'; '.join(failures)}")

    def list_items(self, path: str, **query: str) -> list[dict[str, Any]]:
        """Returns the items of all pages."""
        items: list[dict[str, Any]] = []
        while True:
            page = self.send_request("GET", f"{path}?{urlencode(query)}")
            if isinstance(page, list):
                return page
            items += page["items"]
            if page["next_cursor"] is None:
                return items
            query["after"] = page["next_cursor"]

    def list_servers(self) -> list[dict[str, Any]]:
        return self.list_items("/v1/servers")

    def list_moves(self, include_finished: bool = False) -> list[Move]:
        items = self.list_items("/v1/moves", include_finished=json.dumps(include_finished))
        return msgspec.convert(items, list[Move])
