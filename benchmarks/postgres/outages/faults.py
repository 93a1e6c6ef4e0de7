"""Faults of the hosts of a fleet that runs on one machine. Member N of each server is in zone N."""

import contextlib
import re
from collections.abc import Iterator, Sequence

import psutil
import psycopg

from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.faults.partitions import apply_filter_commands
from tenantshift.verification.polling import wait_until
from tenantshift.verification.postgres import PostgresServers
from tenantshift.verification.process import ClusterProcess

FAULTS = ("primary_killed", "host_lost", "host_paused", "target_lost", "zone_lost")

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
    pattern = {
        "primary_killed": f"{server}-postgres-{index}",
        "zone_lost": f"(db-.*|catalog.*|.*orchestrator.*)-{index}",
    }.get(fault, f"{server}(-postgres|-etcd)?-{index}")
    return [item for item in cluster.get_processes() if re.fullmatch(pattern, item.name)]


@contextlib.contextmanager
def inject_fault(fault: str, victims: Sequence[ClusterProcess]) -> Iterator[None]:
    """A paused host's kernel still answers. A lost host's does not, and it returns by a restart."""
    with contextlib.ExitStack() as repairs:
        for victim in victims:
            repairs.callback(victim.resume if fault == "host_paused" else victim.start)
        rules = _build_drop_rules(victims) if fault.endswith("_lost") else None
        for victim in victims:
            victim.pause()
        if rules:
            apply_filter_commands(*rules)
            repairs.callback(apply_filter_commands, "delete table ip lost")
        for victim in victims:
            if fault == "primary_killed":
                victim.kill_process_tree()
            elif rules:
                repairs.callback(victim.kill_process_tree)
        yield


def _build_drop_rules(victims: Sequence[ClusterProcess]) -> list[str]:
    """Other processes can use a victim's ephemeral port for another destination."""
    pids = {process.pid for victim in victims for process in victim.list_process_tree()}
    sockets = [item for item in psutil.net_connections("tcp") if item.pid in pids]
    ports = ",".join({str(item.laddr.port) for item in sockets if not item.raddr})
    pairs = ",".join({f"{item.laddr.port} . {item.raddr.port}" for item in sockets if item.raddr})
    matches = (
        f"tcp sport {{ {ports} }}",
        f"tcp dport {{ {ports} }}",
        f"tcp sport . tcp dport {{ {pairs} }}",
        f"tcp dport . tcp sport {{ {pairs} }}",
    )
    return [
        "add table ip lost",
        "add chain ip lost drops { type filter hook input priority 0; }",
        *(f"add rule ip lost drops {match} drop" for match in matches),
    ]
