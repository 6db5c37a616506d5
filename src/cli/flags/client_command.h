#pragma once

#include "cli/client/connection.h"
#include "cli/flags/command_set.h"

namespace waybill {

// The file is read once, so it may be a pipe.
CLI::Option* AddApiKeyFlag(CLI::App& command, std::string& key_text,
                           const std::string& name = "--api-key-file");

void AddTieOrderFlag(CLI::App& command, std::string& tie_order);

// Adds a command that runs run(options, format). Options has a ConnectionOptions member.
template <typename Options>
CLI::App& AddClientCommand(CommandSet& commands, const std::string& name,
                           const std::string& description, Options& options,
                           Status (*run)(const Options&, OutputFormat),
                           CLI::App* parent = nullptr) {
  CLI::App& command =
      commands.AddCommand(parent != nullptr ? *parent : commands.GetRoot(), name, description,
                          [&options, run](OutputFormat format) { return run(options, format); });
  ConnectionOptions& connection = options.connection;
  CLI::Option* const endpoint = AddListFlag(command, "--endpoint", connection.endpoints,
                                            "Node URLs; by default, those in WAYBILL_ENDPOINT");
  command.add_option("--dir", connection.directory, "Directory of a local cluster")
      ->check(CheckNotEmpty)
      ->excludes(endpoint);
  command.add_option("--ca-file", connection.ca_path,
                     "CAs to trust; by default, those of --dir, WAYBILL_CA_FILE or the system");
  AddApiKeyFlag(command, connection.api_key);
  AddDurationFlag(command, "--timeout", connection.total_timeout, 1s, 0,
                  "Seconds to keep retrying a request");
  AddDurationFlag(command, "--attempt-timeout-ms", connection.attempt_timeout, 1ms, 1,
                  "Turn to another node after this long without data");
  return command;
}

void AddPartitionFlag(CLI::App& command, std::string& partition);

struct SubmitOptions;

// Adds the flags of a command that starts an operation.
void AddSubmitFlags(CLI::App& command, SubmitOptions& options);

}  // namespace waybill
