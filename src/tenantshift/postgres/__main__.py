"""The process of one PostgreSQL agent."""

from prometheus_client import Gauge

from tenantshift.postgres.agent import Agent
from tenantshift.postgres.state.settings import AgentSettings
from tenantshift.runtime.hooks import HookRunner
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process


async def serve_agent(settings: AgentSettings, context: ProcessContext) -> None:
    agent = Agent(
        settings,
        context.environment,
        HookRunner(
            settings.hooks, settings.hook_timeout_seconds, settings.hook_variables
        ).run_conversion_hook,
        lambda: context.get_credentials().passwords,
    )
    Gauge("tenantshift_member_serving", "1 if this member is the primary").set_function(
        lambda: agent.build_report().is_serving
    )
    await context.serve_rpc(agent.dispatcher)
    async with serve_process_http(context):
        await agent.run()


if __name__ == "__main__":
    run_process(AgentSettings, serve_agent)
