// Part::FindRows, the duplicate check of the write path.
#include <algorithm>
#include <utility>

#include "part/block_reader.h"
#include "part/first_row.h"
#include "part/part.h"

namespace waybill {
namespace {

// A row that the part may contain. Lists of candidates are in row order.
struct Candidate {
  uint64_t hash = 0;
  int64_t time_us = 0;
  uint64_t digest = 0;
  RowView row;
  uint32_t index = 0;
};

using Candidates = std::span<const Candidate>;

Candidates SelectCandidates(Candidates candidates, HashRange hash_range) {
  const auto begin = std::ranges::lower_bound(candidates, hash_range.first, {}, &Candidate::hash);
  return {begin,
          std::ranges::upper_bound(begin, candidates.end(), hash_range.last, {}, &Candidate::hash)};
}

// Descends once through the part's pages, so that it loads each block at most once.
class RowFinder {
 public:
  RowFinder(const PageSource& source, ReadMode mode, std::vector<uint32_t>& indexes,
            std::vector<RowStamp>* stamps)
      : source_(source), mode_(mode), indexes_(indexes), stamps_(stamps) {}

  Status SearchPart(Candidates candidates) {
    ASSIGN_OR_RETURN(const auto footer, source_.LoadFooter(mode_));
    return SearchEntries(footer->directories, source_.GetDescription().info.hash_range, candidates);
  }

 private:
  template <typename Entry>
  Status SearchEntries(const std::vector<Entry>& entries, HashRange parent_range,
                       Candidates candidates) {
    const HashRange hash_range{candidates.front().hash, candidates.back().hash};
    return BisectEntries(SelectEntries(entries, parent_range, hash_range), candidates);
  }

  // Divides the candidates at an entry whose bounds cannot, so that a few of them do not read every
  // block of a shipment's rows of one time.
  template <typename Entry>
  Status BisectEntries(std::span<const Entry> entries, Candidates candidates) {
    if (candidates.empty() || entries.empty()) return OkStatus();
    if (entries.size() == 1) return SearchWithinBounds(entries.front(), candidates);
    const size_t middle = entries.size() / 2;
    const RowBounds& bounds = entries[middle].bounds;
    const uint64_t hash = bounds.hash_range.first;
    const Candidates tied = SelectCandidates(candidates, {hash, hash});
    // Rows with the entry's first hash may be on either side.
    Candidates left(candidates.begin(), tied.end());
    Candidates right(tied.begin(), candidates.end());
    if (HasSingleKey(bounds) &&
        std::ranges::find(tied, bounds.time_range.first, &Candidate::time_us) != tied.end()) {
      ASSIGN_OR_RETURN(const std::string bytes, ReadFirstRow(source_, entries[middle], mode_));
      const auto pivot =
          std::ranges::lower_bound(tied, RowView(bytes.data()), std::less(), &Candidate::row);
      left = {candidates.begin(), pivot};
      right = {pivot, candidates.end()};
    }
    RETURN_IF_ERROR(BisectEntries(entries.first(middle), left));
    return BisectEntries(entries.subspan(middle), right);
  }

  template <typename Entry>
  Status SearchWithinBounds(const Entry& entry, Candidates candidates) {
    const Candidates selected = SelectCandidates(candidates, entry.bounds.hash_range);
    const auto is_in_time_range = [&](const Candidate& candidate) {
      return entry.bounds.time_range.Contains(candidate.time_us);
    };
    return std::ranges::any_of(selected, is_in_time_range) ? SearchEntry(entry, selected)
                                                           : OkStatus();
  }

  Status SearchEntry(const Directory& directory, Candidates candidates) {
    ASSIGN_OR_RETURN(const auto sections, source_.LoadSections(directory, mode_));
    return SearchEntries(*sections, directory.bounds.hash_range, candidates);
  }

