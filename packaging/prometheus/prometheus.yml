# Scrapes a secured Waybill cluster. docs/monitoring.md describes the steps.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The alert rules expect this job name.
  - job_name: waybill
    # A key with the role metrics, and the certificate of the cluster's authority.
    authorization: &authorization
      type: Bearer # Prometheus 2.42 has no default for it in http_sd_configs.
      credentials_file: waybill-key
    tls_config: &tls_config
      ca_file: waybill-ca.pem
    # Every node lists the same targets. Name one in each rack, so that a restarted Prometheus finds
    # them while a node is down.
    http_sd_configs:
      - url: https://node-0.example.com:7400/metrics/targets
        authorization: *authorization
        tls_config: *tls_config
      - url: https://node-1.example.com:7400/metrics/targets
        authorization: *authorization
        tls_config: *tls_config
      - url: https://node-2.example.com:7400/metrics/targets
        authorization: *authorization
        tls_config: *tls_config
