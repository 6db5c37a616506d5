#include "coordinator/log/etcd_log.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "common/bytes.h"
#include "common/hash.h"
#include "coordinator/log/etcd_maintenance.h"
#include "part/compression.h"
#include "proto/etcd.pb.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr const char* kRangeMethod = internal::kEtcdRangeMethod;

constexpr std::string_view kHeadKey = "waybill/v1/head";
constexpr std::string_view kRecordPrefix = "waybill/v1/record/";
constexpr std::string_view kPagePrefix = "waybill/v1/page/";
constexpr size_t kHexSize = 16;

// A value has at most LogAppend::kMaxByteCount bytes, so this also bounds a response's size.
constexpr int64_t kMaxKeysPerRead = 64;
// etcd visits every key of a range for each read of it, whatever the limit. So a range with more
// keys than this is divided.
constexpr int64_t kMaxKeysPerRange = 8 * kMaxKeysPerRead;
constexpr size_t kConcurrentPageReadCount = 4;
constexpr size_t kMinCompressedSize = 256;

// Longer than most elections, which a call therefore outlasts.
constexpr Duration kMinTimeout = 600ms;
constexpr Duration kMaxTimeout = 4800ms;

std::string MakeRecordKey(LogIndex index) { return fmt::format("{}{:016x}", kRecordPrefix, index); }

// Returns the first key after all the keys that start with prefix.
std::string MakePrefixEnd(std::string_view prefix) {
  std::string end(prefix);
  ++end.back();
  return end;
}

std::string FormatHead(LogHead head) {
  return fmt::format("{:016x}{:016x}", head.index, head.record_checksum);
}

Status MakeMalformedError(const etcd::KeyValue& entry) {
  return MakeError(StatusCode::kDataLoss, "etcd key {:?} with a value of {} bytes is malformed",
                   entry.key(), entry.value().size());
}

// etcd keeps each value in its WAL, its database and its memory, on three members.
std::string CompressValue(std::string prefix, std::string_view value) {
  std::string output = std::move(prefix);
  AppendValue(output, uint32_t(value.size()));
  const size_t offset = output.size();
  output.append(value);
  if (value.size() < kMinCompressedSize) return output;
  const size_t size =
      CompressBytes(Compression::kZstd, value, std::span(output).subspan(offset, value.size() - 1));
  if (size == 0) return output.replace(offset, value.size(), value);
  output.resize(offset + size);
  return output;
}

// Returns a corrupt value as it is. Its reader's checks then stop the coordinator, which would
// otherwise repeat the read.
std::string DecompressValue(std::string_view stored) {
  ByteReader reader(stored);
  const auto size = reader.ReadValue<uint32_t>();
  if (reader.HasFailed() || size > LogAppend::kMaxByteCount) return std::string(stored);
  if (reader.GetRemaining().size() == size) return std::string(reader.GetRemaining());
  std::string value(size, '\0');
  const bool is_valid = DecompressBytes(Compression::kZstd, reader.GetRemaining(), value).ok();
  if (!is_valid) value = stored;
  return value;
}

std::optional<LogHead> ParseHeadValue(std::string_view value) {
  const std::optional<uint64_t> index = ParseHex64(value.substr(0, kHexSize));
  const std::optional<uint64_t> checksum = index ? ParseHex64(value.substr(kHexSize)) : index;
  if (!checksum) return std::nullopt;
  return LogHead{*index, *checksum};
}

// range is the result of reading kHeadKey.
StatusOr<LogHead> ParseHead(const etcd::RangeResponse& range) {
  if (range.entries().empty()) return LogHead{};
  if (const std::optional<LogHead> head = ParseHeadValue(range.entries(0).value())) return *head;
  return MakeMalformedError(range.entries(0));
}

StatusOr<StoredRecord> ParseRecord(const etcd::KeyValue& entry) {
  const std::string_view key = entry.key();
  const std::optional<uint64_t> index = ParseHex64(key.substr(key.rfind('/') + 1));
  if (!index || entry.value().size() < kHexSize) return MakeMalformedError(entry);
  return StoredRecord{*index, DecompressValue(std::string_view(entry.value()).substr(kHexSize))};
}

StatusOr<std::vector<CheckpointPage>> ParsePages(const etcd::RangeResponse& response) {
  std::vector<CheckpointPage> pages;
  for (const etcd::KeyValue& entry : response.entries()) {
    if (!entry.key().starts_with(kPagePrefix)) return MakeMalformedError(entry);
    pages.push_back({entry.key().substr(kPagePrefix.size()), DecompressValue(entry.value())});
  }
  return pages;
}

