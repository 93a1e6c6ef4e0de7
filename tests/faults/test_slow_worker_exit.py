"""extended-4: the worker of a killed member holds the data directory's lock until it exits."""

import time

from tests.support.cluster import BULK_FILE_COUNT, COPY_FAILPOINT

EXIT_DELAY_SECONDS = 8  # The member's earlier timeout was 5 s.


def test_restarted_member_waits_for_a_worker_that_exits_slowly(create_cluster):
    cluster = create_cluster(2, orchestrator_count=1, app_server_count=1)
    (tenant,) = cluster.create_tenants("db-0", file_count=BULK_FILE_COUNT)
    member = cluster.get_process("db-1-0")
    with cluster.pause_operation_at(COPY_FAILPOINT, "move", tenant, "--to=db-1") as move:
        member.restart()
        time.sleep(EXIT_DELAY_SECONDS)
        assert member.is_running()
    cluster.wait_for_operation(move.id)
    cluster.assert_converged()
