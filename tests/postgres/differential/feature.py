"""The unit from which a random database is composed."""

import dataclasses
import random
from collections.abc import Callable


@dataclasses.dataclass
class Feature:
    """Objects that no other feature uses, with their writes and the statements that observe them.

    In the SQL, `@` is the feature's unique prefix, and `:tenant` the name of the database, which
    is also the prefix of its roles. All SQL is deterministic and independent of physical row order.
    """

    setup: str
    """Run by the owner."""
    probes: list[str] = dataclasses.field(default_factory=list)
    """Each is run and rolled back. Its rows, in any order, or its SQLSTATE are compared."""
    generate_write: Callable[[random.Random], str] | None = None
    """Returns one transaction. It may fail, and must then fail on the reference too."""
    extensions: tuple[str, ...] = ()
    server_setup: str = ""
    """Run by a superuser before `setup`."""
    superuser_setup: str = ""
    """Run by a superuser after `setup`."""
    role_probes: dict[str, list[str]] = dataclasses.field(default_factory=dict)
    """Probes by the login role that runs them."""
    may_be_refused: bool = False
    has_stale_index: bool = False
    """The reference's own index is corrupt, so only sequential scans are compared."""


@dataclasses.dataclass(frozen=True)
class FeatureContext:
    rng: random.Random
    source_version: int
    encoding: str
    marker_path: str
    """A file that only a superuser can create."""
    tenant_rng: random.Random
    """`rng` is the same for the tenants of a family, and this is not."""
