"""Generates heavy-tailed fleets for examples, tests and benchmarks."""

import numpy as np

from tenantshift.planner.fleet import BYTES, FILES, Floats, Server, TenantInventory

MEAN_FILE_COUNT = 5_000
MEAN_SIZE_BYTES = 25_000_000
MEAN_REQUEST_RATE = 10.0
MAX_TENANTS = 4_000


def _generate_columns(random: np.random.Generator, tenant_count: int) -> tuple[Floats, ...]:
    """Return the columns `(request_rates, file_counts, sizes_bytes)` of log-normal tenants.

    The three are correlated: a large tenant tends to be busy, which makes it expensive to move
    load.
    """
    common = random.standard_normal(tenant_count)

    def draw_column(mean: float, sigma: float) -> Floats:
        normal = 0.7 * common + np.sqrt(1 - 0.7**2) * random.standard_normal(tenant_count)
        return np.asarray(mean * np.exp(sigma * normal - sigma**2 / 2))

    return (
        np.round(draw_column(MEAN_REQUEST_RATE, 2.0), 3),
        np.ceil(draw_column(MEAN_FILE_COUNT, 0.6)),
        np.ceil(draw_column(MEAN_SIZE_BYTES, 1.5)),
    )


def generate_region(
    seed: int,
    server_count: int,
    tenant_count: int,
    file_use: float = 0.7,
    name_prefix: str = "",
    largest_size_bytes: int | None = None,
) -> tuple[list[Server], dict[str, TenantInventory]]:
    """Spread tenants at random over equal servers, at a mean `file_use` of their budgets.

    A server whose random share exceeds that budget gets a budget that just holds it. With
    `largest_size_bytes`, the tenant of each rank has at least that size divided by its rank.
    """
    random = np.random.default_rng(seed)
    names = [f"{name_prefix}tenant-{index}" for index in range(tenant_count)]
    demand = TenantInventory.from_columns(names, *_generate_columns(random, tenant_count)).demand
    if largest_size_bytes:
        ranks = np.argsort(np.argsort(-demand[:, BYTES], kind="stable")) + 1
        sizes = np.maximum(demand[:, BYTES], largest_size_bytes // ranks)
        demand[:, BYTES] = np.minimum(sizes, largest_size_bytes)
    file_budget = int(demand[:, FILES].sum() / server_count / file_use)
    bounds = np.linspace(0, tenant_count, server_count + 1).astype(int)
    servers, inventories = [], {}
    for index in range(server_count):
        name, rows = f"{name_prefix}db-{index}", slice(bounds[index], bounds[index + 1])
        inventories[name] = TenantInventory(names[rows], demand[rows])
        server = Server(
            name,
            file_budget=max(file_budget, int(demand[rows, FILES].sum())),
            max_tenants=max(MAX_TENANTS, 2 * len(inventories[name].names)),
            labels={"platform": "old"},
        )
        servers.append(inventories[name].apply_totals(server))
    return servers, inventories


def split_fleet(server_count: int, tenant_count: int, region_count: int) -> list[tuple[int, int]]:
    """Return each region's server and tenant count. All but the first, the largest, are equal."""

    def split_count(count: int, largest_share: float) -> list[int]:
        largest_count = int(count * max(largest_share, 1 / region_count))
        bounds = np.linspace(largest_count, count, region_count).astype(int)
        return list(np.diff(bounds, prepend=0).tolist())

    return list(
        zip(split_count(server_count, 1 / 3), split_count(tenant_count, 3 / 8), strict=True)
    )
