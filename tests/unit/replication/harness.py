"""Runs real replicas over a trivial state machine and catalog, in virtual time."""

import asyncio
import errno
import functools
import gc
from random import Random

import msgspec

from tenantshift.dbserver.disk import read_file, replace_file
from tenantshift.protocol import membership
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import TRANSIENT_ERRORS
from tenantshift.protocol.membership import ReplicaConfiguration
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.types import EMPTY_LOG_POSITION, DriverName, LogPosition, ServerLimits
from tenantshift.replication import rules, wal_format
from tenantshift.replication.control_plane import ControlPlaneClient
from tenantshift.replication.interfaces import Peer
from tenantshift.replication.local_log import CommittedConflictError, LocalLog
from tenantshift.replication.replica import Replica
from tenantshift.replication.wal import WriteAheadLog, initialize_wal
from tests.simulation.disk import VirtualDisk, Volume
from tests.simulation.loop import Process, VirtualLoop
from tests.simulation.network import VirtualNetwork

WAL_BYTES = 32 << 10
CATALOG = "catalog"


class SafetyViolationError(Exception):
    pass


class RecordList:
    """A state machine whose state is the list of all applied records."""

    def __init__(self, disk, server):
        self.disk = disk
        self.server = server
        self.has_files = True
        self.is_disk_full = False
        self.snapshot_count = 0
        self.position, self.records = EMPTY_LOG_POSITION, []
        if "checkpoint" in disk.list_directory("."):
            self._load(read_file(disk, "checkpoint"))
        self.checkpoint_position = self.position

    def _load(self, snapshot):
        state_type = tuple[LogPosition, list[bytes]]
        self.position, self.records = msgspec.msgpack.decode(snapshot, type=state_type)

    def get_checkpoint_position(self):
        return self.checkpoint_position

    def apply_entry(self, position, records):
        assert position.index == self.position.index + 1
        self.position = position
        for record in records:
            self.server.check_applied(len(self.records), record)
            self.records.append(record)

    async def write_checkpoint(self):
        if self.is_disk_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        position = self.position
        await replace_file(self.disk, "checkpoint", self.encode_snapshot())
        self.checkpoint_position = position

    def encode_snapshot(self):
        return msgspec.msgpack.encode((self.position, self.records))

    async def install_snapshot(self, position, snapshot, unapplied):
        await replace_file(self.disk, "checkpoint", snapshot)
        self._load(snapshot)
        self.checkpoint_position = position
        self.snapshot_count += 1

    def get_flush_problem(self):
        return None

    def is_complete(self):
        return self.has_files

    def start_serving(self, generation):
        pass

    def stop_serving(self):
        pass

    def notify_caught_up(self):
        pass


class Member:
    def __init__(self, server, name):
        self.server = server
        self.name = name
        self.volume = Volume()
        self.sync_seconds = 0.001
        self.assignment = server.build_reply().assignment
        self.process = self.replica = self.state_machine = None

    def start(self):
        self.process = Process(self.server.loop, self.name)
        task = self.process.create_task(self._run())
        task.add_done_callback(lambda _: self.server.loop.failures.append(task.exception()))

    def kill(self):
        self.cut_power()
        self.server.network.reset_connections(self.process)

    def cut_power(self):
        """No connection closes, so the standbys of a primary wait for their timeout."""
        self.process.kill()
        self.replica = None
        self.volume.lose_power(self.server.random)

    def restart(self, volume=None):
        self.kill()
        self.volume = volume or self.volume
        self.start()

    def get_report(self):
        return self.replica.build_report() if self.replica else membership.MemberReport()

    async def _run(self):
        network = self.server.network
        disk = VirtualDisk(self.volume, self.process, lambda: self.sync_seconds, lambda: None)
        self.state_machine = RecordList(disk, self.server)
        log = await self._open_log(disk)
        control_plane = ControlPlaneClient(
            network,
            [CATALOG],
            self._build_heartbeat,
            lambda reply: replica.observe_assignment(reply),
        )
        environment = Environment(network, self.server.random)
        replica = Replica(Peer(self.name, self.name), self.assignment, environment, control_plane)
        replica.group.is_always_autonomous = self.server.is_always_autonomous
        forced_starts = []  # `Member` stores them, and sets a discarded log aside.
        replica.group.get_forced_starts = lambda: tuple(dict.fromkeys(forced_starts))
        replica.group.on_forced_starts = forced_starts.extend
        dispatcher = Dispatcher()
        replica.attach(log, self.state_machine, dispatcher)
        network.listen(self.name, self.process, dispatcher)
        self.replica = replica
        await asyncio.gather(replica.run(), control_plane.run())

    async def _open_log(self, disk):
        write_durably = functools.partial(disk.write_durably, disk.open_file("wal", create=True))
        header = wal_format.WalHeader(self.name, 1, b"12345678", WAL_BYTES)
        if wal_format.decode_header(read_file(disk, "wal")) is None:
            await disk.sync_paths(["."])
            await initialize_wal(write_durably, header)
        wal = WriteAheadLog(write_durably, header)
        entries = wal.recover_entries(read_file(disk, "wal"), self.state_machine.position)
        return LocalLog(wal, self.state_machine, entries)

    def _build_heartbeat(self):
        return membership.Heartbeat(
            server="db",
            member=self.name,
            rpc_address=self.name,
            http_address="",
            report=self.get_report(),
        )


