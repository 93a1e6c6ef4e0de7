"""Tokens, limits, the event log, metrics and the webhook, on a real cluster."""

import asyncio
import contextlib
import gzip
import http.client
import json
import queue
import re
import resource
import selectors
import socket
import threading
import urllib.error
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

import aiohttp
import pytest
from aiohttp import test_utils, web

from tenantshift.orchestrator.api.app import (
    MAX_CONNECTION_COUNT,
    MAX_REQUEST_BYTES,
    MAX_TOTAL_BODY_BYTES,
    ROUTES,
)
from tenantshift.orchestrator.api.webhook import WebhookNotifier
from tenantshift.protocol.admin import OperationState, OperationView, RebalanceSpec
from tenantshift.runtime.addresses import split_address


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.operations.put(json.loads(body)["operation"])
        self.send_response(204)
        self.end_headers()


@pytest.fixture(scope="module")
def webhook():
    with ThreadingHTTPServer(("127.0.0.1", 0), WebhookHandler) as server:
        server.operations = queue.Queue()
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def cluster(create_shared_cluster, webhook):
    url = f"http://127.0.0.1:{webhook.server_port}/secret-path"
    cluster = create_shared_cluster(2, app_server_count=1, webhook={"url": url})
    cluster.tenants = cluster.create_tenants("db-0", count=2)
    return cluster


def send_request(process, method, path, token="", headers=None):
    connection = http.client.HTTPConnection(process.url.removeprefix("http://"))
    connection.request(method, path, headers={"Authorization": f"Bearer {token}"} | (headers or {}))
    with connection.getresponse() as response:
        return response.status, response.read().decode()


def get_token(cluster, kind):
    return cluster.run_json("token", "show", kind)["token"]


def test_each_route_refuses_tokens_without_its_permission(cluster):
    orchestrator = cluster.get_processes("orchestrator")[0]
    tokens = ["", get_token(cluster, "data"), get_token(cluster, "read-only")]
    for route in ROUTES:
        path = re.sub(r"\{\w+\}", "absent", route.path)
        statuses = [send_request(orchestrator, route.method, path, token)[0] for token in tokens]
        assert statuses[:2] == [401, 401], route
        assert (statuses[2] == 403) != route.is_read_only, route
        assert statuses[2] != 401, route


def test_oversized_request_is_refused_before_its_body_arrives(cluster):
    orchestrator = cluster.get_processes("orchestrator")[0]
    headers = {"Content-Length": MAX_REQUEST_BYTES + 1}
    token = get_token(cluster, "admin")
    status, body = send_request(orchestrator, "POST", "/v1/tenants", token, headers)
    assert (status, json.loads(body)["code"]) == (413, "invalid_request")


def test_compressed_body_is_never_inflated(cluster):
    orchestrator = cluster.get_processes("orchestrator")[0]
    body, token = gzip.compress(b'{"tenants": []}'), get_token(cluster, "admin")
    connection = http.client.HTTPConnection(orchestrator.url.removeprefix("http://"))
    # An inflating parser would fail on the second body, and would not answer the third request.
    for authorization, content, expected_status in [
        (token, body, 400),
        ("", b"not gzip", 401),
        (token, body, 400),
    ]:
        headers = {"Authorization": f"Bearer {authorization}", "Content-Encoding": "gzip"}
        connection.request("POST", "/v1/tenants", content, headers)
        with connection.getresponse() as response:
            assert response.status == expected_status
            assert (b"Content-Encoding=" in response.read()) == bool(authorization)
    connection.close()


def test_unfinished_bodies_of_one_token_are_bounded(cluster):
    orchestrator = cluster.get_processes("orchestrator")[0]
    address = split_address(orchestrator.url.removeprefix("http://"))
    head = (
        f"POST /v1/tenants HTTP/1.1\r\nHost: test\r\nContent-Length: {MAX_REQUEST_BYTES}\r\n"
        f"Authorization: Bearer {get_token(cluster, 'admin')}\r\n\r\n"
    )
    with contextlib.ExitStack() as stack:
        selector = stack.enter_context(selectors.DefaultSelector())
        for _ in range(MAX_TOTAL_BODY_BYTES // MAX_REQUEST_BYTES):
            connection = stack.enter_context(socket.create_connection(address))
            connection.sendall(head.encode())
            selector.register(connection, selectors.EVENT_READ)
        (key, _), *_ = selector.select(timeout=50)
        assert key.fileobj.recv(1024).startswith(b"HTTP/1.1 503")


def test_connection_past_the_limit_is_refused(cluster):
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    address = split_address(cluster.get_processes("orchestrator")[0].url.removeprefix("http://"))
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_CONNECTION_COUNT + 1):
            connection = stack.enter_context(socket.create_connection(address))
        assert connection.recv(1024).startswith(b"HTTP/1.1 503")


