"""Refuses etcd releases with known data inconsistency bugs, and untested series."""

import re

from tenantshift.protocol.errors import UnsupportedVersionError


def check_etcd_version(version_text: str) -> None:
    """Check the first `MAJOR.MINOR.PATCH` in `version_text`."""
    match = re.search(r"(\d+)\.(\d+)\.(\d+)", version_text)
    version = tuple(map(int, match.groups())) if match else ()
    if not ((3, 4, 22) <= version < (3, 5) or (3, 5, 6) <= version < (3, 6)):
        raise UnsupportedVersionError(
            f"etcd version {match[0] if match else repr(version_text[:80])} is not supported: "
            "releases before 3.4.22, and 3.5.0 to 3.5.5, can lose committed data, and 3.6 and "
            "later are untested. Install a later 3.4 or 3.5, such as Debian's package etcd-server."
        )
