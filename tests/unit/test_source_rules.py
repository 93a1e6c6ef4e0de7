"""Rules that keep the package searchable, and that no linter checks."""

import ast
from collections import defaultdict
from pathlib import Path

import tenantshift

PACKAGE_DIRECTORY = Path(tenantshift.__file__).parent
DRIVER_INDEPENDENT_PACKAGES = ("catalog", "handoff", "orchestrator", "planner", "replication")


def test_no_two_classes_have_the_same_name():
    paths_by_name = defaultdict(list)
    for path in PACKAGE_DIRECTORY.rglob("*.py"):
        for node in ast.parse(path.read_text()).body:
            if isinstance(node, ast.ClassDef):
                paths_by_name[node.name].append(path)
    assert {name: paths for name, paths in paths_by_name.items() if len(paths) > 1} == {}


def test_control_plane_tests_driver_traits_instead_of_names():
    paths = [p for n in DRIVER_INDEPENDENT_PACKAGES for p in (PACKAGE_DIRECTORY / n).rglob("*.py")]
    assert len(paths) > len(DRIVER_INDEPENDENT_PACKAGES)
    assert [path for path in paths if "DriverName." in path.read_text()] == []
