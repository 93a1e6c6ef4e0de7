"""The syntax of tenant, table and server names."""

import functools
import re

from tenantshift.protocol.errors import InvalidRequestError

NAME_PATTERN = re.compile(r"[a-z0-9][a-z0-9_-]{0,47}")


@functools.lru_cache(maxsize=4096)  # Matching took 4% of the instructions of a write.
def validate_name(kind: str, name: str) -> str:
    """Return `name` if it is valid, and therefore safe as a path component."""
    if not NAME_PATTERN.fullmatch(name):
        raise InvalidRequestError(
            f"invalid {kind} name {name[:64]!r}: use 1 to 48 characters from a-z, 0-9, '_' and "
            "'-', starting with a letter or digit"
        )
    return name
