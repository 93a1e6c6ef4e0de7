"""What one running job works with."""

from dataclasses import dataclass, field

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.jobs.pacer import Pacer
from tenantshift.dbserver.jobs.read_limiter import ReadLimiter
from tenantshift.protocol.network import Network


@dataclass
class JobContext:
    disk: Disk
    network: Network
    pacer: Pacer
    read_limiter: ReadLimiter = field(default_factory=ReadLimiter)
    copied_bytes: int = 0  # that a pull has stored, earlier runs included
