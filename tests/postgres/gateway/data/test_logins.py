"""Passwords, admission, startup parameters and TLS of the data plane."""

import dataclasses
import shutil
import socket

import psycopg
import pytest

from tenantshift.gateway.data import acquisition, scram
from tenantshift.gateway.data.errors import ProtocolError
from tenantshift.gateway.data.messages import (
    PROTOCOL_VERSION,
    SSL_REQUEST_CODE,
    build_packet,
    build_startup_packet,
)
from tenantshift.gateway.interface import Rejection, TlsContexts
from tenantshift.gateway.settings import GatewaySettings, TlsSettings
from tenantshift.gateway.tls import create_tls_contexts
from tenantshift.launcher.certificates import CertificateAuthority
from tenantshift.protocol.gateways import format_release_setting
from tenantshift.protocol.password_hashes import derive_verifier
from tenantshift.runtime.tls import create_client_context, create_server_context
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.data_plane import PASSWORD, WireClient

MD5_ENCRYPTION = "SET password_encryption = md5"


@pytest.fixture
def no_login_retries(monkeypatch):
    monkeypatch.setattr(acquisition, "LOGIN_RETRY_SECONDS", 0)


def assert_login_fails(proxy, tenant, pattern, **parameters):
    with pytest.raises(psycopg.OperationalError, match=pattern):
        proxy.connect(tenant, **parameters)


@pytest.mark.parametrize("encryption", ["md5", "scram-sha-256"])
def test_only_the_right_password_gets_a_pooled_backend(proxy, encryption):
    tenant = proxy.create_tenant()
    proxy.execute_on_server(
        f"SET password_encryption = '{encryption}'", f"ALTER ROLE {tenant} PASSWORD 'pässword'"
    )
    assert fetch_value(proxy.connect(tenant, password="pässword"), "SELECT user") == tenant
    verifier = proxy.fetch_from_server(
        f"SELECT rolpassword FROM pg_authid WHERE rolname = '{tenant}'"
    )
    for password in ("password", verifier):
        assert_login_fails(proxy, tenant, "password authentication failed", password=password)


@pytest.mark.parametrize("verifier", [None, "", PASSWORD, "SCRAM-SHA-256$4096:x$y:z"])
def test_no_password_matches_a_missing_or_malformed_hash(proxy, verifier):
    proxy.control.admission_changes = {"verifier": verifier, "stored_password": PASSWORD}
    assert_login_fails(proxy, proxy.create_tenant(), "password authentication failed")


def test_only_an_address_rejection_precedes_the_password(proxy):
    tenant = proxy.create_tenant()
    proxy.connect(tenant)
    proxy.control.admission_changes = {"rejection": Rejection("28000", "no rule")}
    assert_login_fails(proxy, tenant, "no rule", password="wrong")
    proxy.control.admission_changes = {"rejection": Rejection("42501", "no CONNECT")}
    assert_login_fails(proxy, tenant, "no CONNECT")
    assert_login_fails(proxy, tenant, "password authentication failed", password="wrong")


def test_cached_admission_is_checked_by_the_server(proxy):
    tenant = proxy.create_tenant()
    proxy.connect(tenant)
    proxy.control.admission_changes = {"needs_new_backend": True, "is_fresh": False}
    proxy.connect(tenant)
    assert_login_fails(proxy, tenant, "cannot be checked", password="new")
    proxy.execute_on_server(f"REVOKE CONNECT ON DATABASE {tenant} FROM PUBLIC, {tenant}")
    assert_login_fails(proxy, tenant, "permission denied for database")


def test_namesake_of_a_renamed_role_gets_none_of_its_backends(proxy):
    tenant = proxy.create_tenant()
    verifier = derive_verifier(tenant, PASSWORD, "salt")
    proxy.execute_on_server(f"ALTER ROLE {tenant} PASSWORD '{verifier}'")
    proxy.connect(tenant).close()
    proxy.wait_for_statistic("idle_backend_counts", {"db-0": 1})
    proxy.execute_on_server(
        f"ALTER ROLE {tenant} RENAME TO {tenant}_old",
        f"CREATE ROLE {tenant} LOGIN PASSWORD '{verifier}'",
    )
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        proxy.connect(tenant).execute("SELECT FROM note")


@pytest.mark.parametrize(
    "statements",
    [
        ["SELECT"],
        [MD5_ENCRYPTION, f"ALTER ROLE {{}} PASSWORD '{PASSWORD}'"],
        ["GRANT cleartext_users TO {}"],
    ],
    ids=["another salt", "md5", "cleartext"],
)
def test_stored_password_is_used_only_for_a_client_that_knows_it(proxy, statements):
    tenant = proxy.create_tenant()
    proxy.execute_on_server(*(statement.format(tenant) for statement in statements))
    changes = proxy.control.admission_changes = {"stored_password": PASSWORD}
    changes["verifier"] = derive_verifier(tenant, "other", "salt")
    assert_login_fails(proxy, tenant, "does not accept the password proof", password="other")
    changes["verifier"] = derive_verifier(tenant, PASSWORD, "salt")
    assert fetch_value(proxy.connect(tenant), "SELECT user") == tenant


