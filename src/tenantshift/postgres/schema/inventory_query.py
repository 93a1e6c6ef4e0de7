"""The query that describes each object of a database in one line, on any major version."""

from enum import Enum, auto
from typing import NamedTuple

from tenantshift.postgres.schema.foreign_keys import CONSTRAINT_TRIGGERS
from tenantshift.postgres.schema.type_oids import EXPRESSION_TREES

FIRST_USER_OID = 16384
PUBLIC_SCHEMA_OID = 2200
_TEMPORARY_SCHEMAS = "(SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(toast|temp_)')"


def _format_role(role: str) -> str:
    """`roles.labels` is a JSON object by OID."""
    return f"coalesce((SELECT labels FROM roles) ->> {role}::text, {role}::regrole::text)"


def _format_acl(acl: str, default_acl: str) -> str:
    """List the differences from `default_acl`. Version 17 adds MAINTAIN to the meaning of ALL."""
    return f"""CASE WHEN {acl} IS NOT NULL THEN nullif(ARRAY(
        SELECT concat({_format_role("grantee")}, '=', privilege_type, '/', is_grantable) COLLATE "C"
        FROM (SELECT * FROM aclexplode(nullif({acl}, '{{}}'))
              UNION ALL SELECT * FROM aclexplode({default_acl})) items
        WHERE privilege_type <> 'MAINTAIN'
        GROUP BY grantee, privilege_type, is_grantable HAVING count(*) = 1 ORDER BY 1),
        '{{}}') END"""


def _format_access(prefix: str, acl_kind: str = "") -> str:
    """Describe the columns `PREFIXowner` and, given a kind for `acldefault`, `PREFIXacl`."""
    owner = f"{prefix}owner"
    acl = _format_acl(f"{prefix}acl", f'acldefault(({acl_kind})::"char", {owner})')
    return f"'owner', {_format_role(owner)}, {acl if acl_kind else 'NULL'}"


def _sort_options(options: str) -> str:
    return f"""CASE WHEN {options} IS NOT NULL THEN
        ARRAY(SELECT lower(unnest({options})) COLLATE "C" ORDER BY 1) END"""


def _hash_definition(definition: str, catalog: str, oid: str) -> str:
    """Cover only an object whose definition pg_dump omits.

    A restore changes how PostgreSQL prints some equivalent expressions. Major versions also differ
    in qualifiers, parentheses and indentation.
    """
    return rf"""CASE WHEN {oid} < {FIRST_USER_OID} OR {oid} IN (
            SELECT objid FROM extension_members WHERE classid = '{catalog}'::regclass)
        THEN md5(regexp_replace({definition}, '\w+\.|[()\s]', '', 'g')) END"""


class _Kind(NamedTuple):
    source: str  # FROM and WHERE clauses, in which the catalog row is `o`
    fields: str
    oid: str = "o.oid"
    is_changed: str = "false"  # a sign of a change to a built-in object, other than its `xmin`
    is_always_listed: str = "false"  # whether a built-in object counts as the database's own


def _describe_catalog(
    catalog: str, fields: str = "NULL", condition: str = "true", is_changed: str = "false"
) -> _Kind:
    name = "(SELECT type || ' ' || identity FROM pg_identify_object(o.tableoid, o.oid, 0))"
    return _Kind(f"{catalog} o WHERE {condition}", f"{name}, {fields}", is_changed=is_changed)


def _describe_schema_catalog(
    catalog: str,
    prefix: str,
    fields: str = "NULL",
    acl_kind: str = "",
    condition: str = "true",
) -> _Kind:
    return _describe_catalog(
        catalog,
        f"{fields}, {_format_access(prefix, acl_kind)}",
        f"{prefix}namespace NOT IN {_TEMPORARY_SCHEMAS} AND ({condition})",
    )


def _describe_relation_part(
    catalog: str, column: str, fields: str, definition: str = "NULL", condition: str = "true"
) -> _Kind:
    return _Kind(
        f"{catalog} o JOIN relations r ON r.oid = {column} WHERE {condition}",
        f"{fields}, {_hash_definition(definition, 'pg_class', 'r.oid')}",
        "r.oid",
    )


def _describe_annotation(
    catalog: str, label: str, address: str, fields: str, condition: str
) -> _Kind:
    """`address` names the catalog, OID and column of the annotated object."""
    return _Kind(
        f"{catalog} o WHERE {condition}",
        f"'{label}', (pg_identify_object({address})).identity, {fields}",
        address.split(", ")[1],
    )


