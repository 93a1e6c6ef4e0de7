# Input for `promtool test rules`: every alert fires for region `bad`, and none for region `good`.
rule_files: [../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tenantshift",role="orchestrator",region="good"}', values: 1+0x70}
      - {series: 'up{job="tenantshift",role="orchestrator",region="bad"}', values: 0+0x70}
      - {series: 'tenantshift_catalog_recovering{region="good"}', values: 0+0x70}
      - {series: 'tenantshift_server_healthy{region="good",server="empty"}', values: 0+0x70}
      - {series: 'tenantshift_server_tenants{region="good",server="empty"}', values: 0+0x70}
      - {series: 'tenantshift_server_healthy{region="bad",server="b"}', values: 0+0x70}
      - {series: 'tenantshift_server_tenants{region="bad",server="b"}', values: 5+0x70}
      - {series: 'tenantshift_server_out_of_sync_members{region="good",server="a"}', values: 0+0x60 1+0x9}
      - {series: 'tenantshift_server_out_of_sync_members{region="bad",server="b"}', values: 1+0x70}
      - {series: 'tenantshift_server_files{region="good",server="a"}', values: 90+0x70}
      - {series: 'tenantshift_server_file_budget{region="good",server="a"}', values: 100+0x70}
      - {series: 'tenantshift_server_files{region="bad",server="b"}', values: 96+0x70}
      - {series: 'tenantshift_server_file_budget{region="bad",server="b"}', values: 100+0x70}
      - {series: 'tenantshift_operations{region="good",state="running"}', values: 1+0x70}
      - {series: 'tenantshift_operations{region="bad",state="blocked"}', values: 1+0x70}
      - {series: 'tenantshift_moves_paused{region="good"}', values: 0+0x70}
      - {series: 'tenantshift_moves_paused{region="bad"}', values: 1+0x70}
      - {series: 'tenantshift_moves_total{region="good",phase="succeeded"}', values: 0+100x70}
      - {series: 'tenantshift_moves_total{region="good",phase="rolled_back"}', values: 0+1x70}
      - {series: 'tenantshift_moves_total{region="bad",phase="rolled_back"}', values: 0+1x70}
      - {series: 'tenantshift_route_lag_seconds{region="good",app_server="a"}', values: 100+0x70}
      - {series: 'tenantshift_route_lag_seconds{region="bad",app_server="b"}', values: 0+60x70}
      - {series: 'tenantshift_app_requests_total{region="good",code="row_not_found"}', values: 0+9x70}
      - {series: 'tenantshift_app_requests_total{region="bad",code="unavailable"}', values: 0+9x70}
      - {series: 'tenantshift_problems{region="good",server="a",kind="move_stalled",severity="warning"}', values: _x69 1 1}
      - {series: 'tenantshift_problems{region="bad",server="b",kind="disk_full",severity="critical"}', values: 1+0x70}
    promql_expr_test:
      - expr: count by (region) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{region="bad"}', value: 11}
