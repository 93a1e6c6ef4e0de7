"""Every member's disk is damaged silently, each in other files."""

import json

from tenantshift.verification.polling import wait_until
from tests.support.cluster import BULK_FILE_COUNT


def enable_frequent_scrubs(cluster):
    path = cluster.state_directory / "cluster.json"
    document = json.loads(path.read_text())
    for process in document["processes"]:
        if process["role"] == "db_server":
            process["argv"] += ["--scrub-interval-seconds=0.5", "--scrub-reads-per-second=500"]
    path.write_text(json.dumps(document))


def has_repaired_damage(member):
    _, _, log_after_damage = member.log_file.read_text().rpartition("file_unreadable")
    return '"incomplete_copy_count": 0' in log_after_damage


def test_members_repair_each_other_without_any_read(create_cluster):
    cluster = create_cluster(1, server_defaults={"replica_count": 3})
    (tenant,) = cluster.create_tenants("db-0", file_count=BULK_FILE_COUNT)
    cluster.wait_until_in_sync()
    for index, member in enumerate(cluster.get_processes("db_server")):
        member.kill()
        path = member.data_directory / "tenants" / f"{tenant}.1" / f"seed-{index}"
        path.write_bytes(bytes(path.stat().st_size))
    enable_frequent_scrubs(cluster)
    members = cluster.get_processes("db_server")
    for member in members:
        member.start()

    wait_until(lambda: all(map(has_repaired_damage, members)), "each scrub ends without damage")
    for index, member in enumerate(members):
        assert f'"file": "seed-{index}"' in member.log_file.read_text()
    for _ in range(2):
        cluster.wait_until_in_sync()
        primary = cluster.get_primary("db-0")
        primary.wipe_disk()
        cluster.wait_for_write(tenant, "db-0")
        primary.start()
    cluster.wait_until_in_sync()
    cluster.assert_converged()
