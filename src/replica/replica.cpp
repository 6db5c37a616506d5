#include "replica/replica.h"

#include <algorithm>
#include <bit>

#include "manifest/pending_parts.h"
#include "replica/erasure_loader.h"
#include "replica/write/erased_row_check.h"

namespace waybill {
namespace {

// The promised second, less a margin for clocks that run at different rates.
constexpr Duration kMaxStaleness = 990ms;
// A coordinator usually answers sooner. After this the replicas are asked as well.
constexpr Duration kAgreementDelay = 20ms;
constexpr Duration kFreshnessTimeout = 700ms;
// Ends the pause if the coordinator that asked for it fails.
constexpr Duration kPauseDuration = 150ms;
constexpr Duration kHandOverTimeout = 1s;
// The writer has stopped waiting by then. Behind a hung disk, the handlers would otherwise take
// every slot of the RPC server.
constexpr Duration kInsertSyncTimeout = 3s;

// Returns whether the token is known to be from this log's history. Fails if it is known not to be.
StatusOr<bool> CheckTokenHistory(const NodeContext& context, const ShardState& state,
                                 const proto::LogPosition& token, uint64_t id_mask,
                                 std::string_view token_name) {
  using enum LogHistory::TokenState;
  LogHistory::TokenState token_state =
      context.log_history.ClassifyToken(token, state.GetPosition(), id_mask);
  // The reply to another shard's commit may be the node's only news of a takeover.
  for (const ShardState* other : context.shard_states) {
    if (token_state != kUnknown) break;
    if (other->IsCaughtUp()) {
      token_state = context.log_history.ClassifyToken(token, other->GetPosition(), id_mask);
    }
  }
  if (token_state != kLost) return token_state == kValid;
  return MakeError(StatusCode::kInvalidArgument,
                   "the {} is from a history that the log lacks: it has no record {:#x} with "
                   "history id {:016x}; if etcd was restored from a copy, run `waybill recover "
                   "--force`",
                   token_name, token.index(), token.history_id() & id_mask);
}

StatusOr<bool> CheckHistories(const NodeContext& context, const ShardState& state,
                              const proto::ReadOptions& options) {
  ASSIGN_OR_RETURN(
      const bool is_known_token,
      CheckTokenHistory(context, state, options.token_position(), UINT64_MAX, "token"));
  // A cursor has only the bits of the id below its highest set bit.
  const uint64_t cursor_mask = std::bit_floor(options.cursor_position().history_id()) - 1;
  ASSIGN_OR_RETURN(
      const bool is_known_cursor,
      CheckTokenHistory(context, state, options.cursor_position(), cursor_mask, "cursor"));
  return is_known_token && is_known_cursor;
}

}  // namespace

Replica::Replica(NodeContext& context, CoordinatorSession& session, const proto::Shard& shard,
                 ReplicaId replica_id, std::optional<RecoveredJournal> journal)
    : context_(context),
      session_(session),
      state_(context, shard, replica_id, std::move(journal)),
      peers_(context, state_, session),
      fetcher_(context, state_, peers_),
      reconciler_(context, state_, peers_, fetcher_),
      writer_(context, state_, session, peers_, reconciler_),
      merger_(context, state_, session, peers_, fetcher_, reconciler_) {
  peers_.UpdateMembers(shard);
}

void Replica::Start() {
  state_.StartJournal();
  reconciler_.Start();
  peers_.Start();
  writer_.Start();
  merger_.Start();
  state_.Spawn(LoadErasureRuns(context_, state_, reconciler_));
  is_started_ = true;
}

void Replica::UpdateAssignment(const proto::Shard& shard) {
  if (shard.membership_version() == state_.GetMembershipVersion()) return;
  state_.UpdateAssignment(shard);
  peers_.UpdateMembers(shard);
}

void Replica::SucceedReplicas(std::span<Replica* const> predecessors, const proto::Shard& shard) {
  std::vector<const ShardState*> states;
  for (const Replica* predecessor : predecessors) states.push_back(&predecessor->state_);
  state_.SucceedShards(states, shard);
  peers_.InheritPeers(predecessors.front()->peers_);
}

Task<> Replica::PauseCommits(bool should_resume) {
  GroupCommitter& committer = writer_.GetCommitter();
  if (!should_resume) {
    const TimePoint deadline = context_.GetTime() + kHandOverTimeout;
    committer.PauseCommits(deadline);
    co_await committer.WaitForCommit(deadline);
  }
  committer.PauseCommits(context_.GetTime() + (should_resume ? Duration() : kPauseDuration));
}

Task<> Replica::HandOverRoles() {
  peers_.MarkStopping();
  co_await writer_.GetCommitter().WaitForCommit(context_.GetTime() + kHandOverTimeout);
  co_await peers_.RefreshPeers();
}

Task<Status> Replica::WaitUntilFresh(const proto::ReadOptions& options) {
  CO_RETURN_IF_ERROR(state_.CheckServing());
  if (state_.IsRestoring()) co_return MakeRestoringError();
  const proto::Consistency consistency = options.consistency();
  const LogIndex token_index = options.token_index();
  const proto::StrongFallback fallback = options.strong_fallback();
  const TimePoint clock_stop_time = session_.FindLastClockStop();
  // On a coarse clock, a request with the current timestamp may have been sent before this read.
  const TimePoint arrival_time = context_.GetTime() + 1ns;
  const TimePoint min_fresh_time = std::max(arrival_time - kMaxStaleness, clock_stop_time);
  const TimePoint deadline = arrival_time + kFreshnessTimeout;
  while (true) {
    CO_RETURN_IF_ERROR(state_.CheckServing());
    const bool is_current = state_.GetCurrentTime() >= arrival_time;
    if (is_current && state_.GetKnownIndex() < token_index) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "the token was not issued by this cluster: its version {:#x} is above "
                          "the newest one, {:#x}; if etcd was restored from a copy, run `waybill "
                          "recover --force`",
                          token_index, state_.GetKnownIndex());
    }
    CO_ASSIGN_OR_RETURN(const bool is_known_history, CheckHistories(context_, state_, options));
    const TimePoint now = context_.GetTime();
    const bool is_agreed = state_.GetFreshTime() >= arrival_time;
    // An agreement covers the writes of this history only.
    const bool covers_token =
        is_known_history && (state_.GetKnownIndex() >= token_index || is_agreed);
    const bool has_fallback = (fallback != proto::STRONG_FALLBACK_NONE && is_agreed) ||
                              (fallback == proto::STRONG_FALLBACK_TOKEN &&
                               (!session_.GetLastError().ok() || now >= deadline));
    const bool is_fresh =
        consistency == proto::CONSISTENCY_STRONG
            ? is_current || has_fallback
            : consistency == proto::CONSISTENCY_STALE || state_.GetFreshTime() >= min_fresh_time;
    const bool needs_confirmation =
        consistency != proto::CONSISTENCY_STALE && state_.IsUnconfirmed();
    const bool needs_time = options.horizon_us() != 0 &&
                            (consistency != proto::CONSISTENCY_STALE || token_index != 0) &&
                            !session_.GetClusterClock().IsConfirmed();
    if (covers_token && is_fresh && !needs_confirmation && !needs_time) co_return OkStatus();

