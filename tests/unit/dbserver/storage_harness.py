"""Real storage engines on real directories, joined by a trivial log and network."""

import asyncio
import itertools
from random import Random

import msgspec

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.dbserver.engine import StorageEngine
from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.handoff.service import ServerService
from tenantshift.protocol import commands
from tenantshift.protocol.data import RowOperation, RowRequest
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.network import Dispatcher, get_reply_decoder
from tenantshift.protocol.types import (
    CatalogVersion,
    CopyId,
    Footprint,
    InitialCopySpec,
    LogPosition,
    MoveParameters,
    ServerEndpoint,
    Strategy,
)
from tenantshift.replication.interfaces import Peer

TIMEOUT_SECONDS = 120
TENANT = "acme"
FIRST_COPY = CopyId(TENANT, 1)
CORRUPTIONS = {
    "flipped": lambda path: path.write_bytes(path.read_bytes()[:-3] + b"xyz"),
    "truncated": lambda path: path.write_bytes(b""),
    "missing": lambda path: path.unlink(),
}


async def wait_until(is_done):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not is_done():
            await asyncio.sleep(0.005)


class LocalNetwork:
    """Delivers encoded requests to dispatchers. `intercept` may delay or fail a request."""

    def __init__(self):
        self.dispatchers = {}
        self.intercept = None

    def call(self, address, request, timeout_seconds):
        return asyncio.ensure_future(self._deliver(address, request))

    async def _deliver(self, address, request):
        body = msgspec.msgpack.encode(request)
        if self.intercept:
            await self.intercept(request)
        reply = await self.dispatchers[address].dispatch(type(request).__name__, body)
        return get_reply_decoder(type(request)).decode(msgspec.msgpack.encode(reply))


class Member:
    """One engine, and its view of the server's log."""

    def __init__(self, server, name, directory):
        directory.mkdir()
        self.server = server
        self.peer = Peer(name, name)
        self.directory = directory
        self.start()

    def start(self):
        server = self.server
        self.service = service = ServerService(
            server.name, Environment(server.network, Random(0)), None
        )
        self.engine = StorageEngine(
            server=server.name,
            incarnation=1,
            member=self.peer,
            disk=OsDisk(self.directory),
            log=self,
            network=server.network,
            random=server.random,
            service=service,
            limits=server.storage_limits,
            workers=None,
        )
        dispatcher = server.network.dispatchers[self.peer.name] = Dispatcher()
        service.register_handlers(dispatcher)
        self.engine.register_handlers(dispatcher)
        for position, record in server.entries[self.engine.get_checkpoint_position().index :]:
            self.engine.apply_entry(position, [record])
        self.engine.notify_caught_up()
        self._task = asyncio.create_task(self.engine.run())

    async def stop(self):
        await asyncio.sleep(0)
        await cancel_tasks(self._task)
        assert self._task.cancelled(), self._task.exception()

    def get_path(self, copy, name=""):
        return self.directory / "tenants" / str(copy) / name

    def count_inodes(self):
        return len(list(self.directory.rglob("*")))

    def append_record(self, record, may_use_reserve=False):
        future = asyncio.get_running_loop().create_future()
        self.server.uncommitted.append((record, future))
        asyncio.get_running_loop().call_soon(self.server.commit_records)
        return future

    def expedite_commit(self):
        pass

    async def confirm_read(self):
        pass

    def get_required_peers(self):
        is_primary = self is self.server.primary
        return [member.peer for member in self.server.members if is_primary and member is not self]

    def is_out_of_sync(self):
        return self in self.server.out_of_sync_members

    def get_primary(self):
        return None if self is self.server.primary else self.server.primary.peer


class Server:
    def __init__(self, name, directory, network, member_count, storage_limits):
        self.name = name
        self.network = network
        self.random = Random(name)
        self.storage_limits = storage_limits
        self.entries = []
        self.uncommitted = []
        self.holds_commits = False
        self.out_of_sync_members = []
        self._generations = itertools.count(1)
        names = [f"{name}-{index}" for index in range(member_count)]
        self.members = [Member(self, name, directory / name) for name in names]
        self.endpoint = ServerEndpoint(name, 1, 1, tuple(names))
        self.primary = self.members[0]
        self.promote(self.primary)

    def promote(self, member):
        self.primary.engine.stop_serving()
        self.primary = member
        member.engine.start_serving(next(self._generations))

    async def restart(self):
        for member in self.members:
            await member.stop()
            member.start()
        self.promote(self.primary)
        await self.wait_until_complete()

    async def wait_until_complete(self):
        await wait_until(lambda: all(member.engine.is_complete() for member in self.members))

    async def wait_until_flushed(self):
        await wait_until(lambda: not any(m.engine.store.change_bytes for m in self.members))

    def commit_records(self):
        while self.uncommitted and not self.holds_commits:
            record, future = self.uncommitted.pop(0)
            position = LogPosition(1, len(self.entries) + 1)
            self.entries.append((position, record))
            for member in self.members:
                member.engine.apply_entry(position, [record])
            if not future.done():
                future.set_result(None)

    def release_commits(self):
        self.holds_commits = False
        self.commit_records()

    def send(self, request_type, *arguments, **fields):
        if issubclass(request_type, commands.Command):
            fields["catalog"] = CatalogVersion("catalog", 1)
        request = request_type(*arguments, **fields, server=self.name, incarnation=1)
        return self.network.call(self.primary.peer.name, request, TIMEOUT_SECONDS)

    async def create_tenant(self, table_count=0, size_bytes=0):
        spec = InitialCopySpec(
            copy=FIRST_COPY,
            footprint=Footprint(3),
            seed_file_count=table_count,
            seed_size_bytes=size_bytes,
        )
        await self.send(commands.CreateTenants, (spec,), TIMEOUT_SECONDS)

    def execute(self, operation, table, key, value=b"", epoch=1, **fields):
        request = RowRequest(operation, TENANT, table, key, value, epoch=epoch, **fields)
        return self.network.call(self.primary.peer.name, request, TIMEOUT_SECONDS)

    def put_row(self, table, key, value, **fields):
        return self.execute(RowOperation.PUT, table, key, value, **fields)

    async def get_value(self, table, key, **fields):
        return (await self.execute(RowOperation.GET, table, key, **fields)).value


def build_move(source, target, strategy=Strategy.STREAM):
    return MoveParameters(
        move_id="move-1",
        tenant=TENANT,
        source=source.endpoint,
        source_epoch=1,
        target=target.endpoint,
        epoch=2,
        strategy=strategy,
        footprint=Footprint(3),
        max_write_pause_ms=TIMEOUT_SECONDS * 1000,
    )


async def move_tenant(source, target, strategy=Strategy.STREAM):
    move = build_move(source, target, strategy)
    await target.send(commands.StartImport, move)
    return await source.send(commands.RunExport, move, TIMEOUT_SECONDS)
