"""Which backends an agent can end. Only a superuser can signal a superuser's backend."""


def format_is_terminable(pid: str) -> str:
    """Return an SQL condition on the expression `pid`. Autovacuum counts as a superuser."""
    return f"""(current_setting('is_superuser')::bool OR EXISTS (
        SELECT FROM pg_stat_get_activity({pid}) JOIN pg_roles r ON r.oid = usesysid
        WHERE NOT r.rolsuper))"""
