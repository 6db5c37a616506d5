#include "replica/write/quorum_writer.h"

#include <algorithm>

#include "manifest/headless_insert.h"
#include "part/part_merger.h"
#include "part/row_order.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Method<proto::ReplicateRequest, proto::HoldResponse> kProposeMethod{763};
constexpr Duration kVoteTimeout = 2s;
// A safe version keeps a digest until its part is listed, or can no longer commit.
constexpr Duration kDigestLifetime = 5s;
constexpr int kMaxCommitAttemptCount = 20;

}  // namespace

void QuorumWriter::AddMethods(RpcServer& server) {
  server.AddMethod(kProposeMethod, [this](proto::ReplicateRequest request) {
    return HandleProposal(std::move(request));
  });
}

Task<QuorumWriter::Responses> QuorumWriter::WriteParts(std::vector<proto::WriteRequest> requests) {
  Responses responses(requests.size());
  if (!context_) co_return responses;
  std::vector<Proposal> proposals(requests.size());
  TaskGroup tasks;
  for (size_t index = 0; index < requests.size(); ++index) {
    tasks.Spawn(ProposePart(std::move(requests[index]), proposals[index]));
  }
  co_await tasks.WaitForAll();

  for (int attempt = 0; attempt < kMaxCommitAttemptCount; ++attempt) {
    proto::CommitGroupRequest group;
    std::vector<size_t> indexes;
    for (size_t index = 0; index < proposals.size(); ++index) {
      if (!proposals[index].commit || responses[index]) continue;
      *group.add_commits() = *proposals[index].commit;
      indexes.push_back(index);
    }
    if (indexes.empty()) break;
    const auto result = co_await coordinators_.Call(kCommitGroupMethod, std::move(group));
    for (int index = 0; result.ok() && index < result->commits_size(); ++index) {
      const proto::CommitResponse& commit = result->commits(index);
      if (commit.outcome() != proto::COMMIT_OUTCOME_COMMITTED) continue;
      proto::WriteResponse& response =
          responses[indexes[index]].emplace(std::move(proposals[indexes[index]].response));
      response.set_version(commit.update().position().index());
      response.set_history_id(commit.update().position().history_id());
      known_index_ = std::max(known_index_, response.version());
    }
  }
  co_return responses;
}

Task<> QuorumWriter::ProposePart(proto::WriteRequest request, Proposal& proposal) {
  const SharedTopology topology = context_->topology;
  const HashRange hash_range = FromProto(request.hash_range());
  const proto::Shard& shard =
      topology->GetMessage().shards(int(topology->GetShardIndex(hash_range.first)));
  std::vector<RowBatch::Segment> segments;
  for (const proto::WriteSegment& segment : request.segments()) {
    segments.push_back({segment.write_id(), segment.byte_count()});
  }
  if (segments.empty()) segments.push_back({request.write_id(), request.rows().size()});
  const auto batch = RowBatch::Parse(std::move(*request.mutable_rows()),
                                     FromProto(shard.hash_range()), {}, std::move(segments));
  if (!batch.ok()) co_return;
  const StatusOr<GroupPart> built = BuildGroupPart(
      {topology->GetClusterId(), context_->part_ids.GenerateId(PartOrigin::kInsert),
       FromProto(shard.hash_range()), topology->GetFormats().part,
       std::max(known_index_, topology->GetVersion()) + 1},
      {&*batch, 1}, ComputeClockOrder(coordinators_.GetClusterClock().GetWallTimeUs()));
  WAYBILL_CHECK(built.ok());

  proto::ReplicateRequest message;
  message.mutable_state()->set_shard_id(shard.id());
  message.mutable_part()->assign(built->part->GetMemoryBytes());
  for (size_t index = 0; index < built->inserted_counts.size(); ++index) {
    const RowBatch::Segment& segment = (*batch)->GetSegments()[index];
    proto::WriteReceipt& receipt = *message.add_receipts();
    receipt.set_write_id(segment.write_id);
    receipt.set_inserted_count(built->inserted_counts[index]);
    proto::WriteResponse& counts =
        request.segments().empty() ? proposal.response : *proposal.response.add_segments();
    counts.set_inserted_count(receipt.inserted_count());
    counts.set_duplicate_count(segment.input_row_count - receipt.inserted_count());
    counts.set_receipt_history_us(Duration::max() / 1us);
  }
  HolderPoll poll(context_->runtime.clock, votes_);
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    const proto::Process& node = *topology->FindProcess(replica.node_id());
    poll.AddVote(RequestVote(context_->rpc.Call(kProposeMethod, {node.rpc_address(), node.id()},
                                                message, kVoteTimeout)));
  }
  if (!co_await poll.WaitForQuorum(context_->GetTime() + kVoteTimeout)) co_return;

  proto::CommitRequest& commit = proposal.commit.emplace();
  commit.mutable_sender()->set_node_id(context_->node_id);
  commit.mutable_sender()->set_incarnation(context_->incarnation);
  commit.mutable_cursor()->set_shard_id(shard.id());
  commit.set_topology_version(topology->GetVersion());
  ToProto(MakeEntry(built->part->GetInfo()), commit.add_added());
  ToProto(kAnyHead, commit.mutable_expected_head());
  commit.set_commit_version(built->commit_version);
  commit.set_head_order_version(built->order_version);
  if (request.has_cohort()) *commit.mutable_cohort() = request.cohort();
  poll.FillHolders(commit);
}

