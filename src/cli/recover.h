// The command that rebuilds the coordinators' log.
#pragma once

#include <string>

#include "process/output.h"
#include "recovery/recover.h"

namespace waybill {

struct RecoverConfig {
  RecoverOptions options;
  std::string directory;      // Of a local cluster, which supplies the addresses and TLS.
  std::string tls_directory;  // Empty: plaintext.
};

Status RunRecover(RecoverConfig config, OutputFormat format);

}  // namespace waybill
