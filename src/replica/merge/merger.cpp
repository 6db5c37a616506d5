#include "replica/merge/merger.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <tuple>

#include "common/log.h"
#include "manifest/retention.h"
#include "part/duplicate_rows.h"
#include "part/part_merger.h"
#include "runtime/backoff.h"

namespace waybill {
namespace {

constexpr Duration kPlanInterval = 100ms;
// For a replica that is not the merger, unless it may have to take over an insert merge.
constexpr Duration kStandbyPlanInterval = 5 * kPlanInterval;
constexpr Duration kMaxRetryDelay = 3s;
constexpr Duration kCommitRetryDelay = 50ms;
// The replica of rank N in the order of preference takes over when an insert merge is overdue by
// N times this.
constexpr Duration kTakeoverDelay = 4s;
// A merge has stalled after this long without reading a row, or without finishing after the last.
constexpr Duration kStallDelay = 1500ms;
// A check decodes the inputs and the outputs, which takes as long for well compressed rows as for
// others. So it gets this multiple of the time that writing the outputs took.
constexpr int kCheckTimeFactor = 4;

uint32_t GetClassBit(MergeClass merge_class) { return 1U << int(merge_class); }

// For a peer's fetch and check of an insert merge. A slowdown that both replicas share extends it.
Duration ComputeAdoptionTimeout(Duration write_time) {
  return kStallDelay + kCheckTimeFactor * write_time;
}

// How long a transfer of byte_count bytes may take: a fixed time, and the rest at a minimum rate.
Duration ComputeTransferTimeout(Duration fixed_time, uint64_t byte_count, uint64_t mib_per_second) {
  return fixed_time + 1ms * (byte_count * 1000 / (mib_per_second * kMiB));
}

std::optional<uint64_t> SumStampDigests(std::span<const VisiblePart> parts, int64_t cutoff_us) {
  uint64_t sum = 0;
  for (const VisiblePart& visible : parts) {
    if (!visible.part) return std::nullopt;
    const StatusOr<uint64_t> digest = visible.ComputeStampDigest(cutoff_us);
    if (!digest.ok()) return std::nullopt;
    sum += *digest;
  }
  return sum;
}

// No manifest entry has the digest, so an input that is unreadable here leaves nothing to compare.
Status CheckStamps(std::span<const VisiblePart> inputs, std::span<const VisiblePart> outputs,
                   int64_t cutoff_us, uint64_t digest_change) {
  const std::optional<uint64_t> expected = SumStampDigests(inputs, cutoff_us);
  if (!expected || SumStampDigests(outputs, kNoCutoff) == *expected + digest_change)
    return OkStatus();
  return absl::FailedPreconditionError("the outputs do not have the row versions of the inputs");
}

// Clears the erasures of each input of which they affect no row, so that its merge costs no more.
StatusOr<ErasedRows> SumErasedRows(std::span<VisiblePart> inputs, int64_t cutoff_us,
                                   PartId& failed_part) {
  ErasedRows sum;
  for (VisiblePart& input : inputs) {
    const StatusOr<ErasedRows> erased = SummarizeErasedRows(input, cutoff_us);
    if (!erased.ok()) {
      failed_part = input.part->GetInfo().id;
      return erased.status();
    }
    if (erased->IsEmpty()) input.erasures = {};
    sum.summary += erased->summary;
    sum.stamp_digest += erased->stamp_digest;
  }
  return sum;
}

}  // namespace

PartErasures Merger::Merge::SelectErasures(const std::shared_ptr<const ErasureSet>& erasures,
                                           const ManifestEntry& input) const {
  if (!erasure_version) return {};
  return {erasures,
          {input.erasure_version + 1, *erasure_version},
          HasErasureRows(input.part) ? cutoff_us : kNoCutoff};
}

uint64_t Merger::Merge::GetOutputErasureVersion() const {
  const uint64_t input_version =
      std::ranges::min(inputs, {}, &ManifestEntry::erasure_version).erasure_version;
  return std::max(input_version, erasure_version.value_or(0));
}

bool Merger::Merge::HasOnlyInsertParts() const {
  return std::ranges::all_of(inputs, [](const ManifestEntry& input) { return input.level == 0; });
}

Merger::Merger(NodeContext& context, ShardState& state, CoordinatorSession& session,
               PeerGroup& peers, PartFetcher& fetcher, Reconciler& reconciler)
    : context_(context),
      state_(state),
      session_(session),
      peers_(peers),
      fetcher_(fetcher),
      reconciler_(reconciler),
      planner_(context.options.merge, state.GetShardId()) {}

void Merger::Start() {
  // A merge mostly waits for its peers, so a backlog of insert parts gets a second one.
  for (const MergeClass merge_class :
       {MergeClass::kInsert, MergeClass::kInsert, MergeClass::kSmall, MergeClass::kLarge}) {
    tasks_.Spawn(RunMerges(merge_class));
  }
  tasks_.Spawn(RunPacedPurges());
  tasks_.Spawn(RemoveDuplicates());
}

// The writer's CPU and disk are the ones that acknowledgements wait for, so it comes last among the
// replicas of equal health.
std::pair<proto::Health, bool> Merger::GetRank(NodeId node_id, NodeId writer) const {
  return {peers_.GetHealth(node_id), node_id == writer};
}

bool Merger::ShouldMerge(MergeClass merge_class, const std::set<PartId>& excluded_parts) {
  const auto& insert_parts = state_.GetIndex().GetInsertParts();
  const auto oldest = std::ranges::find_if(insert_parts, [&](const auto& element) {
    return element.second->stored != nullptr &&
           !excluded_parts.contains(element.second->entry.part.id);
  });
  const PartId oldest_id = oldest == insert_parts.end() ? PartId() : oldest->second->entry.part.id;
  if (std::exchange(oldest_insert_part_, oldest_id) != oldest_id || insert_parts.size() < 2) {
    oldest_insert_change_time_ = context_.GetTime();
  }

  const NodeId writer = peers_.ChooseWriter();
  std::vector<NodeId> node_ids = peers_.ListCommitters(state_.GetLastMerger());
  std::ranges::stable_sort(node_ids, {}, [&](NodeId node_id) { return GetRank(node_id, writer); });
  const auto own_position = std::ranges::find(node_ids, context_.node_id);
  if (own_position == node_ids.end()) return false;
  const auto rank = own_position - node_ids.begin();
  return rank == 0 || (merge_class == MergeClass::kInsert &&
                       context_.GetTime() - oldest_insert_change_time_ >
                           planner_.GetInsertMergeDelay(state_.GetIndex()) + rank * kTakeoverDelay);
}

// Writes cannot wait for the insert merge of a slow peer, and repeating one costs little.
bool Merger::IsPeerMerging(MergeClass merge_class) const {
  return std::ranges::any_of(peers_.GetPeers(), [&](const Peer* peer) {
    return (peer->running_merge_classes & GetClassBit(merge_class)) != 0 &&
           peers_.IsReachable(*peer) && peer->can_commit &&
           (merge_class != MergeClass::kInsert ||
            peer->health <= peers_.GetHealth(context_.node_id));
  });
}

void Merger::AnnounceMerges() {
  uint32_t running_mask = 0;
  uint32_t stalled_mask = 0;
  for (const RunningMerge& running : running_merges_) {
    (running.is_stalled ? stalled_mask : running_mask) |= GetClassBit(running.merge_class);
  }
  peers_.SetRunningMergeClasses(running_mask & ~stalled_mask);
}

// On busy CPUs the low priority gets a tenth of a thread's share, which is less than the writes
// need. So only a merge that no other one waits for can afford it (journal/long-flood.md).
Lane Merger::SelectLane(const Merge& merge) {
  if (merge.HasOnlyInsertParts()) return Lane::kMerge;
  std::set<PartId> input_ids;
  uint64_t byte_count = 0;
  for (const ManifestEntry& input : merge.inputs) {
    input_ids.insert(input.part.id);
    byte_count += input.part.byte_count;
  }
  return PlanMerge(planner_.GetMergeClass(byte_count), std::move(input_ids)).empty()
             ? Lane::kBackground
             : Lane::kMerge;
}

PartIndex::PartList Merger::PlanMerge(MergeClass merge_class, std::set<PartId> excluded_parts) {
  const TimePoint now = context_.GetTime();
  planner_.SetCutoff(state_.GetCutoff(),
                     ComputeCleanupDelay(context_.topology->GetMessage().retention()), now);
  return planner_.PlanMerge(merge_class, state_.GetIndex(), busy_parts_, now,
                            std::move(excluded_parts));
}

Task<> Merger::RunMerges(MergeClass merge_class) {
  Clock& clock = context_.runtime.clock;
  Backoff backoff(kPlanInterval, kMaxRetryDelay);
  while (true) {
    PartIndex::PartList inputs;
    failures_.RemoveOutdatedParts(state_.GetIndex(), clock.GetTime());
    state_.SetUnmergeablePartCount(failures_.CountUnmergeableParts());
    std::set<PartId> excluded_parts = failures_.ListExcludedParts(clock.GetTime());
    const bool should_merge =
        ShouldMerge(merge_class, excluded_parts) && !IsPeerMerging(merge_class);
    if (should_merge) inputs = PlanMerge(merge_class, std::move(excluded_parts));
    if (inputs.empty()) {
      const bool has_waiting_parts =
          merge_class == MergeClass::kInsert && !state_.GetIndex().GetInsertParts().empty();
      const Duration interval =
          should_merge || has_waiting_parts ? kPlanInterval : kStandbyPlanInterval;
      co_await SleepUntilTick(clock, interval);
      continue;
    }
    const uint64_t byte_count = SumPartBytes(inputs);
    const Status status = co_await RunMerge(merge_class, std::move(inputs));
    if (status.ok()) {
      ++context_.counters.merge_count;
      context_.counters.merged_byte_count += byte_count;
      backoff.Reset();
      continue;
    }
    ++context_.counters.failed_merge_count;
    // kUnavailable means a lost race or an absent peer.
    if (merge_class == MergeClass::kInsert && !absl::IsUnavailable(status)) {
      state_.GetMergeBacklog().RecordFailure(state_.GetKnownIndex());
    }
    LogWarning("a merge failed", {{"shard", state_.GetShardId()}, {"error", status}});
    co_await SleepFor(clock, backoff.GetNextDelay());
  }
}

Task<Status> Merger::RunMerge(MergeClass merge_class, PartIndex::PartList inputs) {
  const ShardState::WorkGuard guard = state_.BeginWork();
  Merge merge{.cutoff_us = state_.GetCutoff()};
  for (const LivePart* input : inputs) merge.inputs.push_back(input->entry);
  // Rows keep their encoding or get a denser one, so the outputs are about as large at most.
  DiskSpaceMonitor& disk_space = context_.store.GetDiskSpace();
  auto reservation = disk_space.ReserveBytes(SumPartBytes(inputs));
  // A full disk is a problem of its own, and moves the role to a peer.
  if (!reservation.ok() && !disk_space.IsFull()) {
    failures_.RecordFailure(merge.inputs, context_.GetTime(), context_.runtime.random);
  }
  CO_RETURN_IF_ERROR(reservation.status());
  // While some are missing, the erasures are left to a later merge.
  const auto erasures = state_.GetErasures(state_.GetHashRange()).value_or(nullptr);
  if (erasures != nullptr) merge.erasure_version = erasures->GetVersion();
  std::vector<VisiblePart> pinned_inputs;
  for (const LivePart* input : inputs) {
    pinned_inputs.emplace_back(input->Pin()).erasures =
        merge.SelectErasures(erasures, input->entry);
    busy_parts_.insert(input->entry.part.id);
  }
  const auto running = running_merges_.insert(running_merges_.end(), {merge_class});
  AnnounceMerges();
  const absl::Cleanup end_announcement = [this, running] {
    running_merges_.erase(running);
    AnnounceMerges();
  };
  std::optional<TaskScope> monitor;
  monitor.emplace().Spawn(MonitorProgress(*running));
  const TimePoint start_time = context_.GetTime();
  Status status = co_await WriteOutputs(*running, std::move(pinned_inputs), merge);
  const Duration write_time = context_.GetTime() - start_time;
  reservation->reset();
  if (status.ok()) {
    status = co_await context_.store.PublishParts(merge.outputs);
    monitor.reset();
    // Also after a failure, which may have published some of the outputs.
    state_.AddPendingMerge(merge.inputs, merge.outputs);
    if (status.ok()) status = co_await CommitMerge(merge, write_time);
    if (!status.ok()) state_.AbandonMerge(merge.outputs);
  }
  for (const ManifestEntry& input : merge.inputs) busy_parts_.erase(input.part.id);
  if (!status.ok() && !IsRetryable(status)) {
    failures_.RecordFailure(merge.inputs, context_.GetTime(), context_.runtime.random);
  }
  co_return status;
}

Task<Status> Merger::WriteOutputs(const RunningMerge& running, std::vector<VisiblePart> inputs,
                                  Merge& merge) {
  CO_RETURN_IF_ERROR(co_await KeepRecentErasures(inputs, merge.cutoff_us));
  const MergePolicy& policy = context_.options.merge;
  // Insert merges run every second, and a file for each late day would multiply their syncs.
  MergeOptions options{.cluster_id = context_.topology->GetClusterId(),
                       .format_version = context_.topology->GetFormats().part,
                       .target_part_bytes = policy.target_part_bytes,
                       .min_day_row_count = running.merge_class == MergeClass::kInsert
                                                ? std::numeric_limits<uint64_t>::max()
                                                : policy.min_day_row_count,
                       .cutoff_us = merge.cutoff_us};
  auto [outputs, failed_part, erased_rows, duplicate_rows] = co_await RunOnWorker(
      context_.runtime.workers, SelectLane(merge),
      [inputs = std::move(inputs), options, row_count = running.row_count,
       staging = context_.store.GetStagingArea(), part_ids = context_.part_ids]() mutable {
        options.row_count = row_count.get();
        std::vector<PartId> created_ids;
        options.create_output = [&]() -> StatusOr<MergeOutputFile> {
          const PartId id = created_ids.emplace_back(part_ids.GenerateId(PartOrigin::kMerge));
          ASSIGN_OR_RETURN(auto file, staging.CreateFile(id));
          return MergeOutputFile{id, std::move(file)};
        };
        RowSummary duplicates;
        options.on_duplicate = [&](RowView row) { duplicates += {1, row.ComputeDigest()}; };
        PartId unreadable_input;
        const auto erased = SumErasedRows(inputs, options.cutoff_us, unreadable_input);
        auto result = erased.ok() ? MergeParts(inputs, options, unreadable_input) : erased.status();
        if (!result.ok()) {
          for (const PartId id : created_ids) staging.DiscardFile(id);
        }
        return std::tuple(std::move(result), unreadable_input,
                          erased.value_or(ErasedRows()).summary, duplicates);
      });
  if (!outputs.ok()) reconciler_.ReportReadError(failed_part, outputs.status());
  CO_ASSIGN_OR_RETURN(merge.outputs, std::move(outputs));
  merge.erased_rows = erased_rows;
  merge.erased_rows += duplicate_rows;
  if (duplicate_rows.row_count > 0) {
    LogError(kDuplicateRowsMessage,
             {{"shard", state_.GetShardId()}, {"row_count", duplicate_rows.row_count}});
  }
  co_return OkStatus();
}

Task<Status> Merger::CommitMerge(const Merge& merge, Duration write_time) {
  proto::AdoptMergeRequest request;
  WriteCutoff(merge.cutoff_us, request);
  if (merge.erasure_version) request.set_erasure_version(*merge.erasure_version);
  request.set_write_time_ms(write_time / 1ms);
  uint64_t byte_count = 0;
  for (const ManifestEntry& input : merge.inputs) ToProto(input, request.add_inputs());
  for (const PartInfo& output : merge.outputs) {
    ToProto(MakeEntry(output), request.add_outputs());
    byte_count += output.byte_count;
  }
  const Duration timeout =
      ComputeTransferTimeout(10s, byte_count, 2) + kCheckTimeFactor * write_time;

  // One peer checks the rows: the other follower if it can, and otherwise the writer.
  std::vector<Peer*> checkers;
  for (Peer* peer : peers_.GetPeers()) {
    // Otherwise the loss of one rack would leave only the inputs, from which no replica reads.
    if (peers_.IsUsable(*peer) && !peers_.NeedsAnotherRackBeside(*peer)) checkers.push_back(peer);
  }
  const NodeId writer = peers_.ChooseWriter();
  std::ranges::stable_sort(checkers, {},
                           [&](Peer* peer) { return GetRank(peer->node_id, writer); });
  HolderPoll copies(context_.runtime.clock, tasks_);
  // Reads avoid a replica that is seeding, catching up or slow, so the commit never waits for it.
  HolderPoll unawaited_copies(context_.runtime.clock, tasks_);
  for (Peer* peer : peers_.GetPeers()) {
    if (peers_.ShouldSendParts(*peer) && !checkers.empty() && peer != checkers.front()) {
      (peer->is_caught_up && peer->health != proto::HEALTH_DEGRADED ? copies : unawaited_copies)
          .AddVote(peers_.RequestVote(kAdoptMergeMethod, *peer, request, timeout));
    }
  }
  HolderPoll poll(context_.runtime.clock, tasks_);
  poll.AddVote(peers_.MakeOwnVote(CheckOutputsStored(merge.outputs)));
  request.set_should_check_rows(true);
  bool has_quorum = co_await poll.WaitForQuorum(context_.GetTime());
  for (size_t index = 0; index < checkers.size() && !has_quorum; ++index) {
    poll.AddVote(peers_.RequestVote(kAdoptMergeMethod, *checkers[index], request, timeout));
    const Peer* next_checker = index + 1 < checkers.size() ? checkers[index + 1] : nullptr;
    const bool should_hedge = next_checker != nullptr && merge.HasOnlyInsertParts();
    has_quorum =
        co_await WaitForChecker(poll, *checkers[index], next_checker,
                                should_hedge ? ComputeAdoptionTimeout(write_time) : timeout);
  }
  if (!has_quorum) {
    const bool is_refused =
        std::ranges::any_of(checkers, [this](const Peer* peer) { return peers_.IsUsable(*peer); });
    co_return MakeError(is_refused ? StatusCode::kAborted : StatusCode::kUnavailable,
                        "no peer confirmed the outputs");
  }
  // A replica that lacks a committed output cannot answer reads until it has fetched it.
  co_await copies.WaitForAllVotes(context_.GetTime() +
                                  ComputeTransferTimeout(200ms, byte_count, 50));

  proto::CommitRequest commit;
  WriteCutoff(merge.cutoff_us, commit);
  commit.mutable_inputs()->Swap(request.mutable_inputs());
  commit.mutable_added()->Swap(request.mutable_outputs());
  const uint64_t erasure_version = merge.GetOutputErasureVersion();
  for (proto::ManifestEntry& output : *commit.mutable_added())
    output.set_erasure_version(erasure_version);
  commit.set_erased_row_count(merge.erased_rows.row_count);
  commit.set_erased_row_digest(merge.erased_rows.row_digest);
  poll.FillHolders(commit);
  while (true) {
    const auto outcome = co_await session_.SendCommit(state_, commit);
    if (outcome.ok()) {
      if (*outcome == proto::COMMIT_OUTCOME_COMMITTED) co_return OkStatus();
      co_return MakeError(StatusCode::kUnavailable, "the coordinator answered {}",
                          proto::CommitOutcome_Name(*outcome));
    }
    if (outcome.status().code() == StatusCode::kInvalidArgument) co_return outcome.status();
    co_await SleepFor(context_.runtime.clock, kCommitRetryDelay);
  }
}

Task<bool> Merger::WaitForChecker(HolderPoll& poll, const Peer& checker, const Peer* next_checker,
                                  Duration timeout) {
  const TimePoint deadline = context_.GetTime() + timeout;
  while (!co_await poll.WaitForQuorum(std::min(deadline, context_.GetTime() + kPlanInterval))) {
    if (!poll.HasPendingVotes() || context_.GetTime() >= deadline ||
        (next_checker != nullptr && next_checker->health < checker.health)) {
      co_return false;
    }
  }
  co_return true;
}

Task<> Merger::MonitorProgress(RunningMerge& running) {
  TimePoint progress_time = context_.GetTime();
  for (uint64_t row_count = 0;;) {
    co_await SleepFor(context_.runtime.clock, kStandbyPlanInterval);
    const TimePoint now = context_.GetTime();
    if (const uint64_t count = *running.row_count; std::exchange(row_count, count) != count) {
      progress_time = now;
    }
    const bool is_late = now - progress_time >= kStallDelay;
    if (is_late && running.merge_class == MergeClass::kInsert) ReportInsertMergeStall();
    running.is_stalled = is_late && !context_.slowness->AreAllPeersStarved();
    AnnounceMerges();
  }
}

Task<> Merger::MonitorAdoption(Duration timeout) {
  for (Duration delay = timeout;; delay = kStallDelay) {
    co_await SleepFor(context_.runtime.clock, delay);
    ReportInsertMergeStall();
  }
}

void Merger::ReportInsertMergeStall() {
  state_.ReportMergeStallUntil(context_.GetTime() + 2 * kStallDelay);
  // The writer is the last choice for a merge already, and would lose only its other role.
  if (peers_.ChooseWriter() != context_.node_id) peers_.MarkLate("a merge has stalled");
}

Task<Status> Merger::AdoptMerge(proto::AdoptMergeRequest request) {
  Merge merge{.cutoff_us = ReadCutoff(request)};
  for (const auto& input : request.inputs()) merge.inputs.push_back(FromProto(input));
  for (const auto& output : request.outputs()) merge.outputs.push_back(FromProto(output).part);
  if (request.has_erasure_version()) merge.erasure_version = request.erasure_version();
  if (merge.inputs.empty()) co_return absl::InvalidArgumentError("the merge has no inputs");
  co_await state_.GetChangeSignal().WaitUntil(
      context_.runtime.clock, context_.GetTime() + 500ms,
      [&] { return state_.GetVersion() >= request.state().update().version(); });
  for (const ManifestEntry& input : merge.inputs) {
    const ManifestEntry* entry = state_.GetManifest().FindEntry(input.part.id);
    if (entry == nullptr || *entry != input) {
      co_return MakeError(StatusCode::kUnavailable, "input {} is not live", input.part.id);
    }
  }
  if (!state_.IsCaughtUp() && !HoldsMostInputBytes(merge)) {
    co_return MakeError(StatusCode::kUnavailable, "the outputs are left to the backfill");
  }
  TaskScope monitor;
  if (merge.HasOnlyInsertParts()) {
    monitor.Spawn(MonitorAdoption(ComputeAdoptionTimeout(1ms * request.write_time_ms())));
  }
  CO_RETURN_IF_ERROR(co_await FetchOutputs(merge));
  if (!request.should_check_rows()) {
    co_return MakeError(StatusCode::kUnavailable, "the rows were not checked");
  }
  if (merge.erasure_version && state_.GetVersion() < request.state().update().version()) {
    co_return MakeError(StatusCode::kUnavailable, "the replica may lack erasures of the merge");
  }
  Status status = co_await CheckOutputRows(merge);
  if (IsDamage(status) && co_await QuarantineDamagedCopies(merge)) {
    CO_RETURN_IF_ERROR(co_await FetchOutputs(merge));
    status = co_await CheckOutputRows(merge);
  }
  if (!status.ok()) {
    LogWarning("refusing a peer's merge", {{"shard", state_.GetShardId()},
                                           {"part", merge.inputs.front().part.id},
                                           {"error", status}});
    co_return status;
  }
  co_return co_await CheckOutputsStored(merge.outputs);
}

// Adoption is not paced, so it must not carry the backfill. But without it, each merge of new rows
// with old ones would enlarge the backlog, and a slow backfill would never end.
bool Merger::HoldsMostInputBytes(const Merge& merge) const {
  uint64_t stored_bytes = 0;
  uint64_t missing_bytes = 0;
  for (const ManifestEntry& input : merge.inputs) {
    (state_.FindStoredPart(input.part.id) ? stored_bytes : missing_bytes) += input.part.byte_count;
  }
  return stored_bytes >= missing_bytes;
}

Task<Status> Merger::FetchOutputs(const Merge& merge) {
  state_.AddPendingMerge(merge.inputs, merge.outputs);
  VersionRange insert_versions = VersionRange::MakeEmpty();
  for (const ManifestEntry& input : merge.inputs) insert_versions.Include(input.insert_versions);
  for (const PartInfo& output : merge.outputs) {
    ManifestEntry entry = MakeEntry(output);
    entry.insert_versions = insert_versions;
    CO_RETURN_IF_ERROR(co_await fetcher_.FetchPart(entry, TransferClass::kLive));
  }
  co_return OkStatus();
}

Task<bool> Merger::QuarantineDamagedCopies(const Merge& merge) {
  Scrubber& scrubber = reconciler_.GetScrubber();
  bool is_damaged = false;
  for (const PartInfo& output : merge.outputs) {
    if (co_await scrubber.CheckSuspectPart(output.id)) is_damaged = true;
  }
  for (const ManifestEntry& input : merge.inputs) {
    const bool is_read = merge.erasure_version || !input.KeepsAllRows(merge.cutoff_us);
    if (is_read && co_await scrubber.CheckSuspectPart(input.part.id)) is_damaged = true;
  }
  co_return is_damaged;
}

Task<Status> Merger::CheckOutputsStored(std::vector<PartInfo> outputs) {
  for (const PartInfo& output : outputs) {
    const auto stored = state_.FindStoredPart(output.id);
    if (!stored || !stored->is_durable) {
      co_return MakeError(StatusCode::kUnavailable, "output {} is not stored", output.id);
    }
  }
  co_return OkStatus();
}

// Keeps one faulty machine or release from replacing all three copies of the inputs.
Task<Status> Merger::CheckOutputRows(const Merge& merge) {
  // The entry's summary describes an input that keeps all rows, and its checksum covers that.
  RowSummary expected;
  std::vector<VisiblePart> narrowed_inputs;
  std::vector<VisiblePart> inputs;
  std::vector<VisiblePart> outputs;
  std::shared_ptr<const ErasureSet> erasures;
  if (merge.erasure_version) {
    CO_ASSIGN_OR_RETURN(erasures, state_.GetErasures(state_.GetHashRange()));
  }
  for (const ManifestEntry& input : merge.inputs) {
    const auto stored = state_.FindStoredPart(input.part.id);
    inputs.push_back({stored ? stored->part : nullptr, input.visible_range,
                      merge.SelectErasures(erasures, input)});
    if (input.KeepsAllRows(merge.cutoff_us) && (stored || !inputs.back().erasures)) {
      expected += {input.part.row_count, input.part.row_digest};
    } else if (stored) {
      narrowed_inputs.push_back(inputs.back());
    } else {
      co_return MakeError(StatusCode::kUnavailable, "input {} is missing", input.part.id);
    }
  }
  CO_RETURN_IF_ERROR(co_await CheckOutputsStored(merge.outputs));
  outputs.reserve(merge.outputs.size());
  for (const PartInfo& output : merge.outputs) {
    outputs.push_back({state_.FindStoredPart(output.id)->part, output.hash_range});
  }
  co_return co_await RunOnWorker(
      context_.runtime.workers, SelectLane(merge),
      [=, cutoff_us = merge.cutoff_us]() mutable -> Status {
        for (const VisiblePart& input : narrowed_inputs) {
          ASSIGN_OR_RETURN(const RowSummary summary,
                           input.part->SummarizeRows(input.visible_range, cutoff_us));
          expected += summary;
        }
        PartId failed_part;
        ASSIGN_OR_RETURN(ErasedRows erased, SumErasedRows(inputs, cutoff_us, failed_part));
        expected += {-erased.summary.row_count, -erased.summary.row_digest};
        RowSummary actual;
        for (const auto& output : outputs) {
          RETURN_IF_ERROR(output.part->VerifyRows());
          actual += {output.part->GetInfo().row_count, output.part->GetInfo().row_digest};
        }
        if (actual.row_count < expected.row_count &&
            std::ranges::all_of(inputs, [](const auto& input) { return input.part != nullptr; })) {
          ASSIGN_OR_RETURN(const ErasedRows duplicates,
                           SummarizeDuplicateRows(inputs, cutoff_us, failed_part));
          expected += {-duplicates.summary.row_count, -duplicates.summary.row_digest};
          erased.stamp_digest += duplicates.stamp_digest;
        }
        if (actual == expected)
          return CheckStamps(inputs, outputs, cutoff_us, -erased.stamp_digest);
        return MakeError(StatusCode::kDataLoss,
                         "the outputs have {} rows with digest {:#x}, expected {} with {:#x}",
                         actual.row_count, actual.row_digest, expected.row_count,
                         expected.row_digest);
      });
}

}  // namespace waybill
