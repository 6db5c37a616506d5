#pragma once

#include <string_view>

#include "common/status.h"

namespace waybill {

// Whether a user can see a prompt and answer it.
bool HasTerminal();

// Succeeds if is_confirmed, which is the flag --yes. Otherwise it shows warning and asks on a
// terminal, and fails elsewhere.
Status ConfirmChange(std::string_view warning, bool is_confirmed);

}  // namespace waybill
