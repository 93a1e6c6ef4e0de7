"""Times the real scheduler on the rebuild benchmark's fleet, in a model of shared machines.

Unlike `plan`, the model shares each machine between its open moves, and varies machines' speeds.
It also prints the error of `plan`'s simpler model, given this one's fill rate.

Usage: python -m benchmarks.planner.campaign_model [OPTIONS OF THE BENCHMARK] [--host-count N]
"""

from collections import Counter

import numpy as np

from benchmarks.rebuild.options import build_parser, parse_options
from benchmarks.rebuild.tenants import compute_load_weights, create_fleet, generate_tenants
from tenantshift.planner.campaign import choose_max_draining
from tenantshift.planner.fleet import Constraints, FleetArrays, Server, TenantInventory
from tenantshift.planner.simulation import Simulation
from tenantshift.planner.steps import run_planning
from tenantshift.planner.timing import Timing

# Work is counted in files. These values reproduce three runs on 27 machines within 15%.
HOST_WORK_PER_SECOND = 18_000
MOVE_WORK_PER_SECOND = 7_200
SOURCE_WORK_FRACTION = 0.4
WORK_PER_BYTE = 1 / 8_000
WORK_PER_MOVE = 500
HOST_SPEED_SIGMA = 0.15
FILL_FILES_PER_SECOND = 9_200


class SharedHostSimulation(Simulation):
    def __init__(self, fleet, timing, seed):
        super().__init__(fleet, Constraints(), timing)
        random = np.random.default_rng(seed)
        self._hosts = {server.name: server.hosts for server in fleet.servers}
        self._speeds = {
            host: HOST_WORK_PER_SECOND * random.lognormal(0, HOST_SPEED_SIGMA)
            for host in sorted(set().union(*self._hosts.values()))
        }
        self._rates = {}  # by the move's sequence number

    def _start_move(self, job, move):
        super()._start_move(job, move)
        self._update_finish_times()

    def _finish_moves(self):
        finished_jobs = super()._finish_moves()
        self._update_finish_times()
        return finished_jobs

    def _update_finish_times(self):
        now, move_counts = self.outcome.duration_seconds, Counter()
        for *_, move in self._running:
            move_counts.update(self._hosts[move.target])
            move_counts.update(dict.fromkeys(self._hosts[move.source], SOURCE_WORK_FRACTION))
        for index, (finish_time, number, limit, job, move) in enumerate(self._running):
            work = move.file_count + move.size_bytes * WORK_PER_BYTE + WORK_PER_MOVE
            if number in self._rates:
                work = max(finish_time - now, 0) * self._rates[number]
            hosts = self._hosts[move.source] | self._hosts[move.target]
            shares = (self._speeds[host] / move_counts[host] for host in hosts)
            self._rates[number] = min(MOVE_WORK_PER_SECOND, *shares)
            self._running[index] = now + work / self._rates[number], number, limit, job, move
        self._running.sort()


def build_region(options):
    tenants = generate_tenants(options)
    file_budget = create_fleet(options, tenants)["server_defaults"]["file_budget"]
    weights = compute_load_weights(tenants)
    factor = options.requests_per_second / sum(weights.values())
    servers, inventories = [], {}
    for index, name in enumerate(options.servers):
        names, _, file_counts, sizes = zip(*(t for t in tenants if t.server == name), strict=True)
        rates = [weights[tenant] * factor for tenant in names]
        inventories[name] = TenantInventory.from_columns(names, rates, file_counts, sizes)
        members = range(index * options.replica_count, (index + 1) * options.replica_count)
        hosts = {f"host-{member % options.host_count}" for member in members}
        servers.append(inventories[name].apply_totals(Server(name, file_budget, 4000, hosts=hosts)))
    return servers, inventories


def simulate_seed(options):
    """Returns the seconds, the moves per tenant and the relative error of `plan`."""
    servers, inventories = build_region(options)
    timing = Timing(
        server_files_per_second=FILL_FILES_PER_SECOND, conversion_seconds=options.hook_seconds + 0.5
    )
    model = SharedHostSimulation(FleetArrays(servers), timing, options.seed)
    forecast = Simulation(FleetArrays(servers), Constraints(), timing)
    for simulation in (model, forecast):
        planning = simulation.run_campaign(
            options.rebuilt_servers,
            options.max_unavailable,
            options.max_draining or choose_max_draining(options.max_unavailable, servers),
            limits_uncovered_drains=not options.max_draining,
        )
        run_planning(planning, inventories)
    seconds = model.outcome.duration_seconds
    tenant_count = sum(len(inventories[name].names) for name in options.rebuilt_servers)
    error = forecast.outcome.duration_seconds / seconds - 1
    return seconds, model.outcome.move_count / tenant_count, error


def main():
    parser = build_parser()
    parser.add_argument("--host-count", type=int, default=27, help="database machines")
    parser.add_argument("--max-draining", type=int, help="as for `rebuild`")
    parser.add_argument("--seed-count", type=int, default=16, help="from --seed")
    options, rows = parse_options(parser=parser), []
    for seed in range(options.seed, options.seed + options.seed_count):
        options.seed = seed
        rows.append(simulate_seed(options))
    names = ("seconds", "moves per tenant", "error of plan")
    for name, values in zip(names, np.array(rows).T, strict=True):
        print(f"{name}: mean {values.mean():.2f}, from {values.min():.2f} to {values.max():.2f}")


if __name__ == "__main__":
    main()
