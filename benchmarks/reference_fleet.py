"""The tenants and the fleet of the reference benchmark."""

import itertools
import random
import statistics
from collections.abc import Mapping

import numpy as np

from tenantshift.verification.cluster import SeededTenant

SERVERS = [f"db-{index}" for index in range(8)]
TENANT_COUNT = 160
MEAN_FILE_COUNT = 5_000
MEAN_SIZE_BYTES = 25_000_000
LARGEST_SIZE_BYTES = 1_000_000_000
LOG_NORMAL_SIGMA = 0.5
SPARE_FILE_BUDGET = 0.3
# The hottest tenant gets 10.7% of the requests, so that a balanced placement exists.
ZIPF_EXPONENT = 0.8
# What the traffic and the server add to a tenant's seeded files.
EXTRA_FILES_PER_TENANT = 12
SWAP_ROUND_COUNT = 5


def compute_load_weights(tenants: list[SeededTenant]) -> dict[str, float]:
    return {tenant.name: (index + 1) ** -ZIPF_EXPONENT for index, tenant in enumerate(tenants)}


def scale_to_mean(values: list[float], mean: float) -> list[int]:
    factor = mean / statistics.fmean(values)
    return [max(1, round(value * factor)) for value in values]


def generate_tenants(seed: int, scale: float) -> list[SeededTenant]:
    """Returns the tenants, hottest first. The largest is on the first server."""
    generator = random.Random(seed)
    file_weights = [generator.lognormvariate(0, LOG_NORMAL_SIGMA) for _ in range(TENANT_COUNT)]
    size_weights = [item * generator.lognormvariate(0, LOG_NORMAL_SIGMA) for item in file_weights]
    file_counts = scale_to_mean(file_weights, MEAN_FILE_COUNT * scale)
    sizes = scale_to_mean(size_weights, MEAN_SIZE_BYTES * scale)
    largest_index = generator.randrange(TENANT_COUNT)
    sizes[largest_index] = round(LARGEST_SIZE_BYTES * scale)
    tenants = [
        SeededTenant(f"tenant-{index:03}", "", file_counts[index], sizes[index])
        for index in range(TENANT_COUNT)
    ]
    server_indexes = assign_servers(file_counts, list(compute_load_weights(tenants).values()))
    return [
        tenant._replace(server=SERVERS[server_index - server_indexes[largest_index]])
        for tenant, server_index in zip(tenants, server_indexes, strict=True)
    ]


def assign_servers(file_counts: list[int], loads: list[float]) -> list[int]:
    """Swaps tenants for as long as that lowers the variance of file use and load."""
    shares = np.array([file_counts, loads]).T / [sum(file_counts), sum(loads)]
    # A swap with one of these empty placeholders moves a single tenant.
    shares = np.vstack([shares, np.zeros((TENANT_COUNT // 2, 2))])
    assignment = np.arange(len(shares)) % len(SERVERS)
    for _, index in itertools.product(range(SWAP_ROUND_COUNT), range(len(shares))):
        totals = np.array([shares[assignment == item].sum(axis=0) for item in range(len(SERVERS))])
        transfers = shares[index] - shares
        gaps = totals[assignment[index]] - totals[assignment]
        other_index = (transfers * (gaps - transfers)).sum(axis=1).argmax()
        assignment[[index, other_index]] = assignment[[other_index, index]]
    return assignment[:TENANT_COUNT].tolist()


def create_fleet(tenants: list[SeededTenant], replica_count: int, driver: str) -> dict[str, object]:
    defaults: dict[str, object] = {
        "driver": driver,
        "replica_count": replica_count,
        "max_inbound_moves": 8,
        "max_outbound_moves": 16,
    }
    if driver == "standin":  # PostgreSQL adds several files for each table and database.
        file_count = sum(tenant.file_count + EXTRA_FILES_PER_TENANT for tenant in tenants)
        defaults["file_budget"] = round(file_count / len(SERVERS) * (1 + SPARE_FILE_BUDGET))
    return {
        "app_server_count": 4,
        "server_defaults": defaults,
        "servers": [{"name": name} for name in SERVERS],
    }


def measure_imbalance(weights: Mapping[str, float], placements: Mapping[str, str]) -> float:
    """Returns the largest relative difference between a server's total weight and the mean."""
    totals = dict.fromkeys(SERVERS, 0.0)
    for tenant, weight in weights.items():
        totals[placements[tenant]] += weight
    mean = statistics.fmean(totals.values())
    return max(abs(total / mean - 1) for total in totals.values())