_RELATION_KINDS = (
    _Kind(
        f"""pg_class o JOIN relations r USING (oid, relkind, relowner)
            WHERE (oid >= {FIRST_USER_OID} OR relkind <> 'i')""",
        f"""'relation', name, relkind, relpersistence, relrowsecurity, relforcerowsecurity,
            relreplident, relispartition, nullif(reloftype, 0)::regtype,
            {_sort_options("reloptions")},
            (SELECT 'toast ' || {_sort_options("t.reloptions")}::text
             FROM pg_class t WHERE t.oid = o.reltoastrelid AND t.reloptions IS NOT NULL AND EXISTS (
                -- Without such a column, a restored table may have no TOAST table.
                SELECT FROM pg_attribute WHERE attrelid = o.oid AND NOT attisdropped
                    AND attstorage <> 'p' AND atttypmod = -1)),
            CASE WHEN relam >= {FIRST_USER_OID} THEN
                (SELECT amname FROM pg_am a WHERE a.oid = relam) END,
            CASE WHEN reltablespace <> 0 THEN
                (SELECT 'tablespace ' || spcname FROM pg_tablespace t WHERE t.oid = reltablespace)
            END,
            {_format_access("rel", "CASE relkind WHEN 'S' THEN 's' ELSE 'r' END")}""",
    ),
    # Since version 17, a partition shows the identity of its parent's column.
    _describe_relation_part(
        "pg_attribute",
        "attrelid",
        f"""'column', name || '.' || attname,
            CASE WHEN attrelid >= {FIRST_USER_OID} THEN
                concat('position ', rank() OVER (PARTITION BY attrelid ORDER BY attnum)) END,
            format_type(atttypid, atttypmod), nullif(attcollation, 0)::regcollation,
            CASE WHEN attnotnull THEN 'NOT NULL' END, CASE WHEN atthasdef THEN 'DEFAULT' END,
            CASE WHEN NOT is_partition THEN attidentity END,
            attgenerated, attstorage, attcompression, attislocal,
            nullif(attstattarget, CASE WHEN attnum > 0 THEN -1 ELSE 0 END),
            {_sort_options("attoptions")}, {_format_acl("attacl", "NULL")}""",
        """(SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
            WHERE (adrelid, adnum) = (attrelid, attnum))""",
        """(attnum > 0 OR attacl IS NOT NULL) AND NOT attisdropped
            AND relkind NOT IN ('i', 'I', 'S')""",
    ),
    _describe_relation_part(
        "pg_index",
        "indexrelid",
        # An import suspends some indexes until their rows are loaded.
        """'index', name, indisunique, indisprimary, indisvalid OR relkind = 'i', indisclustered,
            indisreplident, indnatts, """
        + _hash_definition("pg_get_indexdef(indexrelid)", "pg_class", "indrelid"),
    ),
    _describe_relation_part(
        "pg_sequence",
        "seqrelid",
        """'sequence', name, seqtypid::regtype, seqstart, seqincrement, seqmin, seqmax, seqcache,
            seqcycle""",
    ),
    _describe_relation_part(
        "pg_inherits",
        "inhrelid",
        """'parent of', name, inhparent::regclass,
            rank() OVER (PARTITION BY inhrelid ORDER BY inhseqno),
            CASE WHEN inhdetachpending THEN 'DETACH PENDING' END""",
    ),
    _describe_relation_part(
        "pg_constraint",
        "conrelid",
        """'constraint', conname, 'on', name, contype, condeferrable, condeferred, convalidated,
            nullif(confrelid, 0)::regclass, confupdtype, confdeltype""",
        "pg_get_constraintdef(o.oid)",
        "contype <> 'n'",
    ),
    _describe_relation_part(
        "pg_trigger",
        "tgrelid",
        "'trigger', tgname, 'on', name, tgtype, tgenabled",
        "pg_get_triggerdef(o.oid)",
        "NOT tgisinternal",
    ),
    _describe_relation_part(
        "pg_rewrite",
        "ev_class",
        "'rule', rulename, 'on', name, ev_type, ev_enabled",
        "pg_get_ruledef(o.oid)",
    ),
    _describe_relation_part(
        "pg_policy",
        "polrelid",
        f"""'policy', polname, 'on', name, polcmd, polpermissive,
            ARRAY(SELECT {_format_role("id")} COLLATE "C" FROM unnest(polroles) id ORDER BY 1)""",
        "concat(pg_get_expr(polqual, polrelid), ',', pg_get_expr(polwithcheck, polrelid))",
    ),
)

