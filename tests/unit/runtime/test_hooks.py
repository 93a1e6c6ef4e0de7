import subprocess

import pytest

from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.hooks import HookRunner


async def test_hook_receives_server_and_incarnation(tmp_path):
    output_path = tmp_path / "output"
    script = 'echo "$TENANTSHIFT_SERVER $TENANTSHIFT_INCARNATION" > "$0"'
    runner = HookRunner({"convert": ["sh", "-c", script, str(output_path)]}, 60)
    await runner.run_hook("convert", "db-0", 4)
    assert output_path.read_text() == "db-0 4\n"


async def test_hook_finds_tenantshift_with_the_path_of_a_service(monkeypatch):
    monkeypatch.setenv("PATH", "/usr/bin:/bin")
    runner = HookRunner({"convert": ["tenantshift", "--unknown"]}, 60)
    with pytest.raises(RefusedError, match="exited with status 2"):
        await runner.run_hook("convert", "db-0", 1)


@pytest.mark.parametrize(
    ("commands", "timeout_seconds", "expected"),
    [
        ({}, 60, "not configured"),
        ({"convert": ["/nonexistent"]}, 60, "could not start '/nonexistent'"),
        ({"convert": ["sh", "-c", "echo no image; exit 3"]}, 60, "status 3: no image"),
        ({"convert": ["sh", "-c", "echo no; echo image; exit 3"]}, 60, "status 3: no image$"),
        ({"convert": ["sleep", "600"]}, 0.05, "timed out"),
    ],
)
async def test_failure_names_its_cause(commands, timeout_seconds, expected):
    with pytest.raises(RefusedError, match=expected):
        await HookRunner(commands, timeout_seconds).run_hook("convert", "db-0", 1)


@pytest.mark.parametrize("last_command", ["exit 1", "kill -KILL $$"])
async def test_background_step_ends_with_its_failed_hook(tmp_path, last_command):
    lock_path = str(tmp_path / "lock")
    script = f'exec 3>"$0"; flock 3; sleep 60 & {last_command}'
    runner = HookRunner({"convert": ["sh", "-c", script, lock_path]}, 60)
    with pytest.raises(RefusedError):
        await runner.run_hook("convert", "db-0", 1)
    assert subprocess.run(["flock", "--timeout=10", lock_path, "true"]).returncode == 0
