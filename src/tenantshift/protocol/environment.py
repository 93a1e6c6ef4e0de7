"""The sources of nondeterminism that protocol logic may use, besides the event loop's clock."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random, SystemRandom

from tenantshift.protocol.network import Network


@dataclass(frozen=True)
class Environment:
    network: Network
    random: Random = field(default_factory=SystemRandom)
    get_wall_time: Callable[[], float] = time.time
    """Unix time, for display and retention only. It can jump."""
