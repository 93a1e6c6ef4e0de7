"""Prevents a takeover while a test holds a server's primary agent at a failpoint."""

import contextlib

from tests.postgres.support.connections import get_standby_agent


@contextlib.contextmanager
def stop_standby_agent(cluster, server="db-0"):
    """It would replace an agent that is paused for 2.5 s. Repair other faults inside the block."""
    standby = get_standby_agent(cluster, server)
    standby.kill()
    try:
        yield
    finally:
        standby.start()
    cluster.wait_until_in_sync()
