"""The parameters of the generated traffic."""

import msgspec

MIN_VALUE_BYTES = 200


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """Open-loop Poisson traffic, Zipf-distributed over `tenants` (hottest first) and keys.

    `conditional_fraction` and `delete_fraction` are fractions of the writes. The traffic creates
    up to `table_count` files in each tenant. The pause probe writes every 5 ms to each of
    `probed_tenants` throughout, and to at most `max_probed_moves` of `tenants` around a cutover.
    The sizes of the load's values are log-uniform from `MIN_VALUE_BYTES` to `max_value_bytes`.
    The response probe sends more of the same load, and waits for answers that come after
    `request_timeout_seconds`. The PostgreSQL tenants `sql_tenants` also get SQL clients.
    With `closed_loop_client_count`, each load process has that many clients that never pause.
    """

    tenants: list[str]
    requests_per_second: float
    # Far below a process's capacity, so that queueing in the generator adds little latency.
    max_rate_per_process: float = 1000.0
    closed_loop_client_count: int = 0
    write_fraction: float = 0.3
    conditional_fraction: float = 0.1
    delete_fraction: float = 0.02
    zipf_exponent: float = 1.0
    max_value_bytes: int = MIN_VALUE_BYTES
    key_count: int = 1000
    table_count: int = 4
    probed_tenants: list[str] = []
    sql_tenants: list[str] = []
    response_probes_per_second: float = 0.0
    max_probed_moves: int = 16
    request_timeout_seconds: float = 60.0
    sample_interval_seconds: float = 0.1
    move_poll_interval_seconds: float = 0.05
    seed: int = 0

    def list_all_tenants(self) -> list[str]:
        return sorted({*self.tenants, *self.probed_tenants, *self.sql_tenants})


def format_table_name(table_index: int) -> str:
    return f"load-{table_index}"
