#include "replica/write/row_batch.h"

#include <algorithm>

#include "part/row_order.h"

namespace waybill {
namespace {

// Each row may take a few disk reads.
constexpr size_t kRowsPerStep = 64;

// Carries the hash, so that most comparisons do not touch the row.
struct SortKey {
  uint64_t hash;
  RowView row;
  size_t batch_index;

  bool operator<(const SortKey& other) const {
    return hash != other.hash ? hash < other.hash : row < other.row;
  }
  bool operator==(const SortKey& other) const { return hash == other.hash && row == other.row; }
};

// The rows of a batch are views of one buffer, in the client's order.
std::pair<size_t, const char*> GetArrivalPosition(const SortKey& key) {
  return {key.batch_index, key.row.GetBytes().data()};
}

}  // namespace

StatusOr<std::shared_ptr<RowBatch>> RowBatch::Parse(std::string bytes, HashRange hash_range,
                                                    std::span<const uint64_t> order_versions,
                                                    std::vector<Segment> segments) {
  auto batch = std::make_shared<RowBatch>();
  batch->bytes_ = std::move(bytes);
  ASSIGN_OR_RETURN(batch->rows_, ParseRows(batch->bytes_));
  batch->input_row_count_ = batch->rows_.size();
  batch->segments_ = std::move(segments);
  if (batch->segments_.empty()) batch->segments_.push_back({.byte_count = batch->bytes_.size()});
  RETURN_IF_ERROR(batch->DivideRows());
  if (!order_versions.empty() && order_versions.size() != batch->rows_.size()) {
    return MakeError(StatusCode::kInvalidArgument, "{} rows have {} order_versions",
                     batch->rows_.size(), order_versions.size());
  }
  for (size_t index = 0; index < order_versions.size(); ++index) {
    batch->order_versions_.emplace_back(batch->rows_[index].GetBytes().data(),
                                        order_versions[index]);
  }

  std::vector<SortKey> keys;
  keys.reserve(batch->rows_.size());
  for (const RowView row : batch->rows_) {
    if (!hash_range.Contains(row.GetHash())) {
      return MakeError(StatusCode::kInvalidArgument, "row hash {:#x} is outside [{:#x}, {:#x}]",
                       row.GetHash(), hash_range.first, hash_range.last);
    }
    keys.push_back({row.GetHash(), row, 0});
  }
  // Of equal rows the first stays, since its position orders it among equal times.
  std::sort(keys.begin(), keys.end(), [](const SortKey& left, const SortKey& right) {
    return left == right ? GetArrivalPosition(left) < GetArrivalPosition(right) : left < right;
  });
  for (size_t index = 1; index < keys.size(); ++index) {
    if (keys[index] != keys[index - 1]) continue;
    const size_t segment_index = batch->FindSegmentIndex(keys[index].row);
    if (segment_index == batch->FindSegmentIndex(keys[index - 1].row)) {
      --batch->segments_[segment_index].distinct_row_count;
    }
  }
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());

  batch->rows_.clear();
  batch->digests_.reserve(keys.size());
  batch->keys_.reserve(keys.size());
  for (const SortKey& key : keys) {
    batch->rows_.push_back(key.row);
    batch->digests_.push_back(key.row.ComputeDigest());
    batch->keys_.push_back({key.row.GetTime(), key.hash, batch->digests_.back()});
  }
  std::ranges::sort(batch->keys_, {}, &RowKey::time_us);
  return batch;
}

// rows_ is still in the order of bytes_.
Status RowBatch::DivideRows() {
  auto row = rows_.begin();
  size_t offset = 0;
  for (Segment& segment : segments_) {
    segment.end_offset = offset + segment.byte_count;
    for (; offset < segment.end_offset && row != rows_.end(); ++segment.input_row_count) {
      offset += row++->GetBytes().size();
    }
    segment.distinct_row_count = segment.input_row_count;
    if (offset != segment.end_offset) {
      return MakeError(StatusCode::kInvalidArgument, "a segment ends at byte {}, but no row does",
                       segment.end_offset);
    }
  }
  if (offset == bytes_.size()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "the segments have {} bytes, but the rows {}",
                   offset, bytes_.size());
}

size_t RowBatch::FindSegmentIndex(RowView row) const {
  const size_t offset = row.GetBytes().data() - bytes_.data();
  return std::ranges::upper_bound(segments_, offset, {}, &Segment::end_offset) - segments_.begin();
}

std::optional<uint64_t> RowBatch::FindOrderVersion(RowView row) const {
  if (order_versions_.empty()) return std::nullopt;
  return std::ranges::lower_bound(order_versions_, std::pair(row.GetBytes().data(), uint64_t{0}))
      ->second;
}

Status RowBatch::KeepCommitVersions(std::span<const uint64_t> versions) {
  if (versions.size() != order_versions_.size()) {
    return MakeError(StatusCode::kInvalidArgument, "{} order_versions have {} commit_versions",
                     order_versions_.size(), versions.size());
  }
  commit_versions_.assign(versions.begin(), versions.end());
  return OkStatus();
}

