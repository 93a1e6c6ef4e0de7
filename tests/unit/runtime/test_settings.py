import pytest

from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.process import ProcessContext
from tenantshift.runtime.settings import ProcessSettings, build_flags, parse_settings


class ExampleSettings(ProcessSettings, frozen=True, kw_only=True):
    hooks: dict[str, list[str]]
    feed: bool = True
    timeout_seconds: float | None = None


def build_settings(**fields):
    defaults = {
        "name": "123",
        "http_address": "127.0.0.1:1",
        "rpc_address": "127.0.0.1:2",
        "credentials_file": "-a b.json",
        "hooks": {"convert": ["sh", "-c", 'echo "$A"']},
    }
    return ExampleSettings(**defaults | fields)


def test_flags_round_trip():
    settings = build_settings(feed=False, timeout_seconds=1.5, listen_host="::1")
    assert parse_settings(ExampleSettings, build_flags(settings)) == settings


@pytest.mark.parametrize("flag", ["--feed=maybe", "--feed=3", "--unknown=1"])
def test_bad_flag_exits_with_status_2(flag):
    with pytest.raises(SystemExit, match="2"):
        parse_settings(ExampleSettings, [*build_flags(build_settings()), flag])


def test_plaintext_beyond_loopback_requires_a_flag(tmp_path):
    path = tmp_path / "credentials.json"
    kinds = ("cluster", "admin", "read_only", "data")
    path.write_text("{" + ",".join(f'"{kind}_tokens": ["{kind}"]' for kind in kinds) + "}")
    fields = {"credentials_file": str(path), "listen_host": "0.0.0.0"}
    with pytest.raises(InvalidRequestError, match="--tls-directory"):
        ProcessContext(build_settings(**fields)).get_listen_address("localhost:7")
    context = ProcessContext(build_settings(**fields, allow_plaintext=True))
    assert context.get_listen_address("localhost:7") == ("0.0.0.0", 7)
