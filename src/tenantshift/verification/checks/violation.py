"""What the checks have in common."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from enum import StrEnum
from typing import TypeVar

import msgspec

from tenantshift.verification.history import Operation

Key = TypeVar("Key")
Item = TypeVar("Item")


class Promise(StrEnum):
    DURABILITY = "durability"
    LINEARIZABILITY = "linearizability"
    REFUSAL = "refusal"
    SINGLE_WRITER = "single_writer"
    TERMINATION = "termination"
    LIMITS = "limits"
    AVAILABILITY = "availability"
    ROUTING = "routing"
    INTERFACE = "interface"


class Violation(msgspec.Struct, frozen=True):
    """`evidence` holds the operations that contradict each other."""

    promise: Promise
    message: str
    evidence: tuple[Operation, ...] = ()

    def __str__(self) -> str:
        return "\n    ".join([f"{self.promise}: {self.message}", *map(_format, self.evidence)])


def _format(operation: Operation) -> str:
    fields = msgspec.structs.asdict(operation).items()
    return " ".join(f"{name}={value}" for name, value in fields if value is not None)


def group_by(items: Iterable[Item], get_key: Callable[[Item], Key]) -> dict[Key, list[Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return dict(groups)
