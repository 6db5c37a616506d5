// gRPC calls to an etcd cluster.
#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <string>
#include <vector>

#include "etcd/adaptive_timeout.h"
#include "runtime/runtime.h"

namespace waybill::internal {

inline constexpr char kEtcdRangeMethod[] = "/etcdserverpb.KV/Range";
inline constexpr char kEtcdTxnMethod[] = "/etcdserverpb.KV/Txn";
inline constexpr char kEtcdStatusMethod[] = "/etcdserverpb.Maintenance/Status";
inline constexpr char kEtcdMemberListMethod[] = "/etcdserverpb.Cluster/MemberList";

// etcd also uses RESOURCE_EXHAUSTED for overload, so only the message identifies a full quota.
bool IsEtcdQuotaError(std::string_view message);

// Occupies one thread of Lane::kSync for its lifetime.
class EtcdClient {
 public:
  // Each endpoint is "HOST:PORT" or a URL. Only CallEndpoint works without any. tls alone decides
  // whether the connections use TLS. The first endpoint is the co-located member.
  EtcdClient(Runtime& runtime, const std::vector<std::string>& endpoints,
             std::shared_ptr<TlsContext> tls = nullptr);
  ~EtcdClient();

  // Replaces the members that later calls use, and returns whether they have changed.
  bool SetEndpoints(const std::vector<std::string>& endpoints);
  // The member that the next call tries first comes first.
  std::vector<std::string> ListEndpoints() const;

  // Sends request to the member that answered last. After each error or hedge delay it also sends
  // it to the next member, and the first response wins, so request must be idempotent. method is a
  // gRPC path with static storage; the references must outlive the task. Fails at once with
  // kResourceExhausted if etcd's quota is full; the request may have applied all the same.
  // An address can pass to another etcd cluster, whose responses count as errors.
  Task<Status> CallMethod(const char* method, const google::protobuf::MessageLite& request,
                          google::protobuf::MessageLite& response, AdaptiveTimeout& timeout);

  // Makes one attempt at endpoint, which need not be one of the members.
  Task<Status> CallEndpoint(std::string endpoint, const char* method,
                            const google::protobuf::MessageLite& request,
                            google::protobuf::MessageLite& response, Duration timeout);
  Task<Status> CallEndpoint(std::string endpoint, const char* method,
                            const google::protobuf::MessageLite& request,
                            google::protobuf::MessageLite& response, AdaptiveTimeout& timeout);

  // Makes later calls start at endpoint, if that is one of the members.
  void PreferEndpoint(std::string_view endpoint);

 private:
  struct Member;
  struct Attempt;
  class HedgedCall;
  class CompletionQueue;

  using MemberList = std::vector<std::shared_ptr<Member>>;

  // Tries members in their order, and returns the one that answered.
  Task<StatusOr<std::shared_ptr<Member>>> CallMembers(MemberList members, const char* method,
                                                      const google::protobuf::MessageLite& request,
                                                      google::protobuf::MessageLite& response,
                                                      AdaptiveTimeout& timeout);
  std::shared_ptr<Member> GetOrAddMember(std::string_view endpoint);
  void PreferMember(const std::shared_ptr<Member>& member);
  Task<> ReceiveCompletions();
  // Starts IdentifyCluster if the result is false.
  bool IsOwnCluster(uint64_t cluster_id);
  Task<> IdentifyCluster();

  Runtime& runtime_;
  const std::shared_ptr<TlsContext> tls_;
  MemberList members_;         // The preferred one is first.
  MemberList cached_members_;  // The ones used lately, so that their connections are reused.
  std::vector<std::string> configured_endpoints_;
  uint64_t cluster_id_ = 0;  // 0 until it is identified.
  std::shared_ptr<CompletionQueue> completion_queue_;
  Signal attempt_finished_;
  TaskScope tasks_;
  TaskScope identification_;
};

}  // namespace waybill::internal
