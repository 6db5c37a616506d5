#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "part/part_writer.h"
#include "proto/node.pb.h"
#include "replica/state/part_index.h"

namespace waybill {

struct CandidateParts {
  std::vector<VisiblePart> parts;
  size_t row_count = 0;  // Of the rows that no loaded filter has ruled out. An estimate.
  std::vector<PartId> parts_without_buckets;  // As in SearchIndex::RowMatches.
};

// The rows of one write request. Rows that turn out to be stored already are removed from it.
class RowBatch {
 public:
  // The rows of one write. A request from a relay has several.
  struct Segment {
    uint64_t write_id = 0;  // As in proto::WriteRequest.
    size_t byte_count = 0;
    // Parse sets these.
    size_t end_offset = 0;
    size_t input_row_count = 0;
    size_t distinct_row_count = 0;
    size_t erased_row_count = 0;  // Of the input rows. RemoveErasedRows sets it.
  };

  // Checks, sorts and deduplicates the concatenated rows, which must lie within hash_range.
  // order_versions is as in proto::WriteRequest. Without segments, one has all the rows.
  static StatusOr<std::shared_ptr<RowBatch>> Parse(std::string bytes, HashRange hash_range,
                                                   std::span<const uint64_t> order_versions = {},
                                                   std::vector<Segment> segments = {});

  std::span<const Segment> GetSegments() const { return segments_; }
  // A row that several segments have belongs to the first. row is one of GetRows().
  size_t FindSegmentIndex(RowView row) const;

  // Includes the rows that have been removed.
  size_t GetInputRowCount() const { return input_row_count_; }
  size_t GetByteCount() const { return bytes_.size(); }
  std::span<const RowView> GetRows() const { return rows_; }
  std::span<const uint64_t> GetDigests() const { return digests_; }  // Of GetRows().
  // Empty for a new row. row is one of GetRows().
  std::optional<uint64_t> FindOrderVersion(RowView row) const;
  // versions is as in proto::WriteRequest. Fails unless the batch has as many order versions.
  Status KeepCommitVersions(std::span<const uint64_t> versions);
  // Those rows get the version of their commit.
  void DropCommitVersions(absl::FunctionRef<bool(RowView)> should_drop);
  bool HasCommitVersions() const { return !commit_versions_.empty(); }
  // Empty without KeepCommitVersions, or if it was dropped. row is one of GetRows().
  std::optional<uint64_t> FindCommitVersion(RowView row) const;
  // Of all input rows.
  int64_t GetMinTime() const { return keys_.empty() ? TimeRange().last : keys_.front().time_us; }
  // Hulls of the rows that were found in stored parts. Empty if there are none.
  HashRange GetStoredHashRange() const { return stored_hash_range_; }
  TimeRange GetStoredTimeRange() const { return stored_time_range_; }

  // Whether rows have been in a part, which may have committed whatever its writer concluded.
  bool WasSent() const { return was_sent_; }
  void MarkSent() { was_sent_ = true; }

  // Whether entry's ranges contain an input row, removed or not.
  bool HasInputRowWithin(const ManifestEntry& entry) const;

  // Pins the parts that may hold one of the rows and have rows inserted after checked_version.
  // Fails with kUnavailable if one of them is missing.
  StatusOr<CandidateParts> SelectCandidates(const PartIndex& index, LogIndex checked_version) const;
  // Removes the rows that part contains. Changes nothing if it fails.
  Status RemoveStoredRows(const Part& part, ReadMode mode);
  // row_indexes are in GetRows().
  void RemoveRows(std::span<const uint32_t> row_indexes);
  void RemoveErasedRows(const PartErasures& erasures);
  // part is memory-backed.
  bool HasRowIn(const Part& part) const;

  bool HasInputErasures() const { return !keys_.empty() && keys_.back().time_us == kErasureTime; }
  // Whether an erasure among GetRows() covers a row of other. Only for the event loop.
  bool CoversRowOf(const RowBatch& other) const;

  // Set if the rows are conditional erasures: the manifest version through which their condition
  // is known to hold. See conditional_erasures.h.
  std::optional<LogIndex> erasure_check_version;
  proto::ErasureEvidence erasure_evidence = proto::ERASURE_EVIDENCE_CERTAIN;
  size_t omitted_erasure_count = 0;  // Those that have failed their condition.
  // A lost part has erasures, against which the rows were not checked.
  bool may_have_erased_rows = false;

 private:
  Status DivideRows();
  bool HasRowWithin(const ManifestEntry& entry) const;

  std::string bytes_;
  std::vector<Segment> segments_;
  size_t input_row_count_ = 0;
  bool was_sent_ = false;
  std::vector<RowView> rows_;
  std::vector<uint64_t> digests_;
  std::vector<std::pair<const char*, uint64_t>> order_versions_;  // By the address of the row.
  std::vector<uint64_t> commit_versions_;  // In the order of order_versions_.
  std::vector<RowKey> keys_;               // Sorted by time. It keeps the keys of removed rows.
  mutable std::shared_ptr<const ErasureSet> erasures_;  // Of rows_. CoversRowOf builds it.
  uint64_t counted_erasure_version_ = 0;  // Of the last set that RemoveErasedRows was given.
  HashRange stored_hash_range_ = HashRange::MakeEmpty();
  TimeRange stored_time_range_ = TimeRange::MakeEmpty();
};

// In both functions, rows are in row order.
std::span<const RowView> SelectRows(std::span<const RowView> rows, HashRange hash_range);
// Returns the indexes of the rows that part contains. on_progress is called after each bounded
// amount of work.
StatusOr<std::vector<uint32_t>> FindStoredRows(const Part& part, std::span<const RowView> rows,
                                               std::span<const uint64_t> digests, ReadMode mode,
                                               absl::FunctionRef<void()> on_progress);

struct GroupPart {
  std::shared_ptr<const Part> part;
  // For each segment of each batch, how many of its rows are in no earlier segment of the group.
  std::vector<uint64_t> inserted_counts;
  uint64_t commit_version = 0;
  uint64_t order_version = 0;  // No row has a higher one. 0 unless it is from the clock.
};

// Encodes the union of the batches' rows, which must not be empty. The new rows of one shipment and
// time get consecutive order versions from first_order_version on, in their order of arrival.
// If that is 0, they start at the commit version, which then rises to the highest order version.
StatusOr<GroupPart> BuildGroupPart(const PartIdentity& identity,
                                   std::span<const std::shared_ptr<RowBatch>> batches,
                                   uint64_t first_order_version = 0);

}  // namespace waybill
