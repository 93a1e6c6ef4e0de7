"""A fleet whose file has zones, and omits placements. Each host is a loopback address."""

import psycopg

from tests.support.hosts import build_host, open_host_fleet


def find_primary_host(fleet, server):
    password = fleet.read_json_file("a", "credentials.json")["passwords"]["postgres"]
    ports = fleet.read_json_file("a", "deployment.json")["ports"]
    addresses = [
        f"{address}:{port}"
        for address, table in ports.items()
        for key, port in table.items()
        if key.startswith(f"{server}-postgres-") and key.endswith("/sql")
    ]
    url = f"postgresql://postgres@{','.join(addresses)}/postgres?target_session_attrs=primary"
    with psycopg.connect(url, password=password) as connection:
        return next(h for h in "abc" if build_host(h)["address"] == connection.info.host)


def test_primaries_alternate_and_doctor_names_what_a_lost_zone_would_stop(create_cluster):
    keys = {
        "servers": [{"name": "db-0"}, {"name": "db-1", "replica_count": 3}],
        "server_defaults": {"driver": "postgres"},
    }

    def write_zones(*zones):
        hosts = [build_host(name, zone=zone) for name, zone in zip("abc", zones, strict=True)]
        fleet.write_fleet_file(hosts=hosts, **keys)

    def list_zone_findings():
        findings = fleet.run_json("b", "doctor")
        return {item["server"] for item in findings if "loss of zone" in item["problem"]}

    def get_zones():
        return {item["name"]: sorted(item["zones"]) for item in fleet.run_json("b", "servers")}

    with open_host_fleet(create_cluster) as fleet:
        keys["servers"][1]["hosts"] = list("abc")
        write_zones("z1", "z2", "z3")
        fleet.start_hosts("abc")

        assert get_zones() == {"db-0": ["z1"], "db-1": ["z1", "z2", "z3"]}
        assert [find_primary_host(fleet, name) for name in ("db-0", "db-1")] == ["a", "b"]
        assert list_zone_findings() == {"db-0", "catalog"}

        write_zones("z1", "z2", "z2")
        fleet.start_hosts("a")

        assert get_zones()["db-1"] == ["z1", "z2", "z2"]
        assert list_zone_findings() == {"db-0", "db-1", "catalog"}
