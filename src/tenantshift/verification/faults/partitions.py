"""Network partitions between processes that share one machine. Requires root."""

import subprocess
from collections.abc import Iterable, Sequence

from tenantshift.verification.process import ClusterProcess

_FIRST_GROUP_ID = 61_000


class PacketFilter:
    """For at most 32 processes, each started with its `get_group_id` in a private namespace.

    All traffic is on the loopback interface, so addresses do not identify a process. Instead each
    connection's mark has one bit set for the group of the socket at either end. Patroni's
    etcd members together count as one process.
    """

    def __init__(self, processes: Sequence[ClusterProcess]) -> None:
        groups: dict[str, int] = {}
        self._indexes = {
            item.name: groups.setdefault(
                item.role if item.role == "patroni_etcd" else item.name, len(groups)
            )
            for item in processes
        }
        apply_filter_commands(
            "add table ip faults",
            "add chain ip faults marks { type filter hook output priority 0; }",
            "add chain ip faults drops { type filter hook input priority 0; }",
            *(
                f"add rule ip faults marks meta skgid {_FIRST_GROUP_ID + index} "
                f"meta mark set {1 << index} ct mark set ct mark or {1 << index}"
                for index in groups.values()
            ),
        )

    def get_group_id(self, process: ClusterProcess) -> int:
        return _FIRST_GROUP_ID + self._indexes[process.name]

    def partition_process(self, process: ClusterProcess, is_one_way: bool) -> None:
        """Drops what `process` sends and, unless `is_one_way`, what it would receive."""
        mark = "meta mark" if is_one_way else "ct mark"
        mask = self._compute_mask([process])
        apply_filter_commands(f"add rule ip faults drops {mark} and {mask} != 0 drop")

    def drop_packets(
        self, senders: Iterable[ClusterProcess], receivers: Iterable[ClusterProcess]
    ) -> None:
        """Drops what any of `senders` sends to any of `receivers`. The sets must be disjoint."""
        sender_mask, receiver_mask = self._compute_mask(senders), self._compute_mask(receivers)
        # The socket of a process that has exited still retransmits, but no longer has a group.
        apply_filter_commands(
            f"add rule ip faults drops ct mark and {sender_mask} != 0 "
            f"ct mark and {receiver_mask} != 0 meta mark and {receiver_mask} == 0 drop"
        )

    def heal_partitions(self) -> None:
        apply_filter_commands("flush chain ip faults drops")

    def _compute_mask(self, processes: Iterable[ClusterProcess]) -> int:
        return sum({1 << self._indexes[process.name] for process in processes})


def apply_filter_commands(*commands: str) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands), text=True, check=True)
