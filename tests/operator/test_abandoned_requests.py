"""An abandoned admin request cannot act on later state."""

import asyncio
import contextlib
import http.client
import json
import socket
import time
import urllib.error
from collections import defaultdict
from unittest import mock
from urllib.parse import urlsplit

import msgspec
import pytest

from tenantshift.orchestrator.api.app import ROUTES
from tenantshift.orchestrator.api.dispatch import encode_errors
from tenantshift.orchestrator.consistency.attempts import MAX_TRANSIT_SECONDS
from tenantshift.orchestrator.core.leases import LEASE_TIMEOUT_SECONDS
from tenantshift.protocol.admin import TenantDeletion
from tenantshift.protocol.errors import OutcomeUnknownError
from tenantshift.runtime.admin_transport import HttpTransport


def test_deletion_requires_epoch():
    with pytest.raises(msgspec.ValidationError, match="epoch"):
        msgspec.convert({}, TenantDeletion)


@pytest.mark.parametrize("is_closed", [False, True])
def test_change_is_applied_only_while_its_client_is_connected(is_closed):
    client, server = socket.socketpair()
    handler = mock.AsyncMock()
    with client, server:
        client.sendall(b"unread body")
        if is_closed:
            client.close()
        request = mock.Mock(method="POST", get_extra_info={"socket": server}.get)
        asyncio.run(encode_errors(request, handler))
    assert handler.called != is_closed


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_shared_cluster(orchestrator_count=2, app_server_count=0)


def test_paused_orchestrator_refuses_requests_whose_connections_stay_open(cluster):
    """A proxy can keep a connection open after its client has given up."""
    (tenant,) = cluster.create_tenants("db-0")
    paused = cluster.get_processes("orchestrator")[0]
    headers = {"Authorization": f"Bearer {cluster.get_endpoints().admin_token}"}
    requests = [
        ("PATCH", f"/v1/tenants/{tenant}", {"pinned": False}),
        ("POST", "/v1/uncordon", {"servers": ["db-1"]}),
        ("POST", "/v1/tenants", {"tenants": [{"name": "abandoned"}]}),
        ("PUT", "/v1/region/windows", {"windows": ["01:00-02:00"]}),
        ("POST", "/v1/servers/db-0/accept-rollback", None),
    ]
    connections = [http.client.HTTPConnection(urlsplit(paused.url).netloc) for _ in requests]
    with paused.keep_paused():
        for connection, (method, path, body) in zip(connections, requests, strict=True):
            connection.request(method, path, json.dumps(body), headers)
        time.sleep(LEASE_TIMEOUT_SECONDS)
        cluster.run_json("tenant", "pin", tenant)
        cluster.run_json("cordon", "db-1")
    statuses = [connection.getresponse().status for connection in connections]
    for connection in connections:
        connection.close()

    assert statuses == [503] * len(requests)
    assert cluster.run_json("tenant", "unpin", tenant)["pinned"] is False
    assert cluster.get_servers()["db-1"]["state"] == "cordoned"
    assert "abandoned" not in cluster.get_tenants()
    cluster.run_json("uncordon", "db-1")


def test_every_change_refuses_a_replaced_attempt(cluster):
    api = cluster.create_admin_client()
    api.send_request("PUT", "/v1/region/windows?request_id=a&attempt_number=1", {"windows": []})
    changes = [route for route in ROUTES if not route.is_read_only and route.body_type is None]
    for route in changes:
        path = route.path.format_map(defaultdict(lambda: "cancel"))
        query = "request_id=a&attempt_number=0" + ("&epoch=1" if route.query_type else "")
        with pytest.raises(urllib.error.HTTPError) as failure:
            api.send_request(route.method, f"{path}?{query}")
        assert b"has replaced attempt 0" in failure.value.read(), route.path
    assert len(changes) > 5


def test_repeated_submission_that_attached_to_an_operation_starts_nothing(cluster):
    api, spec = cluster.create_admin_client(), {"kind": "drain", "servers": ["db-2"]}
    cluster.create_tenants("db-2")
    cluster.run_json("region", "pause")
    api.send_request("PUT", "/v1/operations/first", spec)
    assert api.send_request("PUT", "/v1/operations/second", spec)["id"] == "first"
    cluster.run_json("region", "resume")
    cluster.run_json("wait", "second")
    cluster.run_json("uncordon", "db-2")

    assert api.send_request("PUT", "/v1/operations/second", spec)["state"] == "succeeded"
    assert cluster.get_servers()["db-2"]["state"] == "active"


@pytest.mark.parametrize("overtaking_index", [None, 0, 1])
def test_late_request_is_refused_if_another_has_overtaken_it(cluster, overtaking_index):
    """A proxy holds back the only attempt, and delivers it after the client has given up."""
    (tenant,) = cluster.create_tenants("db-0")
    urls = [process.url for process in cluster.get_processes("orchestrator")]
    transport = HttpTransport(cluster.get_endpoints().admin_token, None)

    def set_pinned(url, is_pinned):
        body = json.dumps({"pinned": is_pinned}).encode()
        transport.send_request("PATCH", url, f"/v1/tenants/{tenant}", body, 60)

    set_pinned(urls[0], True)
    time.sleep(MAX_TRANSIT_SECONDS)  # No change precedes the request within its clock's error.
    with (
        mock.patch("http.client.HTTPConnection.request", side_effect=TimeoutError) as held,
        pytest.raises(OutcomeUnknownError),
    ):
        set_pinned(urls[0], False)
    if overtaking_index is not None:
        set_pinned(urls[overtaking_index], True)
    time.sleep(MAX_TRANSIT_SECONDS)
    with contextlib.closing(http.client.HTTPConnection(urlsplit(urls[0]).netloc)) as proxy:
        proxy.request(*held.call_args.args)
        status = proxy.getresponse().status

    expected = (200, False) if overtaking_index is None else (503, True)
    assert (status, cluster.get_tenants()[tenant]["pinned"]) == expected


@pytest.mark.xfail(reason="history-3")
def test_undated_request_that_a_proxy_holds_back_does_not_undo_a_later_one(cluster):
    (tenant,) = cluster.create_tenants("db-0")
    address = urlsplit(cluster.get_processes("orchestrator")[0].url).netloc
    headers = {"Authorization": f"Bearer {cluster.get_endpoints().admin_token}"}
    with contextlib.closing(http.client.HTTPConnection(address)) as proxy:
        proxy.connect()
        path = f"/v1/tenants/{tenant}"
        cluster.run_json("tenant", "pin", tenant)
        proxy.request("PATCH", path, json.dumps({"pinned": False}), headers)
        proxy.getresponse()
    assert cluster.get_tenants()[tenant]["pinned"]
