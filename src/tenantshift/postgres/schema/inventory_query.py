"""The query that describes each object of a database in one line, on any major version."""

from enum import Enum, auto
from typing import NamedTuple

from tenantshift.postgres.schema.definition_text import build_normalized_text
from tenantshift.postgres.schema.foreign_keys import CONSTRAINT_TRIGGERS
from tenantshift.postgres.schema.session_language import IS_PERMANENT_LANGUAGE
from tenantshift.postgres.schema.tables import IS_INEXACT_TYPE
from tenantshift.postgres.schema.type_oids import EXPRESSION_TREES

FIRST_USER_OID = 16384
PUBLIC_SCHEMA_OID = 2200
MAINTAIN_PREFIX = "the privilege MAINTAIN on"
"""Begins the lines that only version 17 and newer have."""
_TEMPORARY_SCHEMAS = "(SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(toast|temp_)')"


def _format_role(role: str) -> str:
    """`roles.labels` is a JSON object by OID."""
    return f"coalesce((SELECT labels FROM roles) ->> {role}::text, {role}::regrole::text)"


def _format_acl(acl: str, owner: str, default_acl: str = "NULL", is_maintain: bool = False) -> str:
    """List the differences from `default_acl`. A superuser's grant counts as the owner's."""
    items = f"""SELECT concat({_format_role("grantee")}, '=', privilege_type, '/', is_grantable,
            ' from ' || nullif(nullif({_format_role("nullif(grantor, " + owner + ")")}, ''),
                               'superuser')) COLLATE "C"
        FROM aclexplode({{}}) WHERE (privilege_type = 'MAINTAIN') = {is_maintain}"""
    actual, default = items.format(f"nullif({acl}, '{{}}')"), items.format(default_acl)
    return f"""CASE WHEN {acl} IS NOT NULL THEN nullif(ARRAY(
        ({actual} EXCEPT {default}) UNION ({default} EXCEPT {actual}) ORDER BY 1), '{{}}') END"""


def _format_access(prefix: str, acl_kind: str = "") -> str:
    """Describe the columns `PREFIXowner` and, given a kind for `acldefault`, `PREFIXacl`."""
    owner = f"{prefix}owner"
    acl = _format_acl(f"{prefix}acl", owner, f'acldefault(({acl_kind})::"char", {owner})')
    return f"'owner', {_format_role(owner)}, {acl if acl_kind else 'NULL'}"


def _sort_options(options: str) -> str:
    return f"""CASE WHEN {options} IS NOT NULL THEN
        ARRAY(SELECT lower(unnest({options})) COLLATE "C" ORDER BY 1) END"""


def _hash_options(options: str) -> str:
    """A value can be a secret."""
    return f"""md5(ARRAY(SELECT unnest({options}) COLLATE "C" ORDER BY 1)::text)"""


def _hash_definition(definition: str, is_query: bool = False) -> str:
    return f"md5({build_normalized_text(definition, is_query)})"


def _list_columns(relation: str, numbers: str) -> str:
    return f"""ARRAY(SELECT attname FROM pg_attribute
        WHERE attrelid = {relation} AND attnum = ANY({numbers}) ORDER BY 1)"""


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
    catalog: str, column: str, fields: str, condition: str = "true"
) -> _Kind:
    source = f"{catalog} o JOIN relations r ON r.oid = {column} WHERE {condition}"
    return _Kind(source, fields, "r.oid")


def _describe_annotation(
    catalog: str, label: str, address: str, fields: str, condition: str
) -> _Kind:
    """`address` names the catalog, OID and column of the annotated object."""
    return _Kind(
        f"{catalog} o WHERE {condition}",
        f"'{label}', (pg_identify_object({address})).identity, {fields}",
        address.split(", ")[1],
    )


# Its relation's line has the options, whose order and spelling a restore can change.
_CONSTRAINT_DEFINITION = r"regexp_replace(pg_get_constraintdef(o.oid), ' WITH \([^()]*\)', '')"
_INDEX_DEFINITION = r"regexp_replace(pg_get_indexdef(indexrelid), ' WITH \([^()]*\)', '')"
_MAINTAIN_ACL = _format_acl("relacl", "relowner", "acldefault('r', relowner)", is_maintain=True)
# DEFAULT NULL has an effect only on a domain's column, and a restore may not store it otherwise.
_COLUMN_DEFAULT = f"""CASE WHEN atthasdef THEN (
    SELECT 'DEFAULT ' || md5(definition) FROM pg_attrdef,
        {build_normalized_text("pg_get_expr(adbin, adrelid)", is_query=False)} definition
    WHERE (adrelid, adnum) = (attrelid, attnum) AND (definition <> 'NULL' OR attgenerated <> ''
        OR (SELECT typtype = 'd' FROM pg_type t WHERE t.oid = atttypid))) END"""

