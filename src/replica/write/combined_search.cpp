#include "replica/write/combined_search.h"

#include <algorithm>

namespace waybill {
namespace {

struct RowOrigin {
  uint64_t hash;
  uint32_t batch_index;
  uint32_t row_index;
};

// In row order.
std::vector<RowOrigin> ListRows(std::span<const std::shared_ptr<const RowBatch>> batches,
                                HashRange hash_range) {
  std::vector<RowOrigin> origins;
  for (uint32_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    const std::span<const RowView> rows = batches[batch_index]->GetRows();
    for (const RowView& row : SelectRows(rows, hash_range)) {
      origins.push_back({row.GetHash(), batch_index, uint32_t(&row - rows.data())});
    }
  }
  const auto get_row = [&](const RowOrigin& origin) {
    return batches[origin.batch_index]->GetRows()[origin.row_index];
  };
  std::ranges::sort(origins, [&](const RowOrigin& left, const RowOrigin& right) {
    return left.hash != right.hash ? left.hash < right.hash : get_row(left) < get_row(right);
  });
  return origins;
}

}  // namespace

void CombinedSearch::Matches::Add(const Matches& other) {
  row_indexes.insert(row_indexes.end(), other.row_indexes.begin(), other.row_indexes.end());
  if (status.ok()) failed_part = other.failed_part;
  status.Update(other.status);
}

void CombinedSearch::AddBatch(std::shared_ptr<const RowBatch> batch,
                              std::span<const VisiblePart> parts) {
  for (const VisiblePart& visible : parts) {
    SearchedPart& searched = parts_[visible.part->GetInfo().id];
    searched.part = visible.part;
    searched.batch_indexes.push_back(batches_.size());
  }
  batches_.push_back(std::move(batch));
}

std::vector<CombinedSearch::Matches> CombinedSearch::FindMatches(Share share) const {
  const std::vector<RowOrigin> origins = ListRows(batches_, share.hash_range);
  std::vector<RowView> rows;
  std::vector<uint64_t> digests;
  rows.reserve(origins.size());
  digests.reserve(origins.size());
  for (const RowOrigin& origin : origins) {
    rows.push_back(batches_[origin.batch_index]->GetRows()[origin.row_index]);
    digests.push_back(batches_[origin.batch_index]->GetDigests()[origin.row_index]);
  }

  std::vector<Matches> matches(batches_.size());
  for (size_t part_index = 0; const auto& [id, searched] : parts_) {
    if (part_index++ % share.part_step != share.first_part_index) continue;
    const auto indexes = FindStoredRows(*searched.part, rows, digests, ReadMode::kBlocking,
                                        [this] { ++step_count_; });
    if (!indexes.ok()) {
      for (const uint32_t batch_index : searched.batch_indexes) {
        matches[batch_index] = {.status = indexes.status(), .failed_part = id};
      }
      continue;
    }
    for (const uint32_t index : *indexes) {
      // Another batch's part may be newer than the version at which this one's match is confirmed.
      const RowOrigin& origin = origins[index];
      if (std::ranges::binary_search(searched.batch_indexes, origin.batch_index)) {
        matches[origin.batch_index].row_indexes.push_back(origin.row_index);
      }
    }
  }
  return matches;
}

}  // namespace waybill
