"""Without a superuser, each kind of object arrives identical, or the dry run names it."""

import re

import pytest

from tests.postgres.objects.databases import (
    REFERENCE,
    SOURCE,
    TARGET,
    parse_case,
    skip_if_unsupported,
)
from tests.postgres.objects.restricted_servers import RestrictedPair, run_restricted_servers
from tests.postgres.objects.test_object_kinds import CASE_FILES

VERSIONS = {SOURCE: 17, TARGET: 17, REFERENCE: 17}
# In addition to those that a superuser's move refuses. Each has a pattern for its reason.
REFUSALS = {
    "contrib_extensions": "extension bloom is not trusted",
    "database_settings": r"only a superuser can store the setting app\.plan",
    "event_triggers": "event trigger ddl_audit",
    "extension_of_former_superuser": "extension earthdistance is not trusted",
    "extension_owner": r"function extensions\.set_limit",
    "foreign_data_and_publications": "user mapping of tenant_owner",
    "implicit_cast_to_text": "only a superuser can create cast",
    "implicit_casts": "only a superuser can create cast",
    "implicit_operators": r"public\.mailbox has forced row security",
    "maintained_catalogs": "pg_subscription",
    "materialized_views": r"public\.stale cannot be copied",
    "null_in_domain_column": r"public\.product_report cannot be copied",
    "parameter_privileges": "parameter privileges",
    "public_schema_dropped": "plpgsql was dropped",
    "replaced_generation_function": r"column gross of public\.invoice",
    "roles_and_grants": "the current password of role",
    "row_level_security": r"public\.document has forced row security",
    "settings_of_table_owner": "a superuser owns extension unaccent",
}
ACCEPTED_KINDS = {"newlines_in_names": ["types", "refresh"]}  # The default is only `types`.
DEFAULT_CASES = {
    ("database_owner_privileges", "stream"),
    ("foreign_key_order", "dump"),
    ("functions_in_expressions", "stream"),
    ("large_objects", "stream"),
    ("replaced_generation_function", "dump"),
    ("row_level_security", "dump"),
    ("triggers_and_rules", "stream"),
    ("web_application", "stream"),
}


@pytest.fixture(scope="module")
def servers(create_shared_cluster):
    with run_restricted_servers(create_shared_cluster, VERSIONS) as servers:
        yield servers


@pytest.mark.parametrize(
    ("case_file", "strategy"),
    [
        pytest.param(
            path,
            strategy,
            id=f"{path.stem}-{strategy}",
            marks=() if (path.stem, strategy) in DEFAULT_CASES else pytest.mark.extended,
        )
        for path in CASE_FILES
        for strategy in ("dump", "stream")
    ],
)
def test_database_equals_reference_or_is_refused_in_advance(servers, case_file, strategy):
    case = parse_case(case_file.read_text())
    skip_if_unsupported(case, VERSIONS)
    pair = RestrictedPair(servers, case)
    reason = pair.accept_announced_differences(ACCEPTED_KINDS.get(case_file.stem, ["types"]))
    expected = REFUSALS.get(case_file.stem) or case["must be refused"]
    assert re.search(expected, reason or "") if expected else not reason, reason
    with pair.write_continuously():
        move = pair.finish_move(pair.start_move(strategy))
    if move["phase"] != "succeeded" and not expected:
        assert case["may be refused"] and re.search(case["may be refused"], move["error"]), move
    assert not (expected and move["phase"] == "succeeded")
    pair.assert_equal()
    pair.write_to_both(case["during move"])
    pair.assert_equal()
