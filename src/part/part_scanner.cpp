// ScanParts, a k-way merge of the rows of several parts.
#include <algorithm>
#include <tuple>
#include <utility>

#include "part/part_cursor.h"
#include "part/part_merger.h"

namespace waybill {
namespace {

constexpr size_t kTotalReadAheadBytes = 8 * kMiB;

// The values are in merge order, for inputs with equal hashes.
enum class InputState : uint8_t { kUnopened, kReading, kFinished };

// An input is opened only when the scan reaches its range, and closed at its end, so that a scan
// of thousands of hash slices holds buffers only for those that overlap.
struct ScanInput {
  const Part* part = nullptr;
  const PartErasures* erasures = nullptr;
  HashRange hash_range;
  InputState state = InputState::kUnopened;
  std::span<const StampedRow> rows;  // The rest of the current block.
  std::unique_ptr<RowCursor> cursor;
  bool is_duplicate = false;  // The first of rows has lost a comparison with an equal row.
};

// Reading the row's size would wait for it, so this fetches that of a usual event.
void PrefetchRow(RowView row) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t line = 0; line < 3; ++line)
    __builtin_prefetch(row.GetBytes().data() + line * kCacheLineSize);
}

// Merges with a tree of losers: replacing the smallest row takes one comparison per level.
class PartScanner {
 public:
  PartScanner(std::vector<ScanInput> inputs, std::optional<RowView> after,
              const BoundsFilter& filter)
      : inputs_(std::move(inputs)),
        after_(after),
        filter_(filter),
        max_read_size_(std::clamp(kTotalReadAheadBytes / inputs_.size(), kMinReadAheadBytes,
                                  kMaxReadAheadBytes)),
        losers_(inputs_.size()) {}

  Status VisitRows(RowVisitor visitor, RowVisitor visit_erased_row,
                   const DuplicateVisitor& on_duplicate, PartId& failed_part) {
    for (Key winner = BuildSubtree(1);; winner = ReplayMatches(winner.input_index)) {
      ScanInput& input = inputs_[winner.input_index];
      if (input.state == InputState::kFinished) return OkStatus();
      if (input.state == InputState::kReading) {
        const StampedRow& row = input.rows.front();
        // With hundreds of inputs, a block has left the cache before its next row is due.
        if (input.rows.size() > 2) PrefetchRow(input.rows[2]);
        const PartErasures* const erasures = input.erasures;
        const auto visit_row = [&, is_duplicate = std::exchange(input.is_duplicate, false)](
                                   const StampedRow& visible_row) {
          if (!is_duplicate) return visitor(visible_row);
          if (on_duplicate) on_duplicate(visible_row);
          return true;
        };
        const bool should_continue = erasures == nullptr ? visit_row(row)
                                     : erasures->CoversRow(row)
                                         ? visit_erased_row(row)
                                         : visit_row(erasures->ReorderRow(row));
        if (!should_continue) return OkStatus();
        input.rows = input.rows.subspan(1);
        if (!input.rows.empty()) continue;
      }
      if (Status status = ReadNextRows(input); !status.ok()) {
        failed_part = input.part->GetInfo().id;
        return input.part->GetPageSource().AnnotateError(std::move(status));
      }
    }
  }

 private:
  struct Key {
    uint64_t hash = 0;
    size_t input_index = 0;
  };

  Status ReadNextRows(ScanInput& input) {
    if (input.state == InputState::kUnopened) {
      input.cursor = std::make_unique<RowCursor>(input.part->GetPageSource(), input.hash_range,
                                                 after_, max_read_size_, filter_);
    }
    ASSIGN_OR_RETURN(input.rows, input.cursor->ReadNextRows());
    input.state = input.rows.empty() ? InputState::kFinished : InputState::kReading;
    if (input.rows.empty()) input.cursor.reset();
    return OkStatus();
  }

