"""The order of a cancel request's steps, with confirmations that the test controls."""

import time

import psycopg
import pytest

from tenantshift.gateway.data.messages import CANCEL_REQUEST_CODE, build_packet, pack_integer
from tenantshift.protocol.errors import UnavailableError
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import fetch_value


def start_sleeping(proxy, executor, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant)
    query = executor.submit(client.execute, "SELECT pg_sleep(600)")
    proxy.wait_for_event(tenant, "PgSleep")
    return tenant, client, query


def test_signal_and_reply_each_wait_for_a_confirmation(proxy, executor, pool_mode):
    outcomes = proxy.control.confirmation_outcomes = {False: None, True: None}
    tenant, client, query = start_sleeping(proxy, executor, pool_mode)
    client.cancel_safe()
    client.cancel_safe()
    proxy.wait_for_event(tenant, "PgSleep")
    outcomes[False] = True
    proxy.wait_for_event(tenant, "ClientRead")
    time.sleep(0.2)
    assert not query.done()
    outcomes[True] = True
    assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
    assert proxy.control.confirmations == [False, True]


@pytest.mark.parametrize("is_signalled", [False, True])
def test_failed_confirmation_ends_the_session_and_later_the_statement(
    proxy, executor, is_signalled
):
    proxy.control.confirmation_outcomes[is_signalled] = UnavailableError("no quorum")
    proxy.control.has_quorum = False
    tenant, client, query = start_sleeping(proxy, executor, "session")
    client.cancel_safe()
    assert isinstance(query.exception(), psycopg.errors.ConnectionFailure)
    proxy.wait_for_event(tenant, "PgSleep", expected_count=0 if is_signalled else 1)
    proxy.control.has_quorum = True
    proxy.wait_for_event(tenant, "PgSleep", expected_count=0)


def test_delayed_request_reaches_no_other_client_of_the_backend(start_proxy, executor):
    proxy = start_proxy(pool_size=1)
    outcomes = proxy.control.confirmation_outcomes = {False: None, True: True}
    tenant = proxy.create_tenant()
    client, other = proxy.connect(tenant), proxy.connect(tenant)
    with proxy.instance.connect(tenant) as holder, holder.transaction():
        holder.execute("LOCK note")
        query = executor.submit(fetch_value, client, "SELECT count(*) FROM note")
        proxy.wait_for_event(tenant, "relation")
        client.cancel_safe()
    proxy.wait_for_event(tenant, "ClientRead")
    later_query = executor.submit(other.execute, "SELECT pg_sleep(0.5)")
    proxy.wait_for_statistic("waiting_client_count", 1)
    outcomes[False] = True
    assert query.result() == 0
    later_query.result()


def test_held_statement_is_cancelled_without_being_sent(proxy, executor, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant)
    assert proxy.call("pause_tenant", tenant, 60)
    for arguments in (["INSERT INTO note VALUES (1)"], ["INSERT INTO note VALUES (%s)", [1]]):
        write = executor.submit(client.execute, *arguments)
        proxy.wait_for_statistic("waiting_client_count", 1)
        client.cancel_safe()
        assert isinstance(write.exception(), psycopg.errors.QueryCanceled)
    proxy.call("resume_tenant", tenant)
    assert fetch_value(client, "SELECT count(*) FROM note") == 0


def test_request_with_another_key_cancels_nothing(proxy, executor):
    _, client, query = start_sleeping(proxy, executor, "session")
    sender, key = proxy.connect_wire_client(), pack_integer(client.info.backend_pid) + bytes(4)
    sender.send_messages(build_packet(CANCEL_REQUEST_CODE, key))
    assert sender.read_message() is None
    assert not proxy.control.confirmations
    client.cancel_safe()
    wait_until(query.done, "the right key has cancelled it")
