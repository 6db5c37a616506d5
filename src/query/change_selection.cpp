#include "query/change_selection.h"

#include <algorithm>

#include "part/block_reader.h"
#include "part/part_cursor.h"

namespace waybill {
namespace {

// Of a section, a block or a row.
struct ChangeBounds {
  ChangeKeyPrefix GetFirstKey() const { return {commit_versions.first, rows.time_range.first}; }
  ChangeKeyPrefix GetLastKey() const { return {commit_versions.last, rows.time_range.last}; }

  RowBounds rows;
  VersionRange commit_versions;
};

class ChangeSelector {
 public:
  explicit ChangeSelector(const ChangeSelectionRequest& request) : request_(request) {}

  Status AddSections(const PageSource& source) {
    return VisitSections(source, [this](const Section& section) {
      candidates_.push_back({section.bounds, section.commit_versions});
      return OkStatus();
    });
  }

  Status AddBlocks(const PageSource& source) {
    BlockReader reader(source);
    return VisitSections(source, [&](const Section& section) -> Status {
      ASSIGN_OR_RETURN(const BlockList blocks, source.ReadBlockList(section));
      for (const IndexEntry& block : SelectEntries(blocks, section.bounds.hash_range, hashes_)) {
        const ChangeBounds bounds{block.bounds, block.commit_versions};
        if (!IsCandidate(bounds)) continue;
        if (block.bounds.hash_range == hashes_) {
          candidates_.push_back(bounds);
        } else {
          RETURN_IF_ERROR(AddRows(reader, block));
        }
      }
      return OkStatus();
    });
  }

  // Lowers the selection's last key as far as the candidates allow, and removes them.
  const ChangeSelection& UpdateSelection() {
    std::ranges::sort(candidates_, {}, &ChangeBounds::GetLastKey);
    for (uint64_t row_count = 0; const ChangeBounds& bounds : candidates_) {
      if (bounds.rows.hash_range != hashes_ || bounds.GetFirstKey() <= request_.first_key) continue;
      row_count += bounds.rows.row_count;
      if (row_count <= request_.row_count) continue;
      const ChangeKeyPrefix key = bounds.GetLastKey();
      selection_.last_key = std::min(key, selection_.last_key.value_or(key));
      break;
    }
    std::ranges::sort(candidates_, {},
                      [](const ChangeBounds& bounds) { return bounds.rows.time_range; });
    std::vector<TimeRange>& ranges = selection_.time_ranges;
    ranges.clear();
    for (const ChangeBounds& bounds : std::exchange(candidates_, {})) {
      if (!IsCandidate(bounds)) continue;
      const TimeRange times = bounds.rows.time_range;
      if (ranges.empty() || !ranges.back().Overlaps(times)) ranges.push_back(times);
      ranges.back().Include(times);
    }
    return selection_;
  }

 private:
  bool IsCandidate(const ChangeBounds& bounds) const {
    return bounds.commit_versions.Overlaps(request_.commit_versions) &&
           bounds.GetLastKey() >= request_.first_key &&
           (!selection_.last_key || bounds.GetFirstKey() <= *selection_.last_key);
  }

  Status VisitSections(const PageSource& source,
                       absl::FunctionRef<Status(const Section&)> visitor) const {
    for (SectionCursor cursor(source, hashes_);;) {
      ASSIGN_OR_RETURN(const Section* const section, cursor.ReadNextSection());
      if (section == nullptr) return OkStatus();
      if (IsCandidate({section->bounds, section->commit_versions})) {
        RETURN_IF_ERROR(visitor(*section));
      }
    }
  }

  // The block's bounds include the times of other shipments, which may span the whole day.
  Status AddRows(BlockReader& reader, const IndexEntry& block) {
    const ScratchLease<BlockScratch> scratch;
    ASSIGN_OR_RETURN(BlockDecoder* const decoder, reader.ReadBlock(block, *scratch));
    RETURN_IF_ERROR(decoder->DecodeRows(0, block.bounds.row_count, scratch->decoded));
    for (const StampedRow& row : scratch->decoded.rows) {
      const uint64_t version = row.stamp.commit_version;
      const ChangeBounds bounds{{hashes_, {row.GetTime(), row.GetTime()}, 1}, {version, version}};
      if (row.GetHash() == request_.hash && IsCandidate(bounds)) candidates_.push_back(bounds);
    }
    return OkStatus();
  }

  const ChangeSelectionRequest& request_;
  const HashRange hashes_{request_.hash, request_.hash};
  std::vector<ChangeBounds> candidates_;
  ChangeSelection selection_;
};

}  // namespace

bool ChangeSelection::OverlapsTimes(TimeRange time_range) const {
  const auto range = std::ranges::lower_bound(time_ranges, time_range.first, {}, &TimeRange::last);
  return range != time_ranges.end() && range->first <= time_range.last;
}

StatusOr<ChangeSelection> SelectChanges(std::span<const VisiblePart> parts,
                                        const ChangeSelectionRequest& request,
                                        PartId& failed_part) {
  ChangeSelector selector(request);
  ChangeSelection selection;
  // The sections bound the block lists that are read.
  for (const auto add_candidates : {&ChangeSelector::AddSections, &ChangeSelector::AddBlocks}) {
    for (const VisiblePart& visible : parts) {
      if (!visible.visible_range.Contains(request.hash)) continue;
      const PageSource& source = visible.part->GetPageSource();
      if (Status status = (selector.*add_candidates)(source); !status.ok()) {
        failed_part = visible.part->GetInfo().id;
        return source.AnnotateError(std::move(status));
      }
    }
    selection = selector.UpdateSelection();
  }
  return selection;
}

}  // namespace waybill