void RowBatch::DropCommitVersions(absl::FunctionRef<bool(RowView)> should_drop) {
  for (size_t index = 0; index < commit_versions_.size(); ++index) {
    if (should_drop(RowView(order_versions_[index].first))) commit_versions_[index] = UINT64_MAX;
  }
  if (std::ranges::count(commit_versions_, UINT64_MAX) == std::ssize(commit_versions_)) {
    commit_versions_.clear();
  }
}

std::optional<uint64_t> RowBatch::FindCommitVersion(RowView row) const {
  if (commit_versions_.empty()) return std::nullopt;
  const auto element =
      std::ranges::lower_bound(order_versions_, std::pair(row.GetBytes().data(), uint64_t{0}));
  const uint64_t version = commit_versions_[element - order_versions_.begin()];
  return version == UINT64_MAX ? std::nullopt : std::optional(version);
}

bool RowBatch::HasRowWithin(const ManifestEntry& entry) const {
  return std::ranges::any_of(rows_, [&](RowView row) {
    return entry.part.time_range.Contains(row.GetTime()) &&
           entry.visible_range.Contains(row.GetHash());
  });
}

bool RowBatch::HasInputRowWithin(const ManifestEntry& entry) const {
  const TimeRange times = entry.part.time_range;
  return std::any_of(std::ranges::lower_bound(keys_, times.first, {}, &RowKey::time_us),
                     std::ranges::upper_bound(keys_, times.last, {}, &RowKey::time_us),
                     [&](const RowKey& key) { return entry.visible_range.Contains(key.hash); });
}

StatusOr<CandidateParts> RowBatch::SelectCandidates(const PartIndex& index,
                                                    LogIndex checked_version) const {
  std::vector<VisiblePart> candidates;
  auto matches = index.GetSearchIndex().SelectByRows(keys_, checked_version);
  for (const LivePart* part : matches.parts) {
    if (part->stored) {
      candidates.push_back(part->Pin());
    } else if (!part->merge_inputs.empty()) {
      for (const LivePart& input : part->merge_inputs) {
        if (input.entry.insert_versions.last > checked_version) candidates.push_back(input.Pin());
      }
    } else if (HasRowWithin(part->entry)) {
      return MakeError(StatusCode::kUnavailable, "part {}, which may hold these events, is missing",
                       part->entry.part.id);
    }
  }
  return CandidateParts{std::move(candidates), std::min(matches.key_count, rows_.size()),
                        std::move(matches.parts_without_buckets)};
}

Status RowBatch::RemoveStoredRows(const Part& part, ReadMode mode) {
  ASSIGN_OR_RETURN(const auto row_indexes, FindStoredRows(part, rows_, digests_, mode, [] {}));
  RemoveRows(row_indexes);
  return OkStatus();
}

void RowBatch::RemoveRows(std::span<const uint32_t> row_indexes) {
  if (row_indexes.empty()) return;
  erasures_ = nullptr;
  std::vector<bool> is_stored(rows_.size());
  for (const uint32_t index : row_indexes) is_stored[index] = true;
  size_t kept_count = 0;
  for (size_t index = 0; index < rows_.size(); ++index) {
    if (is_stored[index]) {
      stored_hash_range_.Include(rows_[index].GetHash());
      stored_time_range_.Include(rows_[index].GetTime());
    } else {
      rows_[kept_count] = rows_[index];
      digests_[kept_count++] = digests_[index];
    }
  }
  rows_.resize(kept_count);
  digests_.resize(kept_count);
}

void RowBatch::RemoveErasedRows(const PartErasures& erasures) {
  const auto is_erased = [&erasures](RowView row) { return erasures.CoversRow(row); };
  size_t kept_count = 0;
  for (size_t index = 0; index < rows_.size(); ++index) {
    if (is_erased(rows_[index])) continue;
    rows_[kept_count] = rows_[index];
    digests_[kept_count++] = digests_[index];
  }
  // A new erasure may also cover a row that an earlier check has found stored.
  const uint64_t version = erasures.set == nullptr ? 0 : erasures.set->GetVersion();
  const bool has_new_erasures = std::exchange(counted_erasure_version_, version) != version;
  if (kept_count == rows_.size() && (!has_new_erasures || stored_hash_range_.IsEmpty())) return;
  rows_.resize(kept_count);
  digests_.resize(kept_count);
  for (Segment& segment : segments_) segment.erased_row_count = 0;
  for (const RowView row : SplitRows(bytes_)) {
    segments_[FindSegmentIndex(row)].erased_row_count += is_erased(row);
  }
}

bool RowBatch::HasRowIn(const Part& part) const {
  std::vector<uint32_t> indexes;
  return !part.FindRows(rows_, digests_, ReadMode::kCachedOnly, indexes).ok() || !indexes.empty();
}

bool RowBatch::CoversRowOf(const RowBatch& other) const {
  if (!HasInputErasures()) return false;
  if (erasures_ == nullptr) {
    ErasureRun::Builder builder;
    for (const RowView row : rows_) builder.AddRow({row});
    erasures_ = std::make_shared<const ErasureSet>(std::vector{builder.FinishRun()});
  }
  return std::ranges::any_of(
      other.rows_, [this](RowView row) { return !IsErasureRow(row) && erasures_->CoversRow(row); });
}

