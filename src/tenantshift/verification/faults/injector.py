"""Each kind of fault, as a context manager that repairs the fault on exit."""

import contextlib
import random
from collections.abc import Iterator, Sequence
from enum import StrEnum
from pathlib import Path

from tenantshift.verification.checks.violation import Violation
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.faults.isolation import Isolation
from tenantshift.verification.process import ClusterProcess


class Fault(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    PARTITION = "partition"
    ONE_WAY_PARTITION = "one_way_partition"
    WIPE = "wipe"
    OLD_DISK = "old_disk"
    FULL_DISK = "full_disk"
    CORRUPT_FILE = "corrupt_file"

    @property
    def requires_isolation(self) -> bool:
        return self in (Fault.PARTITION, Fault.ONE_WAY_PARTITION, Fault.FULL_DISK)


class Role(StrEnum):
    PRIMARY = "primary"
    STANDBY = "standby"
    CATALOG = "catalog"
    ORCHESTRATOR = "orchestrator"
    APP_SERVER = "app_server"


def is_applicable(fault: Fault, role: Role, driver: str) -> bool:
    if fault is Fault.CORRUPT_FILE:
        return role is Role.PRIMARY and driver == "standin"
    if fault in (Fault.WIPE, Fault.OLD_DISK, Fault.FULL_DISK):
        return role in (Role.PRIMARY, Role.STANDBY, Role.CATALOG)
    return True


class FaultInjector:
    """`isolation` may be None if no injected fault requires it."""

    def __init__(
        self,
        cluster: LocalCluster,
        tenants: Sequence[SeededTenant],
        isolation: Isolation | None,
        generator: random.Random,
    ) -> None:
        self._cluster = cluster
        self._tenants = {tenant.name: tenant for tenant in tenants}
        self._isolation = isolation
        self._random = generator
        self._snapshots: dict[str, Path] = {}
        self.violations: list[Violation] = []

    def choose_process(self, role: Role) -> ClusterProcess:
        """Prefers the members of servers that take part in a move."""
        if role not in (Role.PRIMARY, Role.STANDBY):
            return self._random.choice(self._cluster.get_processes(role))
        servers = list(self._cluster.get_servers().values())
        busy = [
            item for item in servers if item["inbound_move_count"] + item["outbound_move_count"]
        ]
        server = self._random.choice(busy or servers)["name"]
        primary = self._cluster.get_primary(server)
        standbys = [item for item in self._cluster.get_processes(server=server) if item != primary]
        return primary if role is Role.PRIMARY else self._random.choice(standbys)

    def prepare_fault(self, fault: Fault, process: ClusterProcess) -> None:
        """Call this some time before `inject_fault`, so that an old disk lacks recent writes."""
        if fault is Fault.OLD_DISK:
            self._snapshots[process.name] = process.snapshot_disk()

    @contextlib.contextmanager
    def inject_fault(self, fault: Fault, process: ClusterProcess) -> Iterator[None]:
        with contextlib.ExitStack() as repairs:
            # A process may also stop itself, as it does after a failed write.
            repairs.callback(self.start_process, process)
            match fault, self._isolation:
                case Fault.KILL, _:
                    process.kill()
                case Fault.PAUSE, _:
                    repairs.enter_context(process.keep_paused())
                case Fault.WIPE, _:
                    process.wipe_disk()
                case Fault.OLD_DISK, _:
                    process.restore_disk(self._snapshots[process.name])
                case Fault.CORRUPT_FILE, _:
                    self._corrupt_table_file(process)
                case Fault.FULL_DISK, Isolation() as isolation:
                    isolation.fill_disk(process)
                    repairs.callback(isolation.free_disk, process)
                case Fault.PARTITION | Fault.ONE_WAY_PARTITION, Isolation() as isolation:
                    isolation.partition_process(process, fault is Fault.ONE_WAY_PARTITION)
                    repairs.callback(isolation.heal_partitions)
                case _:
                    raise ValueError(f"{fault=} requires isolation")
            yield

    def start_process(self, process: ClusterProcess) -> None:
        process.start(self._isolation.get_group_id(process) if self._isolation else None)

    def _corrupt_table_file(self, process: ClusterProcess) -> None:
        """Inverts one byte of a seeded table, then reads its tenant so that the byte is used."""
        paths = sorted(process.data_directory.glob("tenants/*/seed-0*"))
        self._random.shuffle(paths)
        for path in paths:
            with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                if content := file.read():
                    offset = self._random.randrange(len(content))
                    file.seek(offset)
                    file.write(bytes([content[offset] ^ 0xFF]))
                    tenant = self._tenants[path.parent.stem]
                    self.violations += check_seeded_rows(self._cluster.get_endpoints(), [tenant])
                    return
