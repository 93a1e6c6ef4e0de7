"""A moved tenant behaves like one that never moved. `__main__.py` runs more seeds."""

import pytest

from tests.postgres.differential import features
from tests.postgres.differential.comparison import DifferentialFleet, build_fleet
from tests.postgres.differential.database import open_connection
from tests.postgres.differential.scenario import (
    FAMILY_SIZE,
    FIRST_DISTURBED_SEED,
    FIRST_FAMILY_SEED,
)


@pytest.fixture(scope="module", params=[(15, 15), (15, 17), (17, 18)], ids=str)
def fleet(request, create_shared_cluster):
    return DifferentialFleet(create_shared_cluster(**build_fleet(*request.param)), request.param[0])


@pytest.mark.parametrize("seed", range(12))
def test_moved_tenant_behaves_like_reference(fleet, seed):
    result = fleet.check_seed(seed)
    assert result.differences == []
    assert result.is_moved or result.may_be_refused, result.refusals


@pytest.mark.parametrize("family", range(2))
def test_tenants_with_similar_schemas_behave_like_their_references(fleet, family):
    for index in range(FAMILY_SIZE):
        result = fleet.check_seed(FIRST_FAMILY_SEED + family * FAMILY_SIZE + index)
        assert result.differences == []
        assert result.is_moved or result.may_be_refused, result.refusals


@pytest.mark.parametrize("fleet", [(15, 17)], indirect=True, ids=str)
@pytest.mark.parametrize("index", range(4))
def test_tenant_behaves_like_reference_after_migrations_and_interruptions(fleet, index):
    result = fleet.check_seed(FIRST_DISTURBED_SEED + index)
    assert result.differences == []
    assert result.is_moved or result.may_be_refused, result.refusals


@pytest.mark.parametrize("fleet", [(15, 15)], indirect=True, ids=str)
@pytest.mark.parametrize(
    ("seed", "generator", "alteration", "expected"),
    [
        (100, features.generate_lookup_index, "DELETE FROM lookup_index0_item", "item rows"),
        (
            101,
            features.generate_lookup_index,
            "CREATE OR REPLACE FUNCTION lookup_index0_get_name(int) RETURNS text IMMUTABLE "
            "RETURN 'other'",
            "fails amcheck",
        ),
        (102, features.generate_citext, "TRUNCATE citext0_account", "SQLSTATE 23505"),
        (103, features.generate_roles, "ALTER ROLE seed103_roles0_member SET work_mem = 99", "7MB"),
        (
            104,
            features.generate_privilege_detector,
            "SET ROLE seed104_owner; SELECT privilege_de0_detect(1)",
            "ran as superuser",
        ),
    ],
)
def test_comparison_finds_alteration(fleet, seed, generator, alteration, expected):
    def alter_tenant(tenant):
        with open_connection(tenant.superuser_conninfo, dbname=f"seed{seed}") as connection:
            connection.execute(alteration)

    result = fleet.check_seed(seed, [generator], alter_tenant)
    assert expected in "\n".join(result.differences)
