#include "query/group_table.h"

#include <algorithm>
#include <numeric>

#include "event/json_text.h"
#include "event/timestamp.h"
#include "manifest/zone_offsets.h"

namespace waybill {
namespace {

constexpr std::string_view kReductionAdvice =
    R"(narrow "from", "to" or "where", or use fewer or coarser "group_by" keys)";

Status CheckListSize(std::string_view name, size_t size, size_t limit) {
  if (size <= limit) return OkStatus();
  return MakeError(StatusCode::kOutOfRange, "\"{}\" has {} elements; the limit is {}", name, size,
                   limit);
}

Status CheckByteCount(size_t byte_count) {
  if (byte_count <= kMaxGroupBytes) return OkStatus();
  return MakeError(StatusCode::kOutOfRange, "the groups exceed the limit of {} MiB; {}",
                   kMaxGroupBytes / kMiB, kReductionAdvice);
}

Status AddColumnName(std::string_view name, std::vector<std::string>& names) {
  std::string quoted_name;
  AppendJsonString(name, quoted_name);
  if (std::ranges::count(names, quoted_name) > 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     R"({} occurs twice in "group_by" and "aggregates")", QuoteText(name));
  }
  names.push_back(std::move(quoted_name));
  return OkStatus();
}

Status MakeMalformedGroupError(std::string_view cause) {
  return MakeError(StatusCode::kInternal, "a replica returned a malformed group: {}", cause);
}

}  // namespace

uint32_t GroupTable::PairIds::AssignId(Pair pair) {
  const auto [entry, is_new] =
      ids_.try_emplace(uint64_t{pair.first} << 32 | pair.second, uint32_t(pairs_.size()));
  if (is_new) pairs_.push_back(pair);
  return entry->second;
}

void GroupTable::PairIds::AssignIds(std::span<uint32_t> ids, std::span<const uint32_t> next_ids) {
  // Pairs of small ids, as a dashboard's are, never share a slot.
  constexpr uint32_t kSlotCount = 4096;
  constexpr uint32_t kSlotStride = 67;
  cached_ids_.resize(kSlotCount, UINT32_MAX);
  for (size_t index = 0; index < ids.size(); ++index) {
    const Pair pair(ids[index], next_ids[index]);
    uint32_t& id = cached_ids_[(pair.first * kSlotStride + pair.second) % kSlotCount];
    if (id == UINT32_MAX || pairs_[id] != pair) [[unlikely]]
      id = AssignId(pair);
    ids[index] = id;
  }
}

size_t GroupTable::PairIds::GetMemoryBytes() const {
  return ids_.capacity() * (sizeof(decltype(ids_)::value_type) + 1) +
         pairs_.capacity() * sizeof(Pair) + cached_ids_.size() * sizeof(uint32_t);
}

StatusOr<GroupTable> GroupTable::Create(const proto::Grouping& grouping) {
  RETURN_IF_ERROR(CheckListSize("group_by", grouping.keys_size(), kMaxGroupKeyCount));
  RETURN_IF_ERROR(CheckListSize("aggregates", grouping.aggregates_size(), kMaxAggregateCount));
  absl::TimeZone time_zone;
  if (!grouping.time_zone().empty()) {
    ASSIGN_OR_RETURN(time_zone, LoadTimeZone(grouping.time_zone()));
  }
  GroupTable table;
  if (grouping.has_cluster_offsets()) {
    table.zone_name_ = time_zone.name();
    table.disputed_times_ =
        ListDisputedTimes(ListZoneOffsets(time_zone), grouping.cluster_offsets());
  }
  table.keys_.reserve(grouping.keys_size());
  for (const std::string& name : grouping.keys()) {
    ASSIGN_OR_RETURN(GroupKey key, GroupKey::Create(name, grouping.matching(), time_zone));
    RETURN_IF_ERROR(AddColumnName(name, table.column_names_));
    if (!table.keys_.empty()) table.pair_ids_.emplace_back();
    table.keys_.push_back(std::move(key));
  }
  for (const proto::Aggregate& aggregate : grouping.aggregates()) {
    ASSIGN_OR_RETURN(Accumulator accumulator, Accumulator::Create(aggregate, grouping.matching()));
    RETURN_IF_ERROR(AddColumnName(FormatAggregateName(aggregate), table.column_names_));
    table.accumulators_.push_back(std::move(accumulator));
  }
  // Without keys, the one group exists even if no row matches.
  if (table.keys_.empty()) table.IncludeGroup(0);
  return table;
}

