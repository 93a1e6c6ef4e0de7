"""Runs Patroni below a directory that its user may not enter, such as /root.

Patroni resolves the paths of its configuration files, which replaces their `/proc/PID/fd/N` prefix.
"""

import os
import runpy
from pathlib import Path


def run_patroni() -> None:
    get_real_path, directory = os.path.realpath, Path(os.environ["INSTANCE_DIRECTORY"])
    real_directory = get_real_path(directory)

    def get_accessible_path(path: str, *, strict: bool = False) -> str:
        real_path = Path(get_real_path(path, strict=strict))
        if real_path.is_relative_to(real_directory):
            return str(directory / real_path.relative_to(real_directory))
        return str(real_path)

    os.path.realpath = get_accessible_path  # type: ignore[assignment]
    os.chdir("/")  # `multiprocessing` enters the working directory again, by its real path.
    runpy.run_module("patroni", run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    run_patroni()
