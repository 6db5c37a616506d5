#include "node/node_metrics.h"

namespace waybill {
namespace {

void AddWriteMetrics(const ReplicaCounters& counters, MetricSet& metrics) {
  for (size_t stage = 0; stage < counters.commit_stages.size(); ++stage) {
    metrics.AddHistogram("waybill_commit_stage_duration_seconds",
                         "Time that the oldest request of a group commit spent in a stage.",
                         counters.commit_stages[stage],
                         {{"stage", CommitTrace::kStageNames[stage]}});
  }
  metrics.AddCounter("waybill_commit_retries_total", "Repeated attempts to commit a part.",
                     counters.commit_retry_count);
  metrics.AddCounter("waybill_writer_takeovers_total", "Times that a replica became the writer.",
                     counters.writer_takeover_count);
  for (const auto& [reason, count] : {std::pair{"queue_full", counters.queue_refusal_count},
                                      {"merge_backlog", counters.merge_backlog_refusal_count}}) {
    metrics.AddCounter("waybill_write_refusals_total", "Writes that a shard's writer refused.",
                       count, {{"reason", reason}});
  }
}

void AddBackgroundMetrics(const NodeContext& context, MetricSet& metrics) {
  const ReplicaCounters& counters = context.counters;
  for (const auto& [outcome, count] :
       {std::pair{"committed", counters.merge_count}, {"failed", counters.failed_merge_count}}) {
    metrics.AddCounter("waybill_merges_total", "Merges that this node ran, by outcome.", count,
                       {{"outcome", outcome}});
  }
  metrics.AddCounter("waybill_merged_bytes_total", "Input of this node's committed merges.",
                     counters.merged_byte_count);
  for (const auto& [direction, count] : {std::pair{"received", counters.fetched_byte_count},
                                         {"sent", counters.donated_byte_count}}) {
    metrics.AddCounter("waybill_transfer_bytes_total", "Bytes of parts that replicas fetched.",
                       count, {{"direction", direction}});
  }
  metrics.AddGauge("waybill_transfer_limit_bytes_per_second",
                   "The rate limit of the latest bulk transfer.",
                   context.transfers->GetPacer().GetRate());
  metrics.AddCounter("waybill_scrubbed_bytes_total", "Bytes that scrubs and verifications checked.",
                     counters.checked_byte_count);
  metrics.AddCounter("waybill_damaged_parts_total", "Local copies that failed a check.",
                     counters.damaged_part_count);
}

void AddDiskMetrics(PartStore& store, MetricSet& metrics) {
  const DiskSpaceMonitor& disk = store.GetDiskSpace();
  if (disk.GetCapacityBytes() > 0) {
    metrics.AddGauge("waybill_disk_capacity_bytes", "Size of the data directory's file system.",
                     disk.GetCapacityBytes());
    metrics.AddGauge("waybill_disk_available_bytes", "Free space of that file system.",
                     disk.GetAvailableBytes());
  }
  metrics.AddGauge("waybill_disk_full", "1 while the node refuses new parts for a lack of space.",
                   disk.IsFull());
  metrics.AddHistogram("waybill_disk_sync_duration_seconds",
                       "Time until an insert part was durable on this node.",
                       store.GetSyncLatencies());
  metrics.AddGauge("waybill_part_file_bytes", "Size of the part files.", store.GetFileBytes());
  metrics.AddGauge("waybill_part_memory_bytes", "Size of the parts that are kept in memory.",
                   store.GetMemoryBytes());
  metrics.AddGauge("waybill_quarantined_parts", "Entries in the node's quarantine.",
                   store.CountAllQuarantinedParts());
}

void AddCacheMetrics(const PartCacheUsage& usage, MetricSet& metrics) {
  metrics.AddGauge("waybill_cache_bytes", "Size of the cached indexes and filters.",
                   usage.byte_count);
  metrics.AddGauge("waybill_cache_open_files", "Cached descriptors of part files.",
                   usage.open_file_count);
  metrics.AddCounter("waybill_cache_loads_total",
                     "Indexes, filters and descriptors loaded on a miss.", usage.insertion_count);
  metrics.AddCounter("waybill_cache_evictions_total", "Entries evicted to make room for others.",
                     usage.eviction_count);
}

std::string_view GetStateName(const ShardState& state) {
  if (state.IsSeeding()) return "seeding";
  if (state.IsLeaving()) return "leaving";
  return state.IsCaughtUp() ? "ready" : "catching_up";
}

void AddReplicaMetrics(Replica& replica, TimePoint now, MetricSet& metrics) {
  const ShardState& state = replica.GetState();
  const std::string shard = fmt::to_string(state.GetShardId());
  const MetricLabels labels = {{"shard", shard}};
  metrics.AddGauge("waybill_replica_state", "1 for the replica's present state.", 1,
                   {{"shard", shard}, {"state", GetStateName(state)}});
  if (state.GetFreshTime() != TimePoint::min()) {
    metrics.AddGauge("waybill_replica_lag_seconds",
                     "Time since the replica last knew that it had every acknowledged write.",
                     CountSeconds(now - state.GetFreshTime()), labels);
  }
  proto::ReplicaReport report;
  state.FillReport(&report);
  metrics.AddGauge("waybill_replica_missing_parts", "Parts of the manifest that the replica lacks.",
                   report.missing_part_count(), labels);
  metrics.AddGauge("waybill_replica_missing_bytes", "What the replica has yet to fetch of them.",
                   report.missing_byte_count(), labels);
  metrics.AddGauge("waybill_replica_has_unavailable_parts",
                   "1 if no reachable replica can supply a missing part.",
                   !report.unavailable_parts().empty(), labels);
  metrics.AddGauge("waybill_replica_unmergeable_parts",
                   "Parts that are excluded from merges, because those fail repeatedly.",
                   report.unmergeable_part_count(), labels);
  const PartIndex& index = state.GetIndex();
  metrics.AddGauge("waybill_replica_parts", "Parts in the replica's manifest.",
                   index.GetParts().size(), labels);
  metrics.AddGauge("waybill_replica_unmerged_parts",
                   "Insert parts that wait for their first merge.", index.GetInsertParts().size(),
                   labels);
  metrics.AddGauge("waybill_replica_merge_backlog_bytes", "Size of the parts whose merge is due.",
                   replica.ComputeMergeBacklogBytes(), labels);
  metrics.AddGauge("waybill_replica_write_queue_bytes", "Rows that the writer has yet to answer.",
                   replica.GetWriteQueueBytes(), labels);
}

}  // namespace

void AddStorageMetrics(const NodeContext& context, const ReplicaSet& replicas, MetricSet& metrics) {
  metrics.AddGauge("waybill_cluster_version", "The cluster version that this process knows.",
                   context.topology->GetMessage().cluster_version());
  metrics.AddGauge("waybill_node_coordinator_available",
                   "1 if the node's last request to the coordinators succeeded.",
                   replicas.GetCoordinatorError().ok());
  AddWriteMetrics(context.counters, metrics);
  AddBackgroundMetrics(context, metrics);
  AddDiskMetrics(context.store, metrics);
  AddCacheMetrics(context.store.GetCacheUsage(), metrics);
  for (const auto& replica : replicas.ListReplicas()) {
    if (!replica->GetState().IsRetired()) AddReplicaMetrics(*replica, context.GetTime(), metrics);
  }
}

}  // namespace waybill