@pytest.mark.usefixtures("no_login_retries")
@pytest.mark.parametrize("change", ["superuser", "release", "database_oid", "start_time", "role"])
def test_new_backend_must_be_the_expected_one(proxy, change):
    tenant = proxy.create_tenant()
    if change == "superuser":
        proxy.execute_on_server(f"ALTER ROLE {tenant} SUPERUSER")
    elif change == "release":
        proxy.execute_on_server(f"ALTER DATABASE {tenant} SET {format_release_setting(tenant)} = 1")
    elif change == "role":
        proxy.control.admission_changes = {"role_oid": 10}
    else:
        proxy.change_location(tenant, **{change: 1})
    assert_login_fails(proxy, tenant, "is a superuser" if change == "superuser" else "has changed")


@pytest.mark.usefixtures("no_login_retries")
def test_libpq_tries_the_next_host_if_the_database_is_closed(start_proxy):
    first, second = start_proxy(), start_proxy()
    tenant = second.create_tenant()
    first.control.targets[tenant] = second.control.targets[tenant]
    first.change_location(tenant, database="template0")
    url = f"postgresql://{tenant}:{PASSWORD}@127.0.0.1:{first.port},127.0.0.1:{second.port}"
    with psycopg.connect(url) as client:
        assert client.info.port == second.port


@pytest.mark.parametrize("name", ["absent", "Not a name"])
def test_unknown_database(proxy, name):
    assert_login_fails(proxy, name, f'database "{name}" does not exist')


def test_replication_connection_is_refused(proxy):
    assert_login_fails(proxy, proxy.create_tenant(), "physical", replication="true")


def test_startup_parameters_apply_only_to_their_client(start_proxy):
    proxy = start_proxy(pool_size=1)
    tenant, query = proxy.create_tenant(), "SELECT current_setting(%s)"
    name = "it's a \\ name"
    first = proxy.connect(tenant, options="-c work_mem=5MB", application_name=name)
    second, third = proxy.connect(tenant, application_name="second"), proxy.connect(tenant)
    for client, expected in [
        (first, ["5MB", name]),
        (second, ["4MB", "second"]),
        (third, ["4MB", ""]),
    ]:
        assert [fetch_value(client, query, n) for n in ("work_mem", "application_name")] == expected
        assert client.info.parameter_status("application_name") == expected[1]
    assert_login_fails(proxy, tenant, "unrecognized configuration", options="-c unknown=1")


def test_new_client_gets_changed_database_settings(proxy):
    tenant = proxy.create_tenant()
    proxy.connect(tenant)
    proxy.execute_on_server(f"ALTER DATABASE {tenant} SET work_mem = '5MB'")
    proxy.control.admission_changes = {"settings_digest": "changed"}
    assert fetch_value(proxy.connect(tenant), "SHOW work_mem") == "5MB"


