"""One orchestrator: a sequence of catalog sessions."""

import asyncio

import structlog

from tenantshift.catalog.store import Store, StoreError, open_session
from tenantshift.handoff.administration import RunHook
from tenantshift.orchestrator.core.context import OrchestratorCore, open_catalog
from tenantshift.orchestrator.core.heartbeats import HeartbeatTable
from tenantshift.orchestrator.core.problems import ProblemReporter
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.orchestrator.session.services import Services
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import TRANSIENT_ERRORS, UnavailableError
from tenantshift.protocol.network import ForwardingDispatcher

RECONNECT_DELAY_SECONDS = 0.1

logger = structlog.get_logger()


class Orchestrator:
    def __init__(
        self,
        settings: OrchestratorSettings,
        environment: Environment,
        store: Store,
        run_hook: RunHook,
    ) -> None:
        self._settings = settings
        self._environment = environment
        self._store = store
        self._run_hook = run_hook
        self._heartbeats = HeartbeatTable()
        self._services: Services | None = None
        self._last_failure = "starting"
        self.problem_reporters: list[ProblemReporter] = []  # these outlive catalog sessions
        self.dispatcher = ForwardingDispatcher(lambda: self.get_services().dispatcher)

    def get_services(self) -> Services:
        if self._services is None:
            raise UnavailableError(
                f"{self._settings.name} is not connected to the catalog: {self._last_failure}"
            )
        return self._services

    async def run(self) -> None:
        while True:
            try:
                await self._run_session()
            except* (StoreError, *TRANSIENT_ERRORS) as errors:
                self._log_failure(errors.subgroup(StoreError) or errors)
            # A task group drops a cancellation that arrives together with an error.
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    async def _run_session(self) -> None:
        session = await open_session(self._store)
        catalog = await open_catalog(session, self._environment, self._settings.name)
        core = OrchestratorCore(self._environment, self._settings, catalog, self._heartbeats)
        for reporter in self.problem_reporters:
            core.problems.register_reporter(reporter)
        self._services = Services(core, self._run_hook)
        logger.info("catalog_session_started", boot_id=session.boot_id)
        try:
            await asyncio.create_task(self._services.run())
        finally:
            self._services = None

    def _log_failure(self, error: BaseException) -> None:
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        if str(error) != self._last_failure:
            self._last_failure = str(error)
            logger.warning("catalog_session_ended", error=self._last_failure)
