"""What a member tells its worker processes."""

from tenantshift.dbserver.jobs.messages import Job
from tenantshift.dbserver.jobs.pacer import Pace
from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.protocol.network import Request
from tenantshift.protocol.types import CopyId
from tenantshift.runtime.settings import ProcessSettings

IDLE_TIMEOUT_SECONDS = 60.0
"""A worker exits once it has had no job and no read for this long."""


class WorkerSettings(ProcessSettings, frozen=True, kw_only=True):
    """A worker process. Its member starts it, and reads its RPC port from standard output."""

    data_directory: str


class RunJob(Request[CopySummary], frozen=True):
    job: Job
    pace: Pace


class CancelJob(Request[None], frozen=True):
    """Replies once no job runs on `copy`."""

    copy: CopyId


class SetJobPace(Request[int], frozen=True):
    """Pace the job that runs on `copy`. The reply is the number of bytes that it has pulled."""

    copy: CopyId
    pace: Pace


class SetReadPace(Request[float], frozen=True):
    """Pace the replies to `ReadTables`. The reply is the number of seconds since the last one."""

    pace: Pace
