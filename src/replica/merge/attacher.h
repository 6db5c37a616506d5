// Adds complete parts to a shard, where it has no other rows. See journal/attach.md.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "proto/attach.pb.h"
#include "replica/merge/occupied_ranges.h"
#include "replica/transfer/reconciler.h"

namespace waybill {

inline constexpr Method<proto::AdoptPartsRequest, proto::HoldResponse> kAdoptPartsMethod{861};

// Synced files in the store's staging area, with merge ids of this process.
struct StagedParts {
  std::vector<PartInfo> parts;
  // The highest of their rows.
  uint64_t commit_version = 0;
  uint64_t order_version = 0;
};

// What the attaches of one source share. They may run concurrently.
struct AttachSource {
  OccupiedRanges occupied;
  // Once it returns true, an attach that waits for its peers fails.
  std::function<bool()> should_stop;
  bool is_committing = false;
  TimePoint last_commit_time = TimePoint::max();  // When the last commit was sent.
  Signal commit_ended;
};

class Attacher {
 public:
  Attacher(NodeContext& context, ShardState& state, CoordinatorSession& session, PeerGroup& peers,
           PartFetcher& fetcher)
      : context_(context), state_(state), session_(session), peers_(peers), fetcher_(fetcher) {}

  // Takes over the files, and commits them with two holders. After a failure the caller must insert
  // the rows, which are stored already only if may_have_committed is set.
  struct Result {
    Status status;
    bool has_sent_commit = false;
    bool may_have_committed = false;
  };
  Task<Result> AttachParts(std::shared_ptr<AttachSource> source, StagedParts staged);

  // Succeeds if this replica has synced the parts. Their transfer outlives the call.
  Task<Status> AdoptParts(proto::AdoptPartsRequest request);

 private:
  Task<> RunAttach(std::shared_ptr<AttachSource> source, StagedParts staged, Future<Result> result);
  // Returns a commit with the parts, their holders and its max_version.
  Task<StatusOr<proto::CommitRequest>> CollectHolders(const AttachSource& source,
                                                      const std::vector<PartInfo>& parts);
  Task<> YieldToWriter(const AttachSource& source);
  // Returns the writer that it has asked to pause, or 0.
  Task<NodeId> PauseWriter();
  Task<> ResumeWriter(NodeId writer_id);
  Task<StatusOr<proto::PauseCommitsResponse>> SendPauseRequest(NodeId writer_id,
                                                               bool should_resume);
  Task<Result> CommitParts(AttachSource& source, const StagedParts& staged,
                           proto::CommitRequest commit);
  // Succeeds once two journals have the attaches of the current version.
  Task<Status> WaitForJournals();
  Task<Status> WaitForOwnJournal(LogIndex version);
  Task<> FetchParts(std::vector<PartInfo> parts, Future<Status> result);
  Task<Status> CheckPartsStored(std::vector<PartInfo> parts);

  NodeContext& context_;
  ShardState& state_;
  CoordinatorSession& session_;
  PeerGroup& peers_;
  PartFetcher& fetcher_;
  TaskScope tasks_;
};

}  // namespace waybill
