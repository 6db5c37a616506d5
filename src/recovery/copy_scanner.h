// Finds the copies of parts in a data directory: in part files, segments and the quarantine. It
// needs no running store and changes no file. A copy that cannot be read does not count.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "repair/quarantine_restore.h"
#include "runtime/file_system.h"

namespace waybill {

struct IntactCopy {
  PartCopy copy;
  bool is_in_parts_directory = false;
};

// Removes from the front of parts, and returns, as many as one call of FindIntactCopies should
// read.
std::vector<PartInfo> TakeScanBatch(std::span<const PartInfo>& parts);

// Copyable. All methods block.
class CopyScanner {
 public:
  using PartFilter = absl::FunctionRef<bool(PartId)>;

  CopyScanner(FileSystem& file_system, std::string data_directory, ClusterId cluster_id)
      : file_system_(file_system),
        data_directory_(std::move(data_directory)),
        cluster_id_(cluster_id) {}

  // Reads the copies of each of parts until one passes its checksums.
  std::map<PartId, IntactCopy> FindIntactCopies(std::span<const PartInfo> parts) const;
  // The selected parts, without a description if that of each copy is damaged. Of the quarantine,
  // it reads only the entries from quarantine_epoch on whose commit has an unknown outcome, and
  // with should_skip_decided none that IsDecidedEntry.
  std::map<PartId, std::optional<PartInfo>> DescribeParts(PartFilter is_selected,
                                                          uint64_t quarantine_epoch,
                                                          bool should_skip_decided = false) const;

 private:
  using RecordVisitor = absl::FunctionRef<void(PartId, std::string_view payload)>;

  bool IsIntactFile(const std::string& path, const PartInfo& part) const;
  std::vector<QuarantineEntry> ListQuarantineEntries() const;
  void VisitSegmentRecords(RecordVisitor visit_record) const;

  FileSystem& file_system_;
  std::string data_directory_;
  ClusterId cluster_id_;
};

}  // namespace waybill
