"""The states in which a postmaster serves its open sessions, but admits no new one."""

import enum


class PostmasterFault(enum.StrEnum):
    SUSPENDED = "PostgreSQL's postmaster is suspended by a signal or a debugger"
    SHUTTING_DOWN = "PostgreSQL is shutting down"
