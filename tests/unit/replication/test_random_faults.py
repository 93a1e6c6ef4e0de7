"""Seeded fault schedules against the replicated log alone, denser than a whole fleet allows."""

import asyncio
from functools import partial

import pytest

from tenantshift.protocol.membership import ProposeInSync, RequestPromotion
from tenantshift.replication.messages import FenceMember
from tests.simulation.disk import Volume
from tests.unit.replication.harness import CATALOG, run_scenario

FAULT_COUNT = 30


class FaultInjector:
    """Any number of crashes, pauses and partitions, and one lost or old disk."""

    def __init__(self, server):
        self.server = server
        self.random = server.random
        self.old_volumes = {member.name: Volume() for member in server.members}

    def inject_fault(self):
        faults = [getattr(self, name) for name in sorted(dir(self)) if name.startswith("_inject_")]
        self.random.choice(faults)(self.random.choice(self.server.members))

    def stop_faults(self):
        network = self.server.network
        network.blocked_links.clear()
        network.loss_probability = network.delay_probability = network.duplication_probability = 0
        for member in self.server.members:
            self._inject_recovery(member)

    def _inject_recovery(self, member):
        member.sync_seconds = 0.001
        member.process.resume()
        if not member.process.is_alive:
            member.start()

    def _inject_full_recovery(self, _):
        self.stop_faults()

    def _inject_kill(self, member):
        member.kill()

    def _inject_restart(self, member):
        member.restart()

    def _inject_pause(self, member):
        member.process.pause()

    def _inject_slow_disk(self, member):
        member.sync_seconds = self.random.choice([0.05, 0.5, 4.0])

    def _inject_one_way_partition(self, member):
        other = self.random.choice([*self.server.names, CATALOG])
        link = self.random.choice([(member.name, other), (other, member.name)])
        self.server.network.blocked_links.add(link)

    def _inject_isolation(self, member):
        self.server.isolate(member)

    def _inject_unreliable_network(self, _):
        network = self.server.network
        network.loss_probability = self.random.choice([0, 0.02, 0.2])
        network.delay_probability = self.random.choice([0, 0.02, 0.2])
        network.duplication_probability = self.random.choice([0, 0.2])

    def _inject_promotion(self, member):
        if self.server.is_candidate(member.name):
            self.server.promote(member.name)

    def _inject_backup(self, member):
        if self.old_volumes:
            self.old_volumes[member.name] = member.volume.take_snapshot(self.random)

    def _inject_old_disk(self, member):
        if self.old_volumes and len(self.server.members) > 1:
            member.restart(self.old_volumes[member.name])
            self.old_volumes.clear()


class CatalogFaultInjector(FaultInjector):
    """Also returns the catalog to earlier states, and interrupts promotions."""

    def __init__(self, server):
        super().__init__(server)
        self.old_configurations = []

    def inject_fault(self):
        if self.server.configuration not in self.old_configurations:
            self.old_configurations.append(self.server.configuration)
        for _ in range(self.random.randint(1, 3)):
            super().inject_fault()

    def stop_faults(self):
        self.server.observe_request = lambda request: None
        super().stop_faults()

    def _inject_old_catalog(self, _):
        self.server.restart_catalog(self.random.choice(self.old_configurations[-4:]))

    def _inject_single_failure(self, member):
        self.stop_faults()
        self.random.choice([self._inject_pause, self._inject_isolation])(member)

    def _inject_pause_at_reply(self, member):
        request_type = self.random.choice([RequestPromotion, ProposeInSync, FenceMember])

        def pause_member(request):
            if isinstance(request, request_type):
                self.server.observe_request = lambda request: None
                member.process.pause()

        self.server.observe_request = pause_member


class OutageFaultInjector(CatalogFaultInjector):
    """Also cuts the catalog off for long enough that the members become autonomous."""

    def __init__(self, server):
        super().__init__(server)
        self.is_catalog_isolated = False

    def inject_fault(self):
        if self.random.random() < 0.15:
            self.is_catalog_isolated = self.random.random() < 0.7
            self.stop_faults()
        elif self.random.random() < 0.7:
            super().inject_fault()
        if self.is_catalog_isolated:
            self.server.disconnect(CATALOG, self.server.names)

    def _inject_outage_of_minority(self, member):
        self.is_catalog_isolated = False
        self.server.network.blocked_links.clear()
        self.server.disconnect(CATALOG, set(self.server.names) - {member.name})


INJECTOR_TYPES = [FaultInjector, CatalogFaultInjector, OutageFaultInjector]


async def send_requests(server, member):
    while True:
        await asyncio.sleep(server.random.expovariate(20))
        if server.random.random() < 0.5:
            await server.write_record(member, padding_bytes=server.random.randrange(300))
        else:
            await server.read_records(member)


async def run_fault_schedule(injector_type, server):
    injector = injector_type(server)
    clients = [asyncio.create_task(send_requests(server, member)) for member in server.members]
    for _ in range(FAULT_COUNT):
        injector.inject_fault()
        await asyncio.sleep(server.random.choice([0.002, 0.1, 1, 4]) * server.random.random())
    injector.stop_faults()
    await asyncio.sleep(10)  # The network's longest delay.
    await server.wait_until_healthy()
    assert await server.write_record(server.get_roles()[0])
    assert await server.read_records(server.get_roles()[0])
    assert not any(client.done() for client in clients)


@pytest.mark.parametrize("injector_type", INJECTOR_TYPES)
@pytest.mark.parametrize("member_count", [1, 2, 3, 4, 5])
@pytest.mark.parametrize("seed", range(30))
def test_log_stays_linearizable_and_recovers(seed, member_count, injector_type):
    run_scenario(partial(run_fault_schedule, injector_type), seed, member_count)


@pytest.mark.parametrize("injector_type", INJECTOR_TYPES)
@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("seed", range(15))
def test_always_autonomous_log_stays_linearizable_and_recovers(seed, member_count, injector_type):
    schedule = partial(run_fault_schedule, injector_type)
    run_scenario(schedule, seed, member_count, is_always_autonomous=True)


@pytest.mark.extended
@pytest.mark.parametrize("injector_type", INJECTOR_TYPES)
@pytest.mark.parametrize("first_seed", range(0, 10_000, 100))
def test_many_fault_schedules(first_seed, injector_type):
    for seed in range(first_seed, first_seed + 100):
        print(f"seed={seed}")
        run_scenario(partial(run_fault_schedule, injector_type), seed)
