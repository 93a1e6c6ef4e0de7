"""The target must admit the logins from the gateway that the source admits."""

import contextlib
from pathlib import Path

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import LOGIN, SOURCE, TARGET
from tests.postgres.support.connections import (
    connect_to_server,
)


@contextlib.contextmanager
def prepend_hba_rules(tenant, server, rules, is_loaded=True):
    ((name,),) = tenant.execute(server, "SHOW hba_file")
    path = Path(name)
    if name.startswith("/proc/self/"):
        query = "SELECT pg_backend_pid(), split_part(pg_read_file('postmaster.pid'), chr(10), 1)"
        ((_, pid),) = tenant.execute(server, query)
        path = Path(name.replace("self", pid, 1))
    original = path.read_text()
    path.write_text(rules.format(tenant.name) + "\n" + original)
    if is_loaded:
        tenant.execute(server, "SELECT pg_reload_conf()")
    try:
        yield
    finally:
        path.write_text(original)
        tenant.execute(server, "SELECT pg_reload_conf()")


@pytest.mark.parametrize(
    ("rule", "is_admitted"),
    [
        ("host sameuser all 127.0.0.0/8 scram-sha-256", True),
        ("host /^{0}$ +{0} samehost md5", True),
        ("host {0} {0} 192.0.2.0/24 scram-sha-256", False),
        ("host other,replication {0} all scram-sha-256", False),
        ("hostssl all {0} all trust", False),
        ('host "all" {0} all md5', False),
        ('host {0} "all" all md5', False),
        ('host "sameuser","samerole" {0} all md5', False),
        ('host all "+{0}" all md5', False),
        ("host all {0} localhost reject\nhost all {0} all md5", False),
        ('host "all" {0} all reject\nhost "{0}" "{0}" all md5', True),
        ("host all {0} all password", False),  # The gateway has only the SCRAM hash.
    ],
)
def test_pg_hba_must_admit_the_final_name_from_gateway(tenant, rule, is_admitted):
    with prepend_hba_rules(tenant, TARGET, rule + "\nhost all {0} all reject"):
        if is_admitted:
            tenant.move()
        else:
            tenant.assert_move_is_refused('pg_hba.conf of the target does not admit role "{0}"')
        tenant.assert_can_read()


@pytest.mark.parametrize(("loaded", "edited"), [("reject", "md5"), ("md5", "reject")])
def test_only_the_loaded_pg_hba_counts(tenant, loaded, edited):
    rules = f"host all {{0}} all {loaded}\nhost all marker all reject"
    with prepend_hba_rules(tenant, TARGET, rules):
        wait_for_marker_rule(tenant)
        with prepend_hba_rules(tenant, TARGET, f"host all {{0}} all {edited}", is_loaded=False):
            if loaded == "reject":
                tenant.assert_move_is_refused("pg_hba.conf of the target")
            else:
                tenant.move()
            tenant.assert_can_read()


def wait_for_marker_rule(tenant):
    def is_rejected():
        with pytest.raises(psycopg.OperationalError) as failure:
            connect_to_server(tenant.cluster, TARGET, user="marker", password="x")
        return "pg_hba.conf rejects" in str(failure.value)

    wait_until(is_rejected, "the target has loaded pg_hba.conf")


def test_pg_hba_reload_during_the_cutover_is_noticed(tenant):
    rules = "host all {0},marker all reject"
    with contextlib.ExitStack() as cleanup, tenant.pause_move_at("server.before_freeze"):
        cleanup.enter_context(prepend_hba_rules(tenant, TARGET, rules))
        wait_for_marker_rule(tenant)
    assert "pg_hba.conf of the target" in tenant.get_move_error()


def test_login_that_the_source_rejects_is_not_required(tenant):
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_local {LOGIN} IN ROLE {{0}}")
    rule = "host all {0}_local all reject"
    with prepend_hba_rules(tenant, SOURCE, rule), prepend_hba_rules(tenant, TARGET, rule):
        tenant.move()