void AddPut(etcd::TxnRequest& request, std::string key, std::string value) {
  etcd::PutRequest& put = *request.add_success()->mutable_put();
  put.set_key(std::move(key));
  put.set_value(std::move(value));
}

void AddDelete(etcd::TxnRequest& request, std::string key, std::string range_end = "") {
  etcd::DeleteRangeRequest& deletion = *request.add_success()->mutable_delete_range();
  deletion.set_key(std::move(key));
  deletion.set_range_end(std::move(range_end));
}

// etcd serves a transaction without writes as a read. This one has them in its success branch, so
// it goes through consensus even if the guard fails.
etcd::TxnRequest BuildTransaction(const LogAppend& append, LogHead new_head,
                                  const std::string& append_id) {
  etcd::TxnRequest request;
  etcd::Compare& guard = *request.add_compare();
  guard.set_key(std::string(kHeadKey));
  if (append.expected_head == LogHead{}) {
    guard.set_version(0);
  } else {
    guard.set_target(etcd::Compare::VALUE);
    guard.set_value(FormatHead(append.expected_head));
  }

  AddPut(request, std::string(kHeadKey), FormatHead(new_head));
  AddPut(request, MakeRecordKey(append.index), CompressValue(append_id, append.record));
  for (const CheckpointPage& page : append.pages) {
    std::string key = std::string(kPagePrefix) + page.key;
    if (page.IsPrefixDeletion()) {
      AddDelete(request, key, MakePrefixEnd(key));
    } else if (page.value.empty()) {
      AddDelete(request, std::move(key));
    } else {
      AddPut(request, std::move(key), CompressValue("", page.value));
    }
  }
  if (append.should_delete_all_pages) {
    AddDelete(request, std::string(kPagePrefix), MakePrefixEnd(kPagePrefix));
  }
  if (append.trim_before != 0) {
    AddDelete(request, MakeRecordKey(0), MakeRecordKey(std::min(append.trim_before, append.index)));
  }

  request.add_failure()->mutable_range()->set_key(std::string(kHeadKey));
  request.add_failure()->mutable_range()->set_key(MakeRecordKey(append.index));
  return request;
}

// The guard also fails if an earlier attempt of the same call has applied, which append_id reveals.
StatusOr<AppendResult> InterpretFailedGuard(const etcd::TxnResponse& response, LogHead new_head,
                                            const std::string& append_id) {
  if (response.responses_size() != 2) {
    return MakeError(StatusCode::kUnavailable, "etcd returned {} results for 2 reads",
                     response.responses_size());
  }
  ASSIGN_OR_RETURN(const LogHead head, ParseHead(response.responses(0).range()));
  const auto& records = response.responses(1).range().entries();
  if (!records.empty() && records[0].value().starts_with(append_id)) {
    return AppendResult{.is_appended = true, .head = new_head};
  }
  return AppendResult{.is_appended = false, .head = head};
}

// Whether result says that the log has lost the record expected_head. An empty log needs no check.
bool IsRegression(const AppendResult& result, LogHead expected_head) {
  return !result.is_appended && result.head.index != 0 && result.head.index <= expected_head.index;
}

struct MemberAnswer {
  std::string endpoint;
  Status status;
  etcd::TxnResponse response;
};

etcd::RangeRequest BuildScan(std::string_view prefix, std::string first_key) {
  etcd::RangeRequest request;
  request.set_key(std::move(first_key));
  request.set_range_end(MakePrefixEnd(prefix));
  request.set_limit(kMaxKeysPerRead);
  request.set_serializable(true);
  return request;
}

// The state of one ReadCheckpoint.
struct PageScan {
  std::vector<etcd::RangeRequest> requests;
  size_t running_count = 0;
  Signal changed;
  std::vector<CheckpointPage> pages;
  Status status;
};

// Queues the reads of the keys that request has left. A large range is cut after each prefix of the
// last key that was read.
void AddRemainingRanges(etcd::RangeRequest request, const etcd::RangeResponse& response,
                        PageScan& scan) {
  if (!response.has_more() || response.entries().empty()) return;
  const std::string_view last_key = response.entries().rbegin()->key();
  request.set_key(std::string(last_key) + '\0');
  for (size_t size = last_key.size(); response.count() > kMaxKeysPerRange && size > 0; --size) {
    if (last_key[size - 1] == '\xff') continue;
    const std::string cut = MakePrefixEnd(last_key.substr(0, size));
    if (cut >= request.range_end()) break;
    scan.requests.emplace_back(request).set_range_end(cut);
    request.set_key(cut);
  }
  scan.requests.push_back(std::move(request));
}

}  // namespace

