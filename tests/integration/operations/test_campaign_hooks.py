"""Campaigns and continuous rebalancing on real processes, with real hooks, under traffic."""

from tenantshift.verification.polling import wait_until


def test_campaign_pauses_on_a_failed_hook_and_survives_orchestrator_restarts(
    create_cluster, tmp_path
):
    log_path, marker_path = tmp_path / "hooks.log", tmp_path / "hook-may-succeed"
    script = 'test -e "$1" && echo "$TENANTSHIFT_SERVER" >> "$0"'
    cluster = create_cluster(
        4,
        hooks={
            "convert": ["sh", "-c", script, str(log_path), str(marker_path)],
            "health": ["true"],
        },
        server_defaults={"labels": {"platform": "old"}},
    )
    servers = sorted(cluster.get_servers())
    tenants = [name for server in servers for name in cluster.create_tenants(server, count=5)]
    with cluster.check_traffic(tenants):
        operation_id = cluster.start_operation(
            *("rebuild", "--selector", "platform=old", "--set-label", "platform=new"),
            *("--hook", "convert", "--health-hook", "health"),
        )
        assert "status 1" in cluster.wait_for_operation(operation_id, "paused")["blocked_reason"]
        marker_path.touch()
        cluster.run_json("resume", operation_id)
        for orchestrator in cluster.get_processes("orchestrator"):
            orchestrator.restart()
        cluster.assert_operation_reaches(operation_id, "succeeded")
    assert sorted(log_path.read_text().split()) == servers
    assert all(server["labels"] == {"platform": "new"} for server in cluster.get_servers().values())
    assert sorted(cluster.count_tenants_by_server()) == servers
    cluster.assert_converged()


def test_cluster_spreads_hot_tenants_by_itself(create_cluster):
    cluster = create_cluster(2, rebalancer={"sustain_s": 3})
    hot_tenants = cluster.create_tenants("db-0", count=8)
    cluster.create_tenants("db-1", count=8)

    def has_spread():
        tenants = cluster.get_tenants()
        return {tenants[name]["server"] for name in hot_tenants} == {"db-0", "db-1"}

    with cluster.check_traffic(hot_tenants):
        wait_until(has_spread, "both servers have hot tenants")
    assert {operation["kind"] for operation in cluster.run_json("operations")} == {"rebalance"}
