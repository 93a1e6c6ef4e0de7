"""The entry point that every tenantshift process shares."""

import asyncio
import contextlib
import gc
import os
import resource
import signal
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import structlog
import uvloop

from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import InvalidRequestError, TenantshiftError
from tenantshift.protocol.failpoints import enable_failpoints
from tenantshift.protocol.network import Dispatcher
from tenantshift.runtime.addresses import is_loopback, split_address
from tenantshift.runtime.credentials import CredentialsFile
from tenantshift.runtime.host_state import build_host_dispatcher
from tenantshift.runtime.logs import configure_logging
from tenantshift.runtime.rpc import RpcServer, TcpNetwork
from tenantshift.runtime.settings import ProcessSettings, parse_settings
from tenantshift.runtime.tls import create_client_context, create_server_context

GARBAGE_COLLECTION_THRESHOLDS = (10_000, 10, 100)
"""Above the objects of one batch of requests, so that they are freed before a collection visits
them. With the defaults, collections took 35% of an orchestrator's time at 1,000 servers."""

PREALLOCATED_DESCRIPTOR_COUNT = 4096

ProcessSettingsT = TypeVar("ProcessSettingsT", bound=ProcessSettings)


class ProcessContext:
    """The credentials, TLS contexts and network of a real process."""

    def __init__(self, settings: ProcessSettings) -> None:
        self.settings = settings
        self.get_credentials = CredentialsFile(Path(settings.credentials_file)).get_credentials
        directory = settings.tls_directory
        self.server_tls = create_server_context(Path(directory)) if directory else None
        self.client_tls = create_client_context(Path(directory)) if directory else None
        network = TcpNetwork(lambda: self.get_credentials().cluster_tokens[0], self.client_tls)
        self.environment = Environment(network)

    def get_listen_address(self, advertised_address: str) -> tuple[str, int]:
        """Return the host and port to bind. Refuses plaintext beyond loopback by default."""
        advertised_host, port = split_address(advertised_address)
        host = self.settings.listen_host or advertised_host
        if not (is_loopback(host) or self.server_tls or self.settings.allow_plaintext):
            raise InvalidRequestError(
                f"listening on host={host} requires --tls-directory, or --allow-plaintext=true"
            )
        return host, port

    async def serve_rpc(self, dispatcher: Dispatcher) -> int:
        """Serve `dispatcher` at `settings.rpc_address` until the process ends. Return the port."""
        host, port = self.get_listen_address(self.settings.rpc_address)
        self._rpc_server = RpcServer(dispatcher, self.get_credentials)
        return await self._rpc_server.listen(host, port, self.server_tls)

    async def serve_host_state(self) -> None:
        address, path = self.settings.host_state_address, self.settings.deployment_file
        if address and path:
            host, port = self.get_listen_address(address)
            self._host_server = RpcServer(build_host_dispatcher(Path(path)), self.get_credentials)
            try:
                await self._host_server.listen(host, port, self.server_tls, reuse_port=True)
            except OSError as error:  # For example, another user's process has the port.
                structlog.get_logger().warning("host_state_not_served", error=str(error))


def run_process(
    settings_type: type[ProcessSettingsT],
    serve: Callable[[ProcessSettingsT, ProcessContext], Awaitable[None]],
) -> None:
    """Parse the command line and run `serve` until it ends, or SIGTERM or SIGINT cancels it."""
    settings = parse_settings(settings_type)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    # Once threads exist, each doubling of the descriptor table blocks the caller for about 30 ms.
    os.close(os.dup2(sys.stderr.fileno(), min(PREALLOCATED_DESCRIPTOR_COUNT, descriptor_limit) - 1))
    configure_logging(settings.name, settings.max_log_bytes)
    if settings.failpoint_directory:
        enable_failpoints(Path(settings.failpoint_directory))
    gc.freeze()  # Keeps the imported modules out of every later full collection.
    gc.set_threshold(*GARBAGE_COLLECTION_THRESHOLDS)

    async def serve_until_signal() -> None:
        context = ProcessContext(settings)
        await context.serve_host_state()
        task = asyncio.ensure_future(serve(settings, context))
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    try:
        uvloop.run(serve_until_signal())
    except (TenantshiftError, OSError) as error:
        structlog.get_logger().error("process_failed", error=str(error))
        sys.exit(1)
