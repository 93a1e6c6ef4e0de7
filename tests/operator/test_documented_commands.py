"""Runs the shell blocks of the manual as a user would."""

import os
import re
import subprocess

import pytest

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE

# Each page, with the text that a block must contain in order to run.
PAGES = {"README.md": "tenantshift up", "docs/runbooks.md": ""}


@pytest.mark.parametrize(("page", "required_text"), PAGES.items())
def test_commands_succeed(pytestconfig, tmp_path, page, required_text):
    text = (pytestconfig.rootpath / page).read_text()
    blocks = re.findall(r"^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    script = "".join(block for block in blocks if required_text in block)
    assert script
    (tmp_path / "examples").symlink_to(pytestconfig.rootpath / "examples")
    (tmp_path / ".venv").symlink_to(DEFAULT_EXECUTABLE.parents[1])
    environment = {"PATH": f"{DEFAULT_EXECUTABLE.parent}:{os.environ['PATH']}"}
    command = ["bash", "-ex", "-c", f"trap 'tenantshift down' EXIT\n{script}"]
    assert subprocess.call(command, cwd=tmp_path, env=environment) == 0
