#pragma once

#include <map>
#include <string>

#include "coordinator/log/probe_latency.h"
#include "coordinator/log/probe_pacer.h"
#include "etcd/etcd_admin.h"
#include "runtime/backoff.h"

namespace waybill {

class EtcdLog;

// Polls the status of every voter. That measures their latencies, and finds the leader, to which
// log then sends its appends directly.
class EtcdLeadership {
 public:
  // log must not have been used yet, so that its first endpoint is the co-located member.
  EtcdLeadership(Runtime& runtime, EtcdLog& log, ProbePacer& pacer);

  const std::string& GetOwnEndpoint() const { return own_endpoint_; }
  // Of the member's last status. 0 if it has not answered.
  uint64_t GetTerm(const std::string& endpoint) const;
  ProbePacer& GetPacer() const { return pacer_; }
  // Fills the fields about etcd, except sync.
  void FillReport(proto::ControlHostReport& report) const;
  // Returns once the member reports that it is the leader. Several coordinators may call it at
  // once.
  Task<Status> MoveLeader(uint64_t member_id);

 private:
  struct Member {
    uint64_t GetId() const { return status.header().member_id(); }
    bool IsLeader() const { return GetId() != 0 && status.leader_id() == GetId(); }

    etcd::StatusResponse status;  // Empty after a failure.
    ProbeLatency round_trip;
    TimePoint leader_change_time;
    bool is_caught_up = false;
    TimePoint progress_time;  // When status first showed its term and its commit index.
    // A member that has led without a commit does not receive the leadership until then.
    TimePoint backoff_end_time = TimePoint::min();
    Backoff stall_backoff{1min, 1h};
    TaskScope poll;
  };

  Task<> FollowEndpoints();
  Task<> PollMember(std::string endpoint, Member& member);
  static void BackOffIfStalled(const std::string& endpoint, Member& leader, TimePoint poll_time);
  // Empty if no such member answers.
  std::string FindEndpoint(uint64_t member_id) const;
  Task<> RepeatTransferRequest(uint64_t leader_id, uint64_t member_id);

  Clock& clock_;
  std::mt19937_64& random_;
  EtcdLog& log_;
  ProbePacer& pacer_;
  EtcdAdmin admin_;
  const std::string own_endpoint_;
  int64_t latest_revision_ = 0;  // The leader's.
  TimePoint last_transfer_time_ = TimePoint::min();
  std::map<std::string, Member> members_;  // By endpoint.
  TaskScope tasks_;
};

}  // namespace waybill
