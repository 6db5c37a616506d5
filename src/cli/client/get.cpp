#include "cli/client/get.h"

#include "process/run_task.h"

namespace waybill {
namespace {

Task<Status> PrintTimeline(Runtime& runtime, const GetOptions& options, OutputFormat format) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  const std::string path =
      fmt::format("/v1/shipments/{}/events", EncodeUrlComponent(options.shipment_id));
  const HttpRequest request{.target = AddQueryParameters(AddReadParameters(path, options.read),
                                                         {{"order", options.order}})};
  auto printer = RecordPrinter::ForEvents(
      format, options.output,
      {"event_time", "status", "carrier", "facility", "city", "country", "description"});
  CO_RETURN_IF_ERROR(
      (co_await PrintEventPages(*client, request, "", options.limit, printer)).status());
  printer.FinishOutput();
  co_return OkStatus();
}

}  // namespace

Status RunGet(const GetOptions& options, OutputFormat format) {
  return RunTask(PrintTimeline, options, format);
}

}  // namespace waybill
