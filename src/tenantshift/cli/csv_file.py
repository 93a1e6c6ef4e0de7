"""Reads CSV inventories as spreadsheets save them."""

import csv
import itertools
import re
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO, TypeVar

import msgspec

from tenantshift.protocol.errors import InvalidRequestError

RowT = TypeVar("RowT", bound=msgspec.Struct)

DELIMITERS = ",;\t|"
MAX_LINES_BEFORE_HEADER = 50


def read_csv_rows(path: Path, row_type: type[RowT]) -> Iterator[RowT]:
    """Yield each row as a `row_type`, whose fields name the columns.

    The header is the first line that has every required column. Its case and order do not matter.
    Other columns and blank rows are ignored, and an empty cell selects the field's default.
    """
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            yield from _parse_rows(file, row_type)
    except OSError as error:
        raise InvalidRequestError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise InvalidRequestError(f"{path} is not UTF-8 text: save it as CSV UTF-8") from None
    except InvalidRequestError as error:
        raise InvalidRequestError(f"{path}: {error}") from None


def _parse_rows(file: TextIO, row_type: type[RowT]) -> Iterator[RowT]:
    header_line_number, delimiter, columns = _find_header(file, row_type)
    reader = csv.reader(file, delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        for cells in reader:
            values = {
                column: value
                for column, cell in zip(columns, cells, strict=False)
                if (value := cell.strip())
            }
            if len(cells) > len(columns) and "".join(cells[len(columns) :]).strip():
                raise csv.Error(f"{len(cells)} cells, but the header has {len(columns)} columns")
            if values:
                yield _convert_row(values, row_type)
    except csv.Error as error:
        raise InvalidRequestError(f"line {header_line_number + reader.line_num}: {error}") from None


def _find_header(file: TextIO, row_type: type[RowT]) -> tuple[int, str, list[str]]:
    """Consume `file` through its header. Return the line number, delimiter and column names."""
    required = [field.name for field in msgspec.structs.fields(row_type) if field.required]
    fewest_missing = required
    for line_number, line in enumerate(itertools.islice(file, MAX_LINES_BEFORE_HEADER), start=1):
        for delimiter in DELIMITERS:
            cells = next(csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter), [])
            columns = [_normalize_column(cell, row_type) for cell in cells]
            missing = [name for name in required if name not in columns]
            if not missing:
                for name in row_type.__struct_fields__:
                    if columns.count(name) > 1:
                        raise InvalidRequestError(f"line {line_number}: column {name} is repeated")
                return line_number, delimiter, columns
            fewest_missing = min(fewest_missing, missing, key=len)
    raise InvalidRequestError(
        f"no header row has the column {' and '.join(fewest_missing)}: "
        f"expected the header {','.join(row_type.__struct_fields__)}"
    )


def _normalize_column(cell: str, row_type: type[RowT]) -> str:
    """Map `File Count`, `fileCount` and `file-count` to the field `file_count`."""
    letters = re.sub(r"[\W_]", "", cell).lower()
    return next((n for n in row_type.__struct_fields__ if n.replace("_", "") == letters), letters)


def _convert_row(values: dict[str, str], row_type: type[RowT]) -> RowT:
    try:
        return msgspec.convert(values, row_type, strict=False)
    except msgspec.ValidationError as error:
        reason, _, location = str(error).partition(" - at `$.")
        column = location.rstrip("`")
        if column not in values:
            raise csv.Error(reason.replace("Object missing required field", "empty cell")) from None
        if re.match(r"Expected `(int|float)[^`]*`, got", reason):
            reason = "write a number without units or thousands separators"
        raise csv.Error(f"invalid {column} {values[column][:80]!r}: {reason}") from None
