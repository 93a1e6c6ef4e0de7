"""How planning functions obtain tenant inventories without doing I/O.

A planning function is a generator. It yields the names of the servers whose inventories it needs,
receives them, and finally returns its result. An empty request only marks a point at which an
event loop may run other tasks. A server that cannot be read is absent from the response.
"""

from collections.abc import Generator, Mapping, Sequence
from typing import TypeVar

from tenantshift.planner.fleet import TenantInventory

Result = TypeVar("Result")
Inventories = Mapping[str, TenantInventory]
Planning = Generator[Sequence[str], Inventories, Result]


def run_planning(planning: Planning[Result], inventories: Inventories) -> Result:
    """Run `planning` to completion over inventories that are in memory."""
    try:
        names = next(planning)
        while True:
            names = planning.send(
                {name: inventories[name] for name in names if name in inventories}
            )
    except StopIteration as stop:
        result: Result = stop.value
        return result
