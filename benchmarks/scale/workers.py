"""Processes that each host many lightweight servers or routers, controlled over RPC."""

import asyncio
import contextlib
import functools
import gc
import multiprocessing
import resource
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import structlog
import uvloop

from tenantshift.launcher.ports import LOOPBACK_ADDRESS, allocate_loopback_port
from tenantshift.protocol.errors import UnreachableError
from tenantshift.protocol.network import Dispatcher, ReplyT, Request
from tenantshift.runtime.credentials import Credentials
from tenantshift.runtime.rpc import RpcServer, TcpNetwork
from tenantshift.runtime.tls import create_client_context, create_server_context

REQUEST_TIMEOUT_SECONDS = 600

_get_client_context = functools.cache(create_client_context)
_get_server_context = functools.cache(create_server_context)


class Region(NamedTuple):
    credentials: Credentials
    tls_directory: Path
    orchestrator_addresses: list[str]

    def create_network(self) -> TcpNetwork:
        tls = _get_client_context(self.tls_directory)
        return TcpNetwork(lambda: self.credentials.cluster_tokens[0], tls)

    async def serve_rpc(self, dispatcher: Dispatcher, port: int = 0) -> str:
        server = RpcServer(dispatcher, lambda: self.credentials)
        tls = _get_server_context(self.tls_directory)
        return f"{LOOPBACK_ADDRESS}:{await server.listen(LOOPBACK_ADDRESS, port, tls)}"


class WorkerPool:
    def __init__(self, region: Region, ports: list[int]) -> None:
        self._region = region
        self._ports = ports

    def call_all(self, request: Request[ReplyT]) -> list[ReplyT]:
        async def call_workers() -> list[ReplyT]:
            return await asyncio.gather(*(self._call_worker(port, request) for port in self._ports))

        return uvloop.run(asyncio.wait_for(call_workers(), REQUEST_TIMEOUT_SECONDS))

    async def _call_worker(self, port: int, request: Request[ReplyT]) -> ReplyT:
        with contextlib.closing(self._region.create_network()) as network:
            while True:
                with contextlib.suppress(UnreachableError):
                    address = f"{LOOPBACK_ADDRESS}:{port}"
                    return await network.call(address, request, REQUEST_TIMEOUT_SECONDS)
                await asyncio.sleep(0.1)


@contextlib.contextmanager
def start_workers(
    host_type: Callable[..., Any], region: Region, names: Sequence[str], process_count: int
) -> Iterator[WorkerPool]:
    """Each process runs `host_type(region, its share of names, dispatcher).run()`."""
    ports = [allocate_loopback_port() for _ in range(min(process_count, len(names)))]
    with contextlib.ExitStack() as cleanup:
        for index, port in enumerate(ports):
            arguments = (host_type, region, names[index :: len(ports)], port)
            process = multiprocessing.get_context("spawn").Process(
                target=_run_worker, args=arguments
            )
            process.start()
            cleanup.callback(process.kill)
        yield WorkerPool(region, ports)


def _run_worker(host_type: Callable[..., Any], region: Region, names: list[str], port: int) -> None:
    async def serve_host() -> None:
        dispatcher = Dispatcher()
        host = host_type(region, names, dispatcher)
        await region.serve_rpc(dispatcher, port)
        await host.run()

    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    # A full collection would pause a hundred servers for as long as all of their heaps take.
    gc.set_threshold(700, 10, 2**30)
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    uvloop.run(serve_host())
