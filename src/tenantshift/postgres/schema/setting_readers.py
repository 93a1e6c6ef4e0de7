"""Finds the indexes whose functions read a setting, although they are declared IMMUTABLE."""

UNREPRODUCIBLE_SETTINGS = (
    *("application_name", "client_encoding", "exit_on_error", "max_parallel_workers"),
    *("default_table_access_method", "default_tablespace", "temp_tablespaces", "temp_buffers"),
    *("transaction_isolation", "transaction_read_only", "transaction_deferrable"),
    *("transaction_timeout", "session_replication_role"),
)
"""An agent's session depends on these, cannot change them, or can reject the owner's value."""


def build_constant_pattern(word: str) -> str:
    """A node tree has a constant's bytes as numbers, and printing it as SQL would lock tables."""
    return " ".join(f"({ord(item.lower())}|{ord(item.upper())})" for item in word)


# A body in a string records no dependency, so a call in it is recognized by the function's name.
SETTING_READERS_QUERY = r"""
WITH RECURSIVE functions AS (
    SELECT p.oid, lower(proname) AS proname, prosrc, concat(prosqlbody, proargdefaults) AS tree
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal')
        AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)),
dependencies AS (
    SELECT classid, objid, coalesce(oprcode::oid, refobjid) AS callee
    FROM pg_depend LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
    WHERE refclassid = ANY('{pg_proc, pg_operator}'::regclass[]) AND refobjid >= 16384),
roots AS (
    SELECT objid AS indexrelid, callee FROM dependencies WHERE classid = 'pg_class'::regclass),
edges(caller, caller_name, name) AS (
    SELECT oid, proname, lower(coalesce(names[1], names[2]))
    FROM functions, regexp_matches(prosrc, '(?:([\w$]+)|"([^"]+)")\s*\(', 'g') names
    UNION SELECT f.oid, f.proname, other.proname FROM dependencies JOIN functions f ON f.oid = objid
    JOIN functions other ON other.oid = callee WHERE classid = 'pg_proc'::regclass),
name_edges AS MATERIALIZED (SELECT DISTINCT caller_name, name FROM edges),
calls(indexrelid, name) AS (
    SELECT indexrelid, name FROM roots JOIN edges ON caller = callee
    UNION SELECT indexrelid, e.name FROM calls JOIN name_edges e ON caller_name = calls.name),
bodies AS (
    SELECT indexrelid, prosrc, tree FROM roots JOIN functions ON oid = callee
    UNION ALL SELECT indexrelid, prosrc, tree
    FROM calls JOIN (SELECT DISTINCT proname, prosrc, tree FROM functions) f ON proname = name)
SELECT indexrelid, string_agg(prosrc, ' ') AS source,
    string_agg(concat(tree, indexprs, indpred), ' ') AS trees
FROM bodies JOIN pg_index USING (indexrelid) GROUP BY 1
HAVING bool_or(prosrc ~* '\m(current_setting|pg_settings)\M|\mshow\s+\w+\s*(;|into\M|''|$)'
    OR tree ~ (
    SELECT concat(':funcid (', string_agg(oid::text, '|'), ') ') FROM pg_proc
    WHERE proname = 'current_setting'))
"""

_PATTERNS = ", ".join(f"('{n}', '{build_constant_pattern(n)}')" for n in UNREPRODUCIBLE_SETTINGS)
# 95 is the underscore of a longer name.
UNREPRODUCIBLE_INDEXES_QUERY = rf"""
SELECT indexrelid::regclass::text, min(name)
FROM ({SETTING_READERS_QUERY}) readers, (VALUES {_PATTERNS}) patterns(name, bytes)
WHERE source ~* concat('\m', name, '\M') OR trees ~ concat('(?<! 95) ', bytes, ' (?!95 )')
GROUP BY 1
"""
