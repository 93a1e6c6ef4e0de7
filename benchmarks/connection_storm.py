"""Times how long thousands of TLS clients need to connect to one busy RPC server at once.

Run `python -m benchmarks.connection_storm`. Each client sends a request every 3 s, as the members
of a large region do, and the server's event loop has other work to do. With `--churn-seconds`
the clients then keep reconnecting, which shows the memory that a long-running server needs.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import resource
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from tenantshift.launcher.certificates import CertificateAuthority
from tenantshift.launcher.ports import LOOPBACK_ADDRESS, allocate_loopback_port
from tenantshift.protocol.errors import TRANSIENT_ERRORS
from tenantshift.protocol.network import Dispatcher, Request
from tenantshift.runtime.credentials import Credentials
from tenantshift.runtime.rpc import RpcServer, TcpNetwork
from tenantshift.runtime.tls import create_client_context, create_server_context

CLIENT_PROCESS_COUNT = 3
CLIENTS_PER_PROCESS = 1000
REQUEST_INTERVAL_SECONDS = 3
TOKENS = ("benchmark",)


class Ping(Request[None], frozen=True):
    client_index: int


def run_clients(tls_directory: Path, port: int, process_index: int) -> None:
    tls = create_client_context(tls_directory)

    async def run_client(index: int) -> None:
        network = TcpNetwork(lambda: TOKENS[0], tls)
        request = Ping(process_index * CLIENTS_PER_PROCESS + index)
        await asyncio.sleep(REQUEST_INTERVAL_SECONDS * index / CLIENTS_PER_PROCESS)
        while True:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                await network.call(f"{LOOPBACK_ADDRESS}:{port}", request, 2)
            await asyncio.sleep(REQUEST_INTERVAL_SECONDS)

    async def run_all() -> None:
        await asyncio.gather(*map(run_client, range(CLIENTS_PER_PROCESS)))

    uvloop.run(run_all())


async def run_server(tls_directory: Path, port: int, arguments: argparse.Namespace) -> None:
    connected: set[int] = set()

    async def handle_ping(request: Ping) -> None:
        connected.add(request.client_index)

    dispatcher = Dispatcher()
    dispatcher.register(Ping, handle_ping)
    credentials = Credentials(
        cluster_tokens=TOKENS, admin_tokens=TOKENS, read_only_tokens=TOKENS, data_tokens=TOKENS
    )
    server = RpcServer(dispatcher, lambda: credentials)
    await server.listen(LOOPBACK_ADDRESS, port, create_server_context(tls_directory))
    start_time, client_count = time.monotonic(), CLIENT_PROCESS_COUNT * CLIENTS_PER_PROCESS
    while len(connected) < client_count and time.monotonic() < start_time + arguments.seconds:
        time.sleep(arguments.busy_ms / 1000)
        await asyncio.sleep(0)
    print(f"{len(connected)} of {client_count} clients in {time.monotonic() - start_time:.1f} s")
    for _ in range(arguments.churn_seconds):
        for connection in random.sample(list(server.connections), len(server.connections) // 20):
            connection.transport.abort()
        await asyncio.sleep(1)
    await asyncio.sleep(3 * REQUEST_INTERVAL_SECONDS if arguments.churn_seconds else 0)
    rss_mib, cpu_seconds = psutil.Process().memory_info().rss >> 20, time.process_time()
    print(f"{len(server.connections)} connections, {rss_mib=}, {cpu_seconds=:.1f}")
    server.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--busy-ms", type=float, default=3, help="other work per loop iteration")
    parser.add_argument("--seconds", type=float, default=45)
    parser.add_argument("--churn-seconds", type=int, default=0)
    arguments = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with tempfile.TemporaryDirectory() as name:
        directory, port = Path(name), allocate_loopback_port()
        CertificateAuthority(directory).issue_certificate([], directory)
        for index in range(CLIENT_PROCESS_COUNT):
            multiprocessing.Process(
                target=run_clients, args=(directory, port, index), daemon=True
            ).start()
        uvloop.run(run_server(directory, port, arguments))


if __name__ == "__main__":
    main()
