"""An abandoned admin request cannot act on later state."""

import asyncio
import contextlib
import http.client
import json
import socket
import time
from collections import defaultdict
from unittest import mock
from urllib.parse import urlsplit

import msgspec
import pytest

from tenantshift.orchestrator.api.app import ROUTES
from tenantshift.orchestrator.api.dispatch import encode_errors
from tenantshift.orchestrator.core.leases import LEASE_TIMEOUT_SECONDS
from tenantshift.protocol.admin import TenantDeletion, TenantView
from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    PreconditionRequiredError,
    RefusedError,
    StaleRevisionError,
)
from tenantshift.runtime.admin_client import AdminClient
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


def create_client(cluster, index=0):
    url = cluster.get_processes("orchestrator")[index].url
    return AdminClient("default", [url], HttpTransport(cluster.get_endpoints().admin_token, None))


def send_request(cluster, method, path, body=None, if_match=None):
    client, contents = create_client(cluster), body and json.dumps(body).encode()
    return client.transport.send_request(method, client.urls[0], path, contents, 60, if_match)


def test_paused_orchestrator_refuses_requests_whose_connections_stay_open(cluster):
    """A proxy can keep a connection open after its client has given up."""
    (tenant,) = cluster.create_tenants("db-0")
    paused = cluster.get_processes("orchestrator")[0]
    headers = {"Authorization": f"Bearer {cluster.get_endpoints().admin_token}"}
    conditional_headers = headers | {"If-Match": send_request(cluster, "GET", "/v1/servers").etag}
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
            connection.request(
                method, path, json.dumps(body), headers if body else conditional_headers
            )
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
        etag = send_request(cluster, "GET", "/v1/servers").etag
        with pytest.raises(RefusedError, match="has replaced attempt 0"):
            send_request(cluster, route.method, f"{path}?{query}", if_match=etag)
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
    """A proxy holds back the only attempt, and delivers it after the client has given up.

    The overtaking request changes nothing, and a request for another tenant does not count.
    """
    tenant, other = cluster.create_tenants("db-0", count=2)
    client, path = create_client(cluster), f"/v1/tenants/{tenant}"
    client.call("PATCH", path, TenantView, {"pinned": True})
    with (
        mock.patch.object(client, "find_live_url", return_value=client.urls[0]),
        mock.patch("http.client.HTTPConnection.request", side_effect=TimeoutError) as held,
        pytest.raises(OutcomeUnknownError),
    ):
        client.call("PATCH", path, TenantView, {"pinned": False}, deadline=time.monotonic())
    cluster.run_json("tenant", "pin", other)
    if overtaking_index is not None:
        create_client(cluster, overtaking_index).call("PATCH", path, TenantView, {"pinned": True})
    with contextlib.closing(http.client.HTTPConnection(urlsplit(client.urls[0]).netloc)) as proxy:
        proxy.request(*held.call_args.args)
        status = proxy.getresponse().status

    expected = (200, False) if overtaking_index is None else (412, True)
    assert (status, cluster.get_tenants()[tenant]["pinned"]) == expected


@pytest.mark.parametrize("if_match", [None, "*"])
def test_request_that_discards_data_needs_a_precondition(cluster, if_match):
    (tenant,) = cluster.create_tenants("db-0")
    for method, path, body in [
        ("DELETE", f"/v1/tenants/{tenant}?epoch=1", None),
        ("POST", "/v1/servers/db-0/loss", {"incarnation": 1, "tenants": [tenant]}),
        ("POST", "/v1/servers/db-0/force-start", None),
        ("POST", "/v1/servers/db-0/accept-rollback", None),
        ("DELETE", f"/v1/servers/db-0/copies/{tenant}?epoch=1", None),
        ("POST", f"/v1/servers/db-0/copies/{tenant}/revival", {"epoch": 1}),
    ]:
        with pytest.raises(PreconditionRequiredError):
            send_request(cluster, method, path, body, if_match)
    assert tenant in cluster.get_tenants()


@pytest.mark.parametrize("batch_size", [1, 20])
def test_etag_does_not_match_a_namesake(cluster, batch_size):
    (tenant,) = cluster.create_tenants("db-0")
    path = f"/v1/tenants/{tenant}"
    old_etag = send_request(cluster, "GET", path).etag
    deleted_etag = send_request(cluster, "DELETE", f"{path}?epoch=1", if_match=old_etag).etag
    names = [tenant, *(f"{tenant}-{index}" for index in range(1, batch_size))]
    send_request(cluster, "POST", "/v1/tenants", {"tenants": [{"name": name} for name in names]})
    future_etag = deleted_etag.replace("-", "-9")
    for etag in (old_etag, deleted_etag, future_etag, "", "garbage"):
        with pytest.raises(StaleRevisionError):
            send_request(cluster, "PATCH", path, {"pinned": True}, etag or " ")
    send_request(cluster, "PATCH", path, {"pinned": True}, send_request(cluster, "GET", path).etag)


def test_only_a_later_attempt_can_repeat_a_conditional_request(cluster):
    etag = send_request(cluster, "GET", "/v1/region").etag

    def send_attempt(number):
        path = f"/v1/region/windows?request_id=repeated&attempt_number={number}"
        send_request(cluster, "PUT", path, {"windows": []}, etag)

    send_attempt(0)
    send_attempt(1)
    with pytest.raises(StaleRevisionError):
        send_attempt(1)


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_client_repeats_an_overtaken_change_unless_a_user_confirmed_it(cluster, is_confirmed):
    (tenant,) = cluster.create_tenants("db-0")
    client = create_client(cluster)
    client.get(f"/v1/tenants/{tenant}", TenantView)
    client.keeps_revision = is_confirmed
    cluster.run_json("tenant", "pin", tenant)
    with contextlib.suppress(StaleRevisionError):
        client.delete(f"/v1/tenants/{tenant}?epoch=1")
    assert (tenant in cluster.get_tenants()) == is_confirmed
