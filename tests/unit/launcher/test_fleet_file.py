import re

import pytest

from tenantshift.launcher.fleet_file import read_fleet_file
from tenantshift.protocol.errors import InvalidRequestError

SERVER = '[[servers]]\nname = "db-0"\n'
HOST = '[[hosts]]\nname = "a"\ncatalog = true\norchestrator_count = 1\n'


def read_fleet(directory, contents):
    path = directory / "fleet.toml"
    path.write_bytes(contents.encode())
    return read_fleet_file(path)


def test_server_keys_override_the_defaults(tmp_path):
    fleet = read_fleet(
        tmp_path,
        """
        [server_defaults]
        max_inbound_moves = 2
        file_budget = 500
        labels = { platform = "old", rack = "r1" }
        [[servers]]
        name = "db-0"
        max_inbound_moves = 8
        labels = { platform = "new" }
        """,
    )
    (server,) = fleet.servers
    assert (server.max_inbound_moves, server.file_budget, server.replica_count) == (8, 500, 3)
    assert server.labels == {"platform": "new", "rack": "r1"}


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    saved_on_windows = "\ufeff" + SERVER.replace("\n", "\r\n")
    assert read_fleet(tmp_path, saved_on_windows) == read_fleet(tmp_path, SERVER)


def test_hook_path_is_relative_to_the_fleet_file(tmp_path):
    fleet = read_fleet(tmp_path, f'[hooks]\nconvert = ["./c.sh", "./x"]\nnoop = ["true"]\n{SERVER}')
    assert fleet.hooks == {"convert": (str(tmp_path / "c.sh"), "./x"), "noop": ("true",)}


@pytest.mark.parametrize(
    ("contents", "expected_message"),
    [
        (SERVER + "file_buget = 5", "servers[0].file_buget = 5: did you mean file_budget?"),
        (SERVER + 'file_budget = "many"', 'invalid servers[0].file_budget = "many"'),
        (SERVER + "replica_count = 0", "invalid servers[0].replica_count = 0"),
        (SERVER + 'driver = "mysql"', 'driver = "mysql": use "postgres" or "standin"'),
        ('catalog = "redis"\n' + SERVER, 'catalog = "redis": use "etcd" or "sqlite"'),
        ("[routing]\nfeed = 1\n" + SERVER, "invalid routing.feed = 1"),
        ("[hooks]\nconvert = []\n" + SERVER, 'invalid hooks = {"convert": []}'),
        (SERVER.replace("db-0", "../x"), 'name = "../x": use 1 to 48 characters'),
        (SERVER + SERVER, '2 servers have name = "db-0"'),
        ("[[servers]]", "the required key servers[0].name is missing"),
        ("", "the required key servers is missing"),
        ("[[servers", "is not valid TOML"),
        (SERVER + 'hosts = ["a"]', 'no [[hosts]] table has name = "a"'),
        (HOST + SERVER + 'hosts = ["a", "a", "a"]', "needs that many different hosts"),
        (f'catalog = "etcd"\nservers = []\n{HOST}', 'catalog = "etcd" needs 3'),
        (f"app_server_count = 1\nservers = []\n{HOST}", "set it per host"),
    ],
)
def test_error_names_the_file_key_and_value(tmp_path, contents, expected_message):
    with pytest.raises(InvalidRequestError, match=rf"fleet\.toml.*{re.escape(expected_message)}"):
        read_fleet(tmp_path, contents)