std::span<const RowView> SelectRows(std::span<const RowView> rows, HashRange hash_range) {
  const auto begin = std::ranges::lower_bound(rows, hash_range.first, {}, &RowView::GetHash);
  return {begin,
          std::ranges::upper_bound(begin, rows.end(), hash_range.last, {}, &RowView::GetHash)};
}

StatusOr<std::vector<uint32_t>> FindStoredRows(const Part& part, std::span<const RowView> rows,
                                               std::span<const uint64_t> digests, ReadMode mode,
                                               absl::FunctionRef<void()> on_progress) {
  // A part of one hash slice concerns few rows of a large batch.
  const std::span<const RowView> selected = SelectRows(rows, part.GetInfo().hash_range);
  const size_t end = selected.end() - rows.begin();
  std::vector<uint32_t> row_indexes;
  for (size_t offset = selected.begin() - rows.begin(); offset < end; offset += kRowsPerStep) {
    const size_t count = std::min(kRowsPerStep, end - offset);
    std::vector<uint32_t> indexes;
    RETURN_IF_ERROR(
        part.FindRows(rows.subspan(offset, count), digests.subspan(offset, count), mode, indexes));
    for (const uint32_t index : indexes) row_indexes.push_back(offset + index);
    on_progress();
  }
  return row_indexes;
}

StatusOr<GroupPart> BuildGroupPart(const PartIdentity& identity,
                                   std::span<const std::shared_ptr<RowBatch>> batches,
                                   uint64_t first_order_version) {
  std::vector<SortKey> keys;
  GroupPart group;
  std::vector<size_t> first_count_indexes;  // For each batch.
  for (size_t index = 0; index < batches.size(); ++index) {
    first_count_indexes.push_back(group.inserted_counts.size());
    group.inserted_counts.resize(first_count_indexes.back() + batches[index]->GetSegments().size());
    for (const RowView row : batches[index]->GetRows()) keys.push_back({row.GetHash(), row, index});
  }
  if (batches.size() > 1) {
    std::stable_sort(keys.begin(), keys.end());
    keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  }
  // New rows follow the reinserted ones, which may come from further along the log or the clock.
  uint64_t first_version = first_order_version != 0 ? first_order_version : identity.commit_version;
  for (const auto& batch : batches) {
    for (const RowView row : batch->GetRows()) {
      const std::optional<uint64_t> version = batch->FindOrderVersion(row);
      if (!version) break;
      if (!IsLowerOrder(*version, first_version)) first_version = *version + 1;
    }
  }
  uint64_t last_version = first_version;
  std::vector<RowView> rows;
  rows.reserve(keys.size());
  std::vector<uint64_t> order_versions;
  order_versions.reserve(keys.size());
  std::vector<size_t> tie_indexes;  // The new rows with the current shipment and time.
  for (size_t index = 0; index < keys.size(); ++index) {
    const SortKey& key = keys[index];
    rows.push_back(key.row);
    std::optional<uint64_t> version = batches[key.batch_index]->FindOrderVersion(key.row);
    // A mirror or a restore has no stamp for an erasure, whose age delays its expiry.
    if (version == kFirstClockOrder && IsErasureRow(key.row)) version.reset();
    order_versions.push_back(version.value_or(first_version));
    ++group.inserted_counts[first_count_indexes[key.batch_index] +
                            batches[key.batch_index]->FindSegmentIndex(key.row)];
    if (!version) tie_indexes.push_back(index);
    if (index + 1 < keys.size() && key.hash == keys[index + 1].hash &&
        IsTie(key.row, keys[index + 1].row))
      continue;
    std::ranges::sort(tie_indexes, {},
                      [&](size_t tie_index) { return GetArrivalPosition(keys[tie_index]); });
    for (size_t rank = 1; rank < tie_indexes.size(); ++rank) {
      order_versions[tie_indexes[rank]] += rank;
      last_version = std::max(last_version, first_version + rank);
    }
    tie_indexes.clear();
  }
  // A reinserted row may be this node's first sign of the finalize.
  group.order_version = IsClockOrder(last_version) ? last_version : 0;
  group.commit_version = IsClockOrder(last_version) ? identity.commit_version : last_version;
  PartIdentity final_identity = identity;
  final_identity.commit_version = group.commit_version;
  std::vector<uint64_t> commit_versions;
  if (std::ranges::any_of(batches, &RowBatch::HasCommitVersions)) {
    for (const SortKey& key : keys) {
      std::optional<uint64_t> version = batches[key.batch_index]->FindCommitVersion(key.row);
      // A part skips the erasures up to its erasure_version, so each must get a higher version.
      if (IsErasureRow(key.row)) version.reset();
      // No row may exceed the manifest's head commit version, which a failed attempt can have done.
      commit_versions.push_back(std::min(version.value_or(UINT64_MAX), group.commit_version));
    }
  }
  ASSIGN_OR_RETURN(group.part, Part::OpenFromMemory(EncodePart(final_identity, rows, order_versions,
                                                               commit_versions)));
  return group;
}

}  // namespace waybill
