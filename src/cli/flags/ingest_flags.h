#pragma once

#include "cli/flags/command_set.h"

namespace waybill {

void AddIngestCommand(CommandSet& commands);

}  // namespace waybill
