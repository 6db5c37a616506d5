#include "etcd/etcd_client.h"

#include <google/protobuf/io/coded_stream.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/security/credentials.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <optional>
#include <set>

#include "common/bytes.h"
#include "common/url.h"
#include "proto/etcd.pb.h"
#include "runtime/certificate.h"
#include "runtime/tls_context.h"

namespace waybill::internal {
namespace {

using google::protobuf::MessageLite;

constexpr int kMaxResponseSize = 128 * kMiB;
// The pause after as many errors as there are members.
constexpr Duration kRetryDelay = 20ms;
constexpr size_t kMaxCachedMemberCount = 16;
constexpr Duration kIdentificationTimeout = 2s;

std::string_view ExtractAddress(std::string_view endpoint) {
  endpoint = SplitUrlScheme(endpoint).address;
  if (endpoint.ends_with('/')) endpoint.remove_suffix(1);
  return endpoint;
}

std::shared_ptr<grpc::ChannelCredentials> CreateChannelCredentials(const TlsSnapshot* tls) {
  if (tls == nullptr) return grpc::InsecureChannelCredentials();
  std::string anchors_pem;
  // The snapshot has been validated.
  for (const auto anchors = ParseTrustAnchors(tls->credentials.ca_pem);
       const Certificate& anchor : *anchors) {
    anchors_pem += EncodeServerTrustAnchor(*anchor);
  }
  return grpc::SslCredentials({.pem_root_certs = std::move(anchors_pem),
                               .pem_private_key = tls->credentials.key_pem,
                               .pem_cert_chain = tls->credentials.certificate_pem});
}

std::shared_ptr<grpc::Channel> CreateChannel(std::string_view address, const TlsSnapshot* tls) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMaxResponseSize);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  // The default backoff grows to two minutes, during which a restarted member would stay unused.
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 200);
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1000);
  // gRPC uses this as the timeout of a connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 2000);
  // Replaces a connection that a partition has stalled. etcd refuses pings more often than 5 s.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 2000);
  return grpc::CreateCustomChannel(fmt::format("dns:///{}", address), CreateChannelCredentials(tls),
                                   arguments);
}

grpc::ByteBuffer SerializeRequest(const MessageLite& request) {
  const grpc::Slice slice(request.SerializeAsString());
  return {&slice, 1};
}

bool ParseResponse(const grpc::ByteBuffer& buffer, MessageLite& response) {
  grpc::Slice slice;
  return buffer.DumpToSingleSlice(&slice).ok() &&
         response.ParseFromArray(slice.begin(), int(slice.size()));
}

// Every response starts with its header, as field 1. Returns 0 if buffer does not.
uint64_t ReadClusterId(const grpc::ByteBuffer& buffer) {
  constexpr uint32_t kHeaderTag = 1 << 3 | 2;
  grpc::Slice slice;
  if (!buffer.DumpToSingleSlice(&slice).ok()) return 0;
  google::protobuf::io::CodedInputStream stream(slice.begin(), int(slice.size()));
  int size = 0;
  std::string bytes;
  etcd::ResponseHeader header;
  const bool has_header = stream.ReadTag() == kHeaderTag && stream.ReadVarintSizeAsInt(&size) &&
                          stream.ReadString(&bytes, size) && header.ParseFromString(bytes);
  return has_header ? header.cluster_id() : 0;
}

bool IsQuotaError(const grpc::Status& status) {
  return status.error_code() == grpc::RESOURCE_EXHAUSTED &&
         IsEtcdQuotaError(status.error_message());
}

// The address of a replaced host may be reused, so a cluster needs the co-located member, or two of
// the configured ones. addresses are those of its members.
bool IsConfiguredCluster(const std::set<std::string>& addresses,
                         const std::vector<std::string>& configured_endpoints) {
  return addresses.contains(configured_endpoints.front()) ||
         std::ranges::count_if(configured_endpoints, [&](const std::string& endpoint) {
           return addresses.contains(endpoint);
         }) > 1;
}

}  // namespace

bool IsEtcdQuotaError(std::string_view message) {
  return message.ends_with("database space exceeded");
}

struct EtcdClient::Member {
  // A channel keeps its credentials, so new ones need a new channel. Running calls keep the old.
  grpc::GenericStub& GetStub(const TlsContext* tls) {
    const auto current = tls != nullptr ? tls->GetSnapshot() : nullptr;
    if (!stub || current != tls_snapshot) stub.emplace(CreateChannel(endpoint, current.get()));
    tls_snapshot = current;
    return *stub;
  }

