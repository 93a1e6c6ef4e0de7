"""Compares the write outages of three failover designs, in virtual time.

See journal/design/autonomy.md.

Run `python -m experiments.member_autonomy`. Every design gets the same fault schedules.
"""

import argparse
import asyncio
import contextlib
import statistics
from functools import partial
from random import Random
from unittest import mock

import structlog

from tenantshift.replication import rules
from tenantshift.replication.autonomy import Autonomy
from tenantshift.replication.restart import Restart
from tests.unit.replication.harness import CATALOG, run_scenario

REPAIR_SECONDS = 60


def is_always_needed(autonomy):
    """A reduced `in_sync` is still confirmed, so that a later restart needs no absent member."""
    group = autonomy._group
    return group.configuration.in_sync == group.members or not group.is_control_plane_reachable()


DESIGNS = {
    "catalog only": [
        (Autonomy, "is_needed", lambda _: False),
        (rules, "can_lead_without_catalog", lambda *_: False),
        (Restart, "_try_read_bounds", lambda self: self._read_bounds_from_catalog(is_forced=False)),
    ],
    "during outages": [],
    "always": [(Autonomy, "is_needed", is_always_needed)],
}

SCHEDULES = {
    "standby dies": "kill 1",
    "primary dies": "kill 0",
    "outage, then a standby dies": "isolate_catalog, wait 5, kill 1",
    "outage, then the primary dies": "isolate_catalog, wait 5, kill 0",
    "outage and a standby's restart together": "isolate_catalog, restart 1",
    "outage and the primary's restart together": "isolate_catalog, restart 0",
    "outage and a standby's death together": "isolate_catalog, kill 1",
    "one member dead; another restarts later": "kill 1, wait 20, restart 0",
    "primary dies as a standby restarts": "kill 0, restart 1",
    "both standbys die; one returns": "kill 1, kill 2, wait 1, restart 1",
    "members lose power; one stays down": "kill 2, restart 0, restart 1",
}


def draw_schedule(random):
    """One to three faults, at once or some seconds apart. A third of them hit the catalog."""
    steps = []
    for _ in range(random.choice([1, 2, 2, 3])):
        fault = random.choice(["kill", "pause", "restart", "restart", *["isolate_catalog"] * 2])
        steps += [f"{fault} {random.randrange(3)}", f"wait {random.choice([0, 1, 5, 20])}"]
    return ", ".join(steps)


async def inject_faults(server, schedule):
    members = server.get_roles()
    actions = {
        "kill": lambda member: member.kill(),
        "pause": lambda member: member.process.pause(),
        "restart": lambda member: member.restart(),
        "isolate_catalog": lambda _: server.disconnect(CATALOG, server.names),
    }
    for step in schedule.split(", "):
        action, _, argument = step.partition(" ")
        if action == "wait":
            await asyncio.sleep(int(argument))
        else:
            actions[action](members[int(argument or 0)])
    await asyncio.sleep(REPAIR_SECONDS)
    server.network.blocked_links.clear()
    for member in members:
        member.process.resume()
        if not member.process.is_alive:
            member.start()
    await asyncio.sleep(10)


async def measure_outage(patches, schedule, server):
    """Return the seconds in which no write was acknowledged."""
    with contextlib.ExitStack() as stack:
        for patch in patches:
            stack.enter_context(mock.patch.object(*patch))
        await asyncio.sleep(3 + server.random.random())
        await server.write_record(server.get_roles()[0])
        await asyncio.sleep(1)
        faults, outage_seconds = asyncio.create_task(inject_faults(server, schedule)), 0.0
        while not faults.done():
            started_at = server.loop.time()
            while not await server.write_record(server.get_roles()[0], 0.05):
                await asyncio.sleep(0.05)
            outage_seconds += max(0.0, server.loop.time() - started_at - 0.01)
            await asyncio.sleep(0.1)
        return outage_seconds


def measure_designs(schedules):
    return [
        [
            run_scenario(partial(measure_outage, patches, schedule), seed)
            for seed, schedule in enumerate(schedules)
        ]
        for patches in DESIGNS.values()
    ]


def print_row(name, values):
    print(f"| {name} | {' | '.join(values)} |", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--random-count", type=int, default=200)
    arguments = parser.parse_args()
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    print_row("Mean seconds without writes", DESIGNS)
    for name, schedule in SCHEDULES.items():
        print_row(name, (f"{statistics.mean(x):.1f}" for x in measure_designs([schedule] * 3)))
    schedules = [draw_schedule(Random(seed)) for seed in range(arguments.random_count)]
    for name, has_outage in (("with", True), ("without", False)):
        selected = [item for item in schedules if ("isolate_catalog" in item) == has_outage]
        means = (f"{statistics.mean(x):.1f}" for x in measure_designs(selected))
        print_row(f"{len(selected)} random schedules {name} an outage", means)


if __name__ == "__main__":
    main()
