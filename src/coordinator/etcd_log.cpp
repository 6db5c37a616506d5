#include "coordinator/etcd_log.h"

#include <algorithm>

#include "common/hash.h"
#include "coordinator/etcd_maintenance.h"
#include "proto/etcd.pb.h"

namespace waybill {
namespace {

constexpr char kRangeMethod[] = "/etcdserverpb.KV/Range";

constexpr std::string_view kHeadKey = "waybill/v1/head";
constexpr std::string_view kRecordPrefix = "waybill/v1/record/";
constexpr std::string_view kPagePrefix = "waybill/v1/page/";
constexpr size_t kHexSize = 16;

// A value has at most LogAppend::kMaxByteCount bytes, so this also bounds a response's size.
constexpr int64_t kMaxKeysPerRead = 64;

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

// range is the result of reading kHeadKey.
StatusOr<LogHead> ParseHead(const etcd::RangeResponse& range) {
  if (range.entries().empty()) return LogHead{};
  const std::string_view value = range.entries(0).value();
  const std::optional<uint64_t> index = ParseHex64(value.substr(0, kHexSize));
  const std::optional<uint64_t> checksum = index ? ParseHex64(value.substr(kHexSize)) : index;
  if (!checksum) return MakeMalformedError(range.entries(0));
  return LogHead{*index, *checksum};
}

StatusOr<StoredRecord> ParseRecord(const etcd::KeyValue& entry) {
  const std::string_view key = entry.key();
  const std::optional<uint64_t> index = ParseHex64(key.substr(key.rfind('/') + 1));
  if (!index || entry.value().size() < kHexSize) return MakeMalformedError(entry);
  return StoredRecord{*index, entry.value().substr(kHexSize)};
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
etcd::TxnRequest BuildTransaction(LogAppend append, LogHead new_head,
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
  AddPut(request, MakeRecordKey(append.index), append_id + append.record);
  for (CheckpointPage& page : append.pages) {
    std::string key = std::string(kPagePrefix) + page.key;
    if (page.IsPrefixDeletion()) {
      AddDelete(request, key, MakePrefixEnd(key));
    } else if (page.value.empty()) {
      AddDelete(request, std::move(key));
    } else {
      AddPut(request, std::move(key), std::move(page.value));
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

etcd::RangeRequest BuildScan(std::string_view prefix, std::string first_key) {
  etcd::RangeRequest request;
  request.set_key(std::move(first_key));
  request.set_range_end(MakePrefixEnd(prefix));
  request.set_limit(kMaxKeysPerRead);
  request.set_serializable(true);
  return request;
}

}  // namespace

class EtcdLog::Implementation {
 public:
  Implementation(Runtime& runtime, const std::vector<std::string>& endpoints,
                 EtcdLogOptions options)
      : runtime_(runtime), client_(runtime, endpoints), maintenance_(runtime, client_, options) {}

  Task<StatusOr<AppendResult>> Append(LogAppend append) {
    const LogHead new_head{append.index, ComputeChecksum(append.record)};
    const std::string append_id = fmt::format("{:016x}", runtime_.random());
    const etcd::TxnRequest request = BuildTransaction(std::move(append), new_head, append_id);
    etcd::TxnResponse response;
    const Status status =
        co_await client_.CallMethod(internal::kEtcdTxnMethod, request, response, append_timeout_);
    maintenance_.RecordAppendResult(status);
    CO_RETURN_IF_ERROR(status);
    maintenance_.RecordRevision(response.header().revision());
    if (!response.succeeded()) co_return InterpretFailedGuard(response, new_head, append_id);
    co_return AppendResult{.is_appended = true, .head = new_head};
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

    request = BuildScan(kPagePrefix, std::string(kPagePrefix));
    request.set_revision(response.header().revision());
    do {
      CO_RETURN_IF_ERROR(
          co_await client_.CallMethod(kRangeMethod, request, response, page_timeout_));
      for (etcd::KeyValue& entry : *response.mutable_entries()) {
        if (!entry.key().starts_with(kPagePrefix)) co_return MakeMalformedError(entry);
        checkpoint.pages.push_back(
            {entry.key().substr(kPagePrefix.size()), std::move(*entry.mutable_value())});
        request.set_key(entry.key() + '\0');
      }
    } while (response.has_more());
    co_return checkpoint;
  }

 private:
  Runtime& runtime_;
  internal::EtcdClient client_;
  internal::AdaptiveTimeout append_timeout_{kMinTimeout, kMaxTimeout};
  internal::AdaptiveTimeout read_timeout_{kMinTimeout, kMaxTimeout};
  internal::AdaptiveTimeout page_timeout_{kMaxTimeout / 2, 4 * kMaxTimeout};
  internal::EtcdMaintenance maintenance_;
};

EtcdLog::EtcdLog(Runtime& runtime, const std::vector<std::string>& endpoints,
                 EtcdLogOptions options)
    : implementation_(std::make_unique<Implementation>(runtime, endpoints, options)) {}

EtcdLog::~EtcdLog() = default;

Task<StatusOr<AppendResult>> EtcdLog::Append(LogAppend append) {
  return implementation_->Append(std::move(append));
}

Task<StatusOr<std::vector<StoredRecord>>> EtcdLog::ReadRecords(LogIndex first_index) {
  return implementation_->ReadRecords(first_index);
}

Task<StatusOr<Checkpoint>> EtcdLog::ReadCheckpoint() { return implementation_->ReadCheckpoint(); }

}  // namespace waybill
