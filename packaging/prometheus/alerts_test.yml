# Run with `promtool test rules`. Each test lists all alerts that fire, so a series that must not
# alert is checked too.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: no targets, or none that reports the cluster
    interval: 1m
    input_series:
      - {series: 'up{job="waybill", scope="cluster", instance="a"}', values: _x9 1x4 0x20}
      - {series: 'up{job="waybill", scope="cluster", instance="b"}', values: _x9 1x14 0x10}
    promql_expr_test:
      - expr: &firing count by (alertname, instance, shard, node, coordinator, member, endpoint, machine, stage, resource) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="WaybillNoClusterView"}', value: 1}]
      - {expr: *firing, eval_time: 22m, exp_samples: []}
      - expr: *firing
        eval_time: 28m
        exp_samples: [{labels: '{alertname="WaybillNoClusterView"}', value: 1}]

  - name: an outage of the coordinators alerts once, and not for each shard and replica
    interval: 1m
    input_series:
      - &cluster_view {series: 'up{job="waybill", scope="cluster", instance="a"}', values: 1x120}
      - {series: 'waybill_cluster_coordinated{job="waybill", instance="a"}', values: 1x4 0x9 1x9}
      - {series: 'waybill_cluster_log_frozen{job="waybill", instance="a"}', values: 0x14 1x9}
      - {series: 'waybill_shard_writable{job="waybill", instance="a", shard="1"}', values: 1x4 0x19}
      - {series: 'waybill_replica_lag_seconds{job="waybill", instance="n", shard="1"}', values: 0x4 60+60x19}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 12m
        exp_samples: [{labels: '{alertname="WaybillNoCoordinator"}', value: 1}]
      - expr: *firing
        eval_time: 22m
        exp_samples: [{labels: '{alertname="WaybillLogFrozen"}', value: 1}]

  - name: a broken commit path alerts once, and a move does not
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'waybill_cluster_problem{job="waybill", instance="a", kind="replica_seeding", impact="changing"}', values: 1x20}
      - {series: 'waybill_cluster_problem{job="waybill", instance="a", kind="link_down", impact="degraded"}', values: _x9 1x10}
      - {series: 'waybill_cluster_problem{job="waybill", instance="b", kind="link_down", impact="degraded"}', values: _x9 1x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - expr: *firing
        eval_time: 15m
        exp_samples: [{labels: '{alertname="WaybillCommitPathBroken"}', value: 1}]

  - name: a fault of a shard needs the agreement of all views
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'waybill_cluster_coordinated{job="waybill", instance="a"}', values: 1x30}
      - {series: 'waybill_cluster_coordinated{job="waybill", instance="b"}', values: 0x30}
      - {series: 'waybill_cluster_log_frozen{job="waybill", instance="a"}', values: 0x30}
      - {series: 'waybill_cluster_log_frozen{job="waybill", instance="b"}', values: 0x30}
      - {series: 'waybill_shard_writable{job="waybill", instance="a", shard="1"}', values: 1x30}
      - {series: 'waybill_shard_writable{job="waybill", instance="b", shard="1"}', values: 0x30}
      - {series: 'waybill_shard_writable{job="waybill", instance="a", shard="2"}', values: 1x4 0x25}
      - {series: 'waybill_shard_writable{job="waybill", instance="b", shard="2"}', values: 0x30}
      - {series: 'waybill_shard_complete_replicas{instance="a", shard="1"}', values: 3x30}
      - {series: 'waybill_shard_complete_replicas{instance="a", shard="2"}', values: 3x4 1x25}
      - {series: 'waybill_replica_lag_seconds{job="waybill", instance="b", shard="1"}', values: 0.2x4 60+60x25}
      - {series: 'waybill_replica_lag_seconds{job="waybill", instance="a", shard="1"}', values: 0.2x30}
      - {series: 'waybill_replica_has_unavailable_parts{instance="n", shard="2"}', values: 0x4 1x25}
      - {series: 'waybill_replica_unmergeable_parts{instance="n", shard="2"}', values: 0x4 8x25}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="WaybillShardUnwritable", shard="2"}', value: 1}
          - {labels: '{alertname="WaybillShardUnderReplicated", shard="2"}', value: 1}
          - {labels: '{alertname="WaybillReplicaLagging", instance="b", shard="1"}', value: 1}
          - {labels: '{alertname="WaybillPartUnavailable", instance="n", shard="2"}', value: 1}
          - {labels: '{alertname="WaybillPartsUnmergeable", instance="n", shard="2"}', value: 1}

  - name: a restart is silent, and a lost process alerts once
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'waybill_cluster_node_up{job="waybill", instance="a", node="restarted"}', values: 1x4 0 1x70}
      - {series: 'waybill_cluster_node_up{job="waybill", instance="a", node="lost"}', values: 1x4 0x70}
      - {series: 'waybill_cluster_node_up{job="waybill", instance="b", node="lost"}', values: 1x4 0x70}
      - {series: 'waybill_cluster_node_up{job="waybill", instance="a", node="firewalled"}', values: 1x75}
      - {series: 'waybill_cluster_node_up{job="waybill", instance="a", node="new"}', values: _x9 1x65}
      - {series: 'waybill_cluster_machine_slow{instance="a", machine="c2", stage="disk"}', values: _x9 1x65}
      - {series: 'waybill_cluster_machine_slow{instance="a", machine="brief", stage="cpu"}', values: _x67 1x7}
      - {series: 'waybill_cluster_node_halted{instance="a", node="lost"}', values: _x9 1x65}
      - {series: 'up{job="waybill", scope="node", instance="restarted"}', values: 1x4 0 1x70}
      - {series: 'up{job="waybill", scope="node", instance="lost"}', values: 1x4 0x70}
      - {series: 'up{job="waybill", scope="node", instance="firewalled"}', values: 1x4 0x70}
      - {series: 'waybill_cluster_rebuild_suspended{instance="a"}', values: 0x4 1x70}
      - {series: 'waybill_coordinator_up{instance="a", coordinator="c0"}', values: 1x75}
      - {series: 'waybill_coordinator_up{instance="a", coordinator="c1"}', values: 1x4 0x70}
      - {series: 'waybill_etcd_member_up{instance="a", coordinator="c0", member="m0"}', values: 1x75}
      - {series: 'waybill_etcd_member_up{instance="b", coordinator="c0", member="m0"}', values: 1x75}
      - {series: 'waybill_etcd_member_up{instance="a", coordinator="c0", member="m1"}', values: 1x4 0x70}
      - {series: 'waybill_etcd_member_up{instance="a", coordinator="c0", member="m2"}', values: 1x75}
    promql_expr_test:
      - {expr: *firing, eval_time: 6m, exp_samples: []}
      - expr: *firing
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="WaybillNodeDown", node="lost"}', value: 1}
          - {labels: '{alertname="WaybillMachineSlow", machine="c2", stage="disk"}', value: 1}
          - {labels: '{alertname="WaybillNodeHalted", node="lost"}', value: 1}
          - {labels: '{alertname="WaybillNodeNotScraped", instance="firewalled"}', value: 1}
          - {labels: '{alertname="WaybillNodeNotDiscovered", instance="new", node="new"}', value: 1}
          - {labels: '{alertname="WaybillRebuildSuspended"}', value: 1}
          - {labels: '{alertname="WaybillCoordinatorDown", coordinator="c1"}', value: 1}
          - {labels: '{alertname="WaybillEtcdMemberDown"}', value: 1}

  - name: operations
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'waybill_cluster_operation_last_failure_timestamp_seconds{instance="a"}', values: 0x39 2400x80}
      - {series: 'waybill_cluster_operation_remaining_bytes{instance="a"}', values: 900-10x69 200x50}
    promql_expr_test:
      - {expr: *firing, eval_time: 35m, exp_samples: []}
      - expr: *firing
        eval_time: 45m
        exp_samples: [{labels: '{alertname="WaybillOperationFailed"}', value: 1}]
      - expr: *firing
        eval_time: 105m
        exp_samples: [{labels: '{alertname="WaybillOperationStalled"}', value: 1}]

  - name: storage
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'waybill_disk_capacity_bytes{instance="n"}', values: 100x90}
      - {series: 'waybill_disk_available_bytes{instance="n"}', values: 16x19 1x70}
      - {series: 'waybill_disk_full{instance="n"}', values: 0x19 1x70}
      - {series: 'waybill_disk_full{instance="spare"}', values: 0x19 1x70}
      - {series: 'waybill_replica_state{instance="n", shard="1", state="ready"}', values: 1x90}
      - {series: 'waybill_disk_sync_duration_seconds_bucket{instance="n", le="0.2"}', values: 0+95x19 1805x70}
      - {series: 'waybill_disk_sync_duration_seconds_bucket{instance="n", le="0.5"}', values: 0+100x90}
      - {series: 'waybill_disk_sync_duration_seconds_bucket{instance="n", le="+Inf"}', values: 0+100x90}
      - {series: 'waybill_damaged_parts_total{instance="n"}', values: 5x49 6x40}
      - {series: 'waybill_quarantined_parts{instance="n"}', values: 0x19 1x70}
      - {series: 'waybill_merges_total{instance="n", outcome="committed"}', values: 0+60x90}
      - {series: 'waybill_merges_total{instance="n", outcome="failed"}', values: 0 1x18 2+1x70}
      - {series: 'waybill_replica_merge_backlog_bytes{instance="n", shard="1"}', values: 1e9x19 2e10x70}
      - {series: 'waybill_etcd_quota_bytes{instance="a", coordinator="c0", member="m"}', values: 100x90}
      - {series: 'waybill_etcd_database_bytes{instance="a", coordinator="c0", member="m"}', values: 79x19 81x70}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m, exp_samples: []}
      - expr: *firing
        eval_time: 85m
        exp_samples:
          - {labels: '{alertname="WaybillDiskFull", instance="n"}', value: 1}
          - {labels: '{alertname="WaybillDiskSpaceLow", instance="n"}', value: 1}
          - {labels: '{alertname="WaybillDiskSlow", instance="n"}', value: 1}
          - {labels: '{alertname="WaybillPartsDamaged", instance="n"}', value: 1}
          - {labels: '{alertname="WaybillPartsQuarantined", instance="n"}', value: 1}
          - {labels: '{alertname="WaybillMergesFailing", instance="n"}', value: 1}
          - {labels: '{alertname="WaybillMergeBacklog", instance="n", shard="1"}', value: 1}
          - {labels: '{alertname="WaybillEtcdQuotaLow", member="m"}', value: 1}

  - name: errors count for the whole cluster, and those of clients and probes do not count
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'waybill_http_requests_total{instance="m", endpoint="ingest", code="200"}', values: 0+1000x45}
      - {series: 'waybill_http_requests_total{instance="n", endpoint="ingest", code="503"}', values: 0+5x19 200+50x25}
      - {series: 'waybill_http_requests_total{instance="n", endpoint="ingest", code="429"}', values: 0+40x19 900+100x25}
      - {series: 'waybill_http_requests_total{instance="n", endpoint="query", code="400"}', values: 0+100x45}
      - {series: 'waybill_http_requests_total{instance="n", endpoint="other", code="503"}', values: 0+100x45}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m, exp_samples: []}
      - expr: *firing
        eval_time: 44m
        exp_samples:
          - {labels: '{alertname="WaybillRequestsFailing", endpoint="ingest"}', value: 1}
          - {labels: '{alertname="WaybillOverloaded", endpoint="ingest"}', value: 1}

  - name: saturation
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'waybill_overloaded_requests_total{instance="n", resource="disk_reads"}', values: 0+30x19 1000+600x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m, exp_samples: []}
      - expr: *firing
        eval_time: 39m
        exp_samples:
          - {labels: '{alertname="WaybillSaturated", resource="disk_reads"}', value: 1}

  - name: latencies
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'waybill_http_request_duration_seconds_bucket{instance="n", endpoint="ingest", le="0.2"}', values: &fast 0+100x19 1995+95x20}
      - {series: 'waybill_http_request_duration_seconds_bucket{instance="n", endpoint="ingest", le="1"}', values: &all 0+100x40}
      - {series: 'waybill_http_request_duration_seconds_bucket{instance="n", endpoint="ingest", le="+Inf"}', values: *all}
      - {series: 'waybill_http_request_duration_seconds_bucket{instance="n", endpoint="timeline", le="0.02"}', values: *fast}
      - {series: 'waybill_http_request_duration_seconds_bucket{instance="n", endpoint="timeline", le="0.2"}', values: *all}
      - {series: 'waybill_http_request_duration_seconds_bucket{instance="n", endpoint="timeline", le="+Inf"}', values: *all}
      - {series: 'waybill_coordinator_append_duration_seconds_bucket{instance="a", coordinator="c0", le="0.02"}', values: *fast}
      - {series: 'waybill_coordinator_append_duration_seconds_bucket{instance="a", coordinator="c0", le="0.2"}', values: *all}
      - {series: 'waybill_coordinator_append_duration_seconds_bucket{instance="a", coordinator="c0", le="+Inf"}', values: *all}
      - {series: 'waybill_event_loop_delay_seconds_bucket{instance="n", le="0.02"}', values: *fast}
      - {series: 'waybill_event_loop_delay_seconds_bucket{instance="n", le="0.1"}', values: *all}
      - {series: 'waybill_event_loop_delay_seconds_bucket{instance="n", le="+Inf"}', values: *all}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m, exp_samples: []}
      - expr: *firing
        eval_time: 39m
        exp_samples:
          - {labels: '{alertname="WaybillIngestSlow", endpoint="ingest"}', value: 1}
          - {labels: '{alertname="WaybillLookupsSlow", endpoint="timeline"}', value: 1}
          - {labels: '{alertname="WaybillAppendsSlow", coordinator="c0"}', value: 1}
          - {labels: '{alertname="WaybillEventLoopDelayed", instance="n"}', value: 1}

  - name: processes, apart from those of other jobs
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'process_max_fds{job="waybill", instance="n"}', values: 100x30}
      - {series: 'process_open_fds{job="waybill", instance="n"}', values: 80x9 81x20}
      - {series: 'process_start_time_seconds{job="waybill", instance="n"}', values: 1x4 2x9 3+1x15}
      - {series: 'process_start_time_seconds{job="other", instance="o"}', values: 1+1x30}
      - {series: 'waybill_log_events_omitted_total{instance="n", reason="repeated"}', values: 0+9x30}
      - {series: 'waybill_log_events_omitted_total{instance="n", reason="unwritable"}', values: 0x19 1x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="WaybillDescriptorsLow", instance="n"}', value: 1}
          - {labels: '{alertname="WaybillProcessRestarting", instance="n"}', value: 1}
          - {labels: '{alertname="WaybillLogUnwritable", instance="n"}', value: 1}

  - name: a certificate
    interval: 1m
    input_series:
      - *cluster_view
      # 21 days and 10 minutes, and after the renewal a year.
      - {series: 'waybill_certificate_expiry_timestamp_seconds{instance="n"}', values: 1815000x19 31536000x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - expr: *firing
        eval_time: 15m
        exp_samples: [{labels: '{alertname="WaybillCertificateExpiring", instance="n"}', value: 1}]
      - {expr: *firing, eval_time: 25m, exp_samples: []}

  - name: a backup that the cluster no longer lists, and a cutoff that does not advance
    interval: 1m
    input_series:
      - *cluster_view
      # Times are relative to the start of the test: two days less 30 minutes before it.
      - {series: 'waybill_backup_last_success_timestamp_seconds{instance="a"}', values: -171000x10 stale}
      - {series: 'waybill_retention_duration_seconds{instance="a"}', values: 3600x100 0x20}
      - {series: 'waybill_retention_cutoff_timestamp_seconds{instance="a"}', values: -88200x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 29m, exp_samples: []}
      - expr: *firing
        eval_time: 95m
        exp_samples:
          - {labels: '{alertname="WaybillBackupOverdue"}', value: 1}
          - {labels: '{alertname="WaybillRetentionBehind"}', value: 1}
      - expr: *firing
        eval_time: 110m
        exp_samples: [{labels: '{alertname="WaybillBackupOverdue"}', value: 1}]

  - name: a lasting stream of invalid events or batches alerts, and a single one does not
    interval: 1m
    input_series:
      - *cluster_view
      - {series: 'waybill_events_total{job="waybill", instance="n", outcome="inserted"}', values: 0+1000x60}
      - {series: 'waybill_events_total{job="waybill", instance="n", outcome="rejected"}', values: 0x2 100x20 100+10x38}
      - {series: 'waybill_http_requests_total{job="waybill", instance="n", endpoint="ingest", code="400"}', values: 0x2 1x20 1+1x38}
    promql_expr_test:
      - {expr: *firing, eval_time: 15m, exp_samples: []}
      - expr: *firing
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="WaybillEventsRejected"}', value: 1}
          - {labels: '{alertname="WaybillBatchesInvalid"}', value: 1}
