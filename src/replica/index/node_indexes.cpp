#include "replica/index/node_indexes.h"

#include "index/shipment_directory.h"

namespace waybill {
namespace {

IndexSchedule MakeDirectorySchedule(const IndexOptions& options) {
  return {.max_part_age = options.directory_part_age,
          .min_part_count = options.min_directory_part_count,
          .max_batch_row_count = 32'000'000};
}

}  // namespace

NodeIndexes::NodeIndexes(NodeContext& context)
    : directory_(context, "shipments", CreateShipmentDirectoryKind(),
                 MakeDirectorySchedule(context.options.index)) {}

}  // namespace waybill
