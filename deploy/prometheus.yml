# docs/monitoring.md has the command that writes targets.json.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tenantshift
    honor_labels: true
    file_sd_configs: [{files: [targets.json]}]
    # For a fleet with [[hosts]]:
    # scheme: https
    # tls_config: {ca_file: ca.pem}
