#pragma once

#include <initializer_list>

#include "common/version.h"
#include "replica/write/row_batch.h"
#include "support/formats.h"

namespace waybill {

// One row for each time, all of one shipment.
inline std::shared_ptr<RowBatch> MakeBatch(std::initializer_list<int64_t> times_us) {
  std::string rows;
  for (const int64_t time_us : times_us) AppendRow({.shipment_id = "A", .time_us = time_us}, rows);
  return RowBatch::Parse(std::move(rows), {}).value();
}

inline constexpr ClusterId kTestClusterId = 7;

inline GroupPart MakeGroupPart(PartId id, const std::vector<std::shared_ptr<RowBatch>>& batches) {
  return BuildGroupPart({kTestClusterId, id, {}, kLatestFormats.part}, batches).value();
}

}  // namespace waybill
