#pragma once

#include <string>
#include <vector>

#include "cli/client/connection.h"

namespace waybill {

struct KeysOptions {
  ConnectionOptions connection;
  // If there are any, they get the request instead of a node, and it needs no key.
  std::vector<std::string> coordinator_addresses;
  std::string tls_directory;

  std::string role_name;
  std::string name;
  std::vector<std::string> conditions;
  std::vector<std::string> fields;
  std::string output_path;  // Empty: the new key is printed.

  std::string key_id;
  bool should_force = false;
};

Status RunKeysCreate(const KeysOptions& options, OutputFormat format);
Status RunKeysList(const KeysOptions& options, OutputFormat format);
Status RunKeysRevoke(const KeysOptions& options, OutputFormat format);

}  // namespace waybill
