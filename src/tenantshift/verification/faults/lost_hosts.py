"""Lost hosts of a fleet on one machine. Requires root and a private network namespace."""

import contextlib
import time
from collections.abc import Iterator, Sequence

import psutil

from tenantshift.runtime.process_table import list_descendants
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.faults.partitions import apply_filter_commands
from tenantshift.verification.process import ClusterProcess


def list_zone_processes(cluster: LocalCluster, index: int) -> list[ClusterProcess]:
    """Returns the processes whose names end in `index`, but the leading orchestrator instead.

    Those are an instance, an etcd member and possibly an agent of each server, a catalog member
    and a gateway. The leading orchestrator is the one that has logged the most about moves.
    """
    orchestrators = cluster.get_processes("orchestrator")
    leader = max(orchestrators, key=lambda item: item.log_file.read_bytes().count(b"move_id"))
    others = (item for item in cluster.get_processes() if item not in orchestrators)
    return [leader, *(item for item in others if item.name.endswith(f"-{index}"))]


def _list_process_trees(processes: Sequence[ClusterProcess]) -> list[psutil.Process]:
    roots = [root for process in processes if (root := process.find_process())]
    return [*roots, *list_descendants(*roots)]


def pause_hosts(processes: Sequence[ClusterProcess], filter_commands: Sequence[str] = ()) -> float:
    """Stops all of `processes` at one time of the monotonic clock, and returns that time."""

    def stop_processes(children: Sequence[psutil.Process]) -> None:
        for child in children:
            with contextlib.suppress(psutil.NoSuchProcess):
                child.suspend()

    children, start_time = _list_process_trees(processes), time.monotonic()
    stop_processes(children)
    if filter_commands:
        apply_filter_commands(*filter_commands)
    stop_processes(_list_process_trees(processes))  # One may have forked meanwhile.
    return start_time


@contextlib.contextmanager
def lose_hosts(processes: Sequence[ClusterProcess], is_restarted: bool = True) -> Iterator[float]:
    """Stops `processes` and drops their packets, so that no peer sees a closed connection.

    Afterwards they are restarted, as after a power loss, or else continue, as after a partition.
    Yields the time of the loss.
    """
    with contextlib.ExitStack() as repairs:
        for process in processes:
            repairs.callback(process.start if is_restarted else process.resume)
        start_time = pause_hosts(processes, _build_drop_rules(processes))
        repairs.callback(apply_filter_commands, "delete table ip lost")
        for process in processes if is_restarted else ():
            repairs.callback(process.kill_process_tree)
        yield start_time


def _build_drop_rules(processes: Sequence[ClusterProcess]) -> list[str]:
    """Another process can use the same ephemeral port for another destination."""
    pids = {child.pid for child in _list_process_trees(processes)}
    sockets = [item for item in psutil.net_connections("tcp4") if item.pid in pids and item.laddr]
    ports = ",".join({str(item.laddr[1]) for item in sockets if item.laddr and not item.raddr})
    pairs = ",".join({f"{s.laddr[1]} . {s.raddr[1]}" for s in sockets if s.laddr and s.raddr})
    matches = {
        "tcp sport": ports,
        "tcp dport": ports,
        "tcp sport . tcp dport": pairs,
        "tcp dport . tcp sport": pairs,
    }
    return [
        "add table ip lost",
        "add chain ip lost drops { type filter hook input priority 0; }",
        *(
            f"add rule ip lost drops {key} {{ {item} }} drop"
            for key, item in matches.items()
            if item
        ),
    ]
