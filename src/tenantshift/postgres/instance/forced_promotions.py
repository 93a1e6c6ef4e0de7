"""Records each forced promotion in the timeline history, and finds the WAL that it discarded.

PostgreSQL copies a history file's comments into those of all later timelines, and standbys, clones
and rewinds copy those files. So the record lasts as long as the data that it is about.
"""

import re

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.discarded_data import DiscardedWal
from tenantshift.postgres.instance.wal_files import WalFiles
from tenantshift.postgres.sql.wal_positions import format_lsn, parse_history
from tenantshift.runtime.child_process import write_service_file

FORCE_FILE_NAME = "force-promotion"
"""With it, the operator gives up the commits that only absent instances may have."""
_FORCED_TIMELINE = re.compile(r"^# tenantshift: timeline (\d+) is forced$", re.MULTILINE)


def record_forced_promotion(files: DataFiles, parent_timeline: int, timeline: int) -> None:
    """Call this before the promotion from `parent_timeline` to `timeline`."""
    history = f"{files.read_history(parent_timeline)}# tenantshift: timeline {timeline} is forced\n"
    write_service_file(files.get_history_file(parent_timeline), history)


def has_missed_forced_promotion(files: DataFiles, primary_history: str) -> bool:
    """Return whether the primary's history has a forced timeline that `files` never followed."""
    own_timeline = files.read_newest_timeline()
    own_timelines = {own_timeline, *parse_history(files.read_history(own_timeline))}
    return not own_timelines.issuperset(map(int, _FORCED_TIMELINE.findall(primary_history)))


def find_discarded_wal(
    files: DataFiles, wal_files: WalFiles, position: tuple[int, int], primary_history: str
) -> DiscardedWal | None:
    """Return the WAL up to `position` that the primary lacks after a forced promotion."""
    if not has_missed_forced_promotion(files, primary_history):
        return None
    timeline, end_lsn = position
    own_ends = parse_history(files.read_history(timeline)) | {timeline: end_lsn}
    fork_lsns = parse_history(primary_history)
    common_timelines = own_ends.keys() & fork_lsns.keys()
    start_lsn = max((min(own_ends[item], fork_lsns[item]) for item in common_timelines), default=0)
    if start_lsn >= end_lsn:
        return None
    commit_count = wal_files.count_commits(start_lsn)
    return DiscardedWal(timeline, format_lsn(start_lsn), format_lsn(end_lsn), commit_count)