_EXPRESSION_COLUMNS = {
    "pg_rewrite": "ev_qual, ev_action",
    "pg_constraint": "conbin",
    "pg_trigger": "tgqual",
    "pg_policy": "polqual, polwithcheck",
    "pg_attrdef": "adbin",
    "pg_proc": "prosqlbody",
}
_EXPRESSION_TREE = " ".join(
    f"WHEN '{catalog}'::regclass THEN (SELECT concat({columns}) FROM {catalog} WHERE oid = objid)"
    for catalog, columns in _EXPRESSION_COLUMNS.items()
)
_EXPRESSION_CATALOGS = ", ".join(
    (*_EXPRESSION_COLUMNS, "pg_class", "pg_type", "pg_statistic_ext", "pg_publication_rel")
)

# What equal dumps do not imply. The sources have no `xmin`, because all objects are users' own.
_BEHAVIOR_KINDS = (
    # An expression can use the same `=` with and without a schema, so its uses are counted. Not
    # with GROUP BY: version 18 stores a grouped expression once, and older versions repeat it.
    _Kind(
        f"""(SELECT DISTINCT classid, objid, refclassid, refobjid FROM pg_depend
             WHERE objid >= {FIRST_USER_OID} AND refobjid >= {FIRST_USER_OID} AND deptype = 'n'
                AND classid = ANY('{{{_EXPRESSION_CATALOGS}}}'::regclass[])
                AND refclassid = ANY(
                    '{{pg_operator, pg_proc, pg_collation, pg_opclass}}'::regclass[])) o,
            pg_identify_object(classid, objid, 0) dependent,
            pg_identify_object(refclassid, refobjid, 0) referenced
            WHERE (classid, objid) NOT IN (TABLE extension_members)
                AND dependent.identity IS NOT NULL
                AND (referenced.type, referenced.schema) <> ('collation', 'pg_catalog')""",
        f"""'the', dependent.type, dependent.identity, 'uses', referenced.type, referenced.identity,
            CASE WHEN referenced.type = 'operator' AND referenced.identity ~ '\\.=\\(' THEN
                (SELECT regexp_count(tree, concat(':opno ', refobjid, ' '))
                 FROM concat(CASE classid {_EXPRESSION_TREE} END) tree
                 WHERE strpos(tree, ':groupClause (') = 0)
            END""",
        "objid",
    ),
    # The text of these constants can be inexact. A byte's sign depends on the architecture.
    _Kind(
        rf"""(SELECT DISTINCT classid, objid, typname, md5(ARRAY(
                SELECT string_to_table(captures[2], ' ')::int & 255)::text) AS value_hash
             FROM ({EXPRESSION_TREES}) trees(tree, classid, objid)
             JOIN pg_type t ON typname IN ('jsonpath', 'seg') AND typtype = 'b'
                    AND strpos(tree, concat(':consttype ', t.oid, ' ')) > 0
                OR t.oid = 'jsonpath[]'::regtype AND strpos(tree, ':consttype 4073 ') > 0,
                regexp_matches(tree, concat(':consttype (', t.oid, ') [^[}}]*\[ ([-0-9 ]*) \]'),
                    'g') captures) o,
            pg_identify_object(classid, objid, 0) dependent WHERE identity IS NOT NULL""",
        "'the', dependent.type, identity, 'has a constant of type', typname, value_hash",
        "objid",
    ),
    _Kind(
        f"({CONSTRAINT_TRIGGERS}) o WHERE trigger_count > 1",
        """'the constraint', conname, 'of', conrelid::regclass, 'acts on', tgrelid::regclass,
            'at position', position, prefix, tgtype""",
    ),
)

_TEXT_SEARCH_KINDS = (
    _describe_schema_catalog(
        "pg_ts_config",
        "cfg",
        """(SELECT md5(string_agg(concat(maptokentype, mapdict::regdictionary), ' '
                                  ORDER BY maptokentype, mapseqno))
            FROM pg_ts_config_map WHERE mapcfg = o.oid)""",
    )._replace(
        # Each built-in configuration has 19 mappings.
        is_changed="""o.oid NOT IN (
            SELECT mapcfg FROM pg_ts_config_map GROUP BY 1
            HAVING count(*) = 19 AND max(xmin::text::int8) <= (TABLE last_initial_xid))"""
    ),
    _describe_schema_catalog("pg_ts_dict", "dict", "dictinitoption"),
    _describe_catalog("pg_ts_parser"),
    _describe_catalog("pg_ts_template"),
)

