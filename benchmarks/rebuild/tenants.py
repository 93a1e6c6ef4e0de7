"""The tenants and the fleet of the rebuild benchmark."""

import argparse
import itertools
import random
import statistics
from collections.abc import Mapping
from typing import Any

import numpy as np

from tenantshift.verification.cluster import SeededTenant

MEAN_FILE_COUNT = 5_000
MEAN_SIZE_BYTES = 25_000_000
LARGEST_SIZE_BYTES = 1_000_000_000
LOG_NORMAL_SIGMA = 0.5
# The hottest tenant gets less than one server's share, so that a balanced placement exists.
ZIPF_EXPONENT = 0.8
# What the traffic and the server add to a tenant's seeded files.
EXTRA_FILES_PER_TENANT = 12
SWAP_ROUND_COUNT = 5
APP_SERVER_COUNT = 4


def compute_load_weights(tenants: list[SeededTenant]) -> dict[str, float]:
    return {tenant.name: (index + 1) ** -ZIPF_EXPONENT for index, tenant in enumerate(tenants)}


def scale_to_mean(values: list[float], mean: float) -> list[int]:
    factor = mean / statistics.fmean(values)
    return [max(1, round(value * factor)) for value in values]


def generate_tenants(options: argparse.Namespace) -> list[SeededTenant]:
    """Returns the tenants, hottest first. The largest is on the first server."""
    generator, scale, servers = random.Random(options.seed), options.scale, options.servers
    tenant_count = options.tenants_per_server * len(servers)
    file_weights = [generator.lognormvariate(0, LOG_NORMAL_SIGMA) for _ in range(tenant_count)]
    size_weights = [item * generator.lognormvariate(0, LOG_NORMAL_SIGMA) for item in file_weights]
    file_counts = scale_to_mean(file_weights, MEAN_FILE_COUNT * scale)
    sizes = scale_to_mean(size_weights, MEAN_SIZE_BYTES * scale)
    largest_index = generator.randrange(tenant_count)
    sizes[largest_index] = round(LARGEST_SIZE_BYTES * scale)
    tenants = [
        SeededTenant(f"tenant-{index:03}", "", file_counts[index], sizes[index])
        for index in range(tenant_count)
    ]
    loads = list(compute_load_weights(tenants).values())
    server_indexes = assign_servers(file_counts, loads, len(servers))
    return [
        tenant._replace(server=servers[server_index - server_indexes[largest_index]])
        for tenant, server_index in zip(tenants, server_indexes, strict=True)
    ]


def assign_servers(file_counts: list[int], loads: list[float], server_count: int) -> list[int]:
    """Swaps tenants for as long as that lowers the variance of file use and load."""
    shares = np.array([file_counts, loads]).T / [sum(file_counts), sum(loads)]
    # A swap with one of these empty placeholders moves a single tenant.
    shares = np.vstack([shares, np.zeros((len(loads) // 2, 2))])
    assignment = np.arange(len(shares)) % server_count
    for _, index in itertools.product(range(SWAP_ROUND_COUNT), range(len(shares))):
        totals = np.array([shares[assignment == item].sum(axis=0) for item in range(server_count)])
        transfers = shares[index] - shares
        gaps = totals[assignment[index]] - totals[assignment]
        other_index = (transfers * (gaps - transfers)).sum(axis=1).argmax()
        assignment[[index, other_index]] = assignment[[other_index, index]]
    return assignment[: len(loads)].tolist()


def create_fleet(options: argparse.Namespace, tenants: list[SeededTenant]) -> dict[str, Any]:
    """Returns the content of the fleet file for one machine."""
    defaults: dict[str, Any] = {"driver": options.driver, "replica_count": options.replica_count}
    if options.driver == "standin":  # PostgreSQL adds several files for each table and database.
        file_count = sum(tenant.file_count + EXTRA_FILES_PER_TENANT for tenant in tenants)
        mean_file_count = file_count / options.server_count
        defaults["file_budget"] = round(mean_file_count * (1 + options.spare_budget))
    hooks = {"hooks": {"convert": ["sleep", str(options.hook_seconds)]}}
    return {
        "app_server_count": APP_SERVER_COUNT,
        "servers": [{"name": name} for name in options.servers],
        **(hooks if options.hook_seconds else {}),
        **options.fleet_settings,
        "server_defaults": defaults | options.fleet_settings.get("server_defaults", {}),
    }


def measure_imbalance(
    weights: Mapping[str, float], placements: Mapping[str, str], servers: list[str]
) -> float:
    """Returns the largest relative difference between a server's total weight and the mean."""
    totals = dict.fromkeys(servers, 0.0)
    for tenant, weight in weights.items():
        totals[placements[tenant]] += weight
    mean = statistics.fmean(totals.values())
    return max(abs(total / mean - 1) for total in totals.values())
