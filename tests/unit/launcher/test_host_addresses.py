from msgspec.structs import replace

from tests.unit.launcher.test_deployment import HOSTS, create_fleet, save_fleet


def test_addresses_are_in_lower_case(tmp_path):
    """ops-8: Patroni lowers the host in `primary_conninfo`, which a promotion compares."""
    hosts = tuple(replace(host, address=host.name.upper()) for host in HOSTS)
    addresses = save_fleet(tmp_path, create_fleet("db-0", hosts=hosts), HOSTS[0].name)
    assert addresses["db-0-1"][1].startswith("b.test:")
