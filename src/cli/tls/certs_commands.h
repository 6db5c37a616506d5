// The subcommands of `waybill certs`. Each prints the resulting list of certificates.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/tls/authority_directory.h"
#include "process/output.h"

namespace waybill {

struct CertsOptions {
  std::string authority_directory;
  // For create and add. Each element is a text for ParseSubject.
  std::vector<std::string> nodes;
  std::vector<std::string> coordinators;
  std::vector<std::string> administrators;
  std::vector<std::string> renewed_names;
  std::string rotation_step;  // "begin", "switch" or "finish".
  uint32_t valid_day_count = kDefaultValidDayCount;
};

// Without an administrator in options, it creates one named "admin".
Status RunCertsCreate(const CertsOptions& options, OutputFormat format);
Status RunCertsAdd(const CertsOptions& options, OutputFormat format);
Status RunCertsRenew(const CertsOptions& options, OutputFormat format);
Status RunCertsRotateCa(const CertsOptions& options, OutputFormat format);
Status RunCertsList(const CertsOptions& options, OutputFormat format);

}  // namespace waybill
