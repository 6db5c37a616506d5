#pragma once

#include <functional>

#include "cli/client/connection.h"

namespace waybill {

struct ExportStreamOptions {
  ReadParameters read;
  std::string partition;
  // The export fails once it has been broken for this long without a new line.
  Duration progress_timeout;
  // Receives one or more complete lines. An error that it returns breaks the stream.
  std::function<Status(std::string_view)> on_lines;
  // Called with a description of the cause before a broken stream is resumed.
  std::function<void(const std::string&)> on_resume;
};

// Delivers each line of an export once. A broken stream resumes after its last complete line.
Task<Status> StreamExport(Clock& clock, HttpClient& client, ExportStreamOptions options);

}  // namespace waybill
