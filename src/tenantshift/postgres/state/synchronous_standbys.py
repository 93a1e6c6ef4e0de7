"""Which standbys can have acknowledged a commit, according to `synchronous_standby_names`."""

import re
from collections.abc import Collection
from typing import NamedTuple

_COUNTED_LIST = re.compile(r"\s*(?:any|first)?\s*(\d+)\s*\((.*)\)\s*", re.DOTALL)
_NAME = re.compile(r'"((?:[^"]|"")*)"|([^,\s]+)')


class SynchronousStandbys(NamedTuple):
    quorum_size: int  # 0 without synchronous replication
    names: frozenset[str]

    def may_include(self, application_name: str | None) -> bool:
        """`application_name` is None if it is unknown."""
        if application_name is None or "*" in self.names:
            return self.quorum_size > 0
        return application_name.lower() in self.names

    def may_have_quorum(self, absent_count: int, present_names: Collection[str | None]) -> bool:
        """Return whether `absent_count` standbys can have acknowledged a commit by themselves."""
        if "*" not in self.names:
            other_names = self.names - {name.lower() for name in present_names if name}
            if other_names != self.names:  # Otherwise several standbys may share a default name.
                absent_count = min(absent_count, len(other_names))
        return 0 < self.quorum_size <= absent_count


def parse_synchronous_standbys(setting: str) -> SynchronousStandbys:
    match = _COUNTED_LIST.fullmatch(setting.lower())
    items = _NAME.findall(match[2] if match else setting.lower())
    names = frozenset(quoted.replace('""', '"') or plain for quoted, plain in items)
    return SynchronousStandbys(int(match[1]) if match else int(bool(names)), names)
