"""The process of one PgBouncer sidecar."""

from tenantshift.pgbouncer.settings import SidecarSettings
from tenantshift.pgbouncer.sidecar import Sidecar
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process


async def serve_sidecar(settings: SidecarSettings, context: ProcessContext) -> None:
    sidecar = Sidecar(settings, context.environment)
    await context.serve_rpc(sidecar.dispatcher)
    async with serve_process_http(context):
        await sidecar.run()


if __name__ == "__main__":
    run_process(SidecarSettings, serve_sidecar)
