#include "part/part_merger.h"

#include "part/merge_plan.h"
#include "part/part_builder.h"

namespace waybill {
namespace {

constexpr size_t kWriteSize = 256 * kKiB;
// A sync of many megabytes would delay the write path's small syncs on the same disk.
constexpr size_t kSyncIntervalBytes = 4 * kMiB;

// Streams one part into its file.
class OutputWriter {
 public:
  OutputWriter(const PartIdentity& identity, const PartEncoding& encoding,
               std::unique_ptr<File> file)
      : builder_(identity, encoding), file_(std::move(file)) {}

  Status AddRow(const StampedRow& row) {
    builder_.AddRow(row, row.stamp);
    if (builder_.GetOutput().size() < kWriteSize) return OkStatus();
    RETURN_IF_ERROR(WriteOutput());
    if (written_size_ - synced_size_ < kSyncIntervalBytes) return OkStatus();
    synced_size_ = written_size_;
    return file_->SyncData();
  }

  StatusOr<PartInfo> FinishPart() {
    const PartInfo info = builder_.FinishPart();
    RETURN_IF_ERROR(WriteOutput());
    RETURN_IF_ERROR(file_->SyncData());
    return info;
  }

 private:
  Status WriteOutput() {
    std::string& output = builder_.GetOutput();
    RETURN_IF_ERROR(file_->WriteAt(written_size_, output));
    written_size_ += output.size();
    output.clear();
    return OkStatus();
  }

  PartBuilder builder_;
  std::unique_ptr<File> file_;
  uint64_t written_size_ = 0;
  uint64_t synced_size_ = 0;
};

// Distributes rows, which arrive in row order, over one open output per group of the plan.
class MergeWriter {
 public:
  MergeWriter(const MergePlan& plan, const MergeOptions& options)
      : plan_(plan), options_(options), outputs_(plan.GetGroupCount()) {}

  Status AddRow(const StampedRow& row) {
    RETURN_IF_ERROR(CheckOrder(row));
    const size_t group = plan_.FindGroup(row.GetTime());
    OpenOutput& output = outputs_[group];
    if (output.writer == nullptr || row.GetHash() > output.last_hash) [[unlikely]] {
      RETURN_IF_ERROR(FinishOutput(output));
      RETURN_IF_ERROR(StartOutput(plan_.PlanOutput(group, row.GetHash()), output));
    }
    return output.writer->AddRow(row);
  }

  StatusOr<std::vector<PartInfo>> FinishOutputs() {
    for (OpenOutput& output : outputs_) RETURN_IF_ERROR(FinishOutput(output));
    return std::move(results_);
  }

 private:
  struct OpenOutput {
    std::unique_ptr<OutputWriter> writer;
    uint64_t last_hash = 0;
    size_t result_index = 0;
  };

  Status CheckOrder(RowView row) {
    const std::string_view bytes = row.GetBytes();
    if (previous_row_ && row <= *previous_row_) [[unlikely]] {
      return MakeError(StatusCode::kFailedPrecondition,
                       "merge inputs hold {} at shipment hash {:016x} and event time {} us",
                       row == *previous_row_ ? "two equal rows" : "rows out of order",
                       row.GetHash(), row.GetTime());
    }
    char* const copy = previous_row_buffer_.Reserve(bytes.size());
    std::memcpy(copy, bytes.data(), bytes.size());
    previous_row_ = RowView(copy);
    return OkStatus();
  }

  Status StartOutput(const PlannedOutput& planned, OpenOutput& output) {
    ASSIGN_OR_RETURN(MergeOutputFile file, options_.create_output());
    const PartIdentity identity{options_.cluster_id, file.id, planned.hash_range,
                                options_.format_version};
    output = {std::make_unique<OutputWriter>(identity, planned.encoding, std::move(file.file)),
              planned.hash_range.last, results_.size()};
    results_.emplace_back();
    return OkStatus();
  }

  Status FinishOutput(OpenOutput& output) {
    if (output.writer == nullptr) return OkStatus();
    ASSIGN_OR_RETURN(results_[output.result_index], output.writer->FinishPart());
    output.writer.reset();
    return OkStatus();
  }

  const MergePlan& plan_;
  const MergeOptions& options_;
  std::vector<OpenOutput> outputs_;
  std::vector<PartInfo> results_;
  std::optional<RowView> previous_row_;
  ScratchBuffer previous_row_buffer_;
};

}  // namespace

StatusOr<std::vector<PartInfo>> MergeParts(std::span<const VisiblePart> inputs,
                                           const MergeOptions& options, PartId& failed_part) {
  RETURN_IF_ERROR(CheckPartFormatVersion(options.format_version));
  for (const VisiblePart& input : inputs) {
    // A replica can receive a part before it learns of the finalize. The output would lose stamps.
    const PartInfo& info = input.part->GetInfo();
    if (info.format_version > options.format_version) {
      return MakeError(StatusCode::kUnavailable,
                       "input {} has format {}, above the output format {}", info.id,
                       info.format_version, options.format_version);
    }
  }
  ASSIGN_OR_RETURN(const MergePlan plan, MergePlan::Create(inputs, options, failed_part));
  MergeWriter writer(plan, options);
  Status write_status;
  uint64_t row_count = 0;
  const auto add_row = [&](const StampedRow& row) {
    if (options.row_count) options.row_count->store(++row_count, std::memory_order_relaxed);
    if (row.GetTime() < options.cutoff_us) return true;
    Status status = options.compute_stamp ? writer.AddRow({row, options.compute_stamp(row)})
                                          : writer.AddRow(row);
    if (status.ok()) return true;
    write_status = std::move(status);
    return false;
  };
  const auto add_duplicate = [&](const StampedRow& row) {
    if (options.on_duplicate && row.GetTime() >= options.cutoff_us) options.on_duplicate(row);
  };
  RETURN_IF_ERROR(ScanParts(inputs, HashRange{}, std::nullopt, add_row, failed_part, kSkipErasedRow,
                            add_duplicate));
  RETURN_IF_ERROR(write_status);
  return writer.FinishOutputs();
}

}  // namespace waybill