void GroupTable::IncludeGroup(uint32_t max_group_id) {
  if (max_group_id < group_count_) return;
  group_count_ = max_group_id + 1;
  for (Accumulator& accumulator : accumulators_) accumulator.SetGroupCount(group_count_);
}

template <typename CellGetter>
uint32_t GroupTable::AssignGroupId(CellGetter get_cell) {
  uint32_t group_id = 0;
  for (size_t index = 0; index < keys_.size(); ++index) {
    const uint32_t key_id = keys_[index].AssignId(get_cell(index));
    group_id = index == 0 ? key_id : pair_ids_[index - 1].AssignId({group_id, key_id});
  }
  IncludeGroup(group_id);
  return group_id;
}

GroupTable::KeyIds GroupTable::GetKeyIds(uint32_t group_id) const {
  KeyIds ids{group_id};
  for (size_t index = pair_ids_.size(); index > 0; --index) {
    std::tie(ids[0], ids[index]) = pair_ids_[index - 1].GetPair(ids[0]);
  }
  return ids;
}

Status GroupTable::AddBatch(ColumnBatch& batch, const RowSelection& rows) {
  group_ids_.resize(rows.size());  // They stay 0 if there is no key.
  key_ids_.resize(rows.size());
  if (!keys_.empty()) keys_[0].AssignIds(batch, rows, group_ids_);
  for (size_t key_index = 1; key_index < keys_.size(); ++key_index) {
    keys_[key_index].AssignIds(batch, rows, key_ids_);
    pair_ids_[key_index - 1].AssignIds(group_ids_, key_ids_);
  }
  IncludeGroup(std::ranges::max(group_ids_));
  for (Accumulator& accumulator : accumulators_) {
    RETURN_IF_ERROR(accumulator.AddBatch(batch, rows, group_ids_));
  }
  return CheckLimits();
}

StatusOr<bool> GroupTable::TryAddBounds(TimeRange time_range, uint64_t row_count) {
  if (accumulators_.size() != 1 || !accumulators_[0].IsRowCount()) return false;
  std::vector<std::string> cells;
  for (GroupKey& key : keys_) {
    std::optional<std::string> cell = key.FindCommonCell(time_range);
    if (!cell) return false;
    cells.push_back(std::move(*cell));
  }
  const uint32_t group_id = AssignGroupId([&](size_t index) { return cells[index]; });
  accumulators_[0].AddRowCount(group_id, row_count);
  RETURN_IF_ERROR(CheckLimits());
  return true;
}

Status GroupTable::MergeGroups(std::string_view groups) {
  proto::Group group;
  for (ByteReader reader(groups); !reader.IsAtEnd();) {
    const std::string_view bytes = reader.ReadLengthPrefixed();
    if (reader.HasFailed() || !group.ParseFromArray(bytes.data(), int(bytes.size()))) {
      return MakeMalformedGroupError("it is not a Group message");
    }
    if (const Status status = MergeGroup(group); !status.ok()) {
      return MakeMalformedGroupError(GetMessage(status));
    }
    RETURN_IF_ERROR(CheckLimits());
  }
  return OkStatus();
}

Status GroupTable::MergeGroup(const proto::Group& group) {
  if (size_t(group.keys_size()) != keys_.size() ||
      size_t(group.aggregates_size()) != accumulators_.size()) {
    return MakeError(StatusCode::kInvalidArgument, "it has {} keys and {} aggregates",
                     group.keys_size(), group.aggregates_size());
  }
  for (int index = 0; index < group.keys_size(); ++index) {
    const proto::GroupKey& key = group.keys(index);
    if (key.has_cell()) RETURN_IF_ERROR(CheckCell(keys_[index].GetKind(), key.cell()));
  }
  const uint32_t group_id = AssignGroupId([&](size_t index) {
    const proto::GroupKey& key = group.keys(int(index));
    return key.has_cell() ? key.cell() : std::string_view();
  });
  for (int index = 0; index < group.aggregates_size(); ++index) {
    RETURN_IF_ERROR(accumulators_[index].AddMessage(group_id, group.aggregates(index)));
  }
  return OkStatus();
}