class Server:
    """The members, their catalog record, and a checker of everything that they expose."""

    def __init__(self, loop, seed, member_count, is_always_autonomous):
        self.loop = loop
        self.is_always_autonomous = is_always_autonomous
        self.random = Random(seed)
        self.network = VirtualNetwork(loop, self.random)
        self.names = tuple(f"db-{index}" for index in range(member_count))
        self.configuration = ReplicaConfiguration(self.names)
        self.boot_id = "0"
        self.members = [Member(self, name) for name in self.names]
        self.applied_records = []
        self.acknowledged_count = 0  # the prefix of `applied_records` that a client has seen
        self.write_count = 0
        self.observe_request = lambda request: None  # called just before the reply is sent
        self.network.observe_reply = self._observe_reply
        dispatcher = Dispatcher()
        for request_type in (
            membership.Heartbeat,
            membership.ReadAssignment,
            membership.RequestPromotion,
            membership.ProposeInSync,
        ):
            dispatcher.register(request_type, self._handle_request)
        self.network.listen(CATALOG, Process(loop, CATALOG), dispatcher)

    async def _handle_request(self, request):
        expected = getattr(request, "expected", None)
        if expected and rules.can_take_over(self.configuration, expected):
            self.configuration = expected
        if isinstance(request, membership.ProposeInSync):
            self.configuration = rules.apply_in_sync_proposal(
                self.configuration, expected, request.in_sync, request.confirmed_boot_id
            )
        elif expected == self.configuration:
            revoked = rules.apply_revocation(expected, request.revoked_order)
            if revoked.may_be_stale or self.is_candidate(request.member):
                self.configuration = revoked
                self.promote(request.member, request.log_end)
        return self.build_reply()

    def _observe_reply(self, _, request, outcome):
        if isinstance(outcome, CommittedConflictError):
            self.loop.failures.append(SafetyViolationError(f"a primary lacks entries: {outcome}"))
        self.observe_request(request)

    def may_be_stale(self):
        return rules.may_be_stale(self.configuration, self.boot_id)

    def is_candidate(self, name):
        return self.may_be_stale() or name in self.configuration.in_sync

    def promote(self, name, log_end=EMPTY_LOG_POSITION):
        """Safety must hold whichever candidate is promoted, at any time."""
        assert self.is_candidate(name)
        self.configuration = rules.apply_promotion(
            self.configuration, self.names, name, log_end, self.boot_id
        )

    def restart_catalog(self, old_configuration=None):
        self.boot_id = str(int(self.boot_id) + 1)
        self.configuration = old_configuration or self.configuration

    def build_reply(self):
        assignment = membership.ServerAssignment(
            server="db",
            driver=DriverName.STANDIN,
            incarnation=1,
            members=self.names,
            labels={},
            limits=ServerLimits(),
            configuration=self.configuration,
        )
        addresses = {name: name for name in self.names}
        return membership.AssignmentReply(assignment, addresses, self.boot_id)

    def check_applied(self, index, record):
        if index == len(self.applied_records):
            self.applied_records.append(record)
        elif self.applied_records[index] != record:
            self.loop.failures.append(SafetyViolationError(f"logs diverge at record {index}"))

    def get_roles(self):
        """Return the members, the primary first. The catalog may not know of a self-promotion."""
        known = [member.replica.group.configuration for member in self.members if member.replica]
        self_promotions = [x for x in known if x.boot_id is None or self.is_always_autonomous]
        newest = max([self.configuration, *self_promotions], key=lambda item: item.generation)
        return sorted(self.members, key=lambda member: member.name != newest.primary)

    def disconnect(self, name, others):
        for other in others:
            self.network.blocked_links |= {(name, other), (other, name)}

    def connect(self, name, others):
        for other in others:
            self.network.blocked_links -= {(name, other), (other, name)}

    def isolate(self, member):
        self.disconnect(member.name, [*self.names, CATALOG])

    async def write_record(self, member, timeout_seconds=0.1, padding_bytes=0, is_urgent=False):
        """Return whether `member` acknowledged a new record."""
        self.write_count += 1
        record = b"%d" % self.write_count + bytes(padding_bytes)

        async def write():
            committed = member.replica.append_record(record)
            if is_urgent:
                member.replica.expedite_commit()
            await committed
            index = self.applied_records.index(record)
            self.acknowledged_count = max(self.acknowledged_count, index + 1)

        return await self._run_request(member, write, timeout_seconds)

    async def read_records(self, member, timeout_seconds=0.1):
        """Return whether `member` answered a read."""
        expected_count = self.acknowledged_count

        async def read():
            await member.replica.confirm_read()
            record_count = len(member.state_machine.records)
            if record_count < expected_count:
                self.loop.failures.append(SafetyViolationError(f"stale read from {member.name}"))
            self.acknowledged_count = max(self.acknowledged_count, record_count)

        return await self._run_request(member, read, timeout_seconds)

    async def _run_request(self, member, request, timeout_seconds):
        async def run():
            try:
                await request()
            except TRANSIENT_ERRORS:
                return False
            return True

        if member.replica is None:
            return False
        task = member.process.create_task(run())
        await asyncio.wait([task], timeout=timeout_seconds)
        return task.done() and task.result()

    async def wait_until(self, predicate, timeout_seconds=30.0):
        async with asyncio.timeout(timeout_seconds):
            while not predicate():
                await asyncio.sleep(0.02)

    async def wait_until_healthy(self):
        def is_healthy():
            reports = [member.get_report() for member in self.get_roles()]
            is_ready = all(report.is_ready for report in reports)
            is_in_sync = self.configuration.in_sync == self.names
            is_settled = len(self.names) == 1 or not self.may_be_stale()
            if self.is_always_autonomous and is_ready:
                groups = [member.replica.group for member in self.members]
                is_in_sync = all(group.configuration.in_sync == self.names for group in groups)
                is_settled = all(group.is_autonomous for group in groups)
            return is_ready and reports[0].is_serving and is_in_sync and is_settled

        await self.wait_until(is_healthy)

    async def measure_write_outage(self):
        """Return the seconds until the primary acknowledges a write."""
        start_time = self.loop.time()
        async with asyncio.timeout(60):
            while not await self.write_record(self.get_roles()[0], 0.02):
                await asyncio.sleep(0.01)
        return self.loop.time() - start_time


def run_scenario(scenario, seed=0, member_count=3, is_always_autonomous=False):
    """Run `await scenario(server)` on a healthy server."""
    loop = VirtualLoop()
    server = Server(loop, seed, member_count, is_always_autonomous)

    async def run():
        for member in server.members:
            member.start()
        await server.wait_until_healthy()
        return await scenario(server)

    gc.disable()
    try:
        return loop.run_until_complete(run())
    finally:
        loop.close()
        gc.enable()
