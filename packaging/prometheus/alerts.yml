# Alert rules for Waybill. A critical alert means that clients are affected, or that data is at
# risk. Three nodes report the cluster's state, and `without (instance, rack)` joins their views.
groups:
  - name: waybill-availability
    rules:
      - alert: WaybillNoClusterView
        expr: >
          max without (instance, rack) (up{job="waybill", scope="cluster"}) == 0
          or absent(up{job="waybill", scope="cluster"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node reports the cluster's state, so most other alerts cannot fire.
          runbook: Run `waybill status`. If it works, check Prometheus's API key and certificate on its Targets page.

      - alert: WaybillNoCoordinator
        expr: max without (instance, rack) (waybill_cluster_coordinated) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No coordinator can append to etcd, so no write succeeds.
          runbook: "`waybill status` names the cause. Start a coordinator and all three etcd members, or raise a full etcd quota."

      - alert: WaybillLogFrozen
        expr: max without (instance, rack) (waybill_cluster_log_frozen) == 1
        labels: {severity: critical}
        annotations:
          summary: The coordinators' log has forked or regressed, and commits are frozen.
          runbook: Delete nothing. Start every node, and run `waybill recover`.

      - alert: WaybillShardUnwritable
        expr: >
          max without (instance, rack) (waybill_shard_writable) == 0
          and ignoring (shard)
          max without (instance, rack) (waybill_cluster_coordinated - waybill_cluster_log_frozen) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has fewer than two replicas that accept writes.
          runbook: "`waybill status` names the nodes to start or repair."

      - alert: WaybillPartUnavailable
        expr: waybill_replica_has_unavailable_parts == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks a part of shard {{ $labels.shard }} that no reachable replica has."
          runbook: Start the shard's other nodes, and erase none of them. If all run, copy the part from a backup, or run `waybill accept-loss`.

      - alert: WaybillPartsUnmergeable
        expr: waybill_replica_unmergeable_parts > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot merge some parts of shard {{ $labels.shard }}."
          runbook: Find "a merge failed" in the node's log, and run `waybill verify`. The merge is retried, and other merges continue.

      - alert: WaybillRequestsFailing
        expr: >
          sum without (instance, rack, code) (rate(waybill_http_requests_total{code=~"50[03]", endpoint!="other"}[5m]))
          / sum without (instance, rack, code) (rate(waybill_http_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the {{ $labels.endpoint }} requests fail."
          runbook: Repeat a request with curl; its error names the cause. Then run `waybill status`.

  - name: waybill-redundancy
    rules:
      - alert: WaybillNodeDown
        expr: max without (instance, rack) (waybill_cluster_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} sends no heartbeats.
          runbook: Read the end of its log, and start it. If its disk is lost, run `waybill node replace OLD NEW`.

      - alert: WaybillNodeHalted
        expr: max without (instance, rack) (waybill_cluster_node_halted) == 1
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} has a data directory of another node or cluster.
          runbook: "`waybill status` names both identities. Mount the right directory, or an empty one, and start the node."

      - alert: WaybillMachineSlow
        expr: max without (instance, rack) (max_over_time(waybill_cluster_machine_slow[2m])) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} is much slower than its peers ({{ $labels.stage }})."
          runbook: Its roles have moved, but a failure of one of its peers would slow every write. `waybill status` has the latencies and the remedy.

      - alert: WaybillCommitPathBroken
        expr: >
          max without (instance, rack, impact)
          (waybill_cluster_problem{kind=~"node_unreachable|coordinator_unreachable|link_down|disk_failed|disk_unreliable|resources_exhausted"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A process sends heartbeats, but cannot take part in commits ({{ $labels.kind }}).
          runbook: "`waybill status` names the process and the remedy. Stop nothing that `waybill node safe-to-stop` refuses."

      - alert: WaybillNodeNotScraped
        expr: >
          up{job="waybill", scope="node"} == 0
          and on (job, instance)
          label_replace(max without (instance, rack) (waybill_cluster_node_up) == 1, "instance", "$1", "node", "(.*)")
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but its HTTP port does not answer Prometheus."
          runbook: Prometheus's Targets page shows the error. Check the node's certificate, its --http-advertise and the firewall.

      # Prometheus keeps its last targets once no node of http_sd_configs answers.
      - alert: WaybillNodeNotDiscovered
        expr: >
          label_replace(max without (instance, rack) (waybill_cluster_node_up) == 1, "instance", "$1", "node", "(.*)")
          unless on (job, instance) up{job="waybill", scope="node"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} runs, but is no target of Prometheus, so its alerts cannot fire."
          runbook: Put the URLs of three running nodes into http_sd_configs, and reload Prometheus.

      - alert: WaybillShardUnderReplicated
        expr: max without (instance, rack) (waybill_shard_complete_replicas) < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} has {{ $value }} complete replicas.
          runbook: Check in `waybill operations list` that a rebuild is progressing. Stop no other node of the shard.

      - alert: WaybillRebuildSuspended
        expr: max without (instance, rack) (waybill_cluster_rebuild_suspended) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The replicas of a down node are not being rebuilt.
          runbook: "`waybill status` gives the reason. Start the node, add a spare one, or end maintenance mode."

      - alert: WaybillCoordinatorDown
        expr: max without (instance, rack) (waybill_coordinator_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Coordinator {{ $labels.coordinator }} does not answer.
          runbook: Start it. If its host is lost, run `waybill coordinator replace OLD NEW`.

      - alert: WaybillEtcdMemberDown
        expr: sum without (member) (max without (instance, rack, coordinator) (waybill_etcd_member_up)) < 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value }} of the 3 etcd members serve. Writes need two, and a lost quorum may need all three to return.
          runbook: Start `waybill etcd` on the host. Its log says what it waits for.

      - alert: WaybillOperationFailed
        expr: time() - max without (instance, rack) (waybill_cluster_operation_last_failure_timestamp_seconds > 0) < 3600
        labels: {severity: warning}
        annotations:
          summary: An operation failed within the last hour, and was rolled back.
          runbook: "`waybill operations list` shows its error. Remove the cause, and repeat it."

      - alert: WaybillOperationStalled
        expr: >
          max without (instance, rack) (waybill_cluster_operation_remaining_bytes) > 0
          and max without (instance, rack) (changes(waybill_cluster_operation_remaining_bytes[10m])) == 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: The running operations have copied nothing for half an hour.
          runbook: "`waybill operations list` says what they wait for. Start that node, or cancel the operation."

  - name: waybill-storage
    rules:
      - alert: WaybillDiskFull
        expr: waybill_disk_full == 1 and on (job, instance) waybill_replica_state == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new parts for a lack of space. Its peers hold the same data."
          runbook: Enlarge the disk, purge the quarantine, or shorten `waybill retention`. Never delete part files.

      - alert: WaybillDiskSpaceLow
        expr: waybill_disk_available_bytes / waybill_disk_capacity_bytes < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
          runbook: Add nodes and run `waybill rebalance`, or shorten `waybill retention`.

      - alert: WaybillDiskSlow
        expr: histogram_quantile(0.9, rate(waybill_disk_sync_duration_seconds_bucket[5m])) > 0.2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A tenth of the syncs on {{ $labels.instance }} take over 200 ms.
          runbook: Check the disk's health and its other users. Move the replicas with `waybill node drain`.

      - alert: WaybillPartsDamaged
        expr: increase(waybill_damaged_parts_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged parts, and fetches them again."
          runbook: Run `waybill verify`, and check the kernel log. Replace the disk if this repeats.

      - alert: WaybillPartsQuarantined
        expr: waybill_quarantined_parts > 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} entries in its quarantine."
          runbook: Use `waybill quarantine inspect`, and then `restore` or `purge`.

      - alert: WaybillMergesFailing
        expr: increase(waybill_merges_total{outcome="failed"}[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Merges keep failing on {{ $labels.instance }}.
          runbook: The node's log gives the cause at "a merge failed". It is usually a full disk or a missing peer.

      - alert: WaybillMergeBacklog
        expr: waybill_replica_merge_backlog_bytes > 10 * 2^30
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize1024 }}B of shard {{ $labels.shard }} wait for a merge on {{ $labels.instance }}."
          runbook: Lookups slow down as parts accumulate. Pause any backfill, or run `waybill shard split`.

      - alert: WaybillEtcdQuotaLow
        expr: max without (instance, rack, coordinator) (waybill_etcd_database_bytes / waybill_etcd_quota_bytes) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: etcd member {{ $labels.member }} uses {{ $value | humanizePercentage }} of its quota.
          runbook: Restart each `waybill etcd` in turn with a higher --quota-mib.

      - alert: WaybillBackupOverdue
        # The cluster remembers only its recent operations. Without any backup, this is silent.
        expr: time() - max without (instance, rack) (max_over_time(waybill_backup_last_success_timestamp_seconds[15d])) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: The last successful backup began {{ $value | humanizeDuration }} ago.
          runbook: Check the job that runs `waybill backup`, and the errors in `waybill operations list`.

      - alert: WaybillRetentionBehind
        expr: >
          time() - max without (instance, rack)
            (waybill_retention_cutoff_timestamp_seconds + (waybill_retention_duration_seconds > 0)) > 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Events are kept {{ $value | humanizeDuration }} longer than the retention.
          runbook: Check the hosts' clocks. After an outage the cutoff catches up slowly; repeat `waybill retention set` to advance it at once.

  - name: waybill-performance
    rules:
      - alert: WaybillOverloaded
        expr: >
          sum without (instance, rack, code) (rate(waybill_http_requests_total{code="429"}[5m]))
          / sum without (instance, rack, code) (rate(waybill_http_requests_total[5m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the {{ $labels.endpoint }} requests are refused with 429."
          runbook: "`waybill status` names a saturated resource, and waybill_http_resource_usage shows the memory limits."

      - alert: WaybillSaturated
        expr: sum without (instance, rack) (rate(waybill_overloaded_requests_total[2m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Requests wait for {{ $labels.resource }}, or are refused for it."
          runbook: "`waybill status` names the nodes and the remedy."

      - alert: WaybillEventsRejected
        expr: >
          sum by (job) (rate(waybill_events_total{outcome="rejected"}[5m]))
          / sum by (job) (rate(waybill_events_total[5m])) > 0.001
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the events are invalid, and are not stored."
          runbook: Search the nodes' logs for `rejected invalid events`, which names the field. Correct the producer, and send its rejects again.

      - alert: WaybillBatchesInvalid
        expr: >
          sum by (job) (rate(waybill_http_requests_total{endpoint="ingest", code=~"400|413|415"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A producer keeps sending batches that are refused as invalid.
          runbook: Search the nodes' logs for `refused an invalid batch`. The producer's responses have the cause.

      - alert: WaybillIngestSlow
        expr: >
          histogram_quantile(0.99, sum without (instance, rack)
            (rate(waybill_http_request_duration_seconds_bucket{endpoint="ingest"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 acknowledgement takes {{ $value | humanizeDuration }}.
          runbook: Find the stage and the node in waybill_commit_stage_duration_seconds. `sync` is the disks; `coordinator` is etcd.

      - alert: WaybillLookupsSlow
        expr: >
          histogram_quantile(0.99, sum without (instance, rack)
            (rate(waybill_http_request_duration_seconds_bucket{endpoint="timeline"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 lookup takes {{ $value | humanizeDuration }}.
          runbook: If waybill_cache_evictions_total rises, raise --cache-mib. Otherwise check waybill_replica_parts and the disks.

      - alert: WaybillAppendsSlow
        expr: >
          max without (instance, rack)
            (histogram_quantile(0.99, rate(waybill_coordinator_append_duration_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: etcd takes {{ $value | humanizeDuration }} for the p99 append, which every write waits for.
          runbook: Check the sync latency of etcd's disks, and the network between the coordinator hosts.

      - alert: WaybillReplicaLagging
        expr: >
          waybill_replica_lag_seconds > 5
          and on (job) max by (job) (waybill_cluster_coordinated - waybill_cluster_log_frozen) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot confirm that its replica of shard {{ $labels.shard }} is current."
          runbook: Its log gives the cause at "no coordinator is available". Check its route to the coordinators.

  # For a coordinator, these fire once in each view. Group them by the label coordinator.
  - name: waybill-processes
    rules:
      - alert: WaybillEventLoopDelayed
        expr: histogram_quantile(0.99, rate(waybill_event_loop_delay_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The event loop of {{ or $labels.coordinator $labels.instance }} runs {{ $value | humanizeDuration }} late.
          runbook: The process lacks CPU time or is swapping. Check the host's other processes and its CPU limit.

      - alert: WaybillDescriptorsLow
        expr: process_open_fds{job="waybill"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.coordinator $labels.instance }} uses {{ $value | humanizePercentage }} of its descriptors."
          runbook: Raise the service's LimitNOFILE, and restart it.

      - alert: WaybillProcessRestarting
        expr: changes(process_start_time_seconds{job="waybill"}[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.coordinator $labels.instance }} has restarted {{ $value }} times in half an hour."
          runbook: Its log gives the cause at "exiting". Without that line, look for the OOM killer in the kernel log.

      - alert: WaybillCertificateExpiring
        expr: waybill_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.purpose }} certificate of {{ or $labels.coordinator $labels.instance }}, or its CA, expires in {{ $value | humanizeDuration }}.
          runbook: Renew it with `waybill certs renew`, and replace the host's files. The servers load them without a restart.

      - alert: WaybillLogUnwritable
        expr: increase(waybill_log_events_omitted_total{reason="unwritable"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.coordinator $labels.instance }} is dropping log lines."
          runbook: Check the reader of its standard error, and the space on the log's disk.