def test_rotated_token_works_until_it_is_revoked(cluster):
    url = cluster.get_processes("orchestrator")[0].url

    def get_exit_code(token):
        return cluster.run_command("servers", "--api-url", url, "--token", token).returncode

    old_token = get_token(cluster, "admin")
    cluster.run_json("token", "rotate", "admin")
    new_token = get_token(cluster, "admin")
    assert (get_exit_code(old_token), get_exit_code(new_token)) == (0, 0)
    cluster.run_json("token", "revoke", "admin")
    assert (get_exit_code(old_token), get_exit_code(new_token)) == (1, 0)


def test_cluster_token_rotation_does_not_interrupt_traffic_or_moves(cluster):
    with cluster.check_traffic(cluster.tenants) as recording:
        cluster.run_json("token", "rotate", "cluster")
        cluster.run_json("token", "revoke", "cluster")
        cluster.run_json("move", cluster.tenants[0], "--to", "db-1")
    assert recording.report.error_count == 0


def test_event_log_names_the_actor_the_request_and_its_outcome(cluster, monkeypatch):
    monkeypatch.setitem(cluster.environment, "TENANTSHIFT_ACTOR", "on-call")
    assert cluster.run_command("server", "remove", "db-0").returncode == 1
    (event,) = cluster.run_json("events", "--limit", 1)
    expected = {"actor": "on-call", "action": "remove_server", "arguments": 'name="db-0"'}
    assert expected.items() <= event.items()
    assert event["outcome"] == "conflict"


def test_webhook_reports_a_blocked_and_then_finished_drain(cluster, webhook):
    def wait_for_notification(state):
        operations = iter(lambda: webhook.operations.get(timeout=120), None)
        return next(o for o in operations if (o["id"], o["state"]) == (operation_id, state))

    cluster.run_json("cordon", "db-1")
    operation_id = cluster.start_operation("drain", "db-0")
    assert wait_for_notification("blocked")["blocked_reason"]
    cluster.run_json("uncordon", "db-1")
    assert wait_for_notification("succeeded")["succeeded_move_count"] > 0
    cluster.run_json("uncordon", "db-0")
    cluster.run_json("move", cluster.tenants[1], "--to", "db-0")
    assert "secret-path" not in (cluster.state_directory / "cluster.json").read_text()


def test_redirect_that_drops_the_notification_is_no_delivery():
    async def redirect_request(_request):
        raise web.HTTPFound("/login")

    async def get_login_page(_request):
        return web.Response()

    async def deliver_state():
        application = web.Application()
        application.add_routes([web.post("/", redirect_request), web.get("/login", get_login_page)])
        operation = OperationView(
            id="id",
            region="region",
            kind="rebalance",
            state=OperationState.SUCCEEDED,
            blocked_reason=None,
            spec=RebalanceSpec(),
            created_at=datetime.now(UTC),
        )
        async with test_utils.TestServer(application) as server, aiohttp.ClientSession() as http:
            notifier, url = WebhookNotifier(mock.Mock(), http), str(server.make_url("/"))
            await notifier._deliver_state(url, mock.AsyncMock(), operation, 0)

    with pytest.raises(aiohttp.ClientResponseError, match="302"):
        asyncio.run(deliver_state())


def test_metrics_cover_the_alert_rules_and_name_no_tenant(cluster, pytestconfig):
    cluster.run_json("move", cluster.tenants[0], "--to", "db-1")
    cluster.get_data_api().put_row(cluster.tenants[0], "table", "key", b"value")
    metrics = "".join(send_request(p, "GET", "/metrics")[1] for p in cluster.get_processes())
    rules = (pytestconfig.rootpath / "deploy" / "alerts.yml").read_text()
    exported_names = set(re.findall(r"^\w+", metrics, re.MULTILINE))
    assert set(re.findall(r"tenantshift_\w+", rules)) <= exported_names
    # `increase()` would miss the first rollbacks of a series that did not exist.
    assert 'tenantshift_moves_total{phase="rolled_back",strategy="stream"} 0' in metrics
    assert not any(tenant in metrics for tenant in cluster.tenants)


def test_abandoned_attempt_cannot_undo_later_change(cluster):
    admin, selection = cluster.create_admin_client(), {"servers": ["db-1"]}
    admin.send_request("POST", "/v1/cordon?request_id=late&attempt_number=1", selection)
    cluster.run_json("uncordon", "db-1")

    with pytest.raises(urllib.error.HTTPError, match="409"):
        admin.send_request("POST", "/v1/cordon?request_id=late&attempt_number=0", selection)

    assert cluster.get_servers()["db-1"]["state"] == "active"
