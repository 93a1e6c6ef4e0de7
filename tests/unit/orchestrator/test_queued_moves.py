import random

import numpy as np

from tenantshift.orchestrator.operations.queued_moves import QueuedMoves
from tenantshift.planner.dispatch import MoveQueue, Priority
from tenantshift.planner.fleet import FleetArrays, PlannedMove, Server

SERVERS = [Server(f"db-{index}", 1000, 1000) for index in range(4)]


def test_totals_equal_those_of_the_moves_after_any_changes():
    generator, queued = random.Random(0), QueuedMoves()
    queues, expected = [MoveQueue(Priority.DRAIN) for _ in range(3)], {}
    for _ in range(500):
        queue, tenant = generator.choice(queues), f"t{generator.randrange(8)}"
        if (choice := generator.random()) < 0.6:
            source, target = (server.name for server in generator.sample(SERVERS, 2))
            move = PlannedMove(tenant, source, target, generator.random(), 5, 70)
            queued.put_move(queue, move)
            expected[queue, tenant] = move
        elif choice < 0.9:
            queued.remove_move(queue, tenant)
            expected.pop((queue, tenant), None)
        else:
            queued.remove_queue(queue)
            expected = {key: move for key, move in expected.items() if key[0] is not queue}

        moves = list(expected.values())
        fleet, expected_fleet = FleetArrays(SERVERS), FleetArrays(SERVERS)
        queued.apply_to_fleet(fleet)
        expected_fleet.apply_moves(moves)
        assert np.allclose(fleet.usage, expected_fleet.usage)
        inbound = [[move for move in moves if move.target == server.name] for server in SERVERS]
        assert np.allclose(fleet.inbound_costs, [sum(m.cost for m in items) for items in inbound])
        assert set(queued.iterate_moves_to(["db-0"])) == set(inbound[0])
        assert set(queued.tenants) == {move.tenant for move in moves}
        assert set(queued.by_source) == {move.source for move in moves}
