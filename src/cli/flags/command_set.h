// Connects CLI11 to the commands. CLI11 is slow to compile, so only this directory includes it.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "process/output.h"
#include "runtime/clock.h"

namespace waybill {

class CommandSet {
 public:
  using Action = std::function<Status(OutputFormat)>;

  CommandSet();

  CLI::App& GetRoot() { return root_; }

  // Returns the storage for one command's flags, which lives as long as this object.
  template <typename Options>
  Options& CreateOptions() {
    auto options = std::make_shared<Options>();
    options_.push_back(options);
    return *options;
  }

  // Adds a top-level command that only has subcommands.
  CLI::App& AddGroup(const std::string& name, const std::string& description);
  // Adds a subcommand that takes --json.
  CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                       Action action);
  // Adds --config, a TOML file that supplies the flags which the command line omits. Each of
  // required_flags must be set in one of the two.
  void AddConfigFlag(CLI::App& command, std::vector<std::string> required_flags);

  // resolve runs after the flags and the keys have been read. Its kInvalidArgument is a usage
  // error.
  void SetResolver(CLI::App& command, std::function<Status()> resolve);

  // Does what Run does before the command's action.
  Status CheckArguments(int argument_count, const char* const* arguments);
  // Returns the exit code.
  int Run(int argument_count, const char* const* arguments);

 private:
  struct Command {
    Action action;
    std::function<Status()> resolve = OkStatus;
    std::string config_path;
    std::vector<std::string> required_flags;
  };

  // Returns the selected subcommand. Throws CLI::ParseError.
  const Command& ParseArguments(int argument_count, const char* const* arguments);

  CLI::App root_;
  bool is_json_ = false;
  std::map<const CLI::App*, Command> commands_;
  std::vector<std::shared_ptr<void>> options_;
};

// A validator, so that an unset shell variable does not select a flag's default.
std::string CheckNotEmpty(const std::string& text);

// Accepts the numbers from minimum to maximum.
CLI::Validator MakeRangeValidator(int64_t minimum, int64_t maximum);

// Of a rolling restart.
void AddBatchSizeFlag(CLI::App& command, std::optional<size_t>& batch_size);

// Adds a flag whose value is a decimal number of units, from minimum to one day.
CLI::Option* AddDurationFlag(CLI::App& command, const std::string& name, Duration& value,
                             Duration unit, int64_t minimum, const std::string& description);

// Adds a flag that can be repeated, and that takes a comma-separated list.
CLI::Option* AddListFlag(CLI::App& command, const std::string& name,
                         std::vector<std::string>& values, const std::string& description);

void AddServerCommands(CommandSet& commands);
void AddEtcdCommands(CommandSet& commands);       // After AddServerCommands.
void AddOperationCommands(CommandSet& commands);  // After AddServerCommands.
void AddCertsCommands(CommandSet& commands);
void AddCompletionCommand(CommandSet& commands);
void AddBackupCommands(CommandSet& commands);
void AddIndexCommands(CommandSet& commands);
void AddKeyCommands(CommandSet& commands);
void AddLocalCommands(CommandSet& commands);
void AddClientCommands(CommandSet& commands);
void AddChangeCommands(CommandSet& commands);

}  // namespace waybill
