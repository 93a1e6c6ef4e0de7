"""Lists the files that write to PostgreSQL's system catalogs directly.

Such a write needs a superuser, and must be checked against each new major version. Prefer a SQL
command. Add a file here only if none has the required effect.
"""

import re
from pathlib import Path

import pytest

import tenantshift

PACKAGE_DIRECTORY = Path(tenantshift.__file__).parent
# A catalog that is chosen at run time must be in a variable called `catalog`.
CATALOG_WRITE = re.compile(
    r"\b(UPDATE|DELETE\s+FROM|INSERT\s+INTO)\s+(ONLY\s+)?(pg_(?!temp\b)|\{catalog\})"
)
PERMITTED_FILES = {
    "postgres/fencing/closed_databases.py",
    "postgres/fencing/legacy_markers.py",
    "postgres/lifecycle/copies.py",
    "postgres/lifecycle/drop_obstacles.py",
    "postgres/schema/amendments.py",
    "postgres/schema/catalog_statistics.py",
    "postgres/schema/confinement.py",
    "postgres/schema/constant_cycles.py",
    "postgres/schema/corrections.py",
    "postgres/schema/detached_storage.py",
    "postgres/schema/foreign_keys.py",
    "postgres/schema/index_builds.py",
    "postgres/schema/properties.py",
    "postgres/schema/relation_oids.py",
    "postgres/schema/schema_roles.py",
    "postgres/schema/session_language.py",
    "postgres/schema/tables.py",
    "postgres/schema/type_oids.py",
    "postgres/schema/type_renumbering.py",
    "postgres/sql/catalog_text.py",
    "postgres/state/ownership.py",
    "postgres/state/role_catalog.py",
    "postgres/transfer/adjustments.py",
    "postgres/transfer/large_objects.py",
    "postgres/transfer/read_views.py",
    "postgres/transfer/reader.py",
    "postgres/transfer/statistics.py",
    "postgres/transfer/writer.py",
}


def test_only_the_permitted_files_write_to_system_catalogs():
    writers = {
        str(path.relative_to(PACKAGE_DIRECTORY))
        for path in PACKAGE_DIRECTORY.rglob("*.py")
        if CATALOG_WRITE.search(path.read_text())
    }
    assert writers == PERMITTED_FILES


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("UPDATE pg_class SET relpages = 0", True),
        ("DELETE\n    FROM ONLY pg_catalog.pg_depend", True),
        ("INSERT INTO {catalog} VALUES (1)", True),
        ("INSERT INTO pg_temp.rows VALUES (1)", False),
        ("SELECT FROM pg_class FOR UPDATE", False),
    ],
)
def test_pattern_recognizes_catalog_writes(statement, expected):
    assert bool(CATALOG_WRITE.search(statement)) == expected
