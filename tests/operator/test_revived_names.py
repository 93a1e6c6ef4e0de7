"""`server revive-copy` does not give a tenant's name to a second region."""

from tenantshift.verification.polling import wait_until

SERVERS = [{"name": "eu-0", "region": "eu"}, {"name": "us-0", "region": "us"}]


def test_copy_is_revived_only_while_no_other_region_has_its_name(create_cluster):
    cluster = create_cluster(
        servers=SERVERS,
        orchestrator_count=1,
        app_server_count=0,
        server_defaults={"replica_count": 1},
    )
    for name in ("acme", "resident"):
        cluster.run_json("tenant", "create", name, "--region=eu")
    (member,) = cluster.get_processes(server="eu-0")
    snapshot = member.snapshot_disk()
    cluster.run_json("tenant", "delete", "acme", "--yes")
    cluster.run_json("tenant", "create", "acme", "--region=us")
    cluster.run_json("tenant", "create", "later", "--region=eu")
    member.restore_disk(snapshot)
    member.start()
    wait_until(lambda: cluster.get_servers()["eu-0"]["state"] == "quarantined", "quarantine")
    cluster.run_json("server", "accept-rollback", "eu-0", "--yes")
    wait_until(lambda: "revive-copy" in cluster.run_command("status").stdout, "the copy is kept")
    revival = ("server", "revive-copy", "eu-0", "acme.1", "--yes")

    assert "already exists in region us" in cluster.run_command(*revival).stderr

    cluster.run_json("tenant", "delete", "acme", "--yes", "--region=us")
    cluster.run_json(*revival)
    assert cluster.run_json("tenant", "show", "acme")["region"] == "eu"
