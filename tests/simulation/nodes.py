"""The real programs of a region, each on a simulated machine."""

import asyncio
import io
import tarfile

from tenantshift.catalog.stores.remote import RemoteStore, register_store_handlers
from tenantshift.dbserver.archives import ARCHIVE_PREFIX
from tenantshift.dbserver.member import Member
from tenantshift.dbserver.settings import DbServerSettings
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.orchestrator.orchestrator import Orchestrator
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.failpoints import failpoint_handler
from tenantshift.protocol.network import Dispatcher
from tenantshift.router.router import Router
from tenantshift.router.rows import RowClient
from tests.simulation.disk import VirtualDisk, Volume
from tests.simulation.loop import Process
from tests.support.memory_store import MemoryStore

ORCHESTRATOR_NAMES = ("orchestrator-0", "orchestrator-1")
WAL_BYTES = 256 << 10
CHANGE_BATCH_BYTES = WAL_BYTES // 16  # A batch must fit in one log record.
NORMAL_SYNC_SECONDS = 0.002
START_WALL_TIME = 1.8e9


async def run_hook(name, server, incarnation):
    await asyncio.sleep(0.5)


class Node:
    """A machine with one program. Its name is also its address."""

    def __init__(self, fleet, name):
        self.fleet = fleet
        self.name = name
        self.process = None
        self.is_powered_off = False  # by the hook `fence`, for good
        self.clock_offset_seconds = 0.0
        self.environment = Environment(fleet.network, fleet.random, self._get_wall_time)
        self.common_settings = {
            "name": name,
            "http_address": name,
            "rpc_address": name,
            "credentials_file": "",
        }

    def _get_wall_time(self):
        return START_WALL_TIME + self.fleet.loop.time() + self.clock_offset_seconds

    async def run_program(self):
        raise NotImplementedError

    def is_running(self):
        return self.process.is_alive and self.process.deferred_handles is None

    def start(self):
        """Start or resume the program."""
        if self.is_powered_off:
            return
        if self.process and self.process.is_alive:
            self.process.resume()
            return
        self.process = process = Process(self.fleet.loop, self.name)
        process.context.run(failpoint_handler.set, self._reach_failpoint)
        process.create_task(self._supervise_program())

    async def _supervise_program(self):
        try:
            await self.run_program()
        except Exception as error:
            self.fleet.loop.failures.append(error)

    def _reach_failpoint(self, name):
        self.fleet.handle_failpoint(self, name)
        self.process.check_alive()

    def kill(self):
        self.process.kill()
        self.fleet.network.reset_connections(self.process)

    def cut_power(self):
        """Peers notice nothing until their requests time out."""
        self.process.kill()

    def listen(self, dispatcher):
        self.fleet.network.listen(self.name, self.process, dispatcher)


class CatalogNode(Node):
    def __init__(self, fleet):
        super().__init__(fleet, "catalog")
        self.store = MemoryStore()

    async def run_program(self):
        self.store = MemoryStore(self.fleet.random.randbytes(8).hex(), self.store.take_snapshot())
        dispatcher = Dispatcher()
        register_store_handlers(dispatcher, self.store)
        self.listen(dispatcher)

    def snapshot_disk(self):
        return self.store.take_snapshot()

    def replace_disk(self, snapshot):
        self.store = MemoryStore(snapshot=snapshot)


class OrchestratorNode(Node):
    async def run_program(self):
        settings = OrchestratorSettings(
            **self.common_settings,
            catalog_addresses=("catalog",),
            rebalancer_enabled=False,
            hooks={"fence": ("power-off",)} if self.fleet.has_fence_hook else {},
        )
        store = RemoteStore(self.fleet.network, "catalog")
        self.orchestrator = Orchestrator(settings, self.environment, store, self._run_hook)
        self.listen(self.orchestrator.dispatcher)
        await self.orchestrator.run()

    async def _run_hook(self, name, server, incarnation):
        await run_hook(name, server, incarnation)
        for node in self.fleet.members if name == "fence" else ():
            if node.server.name == server:
                node.cut_power()
                node.is_powered_off = True


class AppServerNode(Node):
    def __init__(self, fleet, name, refresh_interval_seconds):
        super().__init__(fleet, name)
        self._refresh_interval_seconds = refresh_interval_seconds

    async def run_program(self):
        router = Router(
            self.environment,
            ORCHESTRATOR_NAMES,
            self.name,
            refresh_interval_seconds=self._refresh_interval_seconds,
        )
        self.rows = RowClient(router)
        await router.run()


class MemberNode(Node):
    def __init__(self, fleet, server, index):
        super().__init__(fleet, f"{server.name}-{index}")
        self.server = server
        self.volume = Volume()
        self.max_sync_seconds = NORMAL_SYNC_SECONDS

    async def run_program(self):
        settings = DbServerSettings(
            **self.common_settings,
            server=self.server.name,
            data_directory="",
            orchestrator_addresses=ORCHESTRATOR_NAMES,
            always_autonomous=self.fleet.always_autonomous,
        )
        disk = VirtualDisk(self.volume, self.process, self._get_sync_seconds, self._check_budget)
        self.member = Member(
            settings,
            self.environment,
            disk,
            run_hook=run_hook,
            limits=self.fleet.storage_limits,
            wal_bytes=WAL_BYTES,
        )
        self.member_process = self.process
        self.listen(self.member.dispatcher)
        await self.member.run()

    def is_in_sync(self):
        """Return whether this member has caught up, and knows all members to be in sync."""
        if not self.is_running() or self.member_process is not self.process:
            return False
        report = self.member.build_report()
        in_sync = report.assignment.configuration.in_sync if report.is_ready else ()
        return len(in_sync) == self.fleet.replica_count and not report.is_repairing

    def _get_sync_seconds(self):
        return self.fleet.random.random() * self.max_sync_seconds

    def _check_budget(self):
        count, budget = self.volume.count_inodes(), self.server.file_budget
        self.fleet.checker.require(count <= budget, f"{self.name}: {count} files, budget {budget}")

    def cut_power(self):
        super().cut_power()
        self.volume.lose_power(self.fleet.random)

    def snapshot_disk(self):
        return self.volume.take_snapshot(self.fleet.random)

    def replace_disk(self, snapshot):
        self.volume = snapshot or Volume()

    def list_copy_directories(self):
        directory = self.volume.root.contents.get("tenants")
        return sorted(directory.contents) if directory else []

    def list_archives(self):
        return sorted(name for name in self.volume.root.contents if name.startswith(ARCHIVE_PREFIX))

    def list_archived_copies(self):
        paths = []
        for name in self.list_archives():
            contents = io.BytesIO(self.volume.find_inode(name).contents)
            with tarfile.open(fileobj=contents) as archive:
                paths += archive.getnames()
        return sorted({path.split("/")[1] for path in paths if "/" in path})
