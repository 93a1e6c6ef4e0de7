"""Describes a database as lines of text, without any of the driver's code."""

import difflib
import re
import subprocess

import psycopg

from tenantshift.postgres.sql.programs import find_client_program

# What pg_dump omits.
CATALOG_QUERIES = (
    """SELECT pg_describe_object(classid, objid, objsubid), deptype,
           pg_describe_object(refclassid, refobjid, refobjsubid)
       FROM pg_depend WHERE objid >= 16384""",
    """SELECT pg_describe_object(classid, objid, objsubid), deptype,
           pg_describe_object(refclassid, refobjid, 0)
       FROM pg_shdepend JOIN pg_database d ON d.oid = dbid WHERE datname = current_database()""",
    "SELECT tgrelid::regclass, tgfoid::regproc, tgenabled FROM pg_trigger",
    """SELECT oid::regclass, relkind, relispopulated, relhasrules, relchecks FROM pg_class
       WHERE oid >= 16384""",
)
ROLES_QUERY = """
SELECT to_jsonb(r) - 'oid',
    ARRAY(SELECT roleid::regrole || (to_jsonb(m) - '{oid,roleid,member,grantor}'::text[])::text
          FROM pg_auth_members m WHERE member = r.oid ORDER BY 1),
    ARRAY(SELECT member::regrole::text FROM pg_auth_members WHERE roleid = r.oid
          AND pg_get_userbyid(member) !~ '^tenantshift(_import_|$)' ORDER BY 1),
    (SELECT setconfig FROM pg_db_role_setting WHERE setrole = r.oid AND setdatabase = 0)
FROM pg_authid r WHERE starts_with(rolname, %(role_prefix)s)
"""
COPY_DATA = re.compile(r"(\nCOPY .* FROM stdin;)\n((?:.*\n)*?)\\\.(?=\n)")
GENERATED_TEXT = re.compile(r"(pg_toast_|ConstraintTrigger_\D*)\d+|\\(un)?restrict \w+")


def dump_database(conninfo, major_version):
    """The physical order of rows is not significant. Latin-1 decodes the bytes of any encoding."""
    command = [find_client_program("pg_dump", major_version), "--create", conninfo]
    dump = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.decode("latin-1")
    return COPY_DATA.sub(lambda match: "\n".join([match[1], *sorted(match[2].split("\n"))]), dump)


def describe_database(conninfo, role_prefix):
    with psycopg.connect(conninfo, client_encoding="UTF8") as connection:
        text = GENERATED_TEXT.sub(
            "", dump_database(conninfo, connection.info.server_version // 10_000)
        )
        for query in (*CATALOG_QUERIES, ROLES_QUERY):
            rows = connection.execute(query, {"role_prefix": role_prefix})
            text += "".join(sorted({GENERATED_TEXT.sub("", f"{row}\n") for row in rows}))
        return text.replace(connection.info.dbname, "DATABASE").split("\n")


def format_difference(expected_lines, actual_lines):
    lines = difflib.unified_diff(expected_lines, actual_lines, "reference", "tenant", lineterm="")
    return "\n".join(line[:300] for line in list(lines)[:60])
