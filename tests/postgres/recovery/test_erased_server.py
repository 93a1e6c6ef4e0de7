"""A drained PostgreSQL server is erased after a takeover that no catalog has recorded."""

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    create_postgres_cluster,
)


def test_agents_evidence_prevents_a_quarantine(create_cluster):
    """upgrade-3."""
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    cluster.run_json("drain", "db-1")
    primary, instance = cluster.get_primary("db-1"), cluster.get_process("db-1-postgres-0")
    (standby,) = {cluster.get_process(f"db-1-{index}").name for index in range(2)} - {primary.name}
    for process in cluster.get_processes("catalog", "orchestrator"):
        process.kill()
    primary.kill()
    log_path = cluster.state_directory / "logs" / f"{standby}.log"
    wait_until(lambda: "agent_serving" in log_path.read_text(), f"{standby} has taken over")
    instance.wipe_disk()

    cluster.start()

    view = cluster.get_servers()["db-1"]
    assert (view["state"], view["incarnation"]) == ("drained", 2)