class EtcdLog::Implementation {
 public:
  Implementation(Runtime& runtime, const std::vector<std::string>& endpoints,
                 const EtcdLogOptions& options)
      : runtime_(runtime),
        client_(runtime, endpoints, options.tls),
        maintenance_(runtime, client_, options) {}

  Task<StatusOr<AppendResult>> Append(LogAppend append) {
    last_append_time_ = runtime_.clock.GetTime();
    const LogHead new_head{append.index, ComputeChecksum(append.record)};
    const std::string append_id = fmt::format("{:016x}", runtime_.random());
    const etcd::TxnRequest request = BuildTransaction(append, new_head, append_id);
    // etcd may apply a chained append before its predecessor.
    const bool is_chained = running_append_count_++ > 0;
    const absl::Cleanup end_append = [this] { --running_append_count_; };
    etcd::TxnResponse response;
    const Status status =
        co_await client_.CallMethod(internal::kEtcdTxnMethod, request, response, append_timeout_);
    maintenance_.RecordAppendResult(status);
    CO_RETURN_IF_ERROR(status);
    maintenance_.RecordRevision(response.header().revision());
    const auto interpret = [&](const etcd::TxnResponse& answer) -> StatusOr<AppendResult> {
      if (!answer.succeeded()) return InterpretFailedGuard(answer, new_head, append_id);
      return AppendResult{.is_appended = true, .head = new_head};
    };
    CO_ASSIGN_OR_RETURN(const AppendResult result, interpret(response));
    if (is_chained || !IsRegression(result, append.expected_head)) co_return result;

    // A forked member applies the transaction to another state, until its supervisor stops it. Its
    // answer would freeze the log, so a majority of the members can overrule it.
    const std::vector<MemberAnswer> answers = co_await CallEveryMember(request);
    std::set<uint64_t> dissenting_ids;
    for (const MemberAnswer& answer : answers) {
      const etcd::ResponseHeader& header = answer.response.header();
      if (!answer.status.ok() || header.cluster_id() != response.header().cluster_id()) continue;
      const StatusOr<AppendResult> other_result = interpret(answer.response);
      if (!other_result.ok() || other_result->head.index <= append.expected_head.index) continue;
      dissenting_ids.insert(header.member_id());
      if (dissenting_ids.size() <= std::max<size_t>(answers.size() / 2, 1)) continue;
      client_.PreferEndpoint(answer.endpoint);
      co_return other_result;
    }
    co_return result;
  }

  Task<StatusOr<std::vector<StoredRecord>>> ReadRecords(LogIndex first_index) {
    const etcd::RangeRequest request = BuildScan(kRecordPrefix, MakeRecordKey(first_index));
    etcd::RangeResponse response;
    CO_RETURN_IF_ERROR(co_await client_.CallMethod(kRangeMethod, request, response, read_timeout_));
    maintenance_.RecordRevision(response.header().revision());
    std::vector<StoredRecord> records;
    for (const etcd::KeyValue& entry : response.entries()) {
      CO_ASSIGN_OR_RETURN(StoredRecord record, ParseRecord(entry));
      if (!records.empty() && record.index != records.back().index + 1) break;
      records.push_back(std::move(record));
    }
    co_return records;
  }

  Task<StatusOr<Checkpoint>> ReadCheckpoint() {
    // Linearizable, so that the revision is recent and has all of history_retention left.
    etcd::RangeRequest request;
    request.set_key(std::string(kHeadKey));
    etcd::RangeResponse response;
    CO_RETURN_IF_ERROR(co_await client_.CallMethod(kRangeMethod, request, response, read_timeout_));
    Checkpoint checkpoint;
    CO_ASSIGN_OR_RETURN(checkpoint.head, ParseHead(response));

    PageScan scan{.requests = {BuildScan(kPagePrefix, std::string(kPagePrefix))}};
    scan.requests.front().set_revision(response.header().revision());
    TaskScope reads;
    while (scan.status.ok() && (!scan.requests.empty() || scan.running_count > 0)) {
      if (scan.requests.empty() || scan.running_count == kConcurrentPageReadCount) {
        co_await scan.changed.Wait();
      } else {
        reads.Spawn(RunNextRead(scan));
      }
    }
    CO_RETURN_IF_ERROR(scan.status);
    checkpoint.pages = std::move(scan.pages);
    std::ranges::sort(checkpoint.pages, {}, &CheckpointPage::key);
    co_return checkpoint;
  }

