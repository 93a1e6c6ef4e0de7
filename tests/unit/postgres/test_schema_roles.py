import pytest

from tenantshift.postgres.schema.schema_roles import SchemaRole, create_normalizer
from tenantshift.postgres.sql.quoting import quote_identifier


def normalize_for_each_role(script):
    return {
        create_normalizer([SchemaRole(1, name)])(
            f"\n{script.format(quote_identifier(name))}\n".encode()
        )
        for name in ("acme", "globex", 'Ana "A"')
    }


@pytest.mark.parametrize(
    "script",
    [
        "--\n-- Name: it's; Type: TABLE; Owner: {0}\n--\nALTER TABLE public.a OWNER TO {0};",
        "GRANT SELECT(id) ON TABLE public.a TO {} WITH GRANT OPTION;",
        "REVOKE ALL ON TABLE public.a FROM {};",
        "SET SESSION AUTHORIZATION {};",
        "ALTER DEFAULT PRIVILEGES FOR ROLE {0} IN SCHEMA public GRANT ALL ON TABLES TO {0};",
        "CREATE POLICY visible ON public.a TO other, {} USING (true);",
        "CREATE USER MAPPING FOR {} SERVER warehouse;",
    ],
)
def test_role_in_a_privilege_is_a_parameter(script):
    assert len(normalize_for_each_role(script)) == 1


@pytest.mark.parametrize(
    "script",
    [
        "CREATE SCHEMA {};",
        "GRANT USAGE ON SCHEMA {} TO PUBLIC;",
        "CREATE FUNCTION f() AS $_$ $$\nGRANT ALL ON a TO {};\n$_$;",
        "CREATE FUNCTION f() AS $$\n-- {}\n$$;",
        "COMMENT ON TABLE a IS 'it''s\nALTER TABLE a OWNER TO {};';",
        "CREATE VIEW v AS SELECT FROM {};",
        "CREATE POLICY visible ON public.a USING ((b IS DISTINCT FROM {} AND c));",
    ],
)
def test_other_use_of_a_role_name_is_significant(script):
    assert len(normalize_for_each_role(script)) == 3
