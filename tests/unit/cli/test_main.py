import json
import subprocess
import sys

import pytest
from typer.testing import CliRunner

from scripts.generate_reference import generate_pages
from tenantshift.cli.command_table import COMMANDS
from tenantshift.cli.main import build_application
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE


def run_command(*arguments, **environment):
    return CliRunner().invoke(build_application(COMMANDS), arguments, env=environment)


@pytest.mark.parametrize("position", range(3))
def test_common_options_work_at_every_position_and_override_the_environment(tmp_path, position):
    arguments = ["tenant", "list"]
    arguments[position:position] = ["--json", "--state-dir", str(tmp_path / "flag")]
    result = run_command(*arguments, TENANTSHIFT_STATE_DIR=str(tmp_path / "variable"))
    assert result.exit_code == 2
    assert f"no cluster in {tmp_path / 'flag'}" in json.loads(result.stdout)["message"]


@pytest.mark.parametrize(
    ("command_line", "expected_message"),
    [
        ("drain", "give either server names or --selector"),
        ("drain --selector platform", "invalid label 'platform'"),
        ("tenant show ../acme", "invalid tenant name '../acme'"),
        ("status --api-url localhost --token t", "invalid API URL 'localhost'"),
        ("servers --watch --json", "excludes --watch"),
        ("up absent.toml", "cannot read absent.toml"),
    ],
)
def test_bad_input_exits_with_2_and_the_cause(command_line, expected_message):
    result = run_command(*command_line.split())
    assert result.exit_code == 2
    assert expected_message in result.stderr


def test_help_imports_no_slow_library():
    command = [sys.executable, "-X", "importtime", DEFAULT_EXECUTABLE, "--help"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    imported = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert "typer" in imported
    assert imported.isdisjoint({"rich", "aiohttp", "numpy", "asyncio", "msgspec"})


def test_shell_completion_offers_options():
    environment = {
        "_TENANTSHIFT_COMPLETE": "complete_bash",
        "COMP_WORDS": "tenantshift server set db-0 --max-in",
        "COMP_CWORD": "4",
    }
    output = subprocess.check_output([DEFAULT_EXECUTABLE], env=environment, text=True)
    assert output.split() == ["--max-inbound-moves"]


def test_reference_pages_are_current():
    outdated = [path.name for path, page in generate_pages().items() if path.read_text() != page]
    assert not outdated, "run `python scripts/generate_reference.py`"


def test_usage_error_is_one_json_document():
    command = [DEFAULT_EXECUTABLE, "tenant", "create", "Uppercase", "--json"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert json.loads(result.stdout)["code"] == "invalid_request"
