#include "etcd/etcd_admin.h"

#include <algorithm>

namespace waybill {
namespace {

const std::string& GetFirstUrl(const google::protobuf::RepeatedPtrField<std::string>& urls) {
  static const std::string kNoUrl;
  return urls.empty() ? kNoUrl : urls[0];
}

}  // namespace

const std::string& GetPeerUrl(const etcd::Member& member) {
  return GetFirstUrl(member.peer_urls());
}

const std::string& GetClientUrl(const etcd::Member& member) {
  return GetFirstUrl(member.client_urls());
}

const etcd::Member* FindMemberByPeerUrl(const EtcdMembers& members, std::string_view peer_url) {
  const auto member = std::ranges::find(members, peer_url, GetPeerUrl);
  return member == members.end() ? nullptr : &*member;
}

size_t CountVoters(const EtcdMembers& members) {
  return std::ranges::count(members, false, &etcd::Member::is_learner);
}

Task<StatusOr<etcd::StatusResponse>> EtcdAdmin::GetStatus(std::string endpoint, Duration timeout) {
  etcd::StatusResponse response;
  CO_RETURN_IF_ERROR(co_await client_.CallEndpoint(endpoint, internal::kEtcdStatusMethod,
                                                   etcd::StatusRequest(), response, timeout));
  co_return response;
}

Task<StatusOr<etcd::MemberListResponse>> EtcdAdmin::ListMembersAfterCommit(std::string endpoint) {
  CO_RETURN_IF_ERROR(co_await DeleteKey(endpoint, "waybill/v1/absent"));
  co_return co_await ListMembers(std::move(endpoint));
}

Task<StatusOr<etcd::MemberListResponse>> EtcdAdmin::ListMembers(std::string endpoint) {
  etcd::MemberListResponse response;
  CO_RETURN_IF_ERROR(co_await client_.CallEndpoint(endpoint, internal::kEtcdMemberListMethod,
                                                   etcd::Empty(), response, kTimeout));
  co_return response;
}

Task<StatusOr<etcd::RangeResponse>> EtcdAdmin::ReadPrefix(std::string endpoint,
                                                          std::string prefix) {
  etcd::RangeRequest request;
  request.set_key(prefix);
  ++prefix.back();
  request.set_range_end(std::move(prefix));
  etcd::RangeResponse response;
  CO_RETURN_IF_ERROR(co_await client_.CallEndpoint(endpoint, internal::kEtcdRangeMethod, request,
                                                   response, sync_timeout_));
  co_return response;
}

Task<Status> EtcdAdmin::PutKey(std::string endpoint, std::string key) {
  etcd::TxnRequest request;
  request.add_success()->mutable_put()->set_key(std::move(key));
  co_return co_await CallWithSyncs(endpoint, internal::kEtcdTxnMethod, request);
}

Task<Status> EtcdAdmin::PutKeyIfAbsent(std::string endpoint, std::string key, std::string value) {
  etcd::TxnRequest request;
  etcd::Compare& compare = *request.add_compare();
  compare.set_key(key);
  compare.set_version(0);
  etcd::PutRequest& put = *request.add_success()->mutable_put();
  put.set_key(std::move(key));
  put.set_value(std::move(value));
  co_return co_await CallWithSyncs(endpoint, internal::kEtcdTxnMethod, request);
}

Task<Status> EtcdAdmin::DeleteKey(std::string endpoint, std::string key) {
  etcd::TxnRequest request;
  request.add_success()->mutable_delete_range()->set_key(std::move(key));
  co_return co_await CallWithSyncs(endpoint, internal::kEtcdTxnMethod, request);
}

Task<Status> EtcdAdmin::AddLearner(std::string endpoint, std::string peer_url) {
  etcd::MemberAddRequest request;
  request.add_peer_urls(std::move(peer_url));
  request.set_is_learner(true);
  co_return co_await CallWithSyncs(endpoint, "/etcdserverpb.Cluster/MemberAdd", request);
}

Task<Status> EtcdAdmin::PromoteLearner(std::string endpoint, uint64_t member_id) {
  return CallWithMemberId(std::move(endpoint), "/etcdserverpb.Cluster/MemberPromote", member_id);
}

Task<Status> EtcdAdmin::RemoveMember(std::string endpoint, uint64_t member_id) {
  return CallWithMemberId(std::move(endpoint), "/etcdserverpb.Cluster/MemberRemove", member_id);
}

Task<Status> EtcdAdmin::MoveLeader(std::string leader_endpoint, uint64_t member_id) {
  return CallWithMemberId(std::move(leader_endpoint), "/etcdserverpb.Maintenance/MoveLeader",
                          member_id);
}

Task<Status> EtcdAdmin::CallWithMemberId(std::string endpoint, const char* method,
                                         uint64_t member_id) {
  etcd::MemberIdRequest request;
  request.set_id(member_id);
  co_return co_await CallWithSyncs(endpoint, method, request);
}

Task<Status> EtcdAdmin::CallWithSyncs(std::string endpoint, const char* method,
                                      const google::protobuf::MessageLite& request) {
  etcd::Empty ignored;
  co_return co_await client_.CallEndpoint(endpoint, method, request, ignored, sync_timeout_);
}

}  // namespace waybill
