#include "backup/part_download.h"

#include <algorithm>
#include <utility>

#include "backup/encoded_part_reader.h"
#include "manifest/quorum.h"
#include "part/erased_rows.h"
#include "part/row_order.h"

namespace waybill {
namespace {

constexpr uint64_t kChunkBytes = 1 * kMiB;

}  // namespace

DownloadedParts::~DownloadedParts() {
  if (download_ && download_->IsOpen()) download_->DiscardFile();
  for (const PartId id : file_ids_) staging_.DiscardFile(id);
}

StagedParts DownloadedParts::TakeParts() {
  for (const PartInfo& part : staged_.parts) std::erase(file_ids_, part.id);
  return std::move(staged_);
}

// Only the footer names the cluster and the part, and no other page depends on it.
Status DownloadedParts::StartCopy(std::string index, uint64_t byte_count, ClusterId cluster_id,
                                  PartId id) {
  ASSIGN_OR_RETURN(const size_t footer_size, ParseFooterSize(index, index.size()));
  const size_t footer_index = index.size() - footer_size;
  ASSIGN_OR_RETURN(footer_,
                   ParseFooter(std::string_view(index).substr(footer_index), byte_count, nullptr));
  footer_.description.cluster_id = cluster_id;
  footer_.description.info.id = id;
  footer_bytes_ = EncodeFooter(footer_);
  index.replace(footer_index, footer_size, footer_bytes_);
  file_ids_.push_back(id);
  return download_.emplace(staging_, footer_.description, /*is_resumable=*/true).Open(index);
}

Status DownloadedParts::FinishCopy(const BackupEntry& entry, const RestoreRules& rules,
                                   MergeOptions options, const PartIdGenerator& part_ids) {
  RETURN_IF_ERROR(download_->AppendChunk(footer_bytes_));
  RETURN_IF_ERROR(download_->Finish());
  const PartInfo& info = footer_.description.info;
  // A reorder has an imported order version, so it applies only after the attach.
  const VisiblePart copy{staging_.OpenPart(info),
                         entry.entry.visible_range,
                         {.set = rules.erasures, .should_reorder = false}};
  ASSIGN_OR_RETURN(source_row_count_,
                   copy.part->CountRows(copy.visible_range, {.first = entry.cutoff_us}));
  ErasedRows erased;
  if (copy.erasures) {
    ASSIGN_OR_RETURN(erased, SummarizeErasedRows(copy, options.cutoff_us));
  }
  erased_row_count_ = erased.summary.row_count;
  // The attach needs the highest order version, which older footers lack.
  const bool keeps_order =
      HasOrderRange(info.format_version) &&
      (rules.origin == RowOrigin::kThisCluster || IsClockOrder(footer_.order_versions.first));
  if (keeps_order && erased_row_count_ == 0 && entry.entry.KeepsAllRows(options.cutoff_us)) {
    return AddPart(*copy.part);
  }
  ASSIGN_OR_RETURN(const RowSummary expected,
                   copy.part->SummarizeRows(copy.visible_range, options.cutoff_us));
  RETURN_IF_ERROR(RewriteCopy(copy, rules.origin, std::move(options), part_ids));
  RowSummary actual = erased.summary;
  for (const PartInfo& output : staged_.parts) actual += {output.row_count, output.row_digest};
  if (actual == expected) return OkStatus();
  return MakeCorruptionError(
      "the rewritten part has {} rows with digest {:#x}, expected {} with {:#x}", actual.row_count,
      actual.row_digest, expected.row_count, expected.row_digest);
}

Status DownloadedParts::RewriteCopy(const VisiblePart& copy, RowOrigin origin, MergeOptions options,
                                    const PartIdGenerator& part_ids) {
  options.compute_stamp = [origin](const StampedRow& row) {
    return RowStamp{row.stamp.commit_version,
                    *ImportOrderVersion(row.stamp.order_version, origin, true)};
  };
  options.create_output = [&]() -> StatusOr<MergeOutputFile> {
    const PartId id = file_ids_.emplace_back(part_ids.GenerateId(PartOrigin::kMerge));
    ASSIGN_OR_RETURN(auto file, staging_.CreateFile(id));
    return MergeOutputFile{id, std::move(file)};
  };
  PartId failed_part;
  ASSIGN_OR_RETURN(const std::vector<PartInfo> outputs,
                   MergeParts({&copy, 1}, options, failed_part));
  for (const PartInfo& output : outputs) {
    const std::shared_ptr<const Part> part = staging_.OpenPart(output);
    RETURN_IF_ERROR(part->VerifyRows());
    RETURN_IF_ERROR(AddPart(*part));
  }
  return OkStatus();
}

Status DownloadedParts::AddPart(const Part& part) {
  ASSIGN_OR_RETURN(const auto footer, part.GetPageSource().LoadFooter(ReadMode::kBlocking));
  ASSIGN_OR_RETURN(const VersionRange versions, part.ReadCommitVersions(ReadMode::kBlocking));
  staged_.parts.push_back(part.GetInfo());
  staged_.commit_version = std::max(staged_.commit_version, versions.last);
  if (const uint64_t version = footer->order_versions.last; IsClockOrder(version)) {
    staged_.order_version = std::max(staged_.order_version, version);
  }
  return OkStatus();
}

Task<StatusOr<std::shared_ptr<DownloadedParts>>> DownloadEntry(const BackupTaskContext& context,
                                                               BackupEntry entry,
                                                               RestoreRules rules) {
  NodeContext& node = context.node;
  WorkerPool& workers = node.runtime.workers;
  const uint64_t byte_count = entry.entry.part.byte_count;
  if (!context.HasSpaceFor(byte_count)) {
    co_return MakeError(StatusCode::kResourceExhausted, "too little disk space for {} bytes",
                        byte_count);
  }
  CO_ASSIGN_OR_RETURN(const auto reservation,
                      node.store.GetDiskSpace().ReserveBytes(2 * byte_count));
  const auto source =
      context.worker.MakeShared<EncodedPartReader>(context.directory, entry.GetFile());
  CO_ASSIGN_OR_RETURN(std::string index,
                      co_await context.worker.RunJob([source] { return source->ReadIndex(); }));
  // Its destructor removes files, which must not block the event loop.
  const std::shared_ptr<DownloadedParts> parts(
      new DownloadedParts(node.store.GetStagingArea()), [&workers](DownloadedParts* pointer) {
        workers.SubmitJob(
            Lane::kBackground,
            [value = std::unique_ptr<DownloadedParts>(pointer)]() mutable { value.reset(); },
            [] {});
      });
  auto start_copy = [parts, index = std::move(index), byte_count,
                     cluster_id = node.topology->GetClusterId(),
                     id = node.part_ids.GenerateId(PartOrigin::kMerge)]() mutable {
    return parts->StartCopy(std::move(index), byte_count, cluster_id, id);
  };
  CO_RETURN_IF_ERROR(co_await RunOnWorker(workers, Lane::kBackground, std::move(start_copy)));
  for (uint64_t offset = 0; offset < parts->GetFooterOffset(); offset += kChunkBytes) {
    const uint64_t size = std::min(kChunkBytes, parts->GetFooterOffset() - offset);
    // As for any recipient. The node is charged in full for each peer that fetches the part.
    co_await context.AcquireBytes(size / kReplicasPerShard);
    CO_ASSIGN_OR_RETURN(std::string chunk, co_await context.worker.RunJob([source, size] {
      return source->ReadNextChunk(size);
    }));
    auto append_chunk = [parts, chunk = std::move(chunk)] { return parts->AppendChunk(chunk); };
    CO_RETURN_IF_ERROR(co_await RunOnWorker(workers, Lane::kBackground, std::move(append_chunk)));
  }
  const MergeOptions options{.cluster_id = node.topology->GetClusterId(),
                             .format_version = node.topology->GetFormats().part,
                             .target_part_bytes = node.options.merge.target_part_bytes,
                             .min_day_row_count = node.options.merge.min_day_row_count,
                             .cutoff_us = std::max(entry.cutoff_us, node.topology->GetCutoff())};
  auto finish_copy = [=, part_ids = node.part_ids] {
    return parts->FinishCopy(entry, rules, options, part_ids);
  };
  CO_RETURN_IF_ERROR(co_await RunOnWorker(workers, Lane::kBackground, std::move(finish_copy)));
  co_return parts;
}

}  // namespace waybill
