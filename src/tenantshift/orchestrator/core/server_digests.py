"""A digest of server names shows which servers a member's `server_count` included."""

import functools
import hashlib
import itertools

from tenantshift.catalog.records import RegionRecord

MAX_COMBINATION_COUNT = 50_000


def _hash_name(name: str) -> int:
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:6])


@functools.lru_cache(maxsize=16)
def compute_server_digest(names: tuple[str, ...]) -> int:
    """The result is independent of the order, and below 2**63 for up to 2**15 `names`."""
    return sum(map(_hash_name, names))


@functools.lru_cache(maxsize=64)
def _has_subset_with_digest(names: tuple[str, ...], size: int, digest: int) -> bool:
    """Return False also if none of the first `MAX_COMBINATION_COUNT` subsets has `digest`."""
    subsets = itertools.combinations(map(_hash_name, names), size)
    return digest in map(sum, itertools.islice(subsets, MAX_COMBINATION_COUNT))


def covers_expected_servers(region: RegionRecord, known: set[str], candidates: set[str]) -> bool:
    """Whether each set of servers that is larger than `known` has only `candidates` besides.

    `candidates` were added, removed or declared lost. A count cannot show that members included
    them: a backup may list a server that an unknown one has replaced.
    """
    server_sets = region.expected_server_sets
    if all(count != region.expected_server_count for count, _ in server_sets):
        return False  # An earlier release stored only the count.
    names, known_digest = tuple(sorted(candidates)), compute_server_digest(tuple(sorted(known)))
    return all(
        _has_subset_with_digest(names, count - len(known), digest - known_digest)
        for count, digest in server_sets
        if count > len(known)
    )
