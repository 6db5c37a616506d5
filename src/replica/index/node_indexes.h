#pragma once

#include "replica/index/index_updater.h"

namespace waybill {

// The local indexes of a node.
class NodeIndexes {
 public:
  explicit NodeIndexes(NodeContext& context);

  const LocalIndex& GetShipmentDirectory() const { return directory_.GetIndex(); }

 private:
  IndexUpdater directory_;
};

}  // namespace waybill