    if (now >= deadline) {
      if (needs_confirmation) co_return MakeUnconfirmedError();
      if (covers_token && is_fresh) {
        co_return MakeError(StatusCode::kUnavailable,
                            "the replica of shard {} cannot confirm the current time; correct the "
                            "clocks, start the nodes that are down, or set \"to\"",
                            state_.GetShardId());
      }
      co_return MakeError(StatusCode::kUnavailable,
                          "the replica of shard {} cannot confirm that it is up to date: {}",
                          state_.GetShardId(),
                          session_.GetLastError().ok() ? "no coordinator answered"
                                                       : GetMessage(session_.GetLastError()));
    }
    if (needs_time) peers_.RequestAgreement();
    if (is_fresh && is_known_history) {
      session_.RequestIndex(token_index);
    } else {
      session_.RequestCurrentTime(arrival_time);
    }
    if ((consistency != proto::CONSISTENCY_STRONG || fallback != proto::STRONG_FALLBACK_NONE) &&
        (now >= arrival_time + kAgreementDelay || !session_.GetLastError().ok())) {
      peers_.RequestAgreement();
    }
    co_await state_.GetChangeSignal().WaitUntil(context_.runtime.clock,
                                                std::min(deadline, now + kAgreementDelay));
  }
}

Task<Status> Replica::WaitUntilConfirmed() {
  co_await state_.GetChangeSignal().WaitUntil(
      context_.runtime.clock, context_.GetTime() + kFreshnessTimeout,
      [this] { return !state_.IsUnconfirmed() || state_.IsRetired(); });
  CO_RETURN_IF_ERROR(state_.CheckServing());
  co_return state_.IsUnconfirmed() ? MakeUnconfirmedError() : OkStatus();
}

