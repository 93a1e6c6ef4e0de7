from tenantshift.pgbouncer.instance.route_table import RoleSet, RouteTable


def choose_verifier(table, *verifiers):
    table.role_sets = [
        RoleSet(f"db-{index}", (1, 1), {f"tenant-{index}"}, {"app": verifier}, {"app"})
        for index, verifier in enumerate(verifiers)
    ]
    table.choose_verifiers()
    return table.verifiers["app"]


def test_hash_from_before_a_conflict_returns_when_a_late_directory_shows_it():
    table = RouteTable()
    assert choose_verifier(table, "synced") == "synced"
    assert choose_verifier(table, "synced", "unsynced") == "synced"
    assert choose_verifier(table, "rotated", "unsynced") == "rotated"
    assert choose_verifier(table, "rotated", "synced") == "synced"
    assert choose_verifier(table, "rotated", "rotated") == "rotated"
    assert choose_verifier(table, "rotated", "synced") == "rotated"
