"""Reads CSV inventories as spreadsheets save them."""

import csv
import difflib
import itertools
import re
import typing
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO, TypeVar

import msgspec

from tenantshift.protocol.admin import describe_validation_error
from tenantshift.protocol.errors import InvalidRequestError

RowT = TypeVar("RowT", bound=msgspec.Struct)

DELIMITERS = ",;\t|"
MAX_LINES_BEFORE_HEADER = 50
_NUMBER_RULE = "write a number without units, thousands separators or a decimal comma"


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
    integer_columns = _list_integer_columns(row_type)
    try:
        for cells in reader:
            values = {
                column: value
                for column, cell in zip(columns, cells, strict=False)
                if (value := cell.strip())
            }
            if len(cells) > len(columns) and "".join(cells[len(columns) :]).strip():
                raise csv.Error(f"{len(cells)} cells, but the header has {len(columns)} columns")
            for column in integer_columns:
                if values.get(column, "").endswith(".000"):  # msgspec would read 5.000 as 5.
                    raise csv.Error(f"invalid {column} {values[column]!r}: {_NUMBER_RULE}")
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
                _check_columns(columns, row_type.__struct_fields__)
                return line_number, delimiter, columns
            fewest_missing = min(fewest_missing, missing, key=len)
    raise InvalidRequestError(
        f"no header row has the column {' and '.join(fewest_missing)}: "
        f"expected the header {','.join(row_type.__struct_fields__)}"
    )


def _check_columns(columns: list[str], fields: tuple[str, ...]) -> None:
    """A misspelled optional column would otherwise be ignored silently."""
    unknown = [column for column in columns if column not in fields]
    for field in fields:
        if columns.count(field) > 1:
            raise InvalidRequestError(f"the header repeats the column {field}")
        if field not in columns and (similar := difflib.get_close_matches(field, unknown, 1, 0.75)):
            raise InvalidRequestError(f"unknown column {similar[0]}: did you mean {field}?")


def _list_integer_columns(row_type: type[RowT]) -> list[str]:
    return [
        name
        for name, field_type in typing.get_type_hints(row_type).items()
        if int in (field_type, *typing.get_args(field_type))
    ]


def _normalize_column(cell: str, row_type: type[RowT]) -> str:
    """Map `File Count`, `fileCount` and `file-count` to the field `file_count`."""
    letters = re.sub(r"[\W_]", "", cell).lower()
    return next((n for n in row_type.__struct_fields__ if n.replace("_", "") == letters), letters)


def _convert_row(values: dict[str, str], row_type: type[RowT]) -> RowT:
    try:
        return msgspec.convert(values, row_type, strict=False)
    except msgspec.ValidationError as error:
        reason, _, location = describe_validation_error(error).partition(" - at `$.")
        column = location.rstrip("`")
        if column not in values:
            raise csv.Error(reason.replace("Object missing required field", "empty cell")) from None
        if re.match(r"Expected `(int|float)[^`]*`, got", reason):
            reason = _NUMBER_RULE
        raise csv.Error(f"invalid {column} {values[column][:80]!r}: {reason}") from None
