"""The file of `catalog backup`: JSON lines with a header, the pages and a trailer."""

import contextlib
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from tenantshift.protocol.admin import describe_validation_error
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.recovery import BackupPage
from tenantshift.runtime.data_directory import open_replacement
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

_FORMAT_NAME = "tenantshift-catalog-backup"
_MAX_HEADER_LENGTH = 1000
_TRAILER = b'{"complete":true}'


class _BackupHeader(msgspec.Struct):
    format: str
    format_version: int


def write_backup(path: Path, pages: Iterable[BackupPage]) -> None:
    try:
        with open_replacement(path) as file:
            file.write(msgspec.json.encode(_BackupHeader(_FORMAT_NAME, FORMAT_VERSION)) + b"\n")
            file.writelines(msgspec.json.encode(page) + b"\n" for page in pages)
            file.write(_TRAILER + b"\n")
    except OSError as error:
        raise InvalidRequestError(f"cannot write {path}: {error.strerror}") from None


def read_backup(path: Path) -> Iterator[BackupPage]:
    try:
        with path.open(encoding="utf-8-sig") as file:
            _check_header(path, file.readline(_MAX_HEADER_LENGTH))
            for line in filter(None, map(str.strip, file)):
                if line.encode() == _TRAILER:
                    return
                yield msgspec.json.decode(line, type=BackupPage)
    except OSError as error:
        raise InvalidRequestError(f"cannot read {path}: {error.strerror}") from None
    except (UnicodeError, msgspec.DecodeError) as error:
        reason = describe_validation_error(error)
        raise InvalidRequestError(f"{path} is not a valid catalog backup: {reason}") from None
    raise InvalidRequestError(f"the backup {path} is truncated")


def _check_header(path: Path, line: str) -> None:
    with contextlib.suppress(InvalidRequestError):
        if decode_stored_json(line.encode(), _BackupHeader, path).format == _FORMAT_NAME:
            return
    raise InvalidRequestError(f"{path} was not written by `tenantshift catalog backup`")