_OTHER_KINDS = (
    _describe_catalog(
        "pg_namespace", _format_access("nsp", "'n'"), f"oid NOT IN {_TEMPORARY_SCHEMAS}"
    )._replace(is_always_listed="true"),
    _describe_catalog(
        "pg_extension",
        f"""extversion, extnamespace::regnamespace, extconfig::regclass[], extcondition,
            {_format_access("ext")}""",
    )._replace(is_always_listed="true"),
    _describe_schema_catalog(
        "pg_proc",
        "pro",
        f"""prosecdef, provolatile, proleakproof, proisstrict, proparallel, procost, prorows,
            md5(prosrc), proconfig,
            {_hash_definition("pg_get_function_sqlbody(o.oid)", "pg_proc", "o.oid")}""",
        "'f'",
    ),
    _describe_schema_catalog(
        "pg_type",
        "typ",
        f"typtype, typnotnull, typstorage, {_hash_definition('typdefault', 'pg_type', 'o.oid')}",
        "'T'",
        "typrelid = 0 AND typarray <> 0 OR typacl IS NOT NULL",
    ),
    _describe_catalog(
        "pg_constraint",
        f"convalidated, {_hash_definition('pg_get_constraintdef(o.oid)', 'pg_type', 'contypid')}",
        f"contypid <> 0 AND contype <> 'n' AND connamespace NOT IN {_TEMPORARY_SCHEMAS}",
    ),
    _Kind(
        f"pg_type o WHERE typtype = 'e' AND typnamespace NOT IN {_TEMPORARY_SCHEMAS}",
        """'enum', oid::regtype,
            ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = o.oid ORDER BY enumsortorder)""",
    ),
    _describe_schema_catalog(
        "pg_operator", "opr", "oprcode, oprrest, oprjoin", condition="oprcode <> 0"
    ),
    _describe_schema_catalog("pg_opclass", "opc", "opcdefault"),
    _describe_schema_catalog("pg_opfamily", "opf"),
    _describe_schema_catalog("pg_collation", "coll", "collisdeterministic"),
    _describe_schema_catalog("pg_conversion", "con", "condefault"),
    _describe_schema_catalog(
        "pg_statistic_ext",
        "stx",
        "nullif(stxstattarget, -1)",
        condition="stxrelid IN (SELECT r.oid FROM relations r)",
    ),
    _describe_catalog("pg_am"),
    _describe_catalog("pg_amop", "amopopr::regoperator"),
    _describe_catalog("pg_amproc", "amproc"),
    _describe_catalog("pg_cast", "castfunc::regprocedure, castcontext, castmethod"),
    _describe_catalog("pg_transform"),
    _describe_catalog("pg_language", "lanpltrusted, " + _format_access("lan", "'l'")),
    _describe_catalog("pg_event_trigger", f"evtenabled, {_format_access('evt')}"),
    _describe_catalog("pg_publication", _format_access("pub")),
    _describe_catalog("pg_publication_namespace"),
    _describe_catalog("pg_publication_rel"),
    _describe_catalog(
        "pg_foreign_data_wrapper",
        f"md5({_sort_options('fdwoptions')}::text), " + _format_access("fdw", "'F'"),
    ),
    _describe_catalog(
        "pg_foreign_server",
        f"md5({_sort_options('srvoptions')}::text), " + _format_access("srv", "'S'"),
    ),
    _Kind(
        "pg_user_mapping o JOIN pg_foreign_server s ON s.oid = umserver WHERE true",
        f"'user mapping on server', srvname, 'for', {_format_role('umuser')}",
    ),
    _Kind(
        "pg_default_acl o WHERE true",
        f"""'default privileges of', {_format_role("defaclrole")}, defaclnamespace::regnamespace,
            defaclobjtype, {_format_acl("defaclacl", "NULL")}""",
    ),
    _describe_annotation(
        "pg_description",
        "the comment on",
        "classoid, objoid, objsubid",
        "md5(description)",
        # DROP SUBSCRIPTION leaves the comment.
        "classoid NOT IN ('pg_largeobject'::regclass, 'pg_subscription'::regclass)",
    )._replace(is_always_listed="classoid = 'pg_namespace'::regclass"),
    _describe_annotation(
        "pg_seclabel",
        "the security label on",
        "classoid, objoid, objsubid",
        "provider, label",
        "classoid <> 'pg_subscription'::regclass",
    ),
    _describe_annotation(
        "pg_depend",
        "the dependency of",
        "classid, objid, objsubid",
        "deptype, (SELECT 'extension ' || extname FROM pg_extension e WHERE e.oid = refobjid)",
        # Since version 17, array types, row types and multirange types are members too.
        """refclassid = 'pg_extension'::regclass AND deptype IN ('e', 'x') AND NOT EXISTS (
            SELECT FROM pg_depend d
            WHERE (d.classid, d.objid, d.objsubid, d.deptype) = (o.classid, o.objid, 0, 'i'))""",
    ),
)

