"""The app server behind aiohttp's low-level server. See journal/design/data-api-http-server.md.

Run `python -m benchmarks.app_server --module experiments.aiohttp_app_server`.
"""

from aiohttp import web

from tenantshift.appserver.app_server import AppServer
from tenantshift.appserver.settings import AppServerSettings
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.router import Router, RowClient
from tenantshift.runtime.http_parser import HttpRequest
from tenantshift.runtime.process import ProcessContext, run_process


async def serve_app(settings: AppServerSettings, context: ProcessContext) -> None:
    router = Router(context.environment, settings.orchestrator_addresses, settings.name)
    app_server = AppServer(router, RowClient(router), context.get_credentials)

    async def handle_request(request: web.BaseRequest) -> web.Response:
        headers = {name.lower(): value for name, value in request.raw_headers}
        method, path = request.method.encode(), request.raw_path.encode()
        try:
            response = await app_server.handle_request(
                HttpRequest(method, path, headers, await request.read())
            )
        except TenantshiftError as error:
            return web.json_response({"code": error.code}, status=error.http_status)
        lines = response.header_lines.decode().splitlines()
        response_headers = dict(line.split(": ", 1) for line in lines)
        return web.Response(status=response.status, headers=response_headers, body=response.body)

    runner = web.ServerRunner(web.Server(handle_request, access_log=None))
    await runner.setup()
    await web.TCPSite(runner, *context.get_listen_address(settings.http_address)).start()
    await router.run()


if __name__ == "__main__":
    run_process(AppServerSettings, serve_app)