Status Replica::MakeUnconfirmedError() const {
  return MakeError(StatusCode::kUnavailable,
                   "shard {} is unconfirmed until its replicas have reinserted their undecided "
                   "parts: local_part_count={}",
                   state_.GetShardId(), state_.ListUndecidedParts().size());
}

StatusOr<proto::LogPosition> Replica::FindTokenPosition() const {
  auto position = context_.log_history.FindTokenPosition(state_.GetVersion(), state_.GetPosition());
  if (position) return *std::move(position);
  return MakeError(StatusCode::kUnavailable, "shard {} has no log position for version {:#x} yet",
                   state_.GetShardId(), state_.GetVersion());
}

TimeRange Replica::GetVisibleTimes() const { return {state_.GetCutoff(), kLastEventTime}; }

StatusOr<std::vector<VisiblePart>> Replica::PinParts(const PartIndex::PartList& parts,
                                                     HashRange hash_range,
                                                     TimeRange time_range) const {
  RETURN_IF_ERROR(state_.CheckServing());
  for (const TimeRange times : {time_range, TimeRange{kErasureTime, kErasureTime}}) {
    RETURN_IF_ERROR(CheckNoPendingPart(state_.GetManifest(), hash_range, times));
  }
  ASSIGN_OR_RETURN(std::shared_ptr<const ErasureSet> erasures, state_.GetErasures(hash_range));
  // One probe spares most lookups all others.
  if (erasures != nullptr && !erasures->MayCover(hash_range, {})) erasures = nullptr;
  std::vector<VisiblePart> pinned_parts;
  pinned_parts.reserve(parts.size());
  for (const LivePart* part : parts) {
    if (!part->stored) {
      return MakeError(StatusCode::kUnavailable, "part {} of shard {} is missing",
                       part->entry.part.id, state_.GetShardId());
    }
    pinned_parts.push_back(part->Pin(erasures));
  }
  return pinned_parts;
}

Status Replica::MakeRestoringError() const {
  return MakeError(StatusCode::kUnavailable, "shard {} is restoring its events after a recovery",
                   state_.GetShardId());
}

proto::ListPartsResponse Replica::ListParts() const {
  proto::ListPartsResponse response;
  for (const auto& [id, part] : state_.GetIndex().GetParts()) {
    proto::ListedPart* listed = response.add_parts();
    ToProto(part.entry, listed->mutable_entry());
    listed->set_is_missing(!part.stored);
    if (part.stored) listed->set_path(part.stored->path);
  }
  if (state_.IsRestoring()) return response;
  for (const auto& [id, entry] : state_.GetManifest().GetPendingParts()) {
    ToProto(entry, response.add_pending_parts());
  }
  return response;
}

