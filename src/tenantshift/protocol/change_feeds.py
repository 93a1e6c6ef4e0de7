"""What gateways and agents share about a tenant's logical replication slots.

See journal/design/change-feeds.md.
"""

FIRST_EPOCH_SETTING = "tenantshift.first_feed_epoch"
"""A setting of the database: the epoch of the first copy from which a slot may have moved."""
FEED_APPLICATION_NAME = "change feed through a gateway"
"""A WAL sender with this name only streams, and runs no later statement."""
SUPPORTED_PLUGINS = ("pgoutput", "test_decoding")
"""A gateway knows where their output has WAL positions."""
LSN_BITS = 48
"""A subscriber sees each WAL position with the copy's index in the bits above these."""
MAX_COPY_INDEX = 2**15 - 1  # Some clients have signed positions.


def compute_copy_index(first_epoch: str | None, epoch: int) -> int:
    """Return how far the copy of `epoch` is from the first. `first_epoch` is the setting's text."""
    is_valid = first_epoch is not None and first_epoch.isascii() and first_epoch.isdecimal()
    return max(epoch - int(first_epoch or 0), 0) if is_valid else 0
