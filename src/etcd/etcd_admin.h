// etcd's membership and maintenance calls.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "etcd/etcd_client.h"
#include "proto/etcd.pb.h"

namespace waybill {

// One for each coordinator host.
inline constexpr size_t kEtcdVoterCount = 3;

using EtcdMembers = google::protobuf::RepeatedPtrField<etcd::Member>;

// Each returns an empty string if the member has none.
const std::string& GetPeerUrl(const etcd::Member& member);
const std::string& GetClientUrl(const etcd::Member& member);

// Returns null if there is none.
const etcd::Member* FindMemberByPeerUrl(const EtcdMembers& members, std::string_view peer_url);
size_t CountVoters(const EtcdMembers& members);

// Each call makes one attempt at the member with the client URL endpoint. After an error, the
// outcome of a change is unknown.
class EtcdAdmin {
 public:
  static constexpr Duration kTimeout = 1s;

  // min_sync_timeout is for the calls that wait for syncs.
  explicit EtcdAdmin(internal::EtcdClient& client, Duration min_sync_timeout = kTimeout)
      : client_(client), sync_timeout_(min_sync_timeout, 16 * min_sync_timeout) {}

  // Succeeds only if the member knows a leader, and has applied the log up to its own start.
  Task<StatusOr<etcd::StatusResponse>> GetStatus(std::string endpoint, Duration timeout = kTimeout);
  // As the member has applied them.
  Task<StatusOr<etcd::MemberListResponse>> ListMembers(std::string endpoint);
  // Commits an entry that changes no key, and then lists the members. So the members that ran
  // during the call are a quorum, and the list is current. It also works while the quota is full.
  Task<StatusOr<etcd::MemberListResponse>> ListMembersAfterCommit(std::string endpoint);

  // The read is linearizable.
  Task<StatusOr<etcd::RangeResponse>> ReadPrefix(std::string endpoint, std::string prefix);
  // The value is empty.
  Task<Status> PutKey(std::string endpoint, std::string key);
  // Succeeds without a change if key exists.
  Task<Status> PutKeyIfAbsent(std::string endpoint, std::string key, std::string value);
  Task<Status> DeleteKey(std::string endpoint, std::string key);

  Task<Status> AddLearner(std::string endpoint, std::string peer_url);
  Task<Status> PromoteLearner(std::string endpoint, uint64_t member_id);
  Task<Status> RemoveMember(std::string endpoint, uint64_t member_id);
  Task<Status> MoveLeader(std::string leader_endpoint, uint64_t member_id);

 private:
  // For a call that waits for syncs. Its timeout follows their latency.
  Task<Status> CallWithSyncs(std::string endpoint, const char* method,
                             const google::protobuf::MessageLite& request);
  Task<Status> CallWithMemberId(std::string endpoint, const char* method, uint64_t member_id);

  internal::EtcdClient& client_;
  AdaptiveTimeout sync_timeout_;
};

}  // namespace waybill
