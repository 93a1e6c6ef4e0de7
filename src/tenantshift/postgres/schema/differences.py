"""The differences between a source and a target that an operator can accept."""

import shlex
from collections.abc import Container
from typing import NamedTuple

from tenantshift.protocol.postgres import Finding

DIFFERENCE_KINDS = (
    *("collation", "file", "index", "oid", "setting", "zone"),
    *("body", "built-in", "path", "publication", "release", "stemmer"),
    *("owner", "refresh", "types"),
)
"""A difference that depends on the rows or on the target has the name `KIND:OBJECT`."""


def is_accepted(name: str, accepted_names: Container[str]) -> bool:
    """`KIND:*` accepts every difference of that kind."""
    return name in accepted_names or f"{name.partition(':')[0]}:*" in accepted_names


def format_acceptance_fix(name: str, condition: str) -> str:
    return f"if {condition}, run `tenantshift tenant accept-difference TENANT {shlex.quote(name)}`"


class Difference(NamedTuple):
    name: str | None  # None if the move would fail even with an acceptance
    problem: str
    fix: str
    condition: str = "that is harmless"  # under which the operator may accept it

    def build_finding(self) -> Finding:
        acceptance = self.name and f", or {format_acceptance_fix(self.name, self.condition)}"
        return Finding("error", self.problem, self.fix + (acceptance or ""))
