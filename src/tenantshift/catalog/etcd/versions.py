"""Refuses etcd releases with known data inconsistency bugs, or with an unknown log format."""

import re

from tenantshift.protocol.errors import UnsupportedVersionError


def check_etcd_version(version_text: str, *, is_supervised: bool = False) -> None:
    """Check the first `MAJOR.MINOR.PATCH` in `version_text`."""
    match = re.search(r"(\d+)\.(\d+)\.(\d+)", version_text)
    version = tuple(map(int, match.groups())) if match else ()
    subject = f"etcd version {match[0] if match else repr(version_text[:80])}"
    if not ((3, 4, 22) <= version < (3, 5) or version >= (3, 5, 6)):
        raise UnsupportedVersionError(
            f"{subject} is not supported: releases before 3.4.22, and 3.5.0 to 3.5.5, can lose "
            "committed data. Install a later one, such as Debian's package etcd-server."
        )
    if is_supervised and version >= (3, 6):
        raise UnsupportedVersionError(
            f"`up` cannot supervise {subject}, because it writes to the log files of 3.4 and 3.5: "
            "run the cluster yourself, and list it under [etcd] in the fleet file"
        )