  std::string endpoint;
  std::optional<grpc::GenericStub> stub;
  std::shared_ptr<const TlsSnapshot> tls_snapshot;
};

// One request to one member. Its call and the completion queue share it.
struct EtcdClient::Attempt {
  std::string DescribeFailure() const {
    return fmt::format("{}: {}", member->endpoint,
                       status.ok() ? "malformed response" : status.error_message());
  }

  std::shared_ptr<Member> member;
  TimePoint start_time;
  bool is_finished = false;  // Until then, gRPC may write status and response.
  grpc::ClientContext context;
  std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
  grpc::Status status;
  grpc::ByteBuffer response;
};

// Shared with the worker job that waits on it.
class EtcdClient::CompletionQueue {
 public:
  ~CompletionQueue() {
    while (WaitForAttempt() != nullptr) {
    }
  }

  void RequestShutdown() { queue_.Shutdown(); }

  void StartAttempt(const std::shared_ptr<Attempt>& attempt, grpc::GenericStub& stub,
                    const char* method, const grpc::ByteBuffer& request) {
    // A member without a leader then refuses the request, instead of blocking or serving old data.
    attempt->context.AddMetadata("hasleader", "true");
    attempt->reader = stub.PrepareUnaryCall(&attempt->context, method, request, &queue_);
    attempt->reader->StartCall();
    auto* const tag = new std::shared_ptr<Attempt>(attempt);
    tag_count_.fetch_add(1, std::memory_order_release);
    attempt->reader->Finish(&attempt->response, &attempt->status, tag);
  }

  // Blocks, and performs gRPC's socket I/O meanwhile. Returns null only after the shutdown.
  std::shared_ptr<Attempt> WaitForAttempt() {
    void* tag = nullptr;
    bool is_ok = false;
    if (!queue_.Next(&tag, &is_ok)) return nullptr;
    tag_count_.load(std::memory_order_acquire);
    return *std::unique_ptr<std::shared_ptr<Attempt>>(static_cast<std::shared_ptr<Attempt>*>(tag));
  }

 private:
  grpc::CompletionQueue queue_;
  // Orders the creation of a tag before its use. So does queue_, but ThreadSanitizer cannot see it.
  std::atomic<uint64_t> tag_count_ = 0;
};

// The attempts of one call. Destruction cancels those that still run.
class EtcdClient::HedgedCall {
 public:
  HedgedCall(EtcdClient& client, const char* method, const MessageLite& request)
      : client_(client), method_(method), request_(SerializeRequest(request)) {}
  ~HedgedCall() {
    for (const auto& attempt : attempts_) attempt->context.TryCancel();
  }

  void StartAttempt(std::shared_ptr<Member> member, TimePoint now) {
    const auto& attempt = attempts_.emplace_back(std::make_shared<Attempt>());
    attempt->member = std::move(member);
    attempt->start_time = now;
    client_.completion_queue_->StartAttempt(attempt, attempt->member->GetStub(client_.tls_.get()),
                                            method_, request_);
  }

  // Returns null if there is none.
  std::shared_ptr<Attempt> TakeFinishedAttempt() {
    const auto entry = std::ranges::find(attempts_, true, &Attempt::is_finished);
    if (entry == attempts_.end()) return nullptr;
    std::shared_ptr<Attempt> attempt = std::move(*entry);
    attempts_.erase(entry);
    return attempt;
  }

  size_t GetRunningAttemptCount() const { return attempts_.size(); }

 private:
  EtcdClient& client_;
  const char* const method_;
  const grpc::ByteBuffer request_;
  std::vector<std::shared_ptr<Attempt>> attempts_;
};

EtcdClient::EtcdClient(Runtime& runtime, const std::vector<std::string>& endpoints,
                       std::shared_ptr<TlsContext> tls)
    : runtime_(runtime),
      tls_(std::move(tls)),
      completion_queue_(std::make_shared<CompletionQueue>()) {
  SetEndpoints(endpoints);
  configured_endpoints_ = ListEndpoints();
  tasks_.Spawn(ReceiveCompletions());
}

EtcdClient::~EtcdClient() { completion_queue_->RequestShutdown(); }

bool EtcdClient::SetEndpoints(const std::vector<std::string>& endpoints) {
  MemberList members;
  for (const std::string& endpoint : endpoints) {
    std::shared_ptr<Member> member = GetOrAddMember(endpoint);
    if (std::ranges::count(members, member) == 0) members.push_back(std::move(member));
  }
  if (std::ranges::is_permutation(members, members_)) return false;
  std::swap(members, members_);
  if (!members.empty()) PreferMember(members.front());
  return true;
}

