"""Faults of the hosts of a fleet that runs on one machine. Member N of each server is in zone N."""

import contextlib
import re
from collections.abc import Iterator, Sequence

import psycopg

from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.faults.lost_hosts import list_zone_processes, lose_hosts, pause_hosts
from tenantshift.verification.polling import wait_until
from tenantshift.verification.postgres import PostgresServers
from tenantshift.verification.process import ClusterProcess

FAULTS = ("primary_killed", "host_lost", "host_paused", "target_lost", "zone_lost", "gateway_lost")

_PRIMARY_QUERY = """
SELECT count(*), bool_and(sync_state = 'quorum'), array_agg(application_name)
FROM pg_stat_replication WHERE application_name ~ '-postgres-' AND state = 'streaming'
"""


def find_primary_index(cluster: LocalCluster, server: str) -> int | None:
    """Returns None unless every standby streams."""
    names = [item.name for item in cluster.get_processes(server=server)]
    names = [name for name in names if "-postgres-" in name]
    conninfo = PostgresServers(cluster).get_conninfo(server)
    with contextlib.suppress(psycopg.Error), psycopg.connect(conninfo) as connection:
        count, is_quorum, standby_names = connection.execute(_PRIMARY_QUERY).fetchone()
        if count == len(names) - 1 and is_quorum:
            (name,) = set(names) - set(standby_names)
            return int(name.rpartition("-")[2])
    return None


def list_victims(cluster: LocalCluster, fault: str, server: str) -> list[ClusterProcess]:
    (index,) = wait_until(
        lambda: {find_primary_index(cluster, server)} - {None}, f"{server}'s standbys stream"
    )
    if fault == "gateway_lost":
        victims = cluster.get_processes("gateway")[:1]
    elif fault == "zone_lost":
        victims = list_zone_processes(cluster, index)
    else:
        roles = "-postgres" if fault == "primary_killed" else "(-postgres|-etcd)?"
        processes = cluster.get_processes(server=server)
        victims = [
            item for item in processes if re.fullmatch(f"{server}{roles}-{index}", item.name)
        ]
    return victims


@contextlib.contextmanager
def inject_fault(fault: str, victims: Sequence[ClusterProcess]) -> Iterator[float]:
    """Yields the fault's time. A paused host's kernel still answers, and a lost host's does not."""
    with contextlib.ExitStack() as repairs:
        if fault.endswith("_lost"):
            yield repairs.enter_context(lose_hosts(victims))
            return
        for victim in victims:
            repairs.callback(victim.resume if fault == "host_paused" else victim.start)
        start_time = pause_hosts(victims)  # Otherwise a killed supervisor's Patroni would continue.
        for victim in victims if fault == "primary_killed" else ():
            victim.kill_process_tree()
        yield start_time
