import pytest

from tenantshift.postgres.fencing.gated_rules import Audience, RuleFile, list_rules

FILE = RuleFile("/data/pg_hba.conf", "/data", ("postgres", "template1"), "/run/admitted")
CLIENTS = "postgres,template1,@postmaster.opts"


def gate_rules(text, file=FILE):
    for audience in Audience:
        text = file.gate_rules(text, audience)
    return text


@pytest.mark.parametrize(
    ("rule", "expected"),
    [
        ("host all all ::1/128 md5 # all", f"host {CLIENTS} all ::1/128 md5 # all"),
        ("  local\tall  postgres peer\r", f"  local\t{CLIENTS}  postgres peer\r"),
        ("hostssl replication rep all cert", "hostssl @postmaster.pid rep all cert"),
        ("host all, replication a,b all md5", f"host {CLIENTS},@postmaster.pid a,b all md5"),
        ("host \\\n all \\\n all all md5", f"host \\\n {CLIENTS} \\\n all all md5"),
        ('host "all",b all all md5', 'host "all",b @postmaster.opts all md5'),
        ("host sameuser all all md5", f"host sameuser {CLIENTS} all md5"),
        (r"host all /^a\d+$ all md5", rf"host {CLIENTS} /^a\d+$ all md5"),
        ('host all "a #b" all ldap x="y z"', f'host {CLIENTS} "a #b" all ldap x="y z"'),
        ("host postgres,@/old/postmaster.opts all all md5", f"host {CLIENTS} all all md5"),
    ],
)
def test_rule_is_gated_once(rule, expected):
    assert list(FILE.list_ungated_rules(rule))
    gated = gate_rules(f"{rule}\n")
    assert gated == f"{expected}\n" == gate_rules(gated)
    assert not list(FILE.list_ungated_rules(gated))


@pytest.mark.parametrize(
    "line",
    [
        "",
        "# host all all all trust",
        "host all all 10.0.0.0 255.0.0.0 reject",
        "host postgres monitor all md5",
        "host @/run/admitted all all md5",
        "include_dir rules.d",
    ],
)
def test_line_that_admits_no_tenants_client_is_unchanged(line):
    assert gate_rules(line) == line
    assert not list(FILE.list_ungated_rules(line))


@pytest.mark.parametrize(
    "rule",
    [
        "host acme app all md5",
        "host samerole all all md5",
        "host postgres,acme all all md5",
        "host @databases all all md5",
        "host /^post all all md5",
        'host "all all',
    ],
)
def test_rule_that_cannot_be_gated_is_reported(rule):
    assert list(FILE.list_ungated_rules(gate_rules(rule))) == [rule]


@pytest.mark.parametrize(
    ("path", "token"),
    [("/etc/pg_hba.conf", '@"/my data/postmaster.pid"'), ("/my data/d/a", "@../postmaster.pid")],
)
def test_path_is_relative_only_within_the_data_directory(path, token):
    file = RuleFile(path, "/my data", ("postgres",))
    gated = gate_rules("local replication all peer", file)
    assert gated == f"local {token} all peer"
    assert not list(file.list_ungated_rules(gated))


def test_rules_are_listed_without_comments_and_continuations():
    assert list_rules("# a\n\nlocal all \\\nall peer\n") == ["local all all peer"]
