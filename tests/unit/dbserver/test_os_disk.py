"""A failed sync ends the process. A pipe makes each system call fail without a faulty device."""

import os
import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, os
from tenantshift.dbserver.os_disk import OsDisk
disk, descriptor = OsDisk("."), os.pipe()[1]
disk.write_at = lambda *arguments: None
asyncio.run(disk.{call})
"""


@pytest.mark.parametrize("call", ["write_back([descriptor])", "write_durably(descriptor, 0, b'')"])
def test_failed_sync_ends_the_process(tmp_path, call):
    process = subprocess.run([sys.executable, "-c", PROGRAM.format(call=call)], cwd=tmp_path)
    assert process.returncode == os.EX_IOERR
