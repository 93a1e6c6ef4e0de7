"""Without a superuser, a moved tenant also behaves like one that never moved."""

import random
import re

import pytest

from tests.postgres.differential import features
from tests.postgres.differential.comparison import REFERENCE, SOURCE, TARGET, DifferentialFleet
from tests.postgres.differential.database import open_connection
from tests.postgres.differential.features import PASSWORD
from tests.postgres.differential.scenario import FIRST_DISTURBED_SEED
from tests.postgres.differential.tables import generate_table
from tests.postgres.managed.tenants import supply_password
from tests.postgres.objects.restricted_servers import grant_administration, run_restricted_servers
from tests.postgres.support.connections import create_slow_request_client

_LOGINS_QUERY = "SELECT rolname FROM pg_roles WHERE starts_with(rolname, %s) AND rolcanlogin"
EXPECTED_REFUSAL = re.compile("the agent is no superuser|a trial restore of its schema fails")
VIEW_DIFFERENCE = re.compile(r"\w+_view rows: ")
# The others always have an object that only a superuser can copy.
GENERATORS = (
    features.generate_citext,
    features.generate_foreign_keys,
    features.generate_hstore_trigger,
    features.generate_large_objects,
    features.generate_lookup_index,
    features.generate_partitions,
    features.generate_privilege_detector,
    features.generate_setting_dependent_values,
    features.generate_tenant_casts,
)


class RestrictedFleet(DifferentialFleet):
    def __init__(self, servers, source_version):
        super().__init__(servers.cluster, source_version, servers)
        self.announced_refusal = None

    def check_seed(self, seed, **options):
        generators = [generate_table, generate_table, *random.Random(seed).sample(GENERATORS, 3)]
        return super().check_seed(seed, generators, **options)

    def _adopt_tenant(self, scenario, tenant):
        name = scenario.tenant
        # A superuser's session would postpone the cutover for as long as it lasts.
        tenant.maintenance_login = {"user": f"{name}_owner", "password": PASSWORD}
        grant_administration(self._servers, f"{name}_")
        with open_connection(self._servers.get_conninfo(SOURCE)) as connection:
            logins = connection.execute(_LOGINS_QUERY, [f"{name}_"]).fetchall()
        for (role,) in logins:
            assert supply_password(self._cluster, role, SOURCE, PASSWORD).returncode == 0
        super()._adopt_tenant(scenario, tenant)
        for kind in ("types", "owner", "refresh"):
            self._cluster.run_json("tenant", "accept-difference", name, f"{kind}:*")
        spec = {"kind": "move", "tenant": name, "target": TARGET}
        plan = create_slow_request_client(self._cluster).send_request("POST", "/v1/preview", spec)
        self.announced_refusal = plan.get("blocked_reason")


def list_differences(result):
    """The target refreshes a materialized view, and the reference does not."""
    return [line for line in result.differences if not VIEW_DIFFERENCE.match(line)]


@pytest.fixture(scope="module", params=[(17, 17), (17, 18)], ids=["17-17", "17-18"])
def fleet(request, create_shared_cluster):
    versions = dict(zip((SOURCE, TARGET), request.param, strict=True))
    versions[REFERENCE] = versions[SOURCE]
    gateway = {"default_pool_mode": "transaction"}
    with run_restricted_servers(create_shared_cluster, versions, gateway=gateway) as servers:
        yield RestrictedFleet(servers, versions[SOURCE])


@pytest.mark.extended
@pytest.mark.parametrize(
    "seed", [*range(16), *range(FIRST_DISTURBED_SEED, FIRST_DISTURBED_SEED + 4)]
)
def test_moved_tenant_behaves_like_reference(fleet, seed):
    result = fleet.check_seed(seed)
    assert list_differences(result) == []
    assert result.is_moved or EXPECTED_REFUSAL.search(fleet.announced_refusal or ""), (
        result.refusals
    )


@pytest.mark.extended
def test_staged_tenants_behave_like_their_references(fleet):
    for result in fleet.check_staged_seeds(
        [FIRST_DISTURBED_SEED + index for index in (10, 11, 12)]
    ):
        assert list_differences(result) == []
        assert result.is_moved, result.refusals
