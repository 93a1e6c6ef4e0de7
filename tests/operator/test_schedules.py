"""Maintenance windows, and pins that expire."""

from datetime import UTC, datetime, timedelta


def format_closed_window():
    return f"{datetime.now(UTC) + timedelta(days=3):%a} 00:00-01:00"


def test_drain_waits_for_a_pin_to_expire(create_cluster):
    cluster = create_cluster(2)
    expiring, renewed = cluster.create_tenants("db-0", count=2)
    cluster.run_json("tenant", "pin", renewed, "--until", "20s")
    assert cluster.run_json("tenant", "pin", expiring, "--until", "7d")["pin_expires_at"]
    assert cluster.run_json("tenant", "pin", renewed)["pin_expires_at"] is None
    cluster.assert_operation_reaches(cluster.start_operation("drain", "db-0"), "blocked")
    cluster.run_json("tenant", "pin", expiring, "--until", "20s")
    cluster.wait_for_write(expiring, "db-1")
    tenants = cluster.get_tenants()
    assert (tenants[expiring]["pinned"], tenants[expiring]["pin_expires_at"]) == (False, None)
    assert (tenants[renewed]["pinned"], tenants[renewed]["server"]) == (True, "db-0")
    assert cluster.run_command("tenant", "pin", renewed, "--until", "2001-01-01").returncode == 2


def test_only_manual_moves_start_outside_the_windows(create_cluster):
    cluster = create_cluster(2)
    first, second = cluster.create_tenants("db-0", count=2)
    window = format_closed_window()
    assert cluster.run_json("region", "windows", window) == {"default": [window]}
    drain_id = cluster.start_operation("drain", "db-0")
    assert window in cluster.wait_for_operation(drain_id, "blocked")["blocked_reason"]
    cluster.run_json("move", first, "--to", "db-1")
    assert cluster.get_tenants()[second]["server"] == "db-0"
    cluster.run_json("region", "windows", window, "00:00-24:00")
    cluster.assert_operation_reaches(drain_id, "succeeded")
    assert cluster.run_command("region", "windows", "tonight").returncode == 2


def test_campaign_windows_replace_those_of_the_region(create_cluster):
    cluster = create_cluster(2)
    cluster.create_tenants("db-0", count=2)
    window = format_closed_window()
    rebuild_id = cluster.start_operation("rebuild", "db-0", "--yes", "--window", window)
    assert window in cluster.wait_for_operation(rebuild_id, "blocked")["blocked_reason"]
    assert cluster.list_moves() == []
    cluster.run_json("cancel", rebuild_id)
    cluster.run_json("region", "windows", window)
    cluster.run_json("rebuild", "db-0", "--yes", "--window", "00:00-24:00")
