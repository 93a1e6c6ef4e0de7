import pytest

from tenantshift.cli.commands.seed import SeedRow
from tenantshift.cli.csv_file import read_csv_rows
from tenantshift.protocol.errors import InvalidRequestError

HEADER = "name,server,file_count,size_bytes\n"
CONTENTS = HEADER + "acme,db-0,5000,25000000\n007,db-1,1,0\n"
EXPECTED_ROWS = [
    SeedRow(name="acme", server="db-0", file_count=5000, size_bytes=25_000_000),
    SeedRow(name="007", server="db-1", file_count=1, size_bytes=0),
]
EQUIVALENT_FILES = {
    "plain": CONTENTS,
    "byte order mark": "\ufeff" + CONTENTS,
    "crlf": CONTENTS.replace("\n", "\r\n"),
    "cr": CONTENTS.replace("\n", "\r"),
    "semicolons": "sep=;\n" + CONTENTS.replace(",", ";"),
    "tabs": CONTENTS.replace(",", "\t"),
    "spaces": CONTENTS.replace(",", " , "),
    "header case": CONTENTS.replace(HEADER, 'Name,SERVER,"File Count",sizeBytes\n'),
    "blank rows": "\n" + CONTENTS.replace("\n", "\n\n,,,\n"),
    "title rows": 'Tenants; "all" of them, by name\n\n' + CONTENTS,
    "trailing delimiters": CONTENTS.replace("0\n", "0,,\n"),
    "exponent": CONTENTS.replace("25000000", "2.5E+07"),
    "column order": "size_bytes,id,file_count,server,name\n25000000,,5000,db-0,acme\n0,,1,db-1,007",
}


def read_rows(directory, contents, encoding="utf-8"):
    path = directory / "tenants.csv"
    path.write_bytes(contents.encode(encoding))
    return list(read_csv_rows(path, SeedRow))


@pytest.mark.parametrize("variant", EQUIVALENT_FILES)
def test_saved_variants_give_the_same_rows(tmp_path, variant):
    assert read_rows(tmp_path, EQUIVALENT_FILES[variant]) == EXPECTED_ROWS


@pytest.mark.parametrize(
    ("contents", "expected_message"),
    [
        (HEADER + "acme,db-0,5.000,1\n", "line 2: invalid file_count '5.000'.*thousands"),
        (HEADER + 'acme,db-0,"5,000",1\n', "line 2: invalid file_count '5,000'.*thousands"),
        (HEADER + "acme,db-0,5,000,1\n", "line 2: 5 cells, but the header has 4"),
        ("Title\n" + HEADER + "Acme,db-0,1,1\n", "line 3: invalid name 'Acme': use 1 to 48"),
        (HEADER + "acme,db-0,-1,1\n", "invalid file_count '-1'"),
        (HEADER + "acme,db-0,,1\n", "line 2: empty cell `file_count`"),
        (HEADER + '"acme,db-0,1,1\n', "unexpected end of data"),
        ("name,server,files,size_bytes\n", "no header row has the column file_count"),
        ("name,sever,file_count,size_bytes\n", "unknown column sever: did you mean server"),
        ("name,Name,file_count,size_bytes\n", "repeats the column name"),
        ("", "no header row"),
    ],
)
def test_error_names_the_file_and_the_cause(tmp_path, contents, expected_message):
    with pytest.raises(InvalidRequestError, match=rf"tenants\.csv: .*{expected_message}"):
        read_rows(tmp_path, contents)


def test_utf_16_is_refused_with_the_fix(tmp_path):
    with pytest.raises(InvalidRequestError, match="save it as CSV UTF-8"):
        read_rows(tmp_path, CONTENTS, "utf-16")
