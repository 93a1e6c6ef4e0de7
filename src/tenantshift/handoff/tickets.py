"""Orders the admin changes that reach a server without a catalog transaction."""

from random import Random

from tenantshift.protocol.commands import IssueTicket
from tenantshift.protocol.errors import UnavailableError

MAX_TICKET_COUNT = 1024


class Tickets:
    """Needs no durable state, because a forgotten ticket is refused, and its client retries."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._tickets: dict[str, str] = {}  # by subject, oldest first

    async def issue_ticket(self, request: IssueTicket) -> str:
        self._tickets.pop(request.subject, None)
        if len(self._tickets) >= MAX_TICKET_COUNT:
            del self._tickets[next(iter(self._tickets))]
        ticket = self._tickets[request.subject] = f"{self._random.getrandbits(64):016x}"
        return ticket

    def check_ticket(self, ticket: str) -> None:
        if ticket not in self._tickets.values():
            raise UnavailableError("a later change or a failover has overtaken this change")