HolderVote QuorumWriter::RequestVote(Task<StatusOr<proto::HoldResponse>> call) {
  const auto response = co_await call;
  if (!response.ok()) co_return std::nullopt;
  proto::Holder holder;
  holder.set_replica_id(response->state().replica_id());
  holder.set_incarnation(response->state().incarnation());
  co_return holder;
}

Task<StatusOr<proto::HoldResponse>> QuorumWriter::HandleProposal(proto::ReplicateRequest request) {
  CO_ASSIGN_OR_RETURN(const auto replica, replicas_.FindReplica(request.state().shard_id()));
  ShardState& state = replica->GetState();
  CO_RETURN_IF_ERROR(state.CheckServing());
  CO_ASSIGN_OR_RETURN(auto part, Part::OpenFromMemory(std::move(*request.mutable_part())));
  const PartId id = part->GetInfo().id;
  if (state.GetIndex().FindPart(id) == nullptr) {
    CO_RETURN_IF_ERROR(co_await CheckRowsAreNew(state, part));
  }
  std::vector<WriteReceipts::Receipt> receipts;
  for (const proto::WriteReceipt& receipt : request.receipts()) {
    receipts.push_back({receipt.write_id(), receipt.inserted_count()});
  }
  replica->GetReceipts().AddPart(id, std::move(receipts));
  CO_ASSIGN_OR_RETURN(auto stored, state.AddInsertPart(std::move(part), UINT64_MAX));
  CO_RETURN_IF_ERROR(co_await context_->store.WaitUntilDurable(std::move(stored),
                                                               context_->GetTime() + kVoteTimeout));
  proto::HoldResponse response;
  response.mutable_state()->set_replica_id(state.GetReplicaId());
  response.mutable_state()->set_incarnation(context_->incarnation);
  response.set_is_holder(true);
  co_return response;
}

Task<Status> QuorumWriter::CheckRowsAreNew(ShardState& state,
                                           const std::shared_ptr<const Part>& part) {
  std::string bytes;
  PartId failed_part;
  const VisiblePart visible{part, part->GetInfo().hash_range};
  const auto append_row = [&](const StampedRow& row) {
    bytes += row.GetBytes();
    return true;
  };
  CO_RETURN_IF_ERROR(ScanParts({&visible, 1}, state.GetHashRange(), {}, append_row, failed_part));
  CO_ASSIGN_OR_RETURN(const auto batch, RowBatch::Parse(std::move(bytes), state.GetHashRange()));

  const TimePoint now = context_->GetTime();
  while (!digest_expiries_.empty() && digest_expiries_.front().first <= now) {
    pending_digests_.erase(digest_expiries_.front().second);
    digest_expiries_.pop_front();
  }
  for (const RowView row : batch->GetRows()) {
    const uint64_t digest = row.ComputeDigest();
    if (!pending_digests_.insert(digest).second) co_return absl::AlreadyExistsError("pending row");
    digest_expiries_.emplace_back(now + kDigestLifetime, digest);
  }

  StatusOr<CandidateParts> candidates;
  co_await state.GetChangeSignal().WaitUntil(context_->runtime.clock, now + kVoteTimeout, [&] {
    return (candidates = batch->SelectCandidates(state.GetIndex(), 0)).ok();
  });
  CO_RETURN_IF_ERROR(candidates.status());
  const size_t row_count = batch->GetRows().size();
  for (const VisiblePart& candidate : candidates->parts) {
    if (batch->RemoveStoredRows(*candidate.part, ReadMode::kCachedOnly).ok()) continue;
    CO_RETURN_IF_ERROR(
        co_await RunOnWorker(context_->runtime.workers, Lane::kDuplicateCheck, [batch, candidate] {
          return batch->RemoveStoredRows(*candidate.part, ReadMode::kBlocking);
        }));
  }
  co_return batch->GetRows().size() == row_count ? OkStatus()
                                                 : absl::AlreadyExistsError("stored row");
}

}  // namespace waybill
