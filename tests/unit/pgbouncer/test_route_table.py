"""Which routes and password hashes PgBouncer gets, from updates in any order."""

import itertools

import pytest

from tenantshift.orchestrator.postgres.password_rotation import choose_common_verifier
from tenantshift.pgbouncer.instance import files
from tenantshift.pgbouncer.instance.route_table import RouteTable
from tenantshift.protocol.poolers import VerifierHistory
from tenantshift.protocol.postgres import DatabaseDirectory, DatabaseLocation
from tenantshift.protocol.types import ServerEndpoint

RELEASE_DATABASES_FILE = """\
; {"format_version":1,"locations":{"acme":["10.0.0.1",5432,"acme_e3",3,7]},"pausing_epochs":{},\
"verifiers":{"app":"SCRAM-old"}}
[databases]
acme = host='10.0.0.1' port=5432 dbname='acme_e3'
"""


def build_update(server, index, epochs, used=(), unused=(), generation=1):
    locations = {
        tenant: DatabaseLocation(server, 5432, tenant, epoch, generation)
        for tenant, epoch in epochs.items()
    }
    verifiers = dict(used) | dict(unused)
    directory = DatabaseDirectory(
        b"", locations, verifiers, set(dict(used)), {}, (generation, index)
    )
    return ServerEndpoint(server, 1, 1, ()), directory


def test_result_does_not_depend_on_the_order_of_updates():
    updates = [
        build_update("db-0", 1, {"acme": 1, "other": 1}, used={"app": "first"}),
        build_update("db-0", 2, {"other": 1}, unused={"app": "first"}),
        build_update("db-1", 1, {"acme": 2}, used={"app": "first"}),
        build_update("db-1", 2, {"acme": 2}, used={"app": "second"}),
    ]
    for order in itertools.permutations(updates):
        table = RouteTable()
        for update in order:
            table.add_directory(*update)
        assert (table.servers["acme"], table.verifiers) == ("db-1", {"app": "second"})
        assert table.conflicts == {}


def test_moved_tenant_keeps_its_roles_until_the_target_lists_them():
    table = RouteTable()
    table.add_directory(*build_update("db-0", 1, {"acme": 1, "other": 1}, used={"app": "hash"}))
    endpoint, directory = build_update("db-1", 1, {"acme": 2})
    table.add_location("acme", directory.locations["acme"], endpoint)
    table.add_directory(*build_update("db-0", 2, {"other": 1}))
    assert table.verifiers == {"app": "hash"}

    table.add_directory(endpoint, directory)
    assert table.verifiers == {"app": ""}


def test_routes_of_the_release_are_kept_but_need_an_agent_to_confirm_them(tmp_path):
    (tmp_path / files.DATABASES_FILE_NAME).write_text(RELEASE_DATABASES_FILE)
    table = files.read_route_table(tmp_path)
    table.choose_verifiers()
    assert table.verifiers == {"app": "SCRAM-old"}
    assert table.locations == {
        "acme": DatabaseLocation("10.0.0.1", 5432, "acme_e3", 3, 7, timeline=files.UNKNOWN_TIMELINE)
    }

    table.add_directory(*build_update("db-0", 1, {"acme": 3}, generation=7))
    (tmp_path / files.ROUTES_FILE_NAME).write_text(files.encode_route_table(table))
    assert files.read_route_table(tmp_path) == table
    assert table.locations["acme"].timeline == 0


@pytest.mark.parametrize(
    ("histories", "expected"),
    [
        (["ac", "ab"], "b"),
        (["acb", "ab", "ad"], "b"),  # interrupted
        (["ab", "a"], None),  # changed on one server
        (["abe", "acb"], None),  # changed on one server, after an earlier rotation
        (["ab", "cd"], None),  # unrelated roles
        (["ab"], None),
    ],
)
def test_hashes_are_unified_only_after_a_change_on_every_server(histories, expected):
    """Each letter is a hash, the current one last."""
    parsed = [VerifierHistory(text[-1], tuple(text[:-1]), age_seconds=1) for text in histories]
    assert choose_common_verifier(parsed) == expected