  internal::EtcdClient& GetClient() { return client_; }
  bool IsAppending() const { return runtime_.clock.GetTime() < last_append_time_ + 1s; }

 private:
  Task<std::vector<MemberAnswer>> CallEveryMember(const etcd::TxnRequest& request) {
    std::vector<MemberAnswer> answers;
    for (const std::string& endpoint : client_.ListEndpoints()) answers.push_back({endpoint});
    TaskGroup calls;
    for (MemberAnswer& answer : answers) calls.Spawn(CallMember(request, answer));
    co_await calls.WaitForAll();
    co_return answers;
  }

  Task<> CallMember(const etcd::TxnRequest& request, MemberAnswer& answer) {
    answer.status = co_await client_.CallEndpoint(
        answer.endpoint, internal::kEtcdTxnMethod, request, answer.response,
        append_timeout_.GetTimeout(runtime_.clock.GetTime()));
  }

  Task<> RunNextRead(PageScan& scan) {
    etcd::RangeRequest request = std::move(scan.requests.back());
    scan.requests.pop_back();
    ++scan.running_count;
    const Status status = co_await ReadPages(std::move(request), scan);
    scan.status.Update(status);
    --scan.running_count;
    scan.changed.NotifyAll();
  }

  Task<Status> ReadPages(etcd::RangeRequest request, PageScan& scan) {
    etcd::RangeResponse response;
    CO_RETURN_IF_ERROR(co_await client_.CallMethod(kRangeMethod, request, response, page_timeout_));
    AddRemainingRanges(std::move(request), response, scan);
    scan.changed.NotifyAll();
    auto parse = [response = std::move(response)] { return ParsePages(response); };
    CO_ASSIGN_OR_RETURN(std::vector<CheckpointPage> pages,
                        co_await RunOnWorker(runtime_.workers, Lane::kCompute, std::move(parse)));
    std::ranges::move(pages, std::back_inserter(scan.pages));
    co_return OkStatus();
  }

  Runtime& runtime_;
  internal::EtcdClient client_;
  AdaptiveTimeout append_timeout_{kMinTimeout, kMaxTimeout};
  AdaptiveTimeout read_timeout_{kMinTimeout, kMaxTimeout};
  AdaptiveTimeout page_timeout_{kMaxTimeout / 2, 4 * kMaxTimeout};
  internal::EtcdMaintenance maintenance_;
  int running_append_count_ = 0;
  TimePoint last_append_time_ = TimePoint::min();
};

EtcdLog::EtcdLog(Runtime& runtime, const std::vector<std::string>& endpoints,
                 const EtcdLogOptions& options)
    : implementation_(std::make_unique<Implementation>(runtime, endpoints, options)) {}

EtcdLog::~EtcdLog() = default;

Task<StatusOr<AppendResult>> EtcdLog::Append(LogAppend append) {
  return implementation_->Append(std::move(append));
}

Task<StatusOr<std::vector<StoredRecord>>> EtcdLog::ReadRecords(LogIndex first_index) {
  return implementation_->ReadRecords(first_index);
}

Task<StatusOr<Checkpoint>> EtcdLog::ReadCheckpoint() { return implementation_->ReadCheckpoint(); }

internal::EtcdClient& EtcdLog::GetClient() { return implementation_->GetClient(); }

bool EtcdLog::IsAppending() const { return implementation_->IsAppending(); }

std::vector<std::string> EtcdLog::ListEndpoints() const {
  return implementation_->GetClient().ListEndpoints();
}

Task<StatusOr<etcd::StatusResponse>> EtcdLog::GetMemberStatus(std::string endpoint,
                                                              Duration timeout) {
  EtcdAdmin admin(implementation_->GetClient());
  co_return co_await admin.GetStatus(std::move(endpoint), timeout);
}

std::optional<LogAppend> ParseAppendTransaction(const etcd::TxnRequest& request) {
  if (request.compare_size() != 1 || request.compare(0).key() != kHeadKey ||
      request.success_size() < 2) {
    return std::nullopt;
  }
  etcd::KeyValue entry;
  entry.set_key(request.success(1).put().key());
  entry.set_value(request.success(1).put().value());
  StatusOr<StoredRecord> record = ParseRecord(entry);
  if (!record.ok()) return std::nullopt;
  return LogAppend{.expected_head = ParseHeadValue(request.compare(0).value()).value_or(LogHead{}),
                   .index = record->index,
                   .record = std::move(record->bytes)};
}

}  // namespace waybill
