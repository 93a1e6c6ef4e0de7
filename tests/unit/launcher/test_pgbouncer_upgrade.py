"""The gateways of an upgraded fleet have the hosts and ports of its PgBouncers."""

import itertools
import json
import re
import tomllib

import pytest

from tenantshift.launcher.deployment import apply_fleet, read_deployment
from tenantshift.launcher.fleet_file import read_fleet_file
from tenantshift.launcher.layout import Layout
from tenantshift.launcher.process_specs import build_process_specs
from tenantshift.launcher.state import StateDirectory
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.verification.cluster import write_fleet_file

HOSTS = [
    {"name": "a", "catalog": True, "orchestrator_count": 1},
    {"name": "b", "orchestrator_count": 1, "pgbouncer": False},
    {"name": "c", "orchestrator_count": 1},
]
PGBOUNCER = {"shard_count": 3, "instance_count": 1, "parameters": {"default_pool_size": "7"}}


def store_earlier_state(directory, hosts, pgbouncer=PGBOUNCER):
    """Returns the state directory, its fleet, and the PgBouncers' addresses."""
    server = {
        "name": "db-0",
        "driver": "postgres",
        "replica_count": 1,
        "hosts": ["a"][: len(hosts)],
    }
    fleet = {"hosts": hosts, "pgbouncer": pgbouncer, "servers": [server]}
    ports, addresses = {}, set()
    for shard, host in zip(range(3), itertools.cycle("ac" if hosts else ["127.0.0.1"])):
        ports.setdefault(host, {})[f"pgbouncer-default-{shard}-0/sql"] = 7180 + shard
        addresses.add(f"{host}:{7180 + shard}")
    state = StateDirectory(directory)
    deployment = {"fleet": fleet, "host": "a" if hosts else None, "working_directory": ""}
    state.deployment_file.write_text(json.dumps(deployment | {"ports": ports}))
    process = dict.fromkeys(["name", "server", "region", "host", "url", "rpc_address"], "")
    tokens = dict.fromkeys(["admin_token", "read_only_token", "data_token", "ca_file"], "")
    processes = {"processes": [], "remote_processes": [process | {"role": "pgbouncer"}]}
    state.cluster_file.write_text(json.dumps(tokens | processes))
    return state, fleet, addresses


def list_gateway_settings(state, deployment):
    specs = build_process_specs(Layout(deployment, state))
    return [spec.settings for spec in specs if spec.identity.role == "gateway"]


@pytest.mark.parametrize("hosts", [[], HOSTS], ids=["local", "hosts"])
def test_stored_deployment_keeps_its_addresses(tmp_path, hosts):
    state, _, expected = store_earlier_state(tmp_path, hosts)
    gateways = list_gateway_settings(state, read_deployment(state))
    assert {settings.sql_address for settings in gateways} == expected
    assert {settings.limits.pool_size for settings in gateways} == {7}


@pytest.mark.parametrize("hosts", [[], HOSTS], ids=["local", "hosts"])
def test_printed_replacement_keeps_the_addresses(tmp_path, hosts):
    state, fleet, expected = store_earlier_state(tmp_path, hosts)
    path = tmp_path / "fleet.toml"
    write_fleet_file(path, fleet)
    with pytest.raises(InvalidRequestError) as error:
        read_fleet_file(path)
    lines = str(error.value).splitlines()[1:]
    counts = re.findall(r'gateway_count = (\d+) .*name = "(\w+)"', str(error.value))
    table = tomllib.loads("\n".join(line for line in lines if "gateway_count" not in line))
    new_hosts = [
        {key: value for key, value in host.items() if key != "pgbouncer"}
        | {"gateway_count": int(n)}
        for host, (n, _) in zip(hosts, counts, strict=True)
    ]
    write_fleet_file(path, {"hosts": new_hosts, "servers": fleet["servers"], **table})

    deployment = apply_fleet(state, read_fleet_file(path), path, "a" if hosts else None)

    assert {item.sql_address for item in list_gateway_settings(state, deployment)} == expected


def test_parameter_without_a_replacement_is_not_dropped_silently(tmp_path):
    pgbouncer = {"parameters": {"client_tls_sslmode": "verify-full"}}
    state, fleet, _ = store_earlier_state(tmp_path, [], pgbouncer)
    write_fleet_file(tmp_path / "fleet.toml", fleet)
    with pytest.raises(InvalidRequestError, match="client_tls_sslmode"):
        read_deployment(state)
    with pytest.raises(InvalidRequestError, match="client_tls_sslmode has no replacement"):
        read_fleet_file(tmp_path / "fleet.toml")


@pytest.mark.parametrize("text", ["pgbouncer = 1", "pgbouncer = { shard_count = 0 }"])
def test_invalid_earlier_table_gets_a_clear_error(tmp_path, text):
    (path := tmp_path / "fleet.toml").write_text(f"servers = []\n{text}")
    with pytest.raises(InvalidRequestError, match=r"replace the keys named pgbouncer"):
        read_fleet_file(path)
