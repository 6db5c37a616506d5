#include "cli/client/export.h"

#include "cli/client/export_stream.h"
#include "process/run_task.h"

namespace waybill {
namespace {

Status PrintLines(std::string_view lines) {
  PrintText(lines);
  return FlushOutput();
}

Task<Status> ExportEvents(Runtime& runtime, const ExportOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  co_return co_await StreamExport(runtime.clock, *client,
                                  {.read = options.read,
                                   .partition = options.partition,
                                   .progress_timeout = options.connection.total_timeout,
                                   .on_lines = PrintLines,
                                   .on_resume = PrintDiagnostic});
}

}  // namespace

Status RunExport(const ExportOptions& options, OutputFormat /*format*/) {
  return RunTask(ExportEvents, options);
}

}  // namespace waybill