def test_lowered_connection_limit_applies_although_a_backend_is_pooled(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    proxy.connect(tenant).close()
    proxy.execute_on_server(f"ALTER ROLE {tenant} CONNECTION LIMIT 0")
    proxy.control.admission_changes = {"connection_limit": 0}
    assert_login_fails(proxy, tenant, "too many connections")


def test_clients_take_turns_at_a_connection_limit(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    proxy.execute_on_server(f"ALTER ROLE {tenant} CONNECTION LIMIT 1")
    proxy.control.admission_changes = {"connection_limit": 1}
    for _ in range(10):
        proxy.connect(tenant).close()


def test_session_beyond_a_connection_limit_is_refused(proxy):
    tenant = proxy.create_tenant("session")
    proxy.execute_on_server(f"ALTER ROLE {tenant} CONNECTION LIMIT 1")
    proxy.control.admission_changes = {"connection_limit": 1}
    proxy.connect(tenant)
    assert_login_fails(proxy, tenant, "too many connections")


def test_connection_limit_counts_direct_connections(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    proxy.execute_on_server(f"ALTER ROLE {tenant} CONNECTION LIMIT 1")
    proxy.control.admission_changes = {"connection_limit": 1}
    with psycopg.connect(f"postgresql://{tenant}:{PASSWORD}@{proxy.instance.address}"):
        assert_login_fails(proxy, tenant, "too many connections for role")


def test_client_limit_leaves_room_for_a_cancel_request(start_proxy, executor):
    proxy = start_proxy(max_client_connections=1)
    tenant = proxy.create_tenant()
    client = proxy.connect(tenant)
    assert_login_fails(proxy, tenant, "max_client_connections=1")
    query = executor.submit(client.execute, "SELECT pg_sleep(600)")
    proxy.wait_for_event(tenant, "PgSleep")
    client.cancel_safe()
    assert isinstance(query.exception(), psycopg.errors.QueryCanceled)


def test_later_protocol_version_is_declined(proxy):
    tenant, client = proxy.create_tenant(), proxy.connect_wire_client()
    packet = build_startup_packet({b"user": tenant.encode(), b"_pq_.feature": b"on"})
    client.send_messages(build_packet(PROTOCOL_VERSION + 2, packet[8:]))
    assert client.read_message() == ("v", b"\0\3\0\0\0\0\0\1_pq_.feature\0")
    assert client.read_until("R") == "R"


@pytest.fixture
def tls_directory(tmp_path):
    (directory := tmp_path / "tls").mkdir()
    CertificateAuthority(tmp_path).issue_certificate([], directory)
    return directory


def test_tls_on_both_sides(start_proxy, instance, tls_directory, executor, pool_mode):
    for source, name in (("cert.pem", "server.crt"), ("key.pem", "server.key")):
        path = shutil.copy(tls_directory / source, instance.pgdata / name)
        shutil.chown(path, instance.pgdata.owner())
    instance.change_setting("ssl", "on")
    contexts = create_server_context(tls_directory), create_client_context(tls_directory)
    proxy = start_proxy(tls=TlsContexts(*contexts, is_required_for_servers=True))
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant, sslmode="verify-full", sslrootcert=tls_directory / "ca.pem")

    assert fetch_value(client, "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()")
    assert fetch_value(client, "SELECT %s::text", "x" * 5_000_000) == "x" * 5_000_000
    query = executor.submit(client.execute, "SELECT pg_sleep(600)")
    proxy.wait_for_event(tenant, "PgSleep")
    client.cancel_safe()
    assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
    assert_login_fails(proxy, tenant, "SSL required", sslmode="disable")


@pytest.mark.usefixtures("no_login_retries")
def test_required_tls_is_never_omitted(start_proxy, instance, tls_directory):
    instance.change_setting("ssl", "off")
    context = create_client_context(tls_directory)
    required, optional = (start_proxy(tls=TlsContexts(None, context, x)) for x in (True, False))
    wait_until(lambda: required.fetch_from_server("SHOW ssl") == "off", "it has reloaded")
    assert_login_fails(required, required.create_tenant(), "has refused TLS")
    optional.connect(optional.create_tenant())


def test_unencrypted_data_after_the_ssl_request_is_refused(start_proxy, tls_directory):
    proxy = start_proxy(tls=TlsContexts(create_server_context(tls_directory)))
    client, packet = proxy.connect_wire_client(), build_startup_packet({b"user": b"absent"})
    client.send_messages(build_packet(SSL_REQUEST_CODE), packet)
    assert client.socket.recv(1) == b"S"
    assert client.read_until() == "E(08P01)"


@pytest.fixture
def gateway_tls(tls_directory):
    addresses = dict.fromkeys(("rpc_address", "http_address", "sql_address"), "")
    settings = GatewaySettings(
        name="gateway",
        credentials_file="",
        data_directory="",
        orchestrator_addresses=("",),
        tls_directory=str(tls_directory),
        tls=TlsSettings(server_tls_sslmode="disable"),
        **addresses,
    )
    return create_tls_contexts(settings)


@pytest.mark.parametrize("negotiation", ["postgres", "direct"])
@pytest.mark.parametrize("binding", ["require", "disable"])
def test_channel_binding_and_direct_tls(start_proxy, gateway_tls, negotiation, binding):
    proxy = start_proxy(tls=gateway_tls)
    options = {"sslmode": "require", "sslnegotiation": negotiation, "channel_binding": binding}
    assert fetch_value(proxy.connect(proxy.create_tenant(), **options), "SELECT 1") == 1


def test_login_that_is_bound_to_another_certificate_fails(start_proxy, gateway_tls):
    proxy = start_proxy(tls=dataclasses.replace(gateway_tls, certificate_hash=bytes(32)))
    assert_login_fails(proxy, proxy.create_tenant(), "channel binding", channel_binding="require")


def test_client_that_has_not_seen_the_offer_of_channel_binding_is_refused():
    verifier = scram.Verifier(4096, b"salt", bytes(32), bytes(32))
    scram.ServerExchange(verifier, scram.MECHANISM, b"y,,n=,r=nonce", b"")
    with pytest.raises(ProtocolError):
        scram.ServerExchange(verifier, scram.MECHANISM, b"y,,n=,r=nonce", bytes(32))


def test_direct_tls_requires_its_alpn_protocol(start_proxy, gateway_tls, tls_directory):
    connection = socket.create_connection(("127.0.0.1", start_proxy(tls=gateway_tls).port))
    context = create_client_context(tls_directory)
    with context.wrap_socket(connection, server_hostname="127.0.0.1") as encrypted:
        client = WireClient(encrypted)
        client.send_messages(build_startup_packet({b"user": b"app"}))
        assert client.read_until() == "E(08P01)"
        client.close()