# `initdb` creates its last array type a few transactions before it ends.
_LAST_INITIAL_XID = f"""
SELECT max(xmin::text::int8) FROM pg_depend
WHERE classid = 'pg_type'::regclass AND objid < {FIRST_USER_OID} AND deptype = 'i'
"""
# With the parts of each member, such as a domain's constraints, the extensions themselves, and
# additions to built-in operator families.
_EXTENSION_OBJECTS = f"""(
    SELECT objid FROM extension_members WHERE objid >= {FIRST_USER_OID}
    UNION SELECT oid FROM pg_extension WHERE oid >= {FIRST_USER_OID}
    UNION SELECT oid FROM pg_amop WHERE oid >= {FIRST_USER_OID} AND amopfamily < {FIRST_USER_OID}
    UNION SELECT oid FROM pg_amproc
        WHERE oid >= {FIRST_USER_OID} AND amprocfamily < {FIRST_USER_OID}
    UNION SELECT part.objid FROM pg_depend part JOIN extension_members member
        ON (member.classid, member.objid) = (refclassid, refobjid) WHERE deptype IN ('a', 'i'))"""


class InventoryScope(Enum):
    ALL = auto()
    CHANGED = auto()  # what was created or altered since `initdb`
    UNDUMPED = auto()  # of that, the built-in objects and the members of extensions


def _build_lines_query(scope: InventoryScope) -> str:
    queries = []
    for kind in (*_RELATION_KINDS, *_TEXT_SEARCH_KINDS, *_OTHER_KINDS):
        is_altered = f"o.xmin::text::int8 > (TABLE last_initial_xid) OR {kind.is_changed}"
        is_built_in = f"{kind.oid} < {FIRST_USER_OID}"
        if scope is InventoryScope.UNDUMPED:
            condition = f"""CASE WHEN {is_built_in} THEN {kind.oid} <> {PUBLIC_SCHEMA_OID}
                AND ({is_altered}) ELSE {kind.oid} IN (TABLE extension_objects) END"""
        else:
            is_built_in = f"({is_built_in} AND NOT ({kind.is_always_listed}))"
            condition = f"(NOT {is_built_in} OR {is_altered})"
        queries.append(f"""SELECT concat_ws(' ', {kind.fields}) COLLATE "C", {is_built_in}
            FROM {kind.source} AND {condition}""")
    if scope is not InventoryScope.UNDUMPED:
        queries += [
            f"SELECT concat_ws(' ', {kind.fields}), false FROM {kind.source}"
            for kind in _BEHAVIOR_KINDS
        ]
    return " UNION ALL ".join(queries)


def build_inventory_query(role_oids: list[int], scope: InventoryScope) -> str:
    """The result has the lines of the database's own objects, and those of built-in objects.

    A role in `role_oids` appears as `$POSITION`. All superusers have one label, because the owner
    of built-in objects can have another name on each server.
    """
    return f"""
    WITH last_initial_xid AS ({"SELECT -1" if scope is InventoryScope.ALL else _LAST_INITIAL_XID}),
    roles AS (
        SELECT jsonb_object_agg(oid, label) AS labels FROM (
            SELECT oid, 'superuser' FROM pg_authid WHERE rolsuper
            UNION ALL SELECT oid, concat('$', position)
            FROM unnest(ARRAY{role_oids}::oid[]) WITH ORDINALITY numbered(oid, position)
        ) labeled(oid, label)),
    extension_members AS (
        SELECT classid, objid FROM pg_depend
        WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e'),
    extension_objects AS {_EXTENSION_OBJECTS},
    relations AS MATERIALIZED (
        SELECT c.oid, relkind, relowner, relispartition AS is_partition,
            format('%I.%I', nspname, relname) AS name
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relnamespace NOT IN {_TEMPORARY_SCHEMAS})
    SELECT coalesce(string_agg(line, E'\\n' ORDER BY line) FILTER (WHERE NOT is_built_in), ''),
        coalesce(string_agg(line, E'\\n' ORDER BY line) FILTER (WHERE is_built_in), '')
    FROM ({_build_lines_query(scope)} OFFSET 0) inventory(description, is_built_in),
        -- A name that becomes a keyword, such as `json`, changes its quotes or its qualifier.
        -- Version 15 has another wording for a transform.
        LATERAL (SELECT replace(replace(replace(description, 'pg_catalog.', ''), '"', ''),
            ' on language ', ' language ')) plain(line)
    WHERE description !~ '^the .*pg_temp(_[0-9]+)?\\.'
    """