  Status SearchEntry(const Section& section, Candidates candidates) {
    ASSIGN_OR_RETURN(const LoadedFilter row_filter, source_.LoadRowFilter(section, mode_));
    std::vector<Candidate> remaining;
    for (const Candidate& candidate : candidates) {
      if (section.bounds.time_range.Contains(candidate.time_us) &&
          row_filter.MayContain(candidate.digest)) {
        remaining.push_back(candidate);
      }
    }
    if (remaining.empty()) return OkStatus();

    ASSIGN_OR_RETURN(const LoadedFilter shipment_filter,
                     source_.LoadShipmentFilter(section, mode_));
    std::erase_if(remaining, [&](const Candidate& candidate) {
      return !shipment_filter.MayContain(candidate.hash);
    });
    if (remaining.empty()) return OkStatus();

    ASSIGN_OR_RETURN(const auto blocks, source_.LoadBlockList(section, mode_));
    return SearchEntries(*blocks, section.bounds.hash_range, remaining);
  }

  Status SearchEntry(const IndexEntry& block, Candidates candidates) {
    const ScratchLease<BlockScratch> scratch;
    ASSIGN_OR_RETURN(BlockDecoder* const decoder, block_reader_.ReadBlock(block, *scratch));
    ASSIGN_OR_RETURN(const RowSelection matches,
                     MatchKeys(*decoder, block.bounds.hash_range, candidates));
    return decoder->VisitRows(matches, scratch->decoded, [&](const StampedRow& row) {
      auto candidate = std::ranges::partition_point(
          candidates, [&row](const Candidate& other) { return other.row < row; });
      for (; candidate != candidates.end() && candidate->row == row; ++candidate) {
        indexes_.push_back(candidate->index);
        if (stamps_ != nullptr) stamps_->push_back(row.stamp);
      }
    });
  }

  // Returns the rows that have the shipment id and the time of a candidate.
  static StatusOr<RowSelection> MatchKeys(BlockDecoder& decoder, HashRange block_range,
                                          Candidates candidates) {
    RowSelection matches;
    std::string_view shipment_id;
    ShipmentTimes shipment;
    for (const Candidate& candidate : candidates) {
      if (candidate.row.GetShipmentId() != shipment_id) {
        shipment_id = candidate.row.GetShipmentId();
        ASSIGN_OR_RETURN(shipment, decoder.FindShipment(shipment_id, candidate.hash, block_range));
      }
      Range<size_t> rows = shipment.FindRows({candidate.time_us, candidate.time_us});
      if (!matches.empty()) rows = rows.Intersect({.first = size_t{matches.back()} + 1});
      for (size_t index = rows.first; index <= rows.last; ++index) matches.push_back(index);
    }
    return matches;
  }

  const PageSource& source_;
  ReadMode mode_;
  BlockReader block_reader_{source_, mode_};
  std::vector<uint32_t>& indexes_;
  std::vector<RowStamp>* stamps_;
};

}  // namespace

Status Part::FindRows(std::span<const RowView> rows, std::span<const uint64_t> digests,
                      ReadMode mode, std::vector<uint32_t>& indexes,
                      std::vector<RowStamp>* stamps) const {
  WAYBILL_CHECK(rows.size() == digests.size());
  const HashRange hash_range = GetInfo().hash_range;
  const TimeRange time_range = GetInfo().time_range;
  std::vector<Candidate> candidates;
  for (size_t index = 0; index < rows.size(); ++index) {
    const RowView row = rows[index];
    if (time_range.Contains(row.GetTime()) && hash_range.Contains(row.GetHash()) &&
        row_filter_.MayContain(digests[index]) && shipment_filter_.MayContain(row.GetHash())) {
      candidates.push_back({row.GetHash(), row.GetTime(), digests[index], row, uint32_t(index)});
    }
  }
  if (candidates.empty()) return OkStatus();

  const size_t original_size = indexes.size();
  Status status = RowFinder(source_, mode, indexes, stamps).SearchPart(candidates);
  if (!status.ok()) indexes.resize(original_size);
  return source_.AnnotateError(std::move(status));
}

}  // namespace waybill
