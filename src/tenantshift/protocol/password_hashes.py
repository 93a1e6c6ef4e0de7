"""Parses, checks and computes PostgreSQL's password hashes."""

import base64
import functools
import hashlib
import hmac
import re
import stringprep
import unicodedata

DEFAULT_ITERATION_COUNT = 4096
MAX_ITERATION_COUNT = 100_000
"""Of a hash that is compared with a stored password. The comparison blocks its process."""

SCRAM_VERIFIER = re.compile(
    r"SCRAM-SHA-256\$([1-9][0-9]{0,8}):((?:_{4})*(?:_{4}|_{3}=|_{2}==))\$(_{43}=):_{43}=".replace(
        "_", "[A-Za-z0-9+/]"
    )
)
_PROHIBITED_CHARACTER_TESTS = (
    *(stringprep.in_table_a1, stringprep.in_table_c21_c22, stringprep.in_table_c3),
    *(stringprep.in_table_c4, stringprep.in_table_c5, stringprep.in_table_c6),
    *(stringprep.in_table_c7, stringprep.in_table_c8, stringprep.in_table_c9),
)


def _normalize_password(password: str) -> str:
    """Apply SASLprep as PostgreSQL does: it checks before NFKC, and keeps a rejected `password`."""
    spaced = (" " if stringprep.in_table_c12(character) else character for character in password)
    mapped = "".join(character for character in spaced if not stringprep.in_table_b1(character))
    if not mapped or any(any(map(test, mapped)) for test in _PROHIBITED_CHARACTER_TESTS):
        return password
    right_to_left = list(map(stringprep.in_table_d1, mapped))
    has_left_to_right = any(map(stringprep.in_table_d2, mapped))
    if any(right_to_left) and (has_left_to_right or not (right_to_left[0] and right_to_left[-1])):
        return password
    return unicodedata.normalize("NFKC", mapped)


def compute_scram_keys(password: str, salt: bytes, iteration_count: int) -> tuple[bytes, bytes]:
    """Return SCRAM's client key and server key."""
    normalized = _normalize_password(password).encode()
    salted = hashlib.pbkdf2_hmac("sha256", normalized, salt, iteration_count)
    client_key = hmac.digest(salted, b"Client Key", "sha256")
    return client_key, hmac.digest(salted, b"Server Key", "sha256")


def _compute_keys(password: str, salt: bytes, iteration_count: int) -> tuple[bytes, bytes]:
    """Return SCRAM's stored key and server key."""
    client_key, server_key = compute_scram_keys(password, salt, iteration_count)
    return hashlib.sha256(client_key).digest(), server_key


def compute_md5_verifier(role: str, password: str) -> str:
    return "md5" + hashlib.md5((password + role).encode()).hexdigest()


def get_hash_parameters(verifier: str) -> str:
    """Return `ITERATIONS:SALT`, which a server sends to any client, or "" for an MD5 hash."""
    match = SCRAM_VERIFIER.fullmatch(verifier)
    return f"{match[1]}:{match[2]}" if match and int(match[1]) <= MAX_ITERATION_COUNT else ""


@functools.lru_cache(maxsize=1 << 14)
def compute_verifier(hash_parameters: str, role: str, password: str) -> str:
    if not hash_parameters:
        return compute_md5_verifier(role, password)
    iteration_count, salt = hash_parameters.split(":")
    keys = _compute_keys(password, base64.b64decode(salt), int(iteration_count))
    stored_key, server_key = (base64.b64encode(key).decode() for key in keys)
    return f"SCRAM-SHA-256${hash_parameters}${stored_key}:{server_key}"


def is_hash_of_password(verifier: str, role: str, password: str) -> bool:
    return verifier == compute_verifier(get_hash_parameters(verifier), role, password)


def derive_verifier(role: str, password: str, salt_key: str) -> str:
    """Return the same hash on each server."""
    salt = hmac.digest(salt_key.encode(), f"{role}\0{password}".encode(), "sha256")[:16]
    parameters = f"{DEFAULT_ITERATION_COUNT}:{base64.b64encode(salt).decode()}"
    return compute_verifier(parameters, role, password)
