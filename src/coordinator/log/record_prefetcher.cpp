#include "coordinator/log/record_prefetcher.h"

#include <algorithm>

#include "common/bytes.h"

namespace waybill {
namespace {

constexpr size_t kMaxByteCount = 1024 * kMiB;
constexpr ptrdiff_t kMaxReadRecordCount = 64;
constexpr Duration kPollInterval = 50ms;

}  // namespace

std::vector<StoredRecord> RecordPrefetcher::GetRecords(LogIndex first_index) {
  for (; !records_.empty() && records_.front().index < first_index; records_.pop_front()) {
    byte_count_ -= records_.front().bytes.size();
  }
  if (records_.empty() || records_.front().index != first_index) return {};
  return {records_.begin(), records_.begin() + std::min(std::ssize(records_), kMaxReadRecordCount)};
}

Task<> RecordPrefetcher::CopyRecords() {
  for (LogIndex next_index = 0;;) {
    StatusOr<std::vector<StoredRecord>> records = std::vector<StoredRecord>();
    if (byte_count_ < kMaxByteCount) records = co_await log_.ReadRecords(next_index);
    if (!records.ok() || records->empty()) {
      co_await SleepFor(clock_, kPollInterval);
      continue;
    }
    if (records->front().index != next_index) {
      records_.clear();
      byte_count_ = 0;
    }
    next_index = records->back().index + 1;
    for (StoredRecord& record : *records) {
      byte_count_ += record.bytes.size();
      records_.push_back(std::move(record));
    }
  }
}

}  // namespace waybill