Task<Status> Replica::FillResponse(proto::HeartbeatRequest /*request*/,
                                   proto::HeartbeatResponse& response) {
  response.set_membership_digest(peers_.ComputeMembershipDigest());
  for (const Peer* peer : peers_.GetPeers()) {
    if (peer->is_unseeded) response.add_unseeded_replica_ids(peer->replica_id);
  }
  co_return OkStatus();
}

Task<Status> Replica::FillResponse(proto::ReplicateRequest request, proto::HoldResponse& response) {
  return FillVote(StoreInsertPart(std::move(request)), response);
}

Task<Status> Replica::FillResponse(proto::ConfirmRowsRequest request,
                                   proto::HoldResponse& response) {
  const Status status = co_await FillVote(writer_.WaitUntilRowsHeld(request), response);
  response.set_may_have_later_erasures(request.should_report_erasures() &&
                                       MayHaveLaterErasures(state_, request.version()));
  for (const uint64_t write_id : request.further_write_ids()) {
    response.add_further_inserted_counts(GetReceipts().FindReceipt(write_id).inserted_count);
  }
  const WriteReceipts::Lookup receipt = GetReceipts().FindReceipt(request.write_id());
  response.set_inserted_count(receipt.inserted_count);
  if (context_.topology->HasFeature(kReceiptHistoryFeature)) {
    response.set_receipt_history_us(receipt.history / 1us);
  }
  co_return status;
}

Task<Status> Replica::FillResponse(proto::AdoptMergeRequest request,
                                   proto::HoldResponse& response) {
  return FillVote(merger_.AdoptMerge(std::move(request)), response);
}

Task<Status> Replica::FillResponse(proto::AdoptPartsRequest request,
                                   proto::HoldResponse& response) {
  return FillVote(attacher_.AdoptParts(std::move(request)), response);
}

Task<Status> Replica::FillResponse(proto::FetchPartRequest request,
                                   proto::FetchPartResponse& response) {
  const PartId id = FromProto(request.id());
  const Status status = co_await fetcher_.GetDonor().FillResponse(std::move(request), response);
  reconciler_.ReportReadError(id, status);
  // An error would keep the recipient waiting for this copy, and from catching up.
  const bool has_no_copy =
      absl::IsDataLoss(status) || (IsFileAccessError(status) && GetScrubber().IsUnreadable(id));
  co_return has_no_copy ? OkStatus() : status;
}

// A refusal is a response, not an error, because its state tells the caller what it has missed.
Task<Status> Replica::FillVote(Task<Status> is_holder, proto::HoldResponse& response) {
  response.set_is_holder((co_await peers_.MakeOwnVote(std::move(is_holder))).has_value());
  co_return OkStatus();
}

Task<Status> Replica::StoreInsertPart(proto::ReplicateRequest request) {
  peers_.RecordWrite();
  if (request.has_was_commit_slow()) {
    context_.transfers->GetPacer().RecordPeerCommit(request.was_commit_slow());
  }
  CO_ASSIGN_OR_RETURN(auto part, Part::OpenFromMemory(std::move(*request.mutable_part())));
  const PartInfo& info = part->GetInfo();
  if (part->GetClusterId() != context_.topology->GetClusterId() ||
      !state_.GetHashRange().Contains(info.hash_range)) {
    co_return MakeError(StatusCode::kFailedPrecondition, "part {} does not belong to shard {}",
                        info.id, state_.GetShardId());
  }
  std::vector<WriteReceipts::Receipt> receipts;
  for (const proto::WriteReceipt& receipt : request.receipts()) {
    receipts.push_back({receipt.write_id(), receipt.inserted_count()});
  }
  writer_.GetCommitter().GetReceipts().AddPart(info.id, std::move(receipts));
  CO_ASSIGN_OR_RETURN(auto stored,
                      state_.AddInsertPart(std::move(part), request.expected_head_version()));
  co_return co_await context_.store.WaitUntilDurable(std::move(stored),
                                                     context_.GetTime() + kInsertSyncTimeout);
}

}  // namespace waybill
