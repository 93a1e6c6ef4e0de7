"""Real catalog processes, without the rest of a cluster."""

import asyncio
import contextlib
import os
import sys

import aiohttp

from tenantshift.catalog.etcd.settings import MEMBER_COUNT, EtcdMember, EtcdSettings
from tenantshift.catalog.settings import CatalogSettings
from tenantshift.catalog.stores.connect import connect_store
from tenantshift.launcher.certificates import CertificateAuthority
from tenantshift.launcher.ports import allocate_loopback_port
from tenantshift.launcher.secret_files import generate_token
from tenantshift.launcher.state import write_json_file
from tenantshift.protocol.errors import TRANSIENT_ERRORS
from tenantshift.runtime.credentials import Credentials
from tenantshift.runtime.rpc import TcpNetwork
from tenantshift.runtime.settings import build_flags
from tenantshift.verification.endpoints import ProcessEntry
from tenantshift.verification.process import ClusterProcess

TIMEOUT_SECONDS = 180


def allocate_address():
    return f"127.0.0.1:{allocate_loopback_port()}"


async def retry_transient_errors(request):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                return await request()
            await asyncio.sleep(0.05)


async def is_healthy(process):
    with contextlib.suppress(aiohttp.ClientError):
        async with aiohttp.request("GET", f"{process.url}/healthz") as response:
            return response.status == 200
    return False


class CatalogProcesses:
    def __init__(self, directory, kind):
        self._directory = directory
        self._kind = kind
        self._token = generate_token()
        self.tls_directory = directory / "tls"
        credentials = Credentials(
            cluster_tokens=(self._token,),
            admin_tokens=(generate_token(),),
            read_only_tokens=(generate_token(),),
            data_tokens=(generate_token(),),
        )
        write_json_file(directory / "credentials.json", credentials)
        if kind == "etcd":
            self._create_etcd_processes()
        else:
            self.addresses = [allocate_address()]
            self.processes = [self._create_process(CatalogSettings, "catalog", *self.addresses)]

    @contextlib.asynccontextmanager
    async def run_store(self):
        """Starts the processes and yields their client."""
        network = TcpNetwork(lambda: self._token)
        try:
            await self.start_processes(self.processes)
            tls_directory = str(self.tls_directory)
            async with connect_store(self._kind, self.addresses, network, tls_directory) as store:
                yield store
        finally:
            network.close()
            for process in self.processes:
                process.wipe_disk()

    async def start_processes(self, processes):
        """Starts those that are not running, and waits until each is healthy."""
        for process in processes:
            process.start()
        async with asyncio.timeout(TIMEOUT_SECONDS):
            for process in processes:
                while not await is_healthy(process):
                    assert process.is_running(), process.log_file.read_text()
                    await asyncio.sleep(0.05)

    def kill_processes(self, processes):
        """Ends them at the same instant, as a power loss does."""
        for process in processes:
            process.pause()
        for process in processes:
            process.kill()

    def _create_etcd_processes(self):
        CertificateAuthority(self.tls_directory).issue_certificate([], self.tls_directory)
        members = [
            EtcdMember(
                name=f"catalog-{index}",
                rpc_address=allocate_address(),
                client_address=allocate_address(),
                peer_address=allocate_address(),
            )
            for index in range(MEMBER_COUNT)
        ]
        options = {"members": members, "etcd_tls_directory": str(self.tls_directory)}
        self.addresses = [member.client_address for member in members]
        self.processes = [
            self._create_process(EtcdSettings, member.name, member.rpc_address, **options)
            for member in members
        ]

    def _create_process(self, settings_type, name, rpc_address, **options):
        settings = settings_type(
            name=name,
            rpc_address=rpc_address,
            http_address=allocate_address(),
            credentials_file=str(self._directory / "credentials.json"),
            data_directory=str(self._directory / name),
            failpoint_directory=str(self._directory),
            **options,
        )
        module = settings_type.__module__.removesuffix(".settings")
        entry = ProcessEntry(
            name=name,
            role="catalog",
            region=settings.region,
            url=f"http://{settings.http_address}",
            data_dir=settings.data_directory,
            log_file=str(self._directory / f"{name}.log"),
            argv=(sys.executable, "-m", module, *build_flags(settings)),
        )
        return ClusterProcess(entry, self._directory, os.environ)
