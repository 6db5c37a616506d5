#pragma once

#include "cli/flags/command_set.h"
#include "process/server_tls.h"

namespace waybill {

void AddServerSecurityFlags(CLI::App& command, ServerSecurity& security);
CLI::Option* AddAdminTlsFlag(CLI::App& command, std::string& tls_directory);

}  // namespace waybill
