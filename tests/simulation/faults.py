"""Random faults, at random times and at failpoints."""

import asyncio
import contextvars

import structlog

from tests.simulation.nodes import NORMAL_SYNC_SECONDS

DISK_LOSSES = ("empty_disk", "old_disk")

logger = structlog.get_logger()


class FaultInjector:
    """Any number of faults may overlap, except that disk loss stays within what is promised.

    That is the catalog's disk, and one disk at a time of each server that has standbys.
    """

    def __init__(self, fleet, loses_disks=True):
        self._loses_disks = loses_disks
        self._fleet = fleet
        self._random = random = fleet.random
        self._repairs = []
        self._node_faults = self._choose_subset(
            [self.kill_node, self.cut_power, self.pause_node, self.isolate_node]
        )
        self._fleet_faults = self._choose_subset(
            [
                self._partition_network,
                self._degrade_network,
                self._slow_disk,
                self._fill_disk,
                self._change_clock,
                self._cut_all_power,
            ]
        )
        self._failpoint_probability = random.choice([0, 0.01, 0.03])
        self._mean_gap_seconds = random.choice([0.7, 2, 5])

    def _choose_subset(self, faults):
        """Schedules that omit some faults get deeper into the others."""
        return self._random.sample(faults, self._random.randint(1, len(faults)))

    async def run(self):
        fleet, random = self._fleet, self._random
        fleet.handle_failpoint = self._handle_failpoint
        fleet.network.duplication_probability = random.choice([0, 0.02, 0.2])
        async with asyncio.TaskGroup() as tasks:
            if self._loses_disks and random.random() < 0.35:
                tasks.create_task(self._lose_disks([fleet.catalog], DISK_LOSSES))
            if random.random() < 0.25 and fleet.replica_count > 1:
                tasks.create_task(self._interrupt_control_plane())
            if random.random() < 0.5 and fleet.replica_count > 1:
                for server in fleet.servers:
                    members = [node for node in fleet.members if node.server is server]
                    tasks.create_task(self._lose_disks(members, (*DISK_LOSSES, "corrupt_file")))
            while True:
                await asyncio.sleep(random.expovariate(1 / self._mean_gap_seconds))
                if random.random() < 0.6:
                    self._inject_node_fault(random.choice(fleet.nodes))
                else:
                    fault = random.choice(self._fleet_faults)
                    self._schedule_repair(fault.__name__, fault())

    async def _interrupt_control_plane(self):
        """Lasts long enough that members fail over among themselves."""
        fleet, random = self._fleet, self._random
        await asyncio.sleep(random.uniform(0, 3))
        fault = random.choice([self.kill_node, self.pause_node, self.isolate_node])
        nodes = random.choice([[fleet.catalog], fleet.orchestrators])
        logger.info("FAULT", fault=f"{fault.__name__} {[node.name for node in nodes]}")
        seconds = random.uniform(4, 12)
        for node in nodes:
            self._schedule_repair(f"{fault.__name__} {node.name}", fault(node), seconds)
        await asyncio.sleep(random.uniform(1, 4))
        for server in fleet.servers:
            members = [node for node in fleet.members if node.server is server]
            self._inject_node_fault(random.choice(members))

    def repair_all(self):
        self._fleet.handle_failpoint = lambda node, name: None
        self._fleet.network.duplication_probability = 0
        for repair in self._repairs:
            repair()
        self._repairs.clear()

    def _schedule_repair(self, description, repair, seconds=None):
        def repair_once():
            if repair in self._repairs:
                logger.info("REPAIR", fault=description)
                self._repairs.remove(repair)
                repair()

        seconds = seconds or self._random.choice([0.05, 1, 3, 8]) * self._random.random()
        logger.info("FAULT", fault=description, seconds=seconds)
        self._repairs.append(repair)
        self._fleet.loop.call_later(seconds, repair_once, context=contextvars.Context())

    def _inject_node_fault(self, node, failpoint=""):
        fault = self._random.choice(self._node_faults)
        self._schedule_repair(f"{fault.__name__} {node.name} {failpoint}", fault(node))

    def _handle_failpoint(self, node, name):
        is_frequent = name.startswith(("wal.", "catalog."))
        if self._random.random() < self._failpoint_probability / (50 if is_frequent else 1):
            self._inject_node_fault(node, name)

    # Each fault returns the function that repairs it.

    def kill_node(self, node):
        node.kill()
        return node.start

    def cut_power(self, node):
        node.cut_power()
        return node.start

    def pause_node(self, node):
        node.process.pause()
        return node.process.resume

    def isolate_node(self, node):
        return self._block_links([node], is_one_way=False)

    def _partition_network(self):
        side = self._random.sample(self._fleet.nodes, self._random.randint(1, 5))
        return self._block_links(side, is_one_way=self._random.random() < 0.5)

    def _block_links(self, side, is_one_way):
        others = [node for node in self._fleet.nodes if node not in side]
        outbound = {(inside.name, outside.name) for inside in side for outside in others}
        inbound = {link[::-1] for link in outbound}
        links = self._random.choice([inbound, outbound]) if is_one_way else inbound | outbound
        self._fleet.network.blocked_links |= links
        return lambda: self._fleet.network.blocked_links.difference_update(links)

    def _degrade_network(self):
        def set_probability(probability):
            network.loss_probability = network.delay_probability = probability

        network = self._fleet.network
        set_probability(self._random.choice([0.01, 0.1]))
        return lambda: set_probability(0)

    def _slow_disk(self):
        member = self._random.choice(self._fleet.members)
        member.max_sync_seconds = self._random.choice([0.05, 0.5, 3])
        return lambda: setattr(member, "max_sync_seconds", NORMAL_SYNC_SECONDS)

    def _fill_disk(self):
        volume = self._random.choice(self._fleet.members).volume
        volume.is_full = True
        return lambda: setattr(volume, "is_full", False)

    def _change_clock(self):
        node = self._random.choice(self._fleet.nodes)
        node.clock_offset_seconds = self._random.uniform(-1e6, 1e6)
        return lambda: None

    def _cut_all_power(self):
        repairs = [self.cut_power(node) for node in self._fleet.nodes]
        return lambda: [repair() for repair in repairs]

    async def _lose_disks(self, replicas, faults):
        """Lose the disk of one of `replicas`, and of another once the first is in sync again."""
        random = self._random
        await asyncio.sleep(random.uniform(0, 5))
        nodes = random.choices(replicas, k=random.randint(1, 2))
        snapshots = [node.snapshot_disk() for node in nodes]
        await asyncio.sleep(random.uniform(0, 6))
        for node, snapshot in zip(nodes, snapshots, strict=True):
            fault = random.choice(faults)
            self._lose_disk(node, fault, snapshot)
            if fault == "corrupt_file" and len(replicas) == 2:
                return  # Until the damage is detected, the other disk has the only intact copy.
            await asyncio.sleep(random.uniform(0, 3))
            while len(replicas) > 1 and not all(member.is_in_sync() for member in replicas):
                await asyncio.sleep(0.1)

    def _lose_disk(self, node, fault, snapshot):
        repair = self.cut_power(node)
        if fault == "corrupt_file":
            node.volume.corrupt_file(self._random)
        else:
            node.replace_disk(snapshot if fault == "old_disk" else None)
        self._schedule_repair(f"{fault} {node.name}", repair)
