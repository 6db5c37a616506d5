// gRPC calls to an etcd cluster. Internal to EtcdLog.
#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace waybill::internal {

// Follows the latency of one kind of call: short while etcd is fast, so that a lost request is
// repeated soon, and longer while it is slow, so that repeats do not add to the overload.
class AdaptiveTimeout {
 public:
  AdaptiveTimeout(Duration minimum, Duration maximum)
      : minimum_(minimum), maximum_(maximum), timeout_(minimum) {}

  Duration GetTimeout() const { return timeout_; }
  // The wait for an answer before the request also goes to the next member.
  Duration GetHedgeDelay() const { return timeout_ / kHedgesPerTimeout; }

  void RecordLatency(Duration latency);
  void RecordTimeout();

 private:
  static constexpr int kHedgesPerTimeout = 12;

  const Duration minimum_;
  const Duration maximum_;
  Duration timeout_;
};

// Occupies one thread of Lane::kSync for its lifetime.
class EtcdClient {
 public:
  EtcdClient(Runtime& runtime, std::vector<std::string> endpoints);
  ~EtcdClient();

  // Sends request to the member that answered last. After each error or hedge delay it also sends
  // it to the next member, and the first response wins, so request must be idempotent. method is a
  // gRPC path with static storage; the references must outlive the task.
  Task<Status> CallMethod(const char* method, const google::protobuf::MessageLite& request,
                          google::protobuf::MessageLite& response, AdaptiveTimeout& timeout);

  // Makes later calls start at etcd's leader, which saves the forwarding of each write.
  Task<> PreferLeader();

 private:
  struct Member;
  struct Attempt;
  class HedgedCall;
  class CompletionQueue;

  // Returns the index of the member that answered.
  Task<StatusOr<size_t>> CallMembers(size_t first_member_index, const char* method,
                                     const google::protobuf::MessageLite& request,
                                     google::protobuf::MessageLite& response,
                                     AdaptiveTimeout& timeout);
  Task<> ReceiveCompletions();

  Runtime& runtime_;
  std::vector<Member> members_;
  size_t preferred_member_index_ = 0;
  std::shared_ptr<CompletionQueue> completion_queue_;
  Signal attempt_finished_;
  TaskScope tasks_;
};

}  // namespace waybill::internal
