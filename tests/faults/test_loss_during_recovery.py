"""`server declare-lost` while the catalog is being rebuilt."""

from tenantshift.verification.polling import wait_until


def test_backup_does_not_make_another_servers_tenant_lost(create_cluster, tmp_path):
    cluster = create_cluster(2)
    departed, resident = cluster.create_tenants("db-0", 2)
    backup_path = str(tmp_path / "catalog.jsonl")
    cluster.run_json("catalog", "backup", backup_path)
    cluster.run_json("move", departed, "--to", "db-1")
    for process in cluster.get_processes(server="db-0"):
        process.kill()
    for process in cluster.get_processes("catalog"):
        process.wipe_disk()
        process.start()
    restoration = ("catalog", "restore", backup_path, "--yes")
    wait_until(lambda: cluster.run_command(*restoration).returncode == 0, "it is restored")
    wait_until(
        lambda: (
            departed
            not in cluster.run_command("server", "declare-lost", "db-0", "--dry-run").stdout
        ),
        "db-1 has reported its tenant",
        60,
    )
    wait_until(lambda: not cluster.get_servers()["db-0"]["healthy"], "db-0 is unhealthy")

    result = cluster.run_json("server", "declare-lost", "db-0", "--yes")

    assert result["lost_tenants"] == [resident]
    assert result["is_provisional"]
    assert list(cluster.get_tenants()) == [departed]