  Key GetKey(size_t input_index) const {
    const ScanInput& input = inputs_[input_index];
    if (input.state == InputState::kReading) return {input.rows.front().GetHash(), input_index};
    return {input.state == InputState::kUnopened ? input.hash_range.first : UINT64_MAX,
            input_index};
  }

  // A row that is second in the tree has lost against the winner itself, so each of several equal
  // rows but the first loses a comparison with an equal one.
  bool IsLess(Key left, Key right) {
    if (left.hash != right.hash) return left.hash < right.hash;
    ScanInput& left_input = inputs_[left.input_index];
    ScanInput& right_input = inputs_[right.input_index];
    if (left_input.state != right_input.state) return left_input.state < right_input.state;
    if (left_input.state != InputState::kReading) return false;
    const auto order = left_input.rows.front() <=> right_input.rows.front();
    if (order != 0) [[likely]]
      return order < 0;
    const auto get_rank = [this](Key key) {
      const RowStamp stamp = inputs_[key.input_index].rows.front().stamp;
      return std::tuple(int64_t(stamp.order_version), stamp.commit_version, key.input_index);
    };
    const bool is_less = get_rank(left) < get_rank(right);
    (is_less ? right_input : left_input).is_duplicate = true;
    return is_less;
  }

  // Node n has the children 2n and 2n + 1, and input i is the leaf inputs_.size() + i. Returns the
  // smallest key below node.
  Key BuildSubtree(size_t node) {
    if (node >= inputs_.size()) return GetKey(node - inputs_.size());
    Key winner = BuildSubtree(2 * node);
    losers_[node] = BuildSubtree(2 * node + 1);
    if (IsLess(losers_[node], winner)) std::swap(losers_[node], winner);
    return winner;
  }

  Key ReplayMatches(size_t input_index) {
    Key winner = GetKey(input_index);
    for (size_t node = (inputs_.size() + input_index) / 2; node > 0; node /= 2) {
      // The outcome is unpredictable, so this swaps with a mask instead of a branch.
      Key& loser = losers_[node];
      const uint64_t swap_mask = -uint64_t{IsLess(loser, winner)};
      const uint64_t hash_difference = (loser.hash ^ winner.hash) & swap_mask;
      const size_t index_difference = (loser.input_index ^ winner.input_index) & swap_mask;
      loser = {loser.hash ^ hash_difference, loser.input_index ^ index_difference};
      winner = {winner.hash ^ hash_difference, winner.input_index ^ index_difference};
    }
    return winner;
  }

  std::vector<ScanInput> inputs_;
  std::optional<RowView> after_;
  const BoundsFilter& filter_;
  size_t max_read_size_;
  std::vector<Key> losers_;
};

}  // namespace

Status ScanParts(std::span<const VisiblePart> parts, HashRange hash_range,
                 std::optional<RowView> after, RowVisitor visitor, PartId& failed_part,
                 RowVisitor visit_erased_row, const DuplicateVisitor& on_duplicate,
                 const BoundsFilter& filter) {
  // A copy, because the visitor may overwrite the caller's cursor before an input is opened.
  std::string after_bytes;
  if (after) {
    hash_range.first = std::max(hash_range.first, after->GetHash());
    after_bytes = after->GetBytes();
    after = RowView(after_bytes.data());
  }
  std::vector<ScanInput> inputs;
  for (const auto& [part, visible_range, erasures] : parts) {
    const HashRange range =
        hash_range.Intersect(visible_range).Intersect(part->GetInfo().hash_range);
    if (range.IsEmpty()) continue;
    const bool may_have_erased_rows =
        erasures && erasures.MayCover(range, part->GetInfo().time_range);
    inputs.push_back({part.get(), may_have_erased_rows ? &erasures : nullptr, range});
  }
  if (inputs.empty()) return OkStatus();
  return PartScanner(std::move(inputs), after, filter)
      .VisitRows(visitor, visit_erased_row, on_duplicate, failed_part);
}

}  // namespace waybill
