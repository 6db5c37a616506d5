#pragma once

#include "cli/flags/command_set.h"

namespace waybill {

struct IngestOptions;

// Adds the flags that say how the events of an input are read, and sent.
void AddBatchFlags(CLI::App& command, IngestOptions& options);

void AddIngestCommand(CommandSet& commands);

}  // namespace waybill