std::vector<std::string> EtcdClient::ListEndpoints() const {
  std::vector<std::string> endpoints;
  endpoints.reserve(members_.size());
  for (const auto& member : members_) endpoints.push_back(member->endpoint);
  return endpoints;
}

std::shared_ptr<EtcdClient::Member> EtcdClient::GetOrAddMember(std::string_view endpoint) {
  const std::string_view address = ExtractAddress(endpoint);
  const auto cached = std::ranges::find(cached_members_, address, &Member::endpoint);
  if (cached != cached_members_.end()) return *cached;
  if (cached_members_.size() >= kMaxCachedMemberCount) cached_members_ = members_;
  return cached_members_.emplace_back(std::make_shared<Member>(Member{std::string(address)}));
}

void EtcdClient::PreferMember(const std::shared_ptr<Member>& member) {
  std::ranges::rotate(members_, std::ranges::find(members_, member));
}

void EtcdClient::PreferEndpoint(std::string_view endpoint) {
  PreferMember(GetOrAddMember(endpoint));
}

Task<Status> EtcdClient::CallMethod(const char* method, const MessageLite& request,
                                    MessageLite& response, AdaptiveTimeout& timeout) {
  WAYBILL_CHECK(!members_.empty());
  const std::shared_ptr<Member> first_member = members_.front();
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Member> member,
                      co_await CallMembers(members_, method, request, response, timeout));
  // The condition keeps a choice that PreferEndpoint has made meanwhile.
  if (member != first_member) PreferMember(member);
  co_return OkStatus();
}

Task<Status> EtcdClient::CallEndpoint(std::string endpoint, const char* method,
                                      const MessageLite& request, MessageLite& response,
                                      Duration timeout) {
  Clock& clock = runtime_.clock;
  const TimePoint deadline = clock.GetTime() + timeout;
  HedgedCall call(*this, method, request);
  call.StartAttempt(GetOrAddMember(endpoint), clock.GetTime());
  while (clock.GetTime() < deadline) {
    co_await attempt_finished_.WaitUntil(clock, deadline);
    const std::shared_ptr<Attempt> attempt = call.TakeFinishedAttempt();
    if (attempt == nullptr) continue;
    if (attempt->status.ok() && ParseResponse(attempt->response, response)) co_return OkStatus();
    // etcd has no status code for it.
    const bool lacks_leader = attempt->status.error_message() == "etcdserver: no leader";
    co_return MakeError(StatusCode::kUnavailable,
                        lacks_leader ? ErrorReason::kNoEtcdLeader : ErrorReason::kNone,
                        "{} failed at {}", method, attempt->DescribeFailure());
  }
  co_return MakeError(StatusCode::kDeadlineExceeded, "{} did not complete {} within {} ms",
                      endpoint, method, timeout / 1ms);
}

Task<Status> EtcdClient::CallEndpoint(std::string endpoint, const char* method,
                                      const MessageLite& request, MessageLite& response,
                                      AdaptiveTimeout& timeout) {
  const TimePoint start_time = runtime_.clock.GetTime();
  const Status status = co_await CallEndpoint(std::move(endpoint), method, request, response,
                                              timeout.GetTimeout(start_time));
  if (status.ok()) timeout.RecordAnswer(start_time, runtime_.clock.GetTime());
  if (absl::IsDeadlineExceeded(status)) timeout.RecordTimeout(start_time, runtime_.clock.GetTime());
  co_return status;
}

