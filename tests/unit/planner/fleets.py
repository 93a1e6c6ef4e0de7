"""Builds small fleets for the planner's tests."""

from tenantshift.planner.fleet import Constraints, FleetArrays, Server, TenantInventory
from tenantshift.planner.simulation import Simulation
from tenantshift.planner.steps import run_planning
from tenantshift.planner.timing import Timing


def create_server(name, tenants=(), file_budget=1_000_000, max_tenants=4000, **fields):
    """`tenants` has a `(request_rate, file_count)` each. They are named `NAME/INDEX`."""
    file_counts = [file_count for _, file_count in tenants]
    inventory = TenantInventory.from_columns(
        [f"{name}/{index}" for index in range(len(tenants))],
        [request_rate for request_rate, _ in tenants],
        file_counts,
        [1000 * file_count for file_count in file_counts],
    )
    return inventory.apply_totals(Server(name, file_budget, max_tenants, **fields)), inventory


def create_fleet(*entries):
    """Returns the fleet and the inventories of results of `create_server`."""
    inventories = {server.name: inventory for server, inventory in entries}
    return FleetArrays(server for server, _ in entries), inventories


def simulate_operation(fleet, inventories, start, constraints=None):
    """Runs `start(simulation)`, which modifies `fleet`. Returns the moves and the outcome."""
    moves = []

    class CheckedSimulation(Simulation):
        def _start_job(self, source, plan):
            # The round's moves may start in any order, so its departures must not be counted on.
            peak_usage = fleet.usage.copy()
            for move in plan.moves:
                peak_usage[fleet.indexes[move.target]] += move.demand
            assert (peak_usage <= fleet.capacity).all()
            super()._start_job(source, plan)

    simulation = CheckedSimulation(fleet, constraints or Constraints(), Timing(), moves.append)
    run_planning(start(simulation), inventories)
    return moves, simulation.outcome
