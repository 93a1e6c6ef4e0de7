import pytest
from msgspec.structs import replace

from tenantshift.catalog.server_lifecycle import omit_applied_edits
from tenantshift.launcher.certificates import has_certificate_for
from tenantshift.launcher.fleet import NetworkConfig
from tenantshift.launcher.registration import build_server_update
from tenantshift.launcher.secret_files import issue_host_secrets
from tenantshift.protocol.admin import ServerSpec, ServerUpdate
from tenantshift.protocol.errors import InvalidRequestError
from tests.unit.launcher.test_deployment import HOSTS, create_fleet, save_fleet


def test_certificate_is_issued_again_for_a_new_address(tmp_path):
    issue_host_secrets(create_fleet(hosts=HOSTS), tmp_path, renew=False)
    fleet = create_fleet(hosts=(replace(HOSTS[0], address="192.0.2.1"), *HOSTS[1:]))
    assert issue_host_secrets(fleet, tmp_path, renew=False) == ["a.test"]
    assert has_certificate_for("192.0.2.1", tmp_path / "hosts/a.test")
    assert issue_host_secrets(fleet, tmp_path, renew=False) == []


def test_update_omits_what_another_host_has_registered():
    previous = ServerSpec(name="db", labels={"a": "1", "b": "1", "c": "1"})
    latest = ServerSpec(name="db", max_tenants=5, file_budget=6, labels={"a": "2", "c": "1"})
    spec = ServerSpec(name="db", max_tenants=5, load_weight=2, labels={"a": "2", "d": "1"})
    update = replace(omit_applied_edits(build_server_update(previous, spec), latest), declared=None)
    assert update == ServerUpdate(load_weight=2, set_labels={"d": "1"}, remove_labels=["c"])


@pytest.mark.parametrize(("names", "host"), [("bac", "a"), ("bac", "c"), ("acd", "c")])
def test_edit_that_renumbers_members_is_refused(tmp_path, names, host):
    fleet = create_fleet("db", hosts=HOSTS)
    fleet = replace(fleet, hosts=(*HOSTS, replace(HOSTS[0], name="d.test", catalog=False)))
    save_fleet(tmp_path, fleet, f"{host}.test")

    def save_hosts(names):
        server = replace(fleet.servers[0], hosts=tuple(f"{name}.test" for name in names))
        save_fleet(tmp_path, replace(fleet, servers=(server,)), f"{host}.test")

    with pytest.raises(InvalidRequestError, match="would start with empty directories"):
        save_hosts(names)
    save_hosts("adc")


def test_edit_of_base_port_is_refused(tmp_path):
    fleet = create_fleet("db", hosts=HOSTS)
    save_fleet(tmp_path, fleet, "a.test")
    with pytest.raises(InvalidRequestError, match=r"base_port = 8000, .* created with 7100"):
        save_fleet(tmp_path, replace(fleet, network=NetworkConfig(base_port=8000)), "a.test")
