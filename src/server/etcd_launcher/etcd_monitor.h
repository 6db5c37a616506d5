#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/version.h"
#include "coordinator/log/etcd_leadership.h"
#include "coordinator/log/etcd_log.h"
#include "metrics/metric_set.h"
#include "proto/coordinator.pb.h"
#include "server/etcd_launcher/peer_links.h"

namespace waybill {

// Reports the etcd voters as one coordinator sees them.
class EtcdMonitor {
 public:
  EtcdMonitor(Runtime& runtime, EtcdLog& log, const EtcdLeadership& leadership,
              std::shared_ptr<TlsContext> tls)
      : runtime_(runtime), log_(log), leadership_(leadership), tls_(std::move(tls)) {
    tasks_.Spawn(FollowEndpoints());
    tasks_.Spawn(PollSyncLatency());
  }

  // Calls each member.
  Task<> AddMetrics(MetricSet& metrics);
  // Uses a background poll, so that a member that hangs does not delay the status.
  void AddClusterStatus(proto::ClusterStatusResponse& status) const;
  // As AddClusterStatus, but with polls of the requested members that start after this call.
  Task<StatusOr<proto::CheckEtcdMembersResponse>> CheckMembers(
      proto::CheckEtcdMembersRequest request);
  void AddLatencies(proto::ControlHostReport& report) const;
  // Fails with kFailedPrecondition unless the launcher of each voter is known to support version.
  Task<Status> CheckLauncherVersions(ClusterVersion version);

 private:
  struct Quota {
    std::optional<double> byte_count;
    TimePoint expiry_time = TimePoint::min();
  };

  struct Member {
    std::string name;
    uint64_t id = 0;
    std::optional<bool> is_up;
    std::string peer_url;
    std::optional<bool> is_running;                 // Probed only while there is no quorum.
    TimePoint link_sample_time = TimePoint::min();  // When the last sample of links was requested.
    PeerLinks links;
    std::string variables;        // etcd's /debug/vars, which has its command line.
    uint64_t variables_term = 0;  // The member's Raft term before variables was read.
    TaskScope probe;
    TaskScope poll;
  };

  Task<> FollowEndpoints();
  Task<> PollMember(std::string endpoint, Member& member);
  Task<> ProbeProcess(Member& member);
  bool HasQuorum() const;
  Task<StatusOr<etcd::MemberListResponse>> CommitThroughMember(std::string endpoint);
  // Resolves to whether the member is the leader. Fails unless it can commit.
  Task<StatusOr<bool>> CheckMember(std::string endpoint);
  Task<> PollPeerLinks(std::string endpoint, Member& member);
  bool IsConnected(const Member& member, const Member& peer) const;
  Task<> PollSyncLatency();
  void RecordNames(const etcd::MemberListResponse& list);
  Task<> RefreshVariables(std::string endpoint, Member& member);
  Task<> CheckLauncher(std::string endpoint, ClusterVersion version,
                       std::set<std::string>& older_endpoints,
                       std::set<std::string>& unknown_endpoints);
  Task<> AddMemberMetrics(std::string endpoint, MetricSet& metrics);
  Task<std::optional<double>> GetQuota(std::string endpoint);

  Runtime& runtime_;
  EtcdLog& log_;
  const EtcdLeadership& leadership_;
  const std::shared_ptr<TlsContext> tls_;             // Null without TLS.
  std::map<std::string, Quota> quotas_;               // By endpoint.
  std::map<std::string, Member> members_;             // By endpoint.
  ProbeLatency sync_latency_;                         // Of the co-located member.
  TimePoint requested_link_time_ = TimePoint::min();  // An older sample of links is repeated.
  TaskScope tasks_;
};

}  // namespace waybill