_RELATION_KINDS = (
    _Kind(
        f"""pg_class o JOIN relations r USING (oid, relkind, relowner)
            WHERE (oid >= {FIRST_USER_OID} OR relkind <> 'i')""",
        f"""'relation', name, relkind,
            -- Version 18 has no unlogged partitioned tables. They store no rows.
            CASE WHEN relkind NOT IN ('p', 'I') THEN relpersistence END,
            relrowsecurity, relforcerowsecurity,
            relreplident, relispartition, nullif(reloftype, 0)::regtype, relchecks,
            {_hash_definition("pg_get_expr(relpartbound, 0)")},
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
    _Kind(
        f"""pg_class o JOIN relations r USING (oid, relkind, relowner)
            WHERE relacl IS NOT NULL AND relkind <> 'S' AND {_MAINTAIN_ACL} IS NOT NULL""",
        f"'{MAINTAIN_PREFIX}', name, {_MAINTAIN_ACL}",
    ),
    _describe_relation_part(
        "pg_partitioned_table",
        "partrelid",
        f"'the partition key of', name, {_hash_definition('pg_get_partkeydef(partrelid)')}",
    ),
    _describe_relation_part(
        "pg_foreign_table",
        "ftrelid",
        f"""'foreign table', name, {_hash_options("ftoptions")},
            (SELECT srvname FROM pg_foreign_server s WHERE s.oid = ftserver)""",
    ),
    # Since version 17, a partition shows the identity of its parent's column.
    _describe_relation_part(
        "pg_attribute",
        "attrelid",
        f"""'column', name || '.' || attname,
            CASE WHEN attrelid >= {FIRST_USER_OID} THEN
                concat('position ', rank() OVER (PARTITION BY attrelid ORDER BY attnum)) END,
            format_type(atttypid, atttypmod), nullif(attcollation, 0)::regcollation,
            CASE WHEN attnotnull THEN 'NOT NULL' END, {_COLUMN_DEFAULT},
            CASE WHEN NOT is_partition THEN attidentity END,
            attgenerated, attstorage, attcompression, attislocal,
            nullif(attstattarget, CASE WHEN attnum > 0 THEN -1 ELSE 0 END),
            {_sort_options("attoptions")}, {_format_acl("attacl", "relowner")},
            CASE WHEN attfdwoptions IS NOT NULL THEN {_hash_options("attfdwoptions")} END""",
        """(attnum > 0 OR attacl IS NOT NULL) AND NOT attisdropped
            AND relkind NOT IN ('i', 'I', 'S')""",
    ),
    _describe_relation_part(
        "pg_index",
        "indexrelid",
        f"""'index', name, indisunique, indisprimary, indisvalid, indisready, indislive,
            indisclustered, indisreplident, indnatts,
            {_hash_definition(_INDEX_DEFINITION)}""",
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
        f"""'constraint', conname, 'on', name, contype, condeferrable, condeferred, convalidated,
            nullif(confrelid, 0)::regclass, confupdtype, confdeltype,
            {_hash_definition(_CONSTRAINT_DEFINITION)}""",
        "contype <> 'n'",
    ),
    _describe_relation_part(
        "pg_trigger",
        "tgrelid",
        f"""'trigger', tgname, 'on', name, tgtype, tgenabled,
            {_hash_definition("pg_get_triggerdef(o.oid)")}""",
        "NOT tgisinternal",
    ),
    _describe_relation_part(
        "pg_rewrite",
        "ev_class",
        f"""'rule', rulename, 'on', name, ev_type, ev_enabled,
            {_hash_definition("pg_get_ruledef(o.oid)", is_query=True)}""",
    ),
    _describe_relation_part(
        "pg_policy",
        "polrelid",
        f"""'policy', polname, 'on', name, polcmd, polpermissive,
            ARRAY(SELECT {_format_role("id")} COLLATE "C" FROM unnest(polroles) id ORDER BY 1),
            'USING ' || {_hash_definition("pg_get_expr(polqual, polrelid)", is_query=True)},
            {_hash_definition("pg_get_expr(polwithcheck, polrelid)", is_query=True)}""",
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
    # The text of these constants can be inexact. A byte's sign depends on the architecture, and
    # the first 16 bytes of an array include an OID. PostGIS does not initialize all of a box.
    _Kind(
        rf"""(SELECT DISTINCT classid, objid, typname, md5(ARRAY(
                SELECT string_to_table(captures[1], ' ')::int & 255
                OFFSET CASE id WHEN typarray THEN 16 END)::text) AS value_hash
             FROM pg_type t, unnest(ARRAY[t.oid, typarray]) id,
                ({EXPRESSION_TREES}) trees(tree, classid, objid),
                regexp_matches(CASE WHEN strpos(tree, concat(':consttype ', id, ' ')) > 0
                    THEN tree END, concat(':consttype ', id, ' [^[}}]*\[ ([-0-9 ]*) \]'),
                    'g') captures
             WHERE {IS_INEXACT_TYPE} AND typarray <> 0 AND typname NOT IN ('box2d', 'box3d')) o,
            pg_identify_object(classid, objid, 0) dependent WHERE identity IS NOT NULL""",
        "'the', dependent.type, identity, 'has a constant of type', typname, value_hash",
        "objid",
    ),
    # The whole row of a named join keeps the fields that its tables had when it was parsed.
    _Kind(
        rf"""(SELECT DISTINCT classid, objid, captures[1] AS field_names
             FROM ({EXPRESSION_TREES}) trees(tree, classid, objid),
                regexp_matches(
                    CASE WHEN strpos(tree, ':varattno 0 :vartype 2249 ') > 0 THEN tree END,
                    ':aliasname (?!unnamed_join )(?:[^ \\]|\\.)+ '
                    ':colnames (\((?:[^)\\]|\\.)*\))\}} :rtekind 2 ', 'g') captures) o,
            pg_identify_object(classid, objid, 0) dependent WHERE identity IS NOT NULL""",
        "'the', dependent.type, identity, 'has a join with the fields', field_names",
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
            md5(prosrc), proconfig, (SELECT lanname FROM pg_language l WHERE l.oid = prolang),
            -- A built-in function's result can gain columns in another version.
            CASE WHEN oid >= {FIRST_USER_OID} THEN concat_ws(' ', prokind, probin, prosupport,
                proretset, prorettype::regtype, proargnames, proargmodes, proallargtypes::regtype[],
                protrftypes::regtype[], {_hash_definition("pg_get_expr(proargdefaults, 0)")}) END,
            {_hash_definition("pg_get_function_sqlbody(o.oid)", is_query=True)}""",
        "'f'",
    ),
    _describe_schema_catalog(
        "pg_type",
        "typ",
        f"""typtype, typnotnull, typstorage, typcategory, typispreferred, typdelim, typlen,
            typbyval, typalign, typinput, typoutput, typreceive, typsend, typmodin, typmodout,
            typanalyze, typsubscript, typelem::regtype, format_type(typbasetype, typtypmod),
            typcollation::regcollation,
            {_hash_definition("coalesce(pg_get_expr(typdefaultbin, 0), typdefault)")}""",
        "'T'",
        "typrelid = 0 AND typarray <> 0 OR typacl IS NOT NULL",
    ),
    _Kind(
        f"""pg_range o JOIN pg_type t ON t.oid = rngtypid
            WHERE typnamespace NOT IN {_TEMPORARY_SCHEMAS}""",
        """'range', rngtypid::regtype, rngsubtype::regtype, rngmultitypid::regtype, rngcanonical,
            rngsubdiff, rngcollation::regcollation,
            (pg_identify_object('pg_opclass'::regclass, rngsubopc, 0)).identity""",
        "rngtypid",
    ),
    _Kind(
        f"""pg_aggregate o JOIN pg_proc p ON p.oid = aggfnoid
            WHERE pronamespace NOT IN {_TEMPORARY_SCHEMAS}""",
        """'the aggregate', p.oid::regprocedure, aggkind, aggnumdirectargs, aggtransfn, aggfinalfn,
            aggcombinefn, aggserialfn, aggdeserialfn, aggmtransfn, aggminvtransfn, aggmfinalfn,
            aggsortop::regoperator, aggtranstype::regtype, aggtransspace, aggmtranstype::regtype,
            aggmtransspace, md5(agginitval), 'moving ' || md5(aggminitval),
            CASE WHEN aggfinalfn::oid <> 0 THEN concat(aggfinalextra, aggfinalmodify) END,
            CASE WHEN aggmfinalfn::oid <> 0 THEN concat(aggmfinalextra, aggmfinalmodify) END""",
        "p.oid",
    ),
    _describe_catalog(
        "pg_constraint",
        f"contype, convalidated, {_hash_definition('pg_get_constraintdef(o.oid)')}",
        f"contypid <> 0 AND contype <> 'n' AND connamespace NOT IN {_TEMPORARY_SCHEMAS}",
    ),
    _Kind(
        f"pg_type o WHERE typtype = 'e' AND typnamespace NOT IN {_TEMPORARY_SCHEMAS}",
        """'enum', oid::regtype,
            ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = o.oid ORDER BY enumsortorder)""",
    ),
    _describe_schema_catalog(
        "pg_operator",
        "opr",
        """oprcode, oprrest, oprjoin, oprcanmerge, oprcanhash, ARRAY(
            SELECT other.oid::regoperator::text FROM unnest(ARRAY[o.oprcom, o.oprnegate]) id
            LEFT JOIN pg_operator other ON other.oid = id AND other.oprcode <> 0)""",
        condition="oprcode <> 0",
    ),
    _describe_schema_catalog("pg_opclass", "opc", "opcdefault, opcintype::regtype"),
    _describe_schema_catalog("pg_opfamily", "opf"),
    _describe_schema_catalog("pg_collation", "coll", "collisdeterministic"),
    _describe_schema_catalog("pg_conversion", "con", "condefault, conforencoding, conproc"),
    _describe_schema_catalog(
        "pg_statistic_ext",
        "stx",
        f"nullif(stxstattarget, -1), {_hash_definition('pg_get_statisticsobjdef(o.oid)')}",
        condition="stxrelid IN (SELECT r.oid FROM relations r)",
    ),
    _describe_catalog("pg_am", "amhandler, amtype"),
    _describe_catalog("pg_amop", "amopopr::regoperator, amoppurpose"),
    _describe_catalog("pg_amproc", "amproc"),
    _describe_catalog("pg_cast", "castfunc::regprocedure, castcontext, castmethod"),
    _describe_catalog("pg_transform", "trffromsql, trftosql"),
    _describe_catalog(
        "pg_language", "lanpltrusted, " + _format_access("lan", "'l'"), IS_PERMANENT_LANGUAGE
    ),
    _describe_catalog(
        "pg_event_trigger",
        f"evtenabled, evtevent, evtfoid::regprocedure, evttags, {_format_access('evt')}",
    ),
    _describe_catalog(
        "pg_publication",
        f"""puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot,
            {_format_access("pub")}""",
    ),
    _describe_catalog("pg_publication_namespace"),
    _describe_catalog(
        "pg_publication_rel",
        f"""{_list_columns("prrelid", "prattrs::int2[]")},
            {_hash_definition("pg_get_expr(prqual, prrelid)")}""",
    ),
    _describe_catalog(
        "pg_foreign_data_wrapper",
        f"fdwhandler::regproc, fdwvalidator::regproc, {_hash_options('fdwoptions')}, "
        + _format_access("fdw", "'F'"),
    ),
    _describe_catalog(
        "pg_foreign_server",
        f"srvtype, srvversion, {_hash_options('srvoptions')}, " + _format_access("srv", "'S'"),
    ),
    _Kind(
        "(SELECT *, umid AS oid, xid '0' AS xmin FROM pg_user_mappings) o WHERE true",
        f"""'user mapping on server', srvname, 'for', {_format_role("umuser")},
            {_hash_options("umoptions")}""",
    ),
    _Kind(
        "pg_default_acl o WHERE true",
        f"""'default privileges of', {_format_role("defaclrole")}, defaclnamespace::regnamespace,
            defaclobjtype, {_format_acl("defaclacl", "defaclrole")}""",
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
LAST_INITIAL_XID = f"""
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
    WITH last_initial_xid AS ({"SELECT -1" if scope is InventoryScope.ALL else LAST_INITIAL_XID}),
    roles AS (
        SELECT jsonb_object_agg(oid, label) AS labels FROM (
            SELECT oid, 'superuser' FROM pg_roles WHERE rolsuper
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
