// The index from the values of a declared field to the shipments that have them. It stores only
// hashes, and names no part, so a merge leaves it valid. See journal/field-indexes.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "index/index_kind.h"
#include "index/index_probe.h"
#include "proto/query.pb.h"

namespace waybill {

// A value that more shipments of a node have is found by a scan.
inline constexpr size_t kMaxShipmentsPerValue = 4096;

// Fails with kInvalidArgument, naming the cause, unless field can have an index.
Status CheckIndexedField(std::string_view field);
// field has passed CheckIndexedField.
std::shared_ptr<const IndexKind> CreateFieldIndexKind(std::string field);

// A row can meet a filter only if the index of field has it under one of value_hashes.
struct IndexCondition {
  std::string field;
  std::vector<uint64_t> value_hashes;
};
std::vector<IndexCondition> ListIndexConditions(const proto::Filter& filter);

// Returns the sorted shipment hashes of the matches within hash_range, or nothing if they are not
// all known, or may be more than max_count.
std::optional<std::vector<uint64_t>> ListMatchingShipments(std::span<const KeyMatch> matches,
                                                           HashRange hash_range, size_t max_count);

}  // namespace waybill
