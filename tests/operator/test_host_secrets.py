"""`up` without a fleet file installs the secrets that were copied to its host."""

import shutil

import pytest

from tenantshift.launcher.deployment import read_deployment, refresh_secrets
from tenantshift.launcher.state import StateDirectory
from tenantshift.runtime.credentials import CredentialsFile
from tenantshift.verification.cluster import CommandError
from tenantshift.verification.polling import wait_until
from tests.support.hosts import build_host, build_server, open_host_fleet


@pytest.fixture
def fleet(create_cluster):
    with open_host_fleet(create_cluster) as fleet:
        hosts = [build_host("a", catalog=True, orchestrator_count=1)]
        servers = [build_server("db", "a")]
        fleet.write_fleet_file(hosts=hosts, servers=servers)
        (fleet.directory / "secrets").rename(fleet.directory / "vault")
        fleet.start_hosts("a", "--secrets-dir=vault")
        yield fleet


def get_admin_tokens(fleet):
    return fleet.read_json_file("a", "credentials.json")["admin_tokens"]


def is_accepted(fleet, token):
    try:
        fleet.run_json("a", "servers", f"--token={token}")
    except CommandError:
        return False
    return True


def test_revoked_token_is_refused(fleet):
    (old_token,) = get_admin_tokens(fleet)
    assert is_accepted(fleet, old_token)
    for step in (["rotate"], ["rotate", "--activate"], ["revoke"]):
        fleet.run_json("a", "token", *step, "admin", "--secrets-dir=vault")
        fleet.run_json("a", "up")
    (new_token,) = get_admin_tokens(fleet)
    assert new_token != old_token
    wait_until(lambda: not is_accepted(fleet, old_token), "the old token is refused")
    assert is_accepted(fleet, new_token)


def test_running_process_accepts_a_token_as_soon_as_it_is_installed(fleet):
    """ci-30: the next step's `up` sends that token."""
    state = StateDirectory(fleet.directory / "host-a")
    fleet.run_json("a", "token", "rotate", "admin", "--secrets-dir=vault")
    cached_file = CredentialsFile(state.credentials_file)

    refresh_secrets(state, read_deployment(state))

    assert len(cached_file.get_credentials().admin_tokens) == 2


@pytest.mark.parametrize("pattern", ["*", "*key*"])
def test_installed_secrets_outlast_their_files(fleet, pattern):
    expected = get_admin_tokens(fleet)
    paths = list((fleet.directory / "vault/hosts/a").glob(pattern))
    assert paths
    for path in paths:
        path.unlink()
    fleet.run_json("a", "up")
    assert get_admin_tokens(fleet) == expected
    shutil.rmtree(fleet.directory / "vault")
    fleet.run_json("a", "up")
    assert get_admin_tokens(fleet) == expected


def test_key_that_is_copied_last_is_installed(fleet):
    key_file = fleet.directory / "vault/hosts/a/key.pem"
    expected = key_file.read_bytes() + b"\n"
    key_file.write_bytes(expected)
    fleet.run_json("a", "up")
    assert (fleet.directory / "host-a/tls/key.pem").read_bytes() == expected
