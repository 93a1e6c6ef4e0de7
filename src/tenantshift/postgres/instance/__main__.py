"""The supervisor process of one PostgreSQL instance."""

from tenantshift.postgres.instance.settings import (
    ChooseEndedIncarnation,
    DelayPromotion,
    InstanceSettings,
    PlanRestart,
    ProbeInstance,
    ReadUncheckedWal,
    ReinstallInstance,
)
from tenantshift.postgres.instance.supervisor import Supervisor
from tenantshift.postgres.state.sync_phases import AdvanceSyncPhase, SealInstance
from tenantshift.protocol.network import Dispatcher
from tenantshift.runtime.child_process import open_service_directory
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process


async def serve_instance(settings: InstanceSettings, context: ProcessContext) -> None:
    with open_service_directory(settings.data_directory) as directory:
        supervisor = Supervisor(settings, context, directory)
        await supervisor.installations.load_installation()
        dispatcher = Dispatcher()
        dispatcher.register(ProbeInstance, supervisor.status.report_status)
        dispatcher.register(ReadUncheckedWal, supervisor.status.report_wal)
        dispatcher.register(ReinstallInstance, supervisor.reinstaller.reinstall)
        dispatcher.register(ChooseEndedIncarnation, supervisor.reinstaller.choose_ended_incarnation)
        dispatcher.register(PlanRestart, supervisor.planned_restart.plan_restart)
        dispatcher.register(DelayPromotion, supervisor.planned_restart.delay_promotion)
        dispatcher.register(AdvanceSyncPhase, supervisor.sync_control.advance_phase)
        dispatcher.register(SealInstance, supervisor.sync_recovery.seal_instance)
        await context.serve_rpc(dispatcher)
        async with serve_process_http(context, check_health=supervisor.check_health):
            await supervisor.run()


if __name__ == "__main__":
    run_process(InstanceSettings, serve_instance)