Task<StatusOr<std::shared_ptr<EtcdClient::Member>>> EtcdClient::CallMembers(
    MemberList members, const char* method, const MessageLite& request, MessageLite& response,
    AdaptiveTimeout& timeout) {
  Clock& clock = runtime_.clock;
  HedgedCall call(*this, method, request);
  TimePoint now = clock.GetTime();
  const Duration time_limit = timeout.GetTimeout(now);
  // Each copy costs etcd as much as the first, and shares a starved host with it.
  const Duration hedge_delay = clock.IsStarved() ? time_limit / 2 : timeout.GetHedgeDelay(now);
  const TimePoint deadline = now + time_limit;
  TimePoint next_attempt_time = now;
  size_t attempt_count = 0;
  size_t error_count = 0;
  std::string last_error = "no member answered";
  while (now < deadline) {
    if (now >= next_attempt_time) {
      call.StartAttempt(members[attempt_count++ % members.size()], now);
      next_attempt_time = now + hedge_delay;
    }
    co_await attempt_finished_.WaitUntil(clock, std::min(next_attempt_time, deadline));
    now = clock.GetTime();
    while (const std::shared_ptr<Attempt> attempt = call.TakeFinishedAttempt()) {
      const grpc::Status& status = attempt->status;
      const bool is_foreign = status.ok() && !IsOwnCluster(ReadClusterId(attempt->response));
      if (status.ok() && !is_foreign && ParseResponse(attempt->response, response)) {
        timeout.RecordAnswer(attempt->start_time, now);
        co_return attempt->member;
      }
      last_error = is_foreign ? fmt::format("{} is not known to be a member of this etcd cluster",
                                            attempt->member->endpoint)
                              : attempt->DescribeFailure();
      if (IsQuotaError(status)) {
        co_return MakeError(StatusCode::kResourceExhausted, "etcd's quota is full: {}", last_error);
      }
      // OUT_OF_RANGE: the request names a revision that is compacted or does not exist.
      if (status.error_code() == grpc::INVALID_ARGUMENT ||
          status.error_code() == grpc::OUT_OF_RANGE) {
        co_return MakeError(StatusCode::kUnavailable, "etcd refused {}: {}", method, last_error);
      }
      const bool is_round_complete = ++error_count % members.size() == 0;
      next_attempt_time = std::min(next_attempt_time, is_round_complete ? now + kRetryDelay : now);
    }
  }
  // Several unanswered attempts suggest slowness; prompt errors do not.
  if (call.GetRunningAttemptCount() > 1) timeout.RecordTimeout(now - time_limit, now);
  co_return MakeError(StatusCode::kUnavailable, "etcd did not complete {} within {} ms: {}", method,
                      time_limit / 1ms, last_error);
}

bool EtcdClient::IsOwnCluster(uint64_t cluster_id) {
  // etcd 3.4 leaves the header of an alarm's response empty.
  if (cluster_id == 0 || cluster_id == cluster_id_) return true;
  if (identification_.IsEmpty()) identification_.Spawn(IdentifyCluster());
  return false;
}

// After a loss of all directories the members form a new cluster, so the id can change, but only if
// no member of the known cluster answers.
Task<> EtcdClient::IdentifyCluster() {
  Clock& clock = runtime_.clock;
  const TimePoint deadline = clock.GetTime() + kIdentificationTimeout;
  MemberList members = members_;
  for (const std::string& endpoint : configured_endpoints_) {
    std::shared_ptr<Member> member = GetOrAddMember(endpoint);
    if (std::ranges::count(members, member) == 0) members.push_back(std::move(member));
  }
  HedgedCall call(*this, kEtcdMemberListMethod, etcd::Empty());
  for (const auto& member : members) call.StartAttempt(member, clock.GetTime());
  std::map<uint64_t, std::set<std::string>> addresses_by_cluster;
  uint64_t candidate_id = 0;
  while (call.GetRunningAttemptCount() > 0 && clock.GetTime() < deadline &&
         (cluster_id_ != 0 || candidate_id == 0)) {
    co_await attempt_finished_.WaitUntil(clock, deadline);
    while (const std::shared_ptr<Attempt> attempt = call.TakeFinishedAttempt()) {
      etcd::MemberListResponse list;
      if (!attempt->status.ok() || !ParseResponse(attempt->response, list)) continue;
      const uint64_t id = list.header().cluster_id();
      if (id == cluster_id_) co_return;
      std::set<std::string>& addresses = addresses_by_cluster[id];
      addresses.insert(attempt->member->endpoint);
      for (const etcd::Member& member : list.members()) {
        for (const std::string& url : member.client_urls()) addresses.emplace(ExtractAddress(url));
      }
      if (IsConfiguredCluster(addresses, configured_endpoints_)) candidate_id = id;
    }
  }
  if (candidate_id != 0) cluster_id_ = candidate_id;
}

// The event loop sends a request itself, so a response's way from the worker is the only thread
// switch that a call waits for. The worker also waits between calls, because gRPC completes a
// reconnection only while some thread polls.
Task<> EtcdClient::ReceiveCompletions() {
  while (true) {
    const std::shared_ptr<Attempt> attempt =
        co_await RunOnWorker(runtime_.workers, Lane::kSync,
                             [queue = completion_queue_] { return queue->WaitForAttempt(); });
    attempt->is_finished = true;
    attempt_finished_.NotifyAll();
  }
}

}  // namespace waybill::internal
