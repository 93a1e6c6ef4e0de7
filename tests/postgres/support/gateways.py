"""A test cluster's first gateway, and the means to observe it."""

import contextlib
import socket
import time
import urllib.request

import psutil
import psycopg
from prometheus_client.parser import text_string_to_metric_families

from tenantshift.runtime.addresses import split_address
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import get_sql_ports

GATEWAY = "gateway-default-0"


def get_gateway_address(cluster, name=GATEWAY):
    return f"127.0.0.1:{get_sql_ports(cluster, name)[name]}"


def read_gateway_metric(cluster, name):
    """Returns the sum of the samples of `tenantshift_gateway_NAME`."""
    with urllib.request.urlopen(f"{cluster.get_process(GATEWAY).url}/metrics") as response:
        families = text_string_to_metric_families(response.read().decode())
    (family,) = (item for item in families if item.name == f"tenantshift_gateway_{name}")
    return sum(sample.value for sample in family.samples)


def is_gateway_listening(cluster):
    address = split_address(get_gateway_address(cluster))
    with contextlib.suppress(ConnectionRefusedError), socket.create_connection(address):
        return True
    return False


def start_gateway(cluster):
    """Unlike `cluster.start`, this starts no other process, and needs no healthy fleet."""
    cluster.get_process(GATEWAY).start()
    wait_until(lambda: is_gateway_listening(cluster), "the gateway listens")


@contextlib.contextmanager
def pause_processes(processes):
    try:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):  # such as a short-lived backend
                process.suspend()
        yield
    finally:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()


def wait_for_refusal(url, expected_text, **parameters):
    def is_refused():
        try:
            psycopg.connect(url, **parameters).close()
        except psycopg.OperationalError as error:
            return expected_text in str(error)

    wait_until(is_refused, f"the gateway answers {expected_text!r}")


def wait_for_problem(cluster, kind):
    def find_problem():
        region = cluster.create_admin_client().send_request("GET", "/v1/region")
        return next((item for item in region["problems"] if item["kind"] == kind), None)

    return wait_until(find_problem, f"the region reports {kind=}")


def repeat_action(action, duration_seconds, interval_seconds=0.1):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        action()
        time.sleep(interval_seconds)
