"""Derives a database, its settings, its writes and a move strategy from a seed."""

import random

from tests.postgres.differential import features, shared_schemas
from tests.postgres.differential.feature import FeatureContext
from tests.postgres.differential.tables import generate_table

_SETTING_VALUES = {
    "TimeZone": ["'America/New_York'", "'Australia/Sydney'"],
    "DateStyle": ["'SQL, DMY'", "'German'"],
    "IntervalStyle": ["sql_standard", "iso_8601"],
    "bytea_output": ["escape"],
    "extra_float_digits": ["-3"],
    "default_text_search_config": ["'pg_catalog.german'"],
    "default_transaction_isolation": ["'repeatable read'"],
    "default_toast_compression": ["lz4"],
    "statement_timeout": ["'10min'"],
    "transform_null_equals": ["on"],
}
_MIN_VECTOR_VERSION = 17
FIRST_FAMILY_SEED = 1_000_000
FAMILY_SIZE = 4
"""From `FIRST_FAMILY_SEED`, this many adjacent seeds have similar schemas, and share a template."""
FIRST_DISTURBED_SEED = 2_000_000
"""From this seed, a move also meets migrations, lost sessions and restarts of its agents."""


class Scenario:
    """`generators` replaces the random choice of features."""

    def __init__(self, seed, source_version, marker_directory, generators=None):
        has_family, tenant_rng = seed >= FIRST_FAMILY_SEED, random.Random(f"tenant {seed}")
        rng = random.Random(seed - seed % FAMILY_SIZE if has_family else seed)
        self.has_maintenance = has_family and tenant_rng.random() < 0.5
        disturbance_rng = random.Random(f"disturbances {seed}")
        is_disturbed = seed >= FIRST_DISTURBED_SEED
        self.migration_count = disturbance_rng.choice([1, 1, 2, 3, 5]) * is_disturbed
        """For each writer."""
        self.is_disturbed_early = disturbance_rng.random() < 0.15
        """Otherwise the disturbances begin once the target has the schema, on any machine."""
        self.interruptions = disturbance_rng.choices(
            ["source sessions", "target sessions", "source agent", "target agent"],
            [10, 10, 1, 1],
            k=disturbance_rng.choice([0, 0, 1, 2]) * is_disturbed,
        )
        self.seed = seed
        self.tenant = f"seed{seed}"
        self.marker_path = marker_directory / self.tenant
        self.strategy = rng.choice(["dump", "stream"])
        self.encoding = rng.choice(["UTF8"] * 7 + ["LATIN1"])
        self.extension_schema = rng.choice(["public", "public", "extensions"])
        names = rng.sample(list(_SETTING_VALUES), rng.randint(0, 5))
        self.settings = {name: rng.choice(_SETTING_VALUES[name]) for name in names}
        if self.extension_schema != "public":
            self.settings["search_path"] = f"public, {self.extension_schema}"
        if generators is None:
            available = [
                generator
                for generator in features.FEATURE_GENERATORS
                if generator is not features.generate_vectors
                or source_version >= _MIN_VECTOR_VERSION
            ]
            generators = [generate_table] * rng.randint(1, 3)
            generators += rng.sample(available, rng.randint(1, 3))
            if has_family:
                self.strategy = tenant_rng.choice(["dump", "stream"])
                generators += rng.sample(shared_schemas.FAMILY_GENERATORS, rng.randint(1, 2))
                generators.append(shared_schemas.generate_literals)
        marker_path = str(self.marker_path)
        context = FeatureContext(rng, source_version, self.encoding, marker_path, tenant_rng)
        self.features = {
            f"{generator.__name__.removeprefix('generate_')[:12]}{index}_": generator(context)
            for index, generator in enumerate(generators)
        }
        self.may_be_refused = any(item.may_be_refused for item in self.features.values())

    def expand_sql(self, prefix, sql):
        return sql.replace("@", prefix).replace(":tenant", self.tenant)
