"""Where an agent without a superuser gets the password of a role."""

from collections.abc import Callable, Mapping

from tenantshift.postgres.access.verifiers import FindPassword
from tenantshift.postgres.state.settings import AgentSettings
from tenantshift.runtime.hooks import HookRunner

PASSWORD_HOOK = "role_password"
HOOK_TIMEOUT_SECONDS = 20.0


def list_password_sources(
    settings: AgentSettings, get_passwords: Callable[[], Mapping[str, str]]
) -> list[FindPassword]:
    """Return the hook, if the fleet has it, and this host's credentials."""
    hooks = HookRunner(settings.hooks, HOOK_TIMEOUT_SECONDS, settings.hook_variables)

    async def run_hook(role: str) -> str:
        variables = {"TENANTSHIFT_ROLE": role}
        return await hooks.read_hook_result(PASSWORD_HOOK, settings.server, variables)

    async def get_stored_password(role: str) -> str | None:
        return get_passwords().get(role)

    return (
        [run_hook, get_stored_password]
        if PASSWORD_HOOK in settings.hooks
        else [get_stored_password]
    )
