#include "repair/quarantine_erasure.h"

#include <algorithm>

#include "part/part_builder.h"
#include "part/part_salvager.h"
#include "repair/purge_guard.h"
#include "repair/row_search.h"
#include "storage/decided_entries.h"

namespace waybill {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;
constexpr Duration kMoveTimeout = 30s;

// Only a whole, intact part is known to have no other bytes than those of its rows.
Status CheckFullyDecoded(const PartSalvager& salvager) {
  RETURN_IF_ERROR(salvager.GetIoError());
  if (!salvager.GetDescription()) return absl::DataLossError("it is not a part with a footer");
  if (salvager.GetUnreadableRowCount() == 0) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "{} of its rows are unreadable",
                   salvager.GetUnreadableRowCount());
}

Status MakeUndecodableError(const Status& cause) {
  if (IsRetryable(cause)) return cause;
  return MakeError(StatusCode::kFailedPrecondition,
                   "cannot be decoded ({}); only `waybill quarantine purge` deletes it", cause);
}

// Returns the indexes of the erased rows in the part at path, ascending.
Task<StatusOr<std::vector<uint64_t>>> ListErasedIndexes(Runtime& runtime, Router& router,
                                                        std::string path) {
  const auto salvager = co_await RunOnWorker(
      runtime.workers, Lane::kBackground,
      [&file_system = runtime.file_system, path] { return PartSalvager::Open(file_system, path); });
  if (!salvager.ok()) co_return MakeUndecodableError(salvager.status());
  std::vector<uint64_t> indexes;
  while ((*salvager)->GetDescription()) {
    const uint64_t first_index = (*salvager)->GetReadRowCount();
    const StatusOr<std::string> rows =
        co_await RunOnWorker(runtime.workers, Lane::kBackground,
                             [salvager = *salvager] { return salvager->ReadRows(kBatchBytes); });
    if (!rows.ok()) co_return MakeUndecodableError(rows.status());
    if (rows->empty()) break;
    const auto erased_indexes = co_await FindErasedRows(router, *rows);
    if (!erased_indexes.ok()) co_return absl::UnavailableError(erased_indexes.status().message());
    for (const size_t index : *erased_indexes) indexes.push_back(first_index + index);
  }
  if (const Status status = CheckFullyDecoded(**salvager); !status.ok()) {
    co_return MakeUndecodableError(status);
  }
  co_return indexes;
}

// Returns an empty string if no row remains. Blocks.
StatusOr<std::string> EncodeOtherRows(FileSystem& file_system, const std::string& path,
                                      std::span<const uint64_t> erased_indexes, PartFormat format) {
  ASSIGN_OR_RETURN(const auto salvager, PartSalvager::Open(file_system, path));
  if (!salvager->GetDescription()) return CheckFullyDecoded(*salvager);
  const auto [cluster_id, info] = *salvager->GetDescription();
  if (erased_indexes.size() == info.row_count) return std::string();
  const auto row_count = double(info.row_count);
  PartBuilder builder(
      {cluster_id, info.id, info.hash_range, format},
      ChooseMergeEncoding(format, {row_count, row_count, double(info.byte_count), row_count}));
  for (uint64_t row_index = 0;;) {
    ASSIGN_OR_RETURN(const std::string rows, salvager->ReadRows(kBatchBytes));
    if (rows.empty()) break;
    for (size_t index = 0; const RowView row : SplitRows(rows)) {
      const RowStamp stamp = salvager->GetStamps()[index++];
      if (!std::ranges::binary_search(erased_indexes, row_index++)) builder.AddRow(row, stamp);
    }
  }
  RETURN_IF_ERROR(CheckFullyDecoded(*salvager));
  builder.FinishPart();
  return std::move(builder.GetOutput());
}

}  // namespace

Task<Status> RemoveErasedRows(NodeContext& context, const ReplicaSet& replicas, Router& router,
                              QuarantineEntry entry) {
  Runtime& runtime = context.runtime;
  CO_ASSIGN_OR_RETURN(std::vector<uint64_t> erased_indexes,
                      co_await ListErasedIndexes(runtime, router, entry.path));
  if (erased_indexes.empty()) co_return OkStatus();
  const std::vector<QuarantineEntry> entries = {entry};
  CO_ASSIGN_OR_RETURN(const auto needed_parts,
                      co_await FindNeededParts(runtime, replicas, router, entries));
  if (!needed_parts.empty()) {
    co_return MakeError(StatusCode::kFailedPrecondition, "may be the last copy of the live part {}",
                        needed_parts.begin()->second);
  }
  auto encode = [&file_system = runtime.file_system, path = entry.path,
                 erased_indexes = std::move(erased_indexes),
                 format = context.topology->GetFormats().part] {
    return EncodeOtherRows(file_system, path, erased_indexes, format);
  };
  CO_ASSIGN_OR_RETURN(std::string bytes,
                      co_await RunOnWorker(runtime.workers, Lane::kBackground, std::move(encode)));
  if (!bytes.empty()) {
    if (entry.is_imported) entry.record.cause.detail = kImportedDetail;
    context.store.QuarantineBytes(entry.record.part_id, entry.record.cause, std::move(bytes));
    if (!co_await context.store.WaitForQuarantineMoves(context.GetTime() + kMoveTimeout)) {
      co_return absl::UnavailableError("its replacement has not been written yet");
    }
  }
  co_return co_await context.store.PurgeQuarantineEntries(entries);
}

}  // namespace waybill
