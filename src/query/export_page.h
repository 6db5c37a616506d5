// One page of an export. It blocks, so it runs on a worker thread.
#pragma once

#include <optional>
#include <string>

#include "proto/node.pb.h"
#include "query/scan.h"

namespace waybill {

// An export page ends with the shipment and time that reach this size.
inline constexpr size_t kExportPageBytes = kMiB;

struct ExportPage {
  std::string rows;
  // The next request's after_row, or empty if the scan reached the end of its hash range.
  std::string resume_row;
  std::optional<proto::ExportedTie> resume_tie;  // The next request's after_tie.
};

// Takes the order and the start from request, whose after_row is empty or one well-formed row.
StatusOr<ExportPage> ReadExportPage(const RangeScan& scan, const proto::ExportRequest& request,
                                    ReadContext& context);

}  // namespace waybill
