"""The servers that have joined a region. Each server stores a replica, for a lost catalog.

A roster maps a server's name and `server_id` to a change count, which is odd while the server
belongs to the region. Counts only increase, so replicas merge in any order without a catalog.
"""

from collections.abc import Container, Mapping

RosterEntry = dict[str, int]  # change counts by `server_id`
Roster = dict[str, RosterEntry]  # by server name

REGIONS_ENTRY_NAME = "@regions"
"""No server can have this name. Its entry lists the other regions, as `REGION URL` for each URL."""


def list_joined_ids(entry: Mapping[str, int] | None) -> list[str]:
    return [server_id for server_id, count in (entry or {}).items() if count % 2]


def mark_joined(entry: RosterEntry | None, server_id: str) -> RosterEntry:
    entry = entry or {}
    return entry | {server_id: entry.get(server_id, 0) | 1}


def mark_removed(entry: RosterEntry | None, server_ids: Container[str | None]) -> RosterEntry:
    entry = entry or {}
    return entry | {key: entry[key] + 1 for key in list_joined_ids(entry) if key in server_ids}


def merge_entries(first: RosterEntry | None, second: RosterEntry) -> RosterEntry:
    first = first or {}
    return first | {key: max(count, first.get(key, 0)) for key, count in second.items()}


def list_roster_changes(known: Mapping[str, RosterEntry], received: Roster) -> Roster:
    """Return the merged entries that differ from those of `known`."""
    return {
        name: merged
        for name, entry in received.items()
        if entry != known.get(name)
        and (merged := merge_entries(known.get(name), entry)) != known.get(name)
    }
