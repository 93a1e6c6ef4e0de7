import contextlib
import json
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.runtime import admin_client, admin_transport
from tenantshift.runtime.admin_client import AdminClient
from tenantshift.runtime.admin_transport import HttpTransport

UNAVAILABLE = 503, {"code": "unavailable", "message": "no catalog", "retryable": True}
CONFLICT = 409, {"code": "conflict", "message": "server has tenants", "retryable": False}


class OrchestratorHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.client_addresses.add(self.client_address)
        status, body = (
            (200, "ok") if self.path == "/healthz" else self.server.get_reply(self.server)
        )
        self.server.is_running.wait()
        self.send_response(status)
        contents = json.dumps(body).encode()
        self.send_header("Content-Length", str(len(contents)))
        self.end_headers()
        self.wfile.write(contents)


@pytest.fixture
def start_orchestrator():
    def start_server(get_reply):
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), OrchestratorHandler))
        server.get_reply = get_reply
        server.client_addresses = set()
        server.is_running = threading.Event()
        server.is_running.set()
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        stack.callback(server.shutdown)
        stack.callback(server.is_running.set)
        return f"http://127.0.0.1:{server.server_port}"

    with contextlib.ExitStack() as stack:
        yield start_server


def send_request(*urls):
    client = AdminClient("eu", urls, HttpTransport("token", None))
    client.read_retry_seconds = 0
    return client.get("/v1/value", int)


def test_paused_orchestrator_is_skipped(start_orchestrator):
    with socket.create_server(("127.0.0.1", 0)) as paused:
        paused_url = f"http://127.0.0.1:{paused.getsockname()[1]}"
        assert send_request(paused_url, start_orchestrator(lambda _: (200, 7))) == 7


def test_request_fails_over_when_its_orchestrator_pauses(start_orchestrator):
    receivers = []

    def pause_first_receiver(server):
        receivers.append(server)
        receivers[0].is_running.clear()
        return 200, len(receivers)

    assert send_request(*(start_orchestrator(pause_first_receiver) for _ in range(2))) == 2


def test_request_fails_over_from_an_orchestrator_without_a_catalog(start_orchestrator):
    replies = iter([UNAVAILABLE, (200, 7)])
    assert send_request(*(start_orchestrator(lambda _: next(replies)) for _ in range(2))) == 7


def test_refusal_is_not_repeated(start_orchestrator):
    replies = iter([CONFLICT, (200, 7)])
    with pytest.raises(RefusedError, match="server has tenants"):
        send_request(*(start_orchestrator(lambda _: next(replies)) for _ in range(2)))


def test_outage_error_names_the_region_and_the_cause(start_orchestrator):
    with pytest.raises(UnavailableError, match="region eu: no catalog"):
        send_request(start_orchestrator(lambda _: UNAVAILABLE))


def test_consecutive_requests_share_one_connection_to_one_orchestrator(
    start_orchestrator, monkeypatch
):
    monkeypatch.setattr(admin_transport, "CONNECTION_REUSE_SECONDS", 60)
    monkeypatch.setattr(admin_client, "PREFERRED_URL_WAIT_SECONDS", 60)

    def count_connections(server):
        return 200, [server.server_port, len(server.client_addresses)]

    urls = [start_orchestrator(count_connections) for _ in range(3)]
    client = AdminClient("eu", urls, HttpTransport("token", None))
    replies = {client.get("/v1/value", tuple[int, int]) for _ in range(10)}
    assert [connection_count for _, connection_count in replies] == [1]
