import os
import subprocess
import sys

import pytest


@pytest.mark.parametrize("package", ["orchestrator", "postgres"])
def test_import_of_a_process_starts_no_thread(package):
    program = (
        f"import os, tenantshift.{package}.__main__; print(len(os.listdir('/proc/self/task')))"
    )
    environment = {name: value for name, value in os.environ.items() if "THREADS" not in name}
    assert int(subprocess.check_output([sys.executable, "-c", program], env=environment)) == 1