size_t GroupTable::GetMemoryBytes() const {
  size_t byte_count = 0;
  for (const GroupKey& key : keys_) byte_count += key.GetMemoryBytes();
  for (const PairIds& pair_ids : pair_ids_) byte_count += pair_ids.GetMemoryBytes();
  for (const Accumulator& accumulator : accumulators_) byte_count += accumulator.GetMemoryBytes();
  return byte_count;
}

Status GroupTable::CheckLimits() const {
  if (group_count_ <= kMaxGroupCount) return CheckByteCount(GetMemoryBytes());
  return MakeError(StatusCode::kOutOfRange, "the query exceeds the limit of {} groups; {}",
                   kMaxGroupCount, kReductionAdvice);
}

Status GroupTable::CheckZoneRules() const {
  if (disputed_times_.empty()) return OkStatus();
  for (const GroupKey& key : keys_) {
    RETURN_IF_ERROR(CheckUndisputed(zone_name_, disputed_times_, key.ListZonedTimes()));
  }
  return OkStatus();
}

StatusOr<std::string> GroupTable::EncodeGroups() const {
  RETURN_IF_ERROR(CheckZoneRules());
  std::string groups;
  proto::Group group;
  for (uint32_t group_id = 0; group_id < group_count_; ++group_id) {
    group.Clear();
    const KeyIds ids = GetKeyIds(group_id);
    for (size_t index = 0; index < keys_.size(); ++index) {
      proto::GroupKey& key = *group.add_keys();
      const std::string_view cell = keys_[index].GetCell(ids[index]);
      if (!IsAbsent(cell)) key.mutable_cell()->assign(cell);
    }
    for (const Accumulator& accumulator : accumulators_) {
      accumulator.StoreMessage(group_id, *group.add_aggregates());
    }
    AppendVarint(groups, group.ByteSizeLong());
    group.AppendToString(&groups);
    RETURN_IF_ERROR(CheckByteCount(groups.size()));
  }
  return groups;
}

std::vector<uint32_t> GroupTable::SortGroups() const {
  std::vector<KeyIds> group_ranks(group_count_);
  for (uint32_t id = 0; id < group_count_; ++id) group_ranks[id] = GetKeyIds(id);
  for (size_t index = 0; index < keys_.size(); ++index) {
    const std::vector<uint32_t> ranks = keys_[index].ComputeRanks();
    for (KeyIds& ids : group_ranks) ids[index] = ranks[ids[index]];
  }
  std::vector<uint32_t> group_ids(group_count_);
  std::iota(group_ids.begin(), group_ids.end(), 0);
  std::ranges::sort(group_ids, {}, [&](uint32_t id) -> const KeyIds& { return group_ranks[id]; });
  return group_ids;
}

StatusOr<std::string> GroupTable::RenderJson() const {
  RETURN_IF_ERROR(CheckZoneRules());
  std::string json = R"({"rows":[)";
  for (const uint32_t group_id : SortGroups()) {
    json += json.back() == '[' ? "{" : ",{";
    const KeyIds ids = GetKeyIds(group_id);
    for (size_t index = 0; index < column_names_.size(); ++index) {
      json.append(index == 0 ? "" : ",").append(column_names_[index]).push_back(':');
      if (index < keys_.size()) {
        keys_[index].AppendJson(ids[index], json);
      } else {
        RETURN_IF_ERROR(accumulators_[index - keys_.size()].AppendJson(group_id, json));
      }
    }
    json += '}';
    RETURN_IF_ERROR(CheckByteCount(json.size()));
  }
  json += "]}\n";
  return json;
}

}  // namespace waybill
