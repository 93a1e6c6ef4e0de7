"""The agent chooses the rule of `pg_hba.conf` that PostgreSQL would choose for a client."""

import pytest

from tenantshift.postgres.routing.hba_rules import (
    HbaLogin,
    HbaRule,
    find_rule,
    is_client_admitted,
    mark_quoted_names,
)

LOGIN = HbaLogin("acme", "app", {"app", "writers", "acme"}, uses_tls=True)
CLIENT = "192.0.2.7"


def build_rule(
    kind="host", databases="all", roles="all", address="all", netmask=None, method="md5"
):
    return HbaRule(kind, databases.split(","), roles.split(","), address, netmask, method)


@pytest.mark.parametrize(
    ("fields", "is_match"),
    [
        ({}, True),
        ({"kind": "hostssl"}, True),
        ({"kind": "hostnossl"}, False),
        ({"kind": "hostgssenc"}, False),
        ({"kind": "local", "address": None}, False),
        ({"databases": "other,acme"}, True),
        ({"databases": "other,replication"}, False),
        ({"databases": "sameuser"}, False),
        ({"databases": "samerole"}, True),
        ({"databases": "/^ac"}, True),
        ({"databases": "1234,/var/lib/postgresql,ready"}, False),
        ({"roles": "+writers"}, True),
        ({"roles": "writers"}, False),
        ({"roles": "+readers"}, False),
        ({"address": "192.0.2.0", "netmask": "255.255.255.248"}, True),
        ({"address": "192.0.2.8", "netmask": "255.255.255.248"}, False),
        ({"address": "::", "netmask": "::"}, False),
        ({"address": "samenet"}, False),
        ({"address": "samenet", "method": "reject"}, True),
    ],
)
async def test_rule_matches_a_client(fields, is_match):
    rule = build_rule(**fields)
    assert (await find_rule([rule], LOGIN, CLIENT, is_server_local=False) is rule) == is_match


@pytest.mark.parametrize(
    ("names", "databases", "roles", "is_match"),
    [
        ('"all" all', "all", "all", False),
        ('all "all"', "all", "all", False),
        ('all "+writers"', "all", "+writers", False),
        ('"a b", "samerole" all', "a b,samerole", "all", False),
        ('"all",all "app"', "all,all", "app", True),
        ('"acme" all', "acme", "all", True),
        ("@file all", "all", "all", True),
    ],
)
async def test_quoted_keyword_is_a_name(names, databases, roles, is_match):
    rule = mark_quoted_names(build_rule("host", databases, roles), f"host {names} all md5")
    assert bool(await find_rule([rule], LOGIN, CLIENT, is_server_local=False)) == is_match


async def test_first_matching_rule_applies():
    rules = [build_rule("local", address=None), build_rule(method="reject"), build_rule()]
    assert await find_rule(rules, LOGIN, CLIENT, is_server_local=False) is rules[1]
    assert await find_rule(rules, LOGIN, None, is_server_local=False) is rules[0]


async def test_samehost_matches_an_interface_of_a_local_server():
    rules = [build_rule(address="samehost")]
    assert await find_rule(rules, LOGIN, "127.0.0.1", is_server_local=True)
    assert not await find_rule(rules, LOGIN, "127.0.0.2", is_server_local=True)


def test_client_needs_a_password_rule_unless_the_server_checks_the_same_rule():
    password, certificate, rejection = (build_rule(method=m) for m in ("md5", "cert", "reject"))
    assert is_client_admitted(password, certificate)
    assert is_client_admitted(certificate, certificate)
    assert not is_client_admitted(certificate, password)
    assert not is_client_admitted(password._replace(options=["clientcert=verify-ca"]), password)
    assert not is_client_admitted(rejection, rejection)
    assert not is_client_admitted(None, password)
