#include "simulation/cluster/rpc_observer.h"

#include "coordinator_client/relay_calls.h"

namespace waybill {
namespace {

template <typename Message>
Message Parse(std::string_view payload) {
  Message message;
  WAYBILL_CHECK(ParseMessage(payload, message).ok());
  return message;
}

class ConnectionObserver {
 public:
  ConnectionObserver(World& world, ManifestChecker& manifest_checker, Verdict& verdict,
                     const FrameObserver& on_frame)
      : world_(world),
        manifest_checker_(manifest_checker),
        verdict_(verdict),
        on_frame_(on_frame) {}

  void HandleBytes(bool is_from_client, std::string_view bytes) {
    const auto handle_frame = [this](const FrameHeader& header, std::string_view payload) {
      if (on_frame_) on_frame_(header, payload);
      if (header.kind == FrameKind::kRequest) {
        HandleRequest(header, payload);
      } else if (auto call = calls_.extract(header.call_id);
                 call && header.kind == FrameKind::kResponse) {
        call.mapped()(payload);
      }
      return OkStatus();
    };
    FrameDecoder& decoder = is_from_client ? request_decoder_ : response_decoder_;
    WAYBILL_CHECK(decoder.DecodeFrames(bytes, handle_frame).ok());
  }

 private:
  void HandleRequest(const FrameHeader& header, std::string_view payload) {
    if (header.method_id == kCommitMethod.id) {
      const auto request = Parse<proto::CommitRequest>(payload);
      if (request.header().hop_count() > 0) world_.IncrementCounter("recovery.forwarded_commit");
      const bool is_insert = request.inputs().empty();
      size_t& insert_count = insert_counts_[request.cursor().shard_id()];
      if (is_insert && ++insert_count == WriteOptions().max_parts_in_flight)
        world_.IncrementCounter("commit.full_chain");
      // Also runs if the call ends with an error.
      const std::shared_ptr<void> end_call(
          nullptr, [&insert_count, is_insert](void*) { insert_count -= is_insert ? 1 : 0; });
      calls_[header.call_id] = [this, is_insert, end_call](std::string_view bytes) {
        CountCommitOutcome(is_insert, Parse<proto::CommitResponse>(bytes).outcome());
      };
    } else if (header.method_id == kReplicateMethod.id) {
      manifest_checker_.RecordInsertAttempt(Parse<proto::ReplicateRequest>(payload).part());
    } else if (header.method_id == kWriteMethod.id) {
      if (Parse<proto::WriteRequest>(payload).segments_size() > 1) {
        world_.IncrementCounter("relay.combined_write");
      }
    } else if (header.method_id == kRelayWriteMethod.id) {
      if (Parse<proto::RelayWriteRequest>(payload).has_failed_call()) {
        world_.IncrementCounter("relay.replaced");
      }
    } else if (header.method_id == kCommitGroupMethod.id) {
      if (Parse<proto::CommitGroupRequest>(payload).commits_size() > 1) {
        world_.IncrementCounter("relay.combined_commit");
      }
    } else if (header.method_id == kSyncMethod.id) {
      auto request = Parse<proto::SyncRequest>(payload);
      if (request.cursors().empty()) return;
      std::map<ShardId, LogIndex> versions;
      for (const auto& [id, shard] : manifest_checker_.GetShards()) versions[id] = shard.version;
      calls_[header.call_id] =
          [this, request = std::move(request), versions,
           membership_version = manifest_checker_.GetMembershipVersion()](std::string_view bytes) {
            const auto response = Parse<proto::SyncResponse>(bytes);
            CountCatchUp(request, response);
            if (!response.is_current()) return;
            CheckCurrency(versions, response);
            if (std::max(request.topology_version(), response.topology().version()) <
                membership_version) {
              verdict_.ReportSafetyViolation(
                  "currency", "a reply has is_current and omits the topology of version {:#x}",
                  membership_version);
            }
          };
    }
  }

  void CountCommitOutcome(bool is_insert, proto::CommitOutcome outcome) {
    if (outcome == proto::COMMIT_OUTCOME_CONFLICT) {
      world_.IncrementCounter(is_insert ? "recovery.head_conflict" : "recovery.merge_conflict");
    } else if (outcome == proto::COMMIT_OUTCOME_NO_QUORUM) {
      world_.IncrementCounter("recovery.stale_holder_refusal");
    } else if (outcome == proto::COMMIT_OUTCOME_UNASSIGNED) {
      world_.IncrementCounter("recovery.unassigned_commit");
    }
  }

  void CountCatchUp(const proto::SyncRequest& request, const proto::SyncResponse& response) {
    for (int index = 0; index < response.updates_size(); ++index) {
      const proto::ManifestUpdate& update = response.updates(index);
      if (request.cursors(index).version() == 0) continue;
      if (update.has_snapshot()) {
        world_.IncrementCounter("recovery.snapshot_catch_up");
      } else if (!update.edits().empty() &&
                 update.edits(0).version() < request.sender().incarnation()) {
        world_.IncrementCounter("recovery.delta_catch_up");
      }
    }
  }

  // versions holds each shard's version at the instant that the request was sent.
  void CheckCurrency(const std::map<ShardId, LogIndex>& versions,
                     const proto::SyncResponse& response) {
    for (const proto::ManifestUpdate& update : response.updates()) {
      const auto expected = versions.find(update.shard_id());
      if (expected == versions.end() || update.version() == 0 ||
          update.version() >= expected->second)
        continue;
      verdict_.ReportSafetyViolation(
          "currency",
          "a reply has is_current and version {:#x} of shard {}, but {:#x} preceded the request",
          update.version(), update.shard_id(), expected->second);
    }
  }

  World& world_;
  ManifestChecker& manifest_checker_;
  Verdict& verdict_;
  const FrameObserver& on_frame_;
  FrameDecoder request_decoder_;
  FrameDecoder response_decoder_;
  std::map<ShardId, size_t> insert_counts_;  // Of the unanswered commit requests.
  std::map<uint64_t, std::function<void(std::string_view response)>> calls_;  // By call id.
};

}  // namespace

void ObserveRpcs(World& world, ManifestChecker& manifest_checker, Verdict& verdict,
                 const FrameObserver& on_frame) {
  world.SetStreamObserverFactory([&]() -> StreamObserver {
    return std::bind_front(
        &ConnectionObserver::HandleBytes,
        std::make_unique<ConnectionObserver>(world, manifest_checker, verdict, on_frame));
  });
}

}  // namespace waybill
