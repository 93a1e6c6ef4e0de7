"""Turns the cutover into the conventional one, in every process that has this on its PYTHONPATH.

The source still freezes, drains and fences itself durably, but then tells nobody except the
orchestrator. Writes resume only after the orchestrator has committed the switch to the catalog,
activated the target and published the route, and an app server has learned that route.
"""

from tenantshift.handoff.cutover import Cutover
from tenantshift.handoff.ledger import LocalLedger


async def leave_activation_to_orchestrator(cutover):
    pass


def withhold_redirect(ledger, tenant, request_epoch):
    return None


Cutover.send_token = leave_activation_to_orchestrator
LocalLedger.find_redirect = withhold_redirect
