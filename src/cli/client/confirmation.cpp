#include "cli/client/confirmation.h"

#include <unistd.h>

#include <iostream>
#include <string>

#include "process/output.h"

namespace waybill {

bool HasTerminal() { return isatty(STDIN_FILENO) != 0 && isatty(STDERR_FILENO) != 0; }

Status ConfirmChange(std::string_view warning, bool is_confirmed) {
  if (is_confirmed) return OkStatus();
  if (!HasTerminal()) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "{}; nothing was changed; to proceed, add --yes", warning);
  }
  PrintDiagnostic(EscapeText(warning) + "\nType yes to proceed:");
  std::string answer;
  if (std::getline(std::cin, answer) && answer == "yes") return OkStatus();
  return absl::FailedPreconditionError("the change was not confirmed; nothing was changed");
}

}  // namespace waybill
