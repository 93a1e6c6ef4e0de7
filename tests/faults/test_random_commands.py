"""An operator issues random commands while processes crash and tenants receive traffic."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import BULK_FILE_COUNT
from tests.support.data_api import wait_for_response

SERVERS = ["db-0", "db-1", "db-2"]
COMMAND_COUNT = 60


def crash_processes(cluster, generator, is_finished):
    while not is_finished.wait(generator.uniform(0.5, 3)):
        generator.choice(cluster.get_processes()).restart()


def issue_commands(cluster, generator, tenants):
    """A command may be refused, for example because another one uses its server."""
    operation_ids = ["none"]
    for _ in range(COMMAND_COUNT):
        server = generator.choice(SERVERS[1:])
        commands = [
            ("move", generator.choice(tenants), "--to", generator.choice(SERVERS), "--detach"),
            (generator.choice(["drain", "rebuild"]), server, "--detach"),
            (generator.choice(["cordon", "uncordon", "uncordon"]), server),
            (generator.choice(["pause", "resume", "cancel"]), generator.choice(operation_ids[-2:])),
            ("server", "set", server, "--max-inbound-moves", generator.randint(1, 8)),
            ("rebalance", "--detach"),
        ]
        command = generator.choice(commands)
        result = cluster.run_command(*command)
        assert result.returncode == 0 or "error: " in result.stderr
        assert "Traceback" not in result.stderr
        if result.returncode == 0 and "--detach" in command:
            operation_ids.append(result.stdout.strip())


def send_until_answered(request):
    return wait_for_response(request, retried_statuses=(503, 504))


def recreate_tenant(cluster, is_finished):
    """Each life of the tenant starts empty, keeps its row and has higher epochs than the last."""
    api, last_epoch = cluster.get_data_api(), 0
    while not is_finished.is_set():
        cluster.run_json("tenant", "create", "recreated")
        assert send_until_answered(lambda: api.get_row("recreated", "items", "key")).status == 404
        write = send_until_answered(lambda: api.put_row("recreated", "items", "key", b"value"))
        assert int(write.headers["tenant-epoch"]) > last_epoch
        is_finished.wait(1)
        read = send_until_answered(lambda: api.get_row("recreated", "items", "key"))
        assert read.body == b"value"
        last_epoch = int(read.headers["tenant-epoch"])
        cluster.run_json("tenant", "delete", "recreated")
        late_write = send_until_answered(lambda: api.put_row("recreated", "items", "key", b"late"))
        assert late_write.status == 404
    return last_epoch


@pytest.mark.extended
@pytest.mark.parametrize(
    ("seed", "catalog", "replica_count"), [(1, "sqlite", 1), (2, "sqlite", 3), (3, "etcd", 3)]
)
def test_random_commands_keep_every_promise(create_cluster, seed, catalog, replica_count):
    cluster = create_cluster(3, catalog=catalog, server_defaults={"replica_count": replica_count})
    tenants = [
        tenant
        for server in SERVERS
        for tenant in cluster.create_tenants(server, 5, BULK_FILE_COUNT)
    ]
    is_finished = threading.Event()
    with cluster.check_traffic(tenants, max_value_bytes=500_000):
        with ThreadPoolExecutor() as executor:
            crashes = executor.submit(crash_processes, cluster, random.Random(seed), is_finished)
            recreations = executor.submit(recreate_tenant, cluster, is_finished)
            try:
                issue_commands(cluster, random.Random(seed), [*tenants, *["recreated"] * 5])
            finally:
                is_finished.set()
        crashes.result()
        assert recreations.result() > 1
        cluster.start()
        for operation in cluster.run_json("operations"):
            cluster.run_command("cancel", operation["id"])
    assert set(cluster.get_tenants()) == set(tenants)
    cluster.assert_converged()
