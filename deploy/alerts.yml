# Prometheus alert rules. They expect the job name `tenantshift` and the target labels `role` and
# `region`; see docs/monitoring.md. Each orchestrator reports its whole region, hence `max by`.
groups:
  - name: tenantshift
    rules:
      - alert: TenantshiftProcessDown
        expr: up{job="tenantshift"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run `tenantshift up` on its host."

      - alert: TenantshiftControlPlaneDown
        expr: >
          group by (region) (up{job="tenantshift", role="orchestrator"})
          unless on (region) tenantshift_catalog_recovering == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Region {{ $labels.region }} has no orchestrator with a usable catalog."
          runbook: docs/runbooks.md#lost-catalog

      - alert: TenantshiftProblem
        # The excluded kinds have rules of their own.
        expr: >
          max by (region, server, kind, severity) (tenantshift_problems{
          kind!~"server_unavailable|operation_blocked|moves_paused|catalog_recovering"}) > 0
        for: 2m
        annotations:
          summary: "{{ $labels.kind }} {{ $labels.server }}: `tenantshift status` gives the next step."

      - alert: TenantshiftServerUnavailable
        expr: >
          max by (region, server) (tenantshift_server_healthy) == 0
          and on (region, server) tenantshift_server_tenants > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The tenants of {{ $labels.server }} cannot write."
          runbook: docs/runbooks.md#lost-server

      - alert: TenantshiftStandbyOutOfSync
        expr: max by (region, server) (tenantshift_server_out_of_sync_members) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} may not survive another failure."
          runbook: docs/runbooks.md#lost-server

      - alert: TenantshiftFileBudgetNearlyFull
        expr: >
          max by (region, server) (tenantshift_server_files / tenantshift_server_file_budget) > 0.95
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is near its file budget, at which it refuses moves, and a stand-in server also new tables. Add a server or raise its budget."

      - alert: TenantshiftOperationBlocked
        expr: max by (region, state) (tenantshift_operations{state=~"blocked|paused"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "An operation in {{ $labels.region }} is {{ $labels.state }}."
          runbook: docs/runbooks.md#blocked-drain

      - alert: TenantshiftMovesPaused
        expr: max by (region) (tenantshift_moves_paused) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No move starts in {{ $labels.region }}. `tenantshift status` gives the reason."

      - alert: TenantshiftMovesRollingBack
        expr: >
          sum by (region) (increase(tenantshift_moves_total{phase="rolled_back"}[15m]))
          > clamp_min(0.1 * sum by (region) (increase(tenantshift_moves_total[15m])), 3)
        labels: {severity: warning}
        annotations:
          summary: "More than 10% of the moves in {{ $labels.region }} roll back."
          runbook: docs/runbooks.md#stuck-move

      - alert: TenantshiftAppServerLagging
        expr: max by (region, app_server) (tenantshift_route_lag_seconds) > 180
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The routes of {{ $labels.app_server }} are more than 3 minutes old."

      - alert: TenantshiftRequestsFailing
        expr: >
          sum by (region) (rate(tenantshift_app_requests_total{code=~"unavailable|overloaded|outcome_unknown|file_budget_exceeded"}[5m]))
          > 0.01 * sum by (region) (rate(tenantshift_app_requests_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of the requests in {{ $labels.region }} fail."
