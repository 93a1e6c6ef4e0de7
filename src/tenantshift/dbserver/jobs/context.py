"""What one running job works with."""

from dataclasses import dataclass

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.jobs.pacer import Pacer
from tenantshift.protocol.network import Network


@dataclass
class JobContext:
    disk: Disk
    network: Network
    pacer: Pacer
    copied_bytes: int = 0  # that a pull has stored, earlier runs included
