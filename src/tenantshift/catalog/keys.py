"""The key layout of a region's catalog.

Only `fleet/` is held in memory. `placement/` is read by key and watched, but never scanned on a
hot path, because an etcd range read costs time for every key that remains in the range.
"""

import re
from random import Random

from tenantshift.catalog.records import (
    CapacityRecord,
    CreationRecord,
    DeletionRecord,
    LeaseRecord,
    MoveRecord,
    MoveTotals,
    Placement,
    RegionRecord,
    ServerRecord,
    TenantEntry,
    UnwitnessedDeletion,
)
from tenantshift.catalog.tables import Table
from tenantshift.protocol.roster import RosterEntry

REGION_NAME = "state"
REGION = Table("fleet/region/", RegionRecord, is_rarely_written=True)[REGION_NAME]
SERVERS = Table("fleet/server/", ServerRecord)
REMOVED_SERVERS = Table("fleet/removed-server/", ServerRecord)
ROSTER = Table("fleet/roster/", RosterEntry, is_rarely_written=True)  # see `protocol.roster`
CAPACITIES = Table("fleet/ledger/", CapacityRecord)
OPEN_MOVES = Table("fleet/move/", MoveRecord)
MOVE_TOTALS = Table("fleet/move-totals/", MoveTotals)  # OPERATION_ID/SOURCE
CREATIONS = Table("fleet/creation/", CreationRecord)
DELETIONS = Table("fleet/deletion/", DeletionRecord)
UNWITNESSED_DELETIONS = Table("fleet/unwitnessed-deletion/", UnwitnessedDeletion)  # TENANT.EPOCH
WATCH_BARRIERS = Table("fleet/barrier/", bool)  # by orchestrator; see `synchronize_mirror`
LEASES = Table("fleet/lease/", LeaseRecord)

PLACEMENTS = Table("placement/", Placement)
TENANT_INDEX = Table("tenant/", TenantEntry)  # SERVER/TENANT
FINISHED_MOVES = Table("history/move/", MoveRecord)  # see `get_history_name`
COMMIT_MARKERS = Table("commit/", int)  # ORCHESTRATOR/INDEX

_HEX_DIGITS = "0123456789abcdef"
_HEX_COMPLEMENT = str.maketrans(_HEX_DIGITS, _HEX_DIGITS[::-1])


def generate_id(kind: str, wall_time: float, random: Random) -> str:
    """Return a unique ID. IDs of one `kind` sort by time."""
    return f"{kind}-{max(0, int(wall_time * 1000)):011x}{random.getrandbits(40):010x}"


def parse_id_time(record_id: str) -> float:
    """Return the wall time in an ID of `generate_id`, or 0 for any other text."""
    match = re.fullmatch(r"\w+-([0-9a-f]{11})[0-9a-f]{10}", record_id)
    return int(match[1], 16) / 1000 if match else 0.0


def get_history_name(record_id: str) -> str:
    """Return a name that sorts newest first, because stores read ranges in ascending order."""
    kind, _, digits = record_id.partition("-")
    return f"{kind}-{digits.translate(_HEX_COMPLEMENT)}"
