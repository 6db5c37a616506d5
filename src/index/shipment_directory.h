// The index from a shipment's hash to the blocks that hold it, across all days. A value's group is
// the number of a part. See journal/shipment-directory.md.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "index/index_kind.h"
#include "index/index_probe.h"

namespace waybill {

// What the directory says about one shipment.
struct ShipmentLocation {
  KeyMatch match;  // The input of a selection of parts: absent, or from the current runs.
  absl::btree_map<PartId, BlockAddress> blocks;  // Its output, for some of the parts.

  std::optional<BlockAddress> FindBlock(PartId id) const {
    const auto block = blocks.find(id);
    return block == blocks.end() ? std::nullopt : std::optional(block->second);
  }
};

std::shared_ptr<const IndexKind> CreateShipmentDirectoryKind();

// Empty if the shipment has to be found through the part's own index.
std::optional<BlockAddress> GetBlockAddress(const IndexValue& value);

}  // namespace waybill
