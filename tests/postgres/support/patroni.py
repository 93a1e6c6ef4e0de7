"""Operates the Patroni of a test cluster's PostgreSQL instances."""

import base64
import contextlib
import http.client
import json
import subprocess

import psutil

from tenantshift.runtime.tls import create_client_context
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE


def find_child(process, *arguments):
    """Returns the first descendant whose command line has `arguments`, or None."""
    for child in process.list_process_tree():
        with contextlib.suppress(psutil.NoSuchProcess):
            if set(arguments) <= set(child.cmdline()):
                return child
    return None


def find_patroni(instance):
    return find_child(instance, "-m", "patroni")


def find_postmaster(instance):
    return find_child(instance, "-D", "--hot_standby=on")


def run_patronictl(instance, *arguments):
    configuration = instance.data_directory / "patronictl.yml"
    argv = [DEFAULT_EXECUTABLE.with_name("patronictl"), "-c", configuration, *arguments]
    return subprocess.run(argv, capture_output=True, text=True, check=True).stdout


def _read_configuration(cluster, server):
    paths = cluster.state_directory.glob(f"data/{server}-postgres-*/patronictl.yml")
    return json.loads(next(paths).read_text())


def build_etcd_key(cluster, server, name):
    namespace = _read_configuration(cluster, server)["namespace"]
    return base64.b64encode(f"{namespace}{server}/{name}".encode()).decode()


def expire_leader_lock(cluster, instance):
    """Deletes the leader key if `instance` holds it, as etcd does 20 s after its last renewal."""
    key = build_etcd_key(cluster, instance.server, "leader")
    name = base64.b64encode(instance.name.encode()).decode()
    transaction = {
        "compare": [{"key": key, "target": "VALUE", "value": name}],
        "success": [{"request_delete_range": {"key": key}}],
    }
    send_etcd_request(cluster, instance.server, "txn", transaction)


def call_etcd_members(cluster, server, path, request):
    """Yields the reply of each member that accepts the request."""
    configuration = _read_configuration(cluster, server)
    context = create_client_context(cluster.state_directory / "tls")
    for address in configuration["etcd3"]["hosts"]:
        connection = http.client.HTTPSConnection(address, timeout=2, context=context)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("POST", f"/v3/{path}", json.dumps(request))
            if (response := connection.getresponse()).status == 200:
                yield json.load(response)


def send_etcd_request(cluster, server, method, request):
    next(call_etcd_members(cluster, server, f"kv/{method}", request), None)


def retain_leader_lock(cluster, instance):
    """Removes the leader key's TTL, so that a test can suspend the leader's Patroni."""
    key = build_etcd_key(cluster, instance.server, "leader")
    name = base64.b64encode(instance.name.encode()).decode()
    send_etcd_request(cluster, instance.server, "put", {"key": key, "value": name})
