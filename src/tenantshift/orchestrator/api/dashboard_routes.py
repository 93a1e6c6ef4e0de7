"""Serves the dashboard's assets, and forwards its requests to the other regions."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import aiohttp
from aiohttp import web

from tenantshift import dashboard
from tenantshift.orchestrator.api.authorization import authorize_request
from tenantshift.orchestrator.api.dispatch import check_client_connected, read_body
from tenantshift.protocol.admin import ACTOR_HEADER
from tenantshift.protocol.errors import NotFoundError, OutcomeUnknownError
from tenantshift.runtime.credentials import Credentials

ASSET_DIRECTORY = Path(dashboard.__file__).parent / "assets"
FORWARDED_PATH = r"/regions/{region}/v1/{path:\w[\w.-]*(?:/\w[\w.-]*)*}"
FORWARD_TIMEOUT = aiohttp.ClientTimeout(total=10, sock_connect=2)
PROBE_TIMEOUT = aiohttp.ClientTimeout(total=3)
_PAGE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'",
    "Cache-Control": "no-cache",
}


async def get_dashboard(_request: web.Request) -> web.FileResponse:
    return web.FileResponse(ASSET_DIRECTORY / "index.html", headers=_PAGE_HEADERS)


class RegionProxy:
    """Lets a browser that reaches one orchestrator, perhaps by a tunnel, see every region.

    The destinations come only from configuration, and each checks the browser's own token.
    """

    def __init__(
        self,
        region_urls: Mapping[str, Sequence[str]],
        http: aiohttp.ClientSession,
        get_credentials: Callable[[], Credentials],
    ) -> None:
        self._region_urls = {region: list(urls) for region, urls in region_urls.items()}
        self._http = http
        self._get_credentials = get_credentials

    async def forward_request(self, request: web.Request) -> web.Response:
        token = authorize_request(request, self._get_credentials(), is_read_only=True)
        region = request.match_info["region"]
        if region not in self._region_urls:
            raise NotFoundError(f"unknown region {region!r}")
        urls, body = self._region_urls[region], await read_body(request, token.id)
        for url in list(urls):
            check_client_connected(request)
            try:
                return await self._send_request(url, request, body)
            except (aiohttp.ClientError, TimeoutError):
                urls.sort(key=url.__eq__)  # Later requests try this orchestrator last.
        raise OutcomeUnknownError(f"no orchestrator of region {region} answers")

    async def list_stopped_urls(self, request: web.Request) -> web.Response:
        """Reply with the orchestrators of every region that do not answer."""
        authorize_request(request, self._get_credentials(), is_read_only=True)
        urls = sorted(url for urls in self._region_urls.values() for url in urls)
        answers = await asyncio.gather(*map(self._probe_url, urls))
        return web.json_response([url for url, ok in zip(urls, answers, strict=True) if not ok])

    async def _probe_url(self, url: str) -> bool:
        try:
            async with self._http.get(f"{url}/healthz", timeout=PROBE_TIMEOUT) as response:
                return response.ok
        except (aiohttp.ClientError, TimeoutError):
            return False

    async def _send_request(
        self, url: str, request: web.Request, request_body: bytes
    ) -> web.Response:
        async with self._http.request(
            request.method,
            f"{url}/v1/{request.match_info['path']}",
            params=request.query,
            headers={
                name: request.headers[name]
                for name in ("Authorization", ACTOR_HEADER, "If-Match")
                if name in request.headers
            },
            data=request_body,
            timeout=FORWARD_TIMEOUT,
        ) as response:
            body = await response.read()
        forwarded = web.Response(status=response.status, body=body, content_type="application/json")
        if "ETag" in response.headers:
            forwarded.headers["ETag"] = response.headers["ETag"]
        return forwarded
