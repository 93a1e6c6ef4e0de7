"""Each kind of fault, as a context manager that repairs the fault on exit."""

import contextlib
import random
import time
from collections.abc import Iterator, Sequence
from enum import StrEnum
from pathlib import Path

from tenantshift.verification.checks.violation import Violation
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.faults.isolation import Isolation
from tenantshift.verification.faults.overload import OverloadInjector
from tenantshift.verification.faults.power_loss import cut_power
from tenantshift.verification.process import ClusterProcess

_REFILL_INTERVAL_SECONDS = 0.5


class Fault(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    PARTITION = "partition"
    ONE_WAY_PARTITION = "one_way_partition"
    WIPE = "wipe"
    OLD_DISK = "old_disk"
    FULL_DISK = "full_disk"
    CORRUPT_FILE = "corrupt_file"
    OVERLOAD = "overload"
    POWER_LOSS = "power_loss"
    """Of a PostgreSQL standby, or of a primary and all its standbys."""

    @property
    def affects_disk(self) -> bool:
        return self in (
            Fault.WIPE,
            Fault.OLD_DISK,
            Fault.FULL_DISK,
            Fault.CORRUPT_FILE,
            Fault.POWER_LOSS,
        )

    @property
    def requires_isolation(self) -> bool:
        return self in (Fault.PARTITION, Fault.ONE_WAY_PARTITION, Fault.FULL_DISK)


class FaultRole(StrEnum):
    """With the PostgreSQL driver, a server's primary and standby are its agents."""

    PRIMARY = "primary"
    STANDBY = "standby"
    CATALOG = "catalog"
    ORCHESTRATOR = "orchestrator"
    APP_SERVER = "app_server"
    POSTGRES_PRIMARY = "postgres_primary"
    POSTGRES_STANDBY = "postgres_standby"
    GATEWAY = "gateway"


_INSTANCE_ROLES = (FaultRole.POSTGRES_PRIMARY, FaultRole.POSTGRES_STANDBY)
_SERVER_ROLES = (FaultRole.PRIMARY, FaultRole.STANDBY, *_INSTANCE_ROLES)


def is_applicable(fault: Fault, role: FaultRole, driver: str) -> bool:
    if role in (*_INSTANCE_ROLES, FaultRole.GATEWAY) and driver != "postgres":
        return False
    if fault is Fault.OVERLOAD:
        return role is FaultRole.PRIMARY
    if fault is Fault.POWER_LOSS:
        return role in _INSTANCE_ROLES
    is_standin_member = driver == "standin" and role in _SERVER_ROLES
    if fault is Fault.CORRUPT_FILE:
        return is_standin_member and role is FaultRole.PRIMARY
    if fault in (Fault.WIPE, Fault.OLD_DISK) and role in _INSTANCE_ROLES:
        return True
    if fault.affects_disk:
        return is_standin_member or role is FaultRole.CATALOG
    return True


def _get_instance_role(instance: ClusterProcess) -> FaultRole:
    is_standby = (instance.data_directory / "pgdata/standby.signal").exists()
    return FaultRole.POSTGRES_STANDBY if is_standby else FaultRole.POSTGRES_PRIMARY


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
        self.overload = OverloadInjector(cluster)

    def choose_process(self, role: FaultRole, server_name: str | None = None) -> ClusterProcess:
        if role not in _SERVER_ROLES:
            return self._random.choice(self._cluster.get_processes(role))
        servers = self._cluster.get_servers()
        server = servers[server_name or self._random.choice(list(servers))]
        primary = self._cluster.get_primary(server["name"])
        member_names = {member["name"] for member in server["members"]}

        def get_role(process: ClusterProcess) -> FaultRole:
            if process.name not in member_names:
                return _get_instance_role(process)
            return FaultRole.PRIMARY if process is primary else FaultRole.STANDBY

        processes = self._cluster.get_processes("db_server", server=server["name"])
        return self._random.choice([item for item in processes if get_role(item) is role])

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
                case Fault.POWER_LOSS, _:
                    instances = self._list_powered_off(process)
                    for instance in instances:
                        repairs.callback(self.start_process, instance)
                    cut_power(*instances)
                case Fault.WIPE, _:
                    process.wipe_disk()
                case Fault.OLD_DISK, _:
                    process.restore_disk(self._snapshots[process.name])
                case Fault.CORRUPT_FILE, _:
                    self._corrupt_table_file(process)
                case Fault.OVERLOAD, _:
                    repairs.enter_context(self.overload.overload_server(process.server))
                case Fault.FULL_DISK, Isolation() as isolation:
                    isolation.fill_disk(process)
                    repairs.callback(isolation.free_disk, process)
                case Fault.PARTITION | Fault.ONE_WAY_PARTITION, Isolation() as isolation:
                    isolation.partition_process(process, fault is Fault.ONE_WAY_PARTITION)
                    repairs.callback(isolation.heal_partitions)
                case _:
                    raise ValueError(f"{fault=} requires isolation")
            yield

    def _list_powered_off(self, instance: ClusterProcess) -> list[ClusterProcess]:
        if _get_instance_role(instance) is FaultRole.POSTGRES_STANDBY:
            return [instance]
        processes = self._cluster.get_processes("db_server", server=instance.server)
        return [item for item in processes if item.name.startswith(f"{item.server}-postgres-")]

    def maintain_fault(self, fault: Fault, process: ClusterProcess, seconds: float) -> None:
        """Waits for `seconds`, and takes any space that a drain frees on a full disk."""
        ends_at = time.monotonic() + seconds
        while time.monotonic() < ends_at:
            time.sleep(_REFILL_INTERVAL_SECONDS)
            if fault is Fault.FULL_DISK and self._isolation:
                self._isolation.fill_disk(process)

    def start_process(self, process: ClusterProcess) -> None:
        process.start(self._isolation.get_group_id(process) if self._isolation else None)

    def _corrupt_table_file(self, process: ClusterProcess) -> None:
        """Inverts one byte of a seeded table, then reads its tenant so that the byte is used."""
        paths = sorted(process.data_directory.glob("tenants/*/seed-0*"))
        self._random.shuffle(paths)
        for path in paths:
            if (tenant := self._tenants.get(path.parent.stem)) is None:
                continue  # The rows of the overload fault's tenants are not checked here.
            with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                if content := file.read():
                    offset = self._random.randrange(len(content))
                    file.seek(offset)
                    file.write(bytes([content[offset] ^ 0xFF]))
                    self.violations += check_seeded_rows(self._cluster.get_endpoints(), [tenant])
                    return
