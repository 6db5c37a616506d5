#include "cli/flags/command_set.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <span>
#include <string>

#include "cli/flags/command_line.h"
#include "cli/flags/config_file.h"
#include "common/log.h"
#include "common/version.h"
#include "process/system.h"

namespace waybill {
namespace {

constexpr int kUsageExitCode = 2;

void ApplyConfigFile(CLI::App& command, const std::string& path) {
  const StatusOr<std::vector<ConfigEntry>> entries = ReadConfigFile(path);
  // A failed read may succeed later, and a supervisor does not restart after a usage error.
  if (absl::IsInternal(entries.status())) {
    throw CLI::FileError(std::string(GetMessage(entries.status())));
  }
  if (!entries.ok()) throw CLI::ConfigError(std::string(GetMessage(entries.status())));
  for (const ConfigEntry& entry : *entries) {
    const std::string location = fmt::format("{}:{}", path, entry.line_number);
    std::string flag = "--" + entry.key;
    std::ranges::replace(flag, '_', '-');
    CLI::Option* const option = command.get_option_no_throw(flag);
    if (option == nullptr || !option->get_configurable()) {
      throw CLI::ConfigError(fmt::format("{}: unknown key '{}'", location, entry.key));
    }
    if (option->count() > 0 || entry.values.empty()) continue;
    try {
      option->add_result(entry.values)->run_callback();
    } catch (const CLI::ParseError& error) {
      throw CLI::ConfigError(fmt::format("{}: {}", location, error.what()));
    }
  }
}

// CLI11 would read an integer with a leading zero as octal.
void ReadIntegersAsDecimal(CLI::App& command) {
  const auto remove_leading_zeros = [](const std::string& text) {
    int64_t value = 0;
    return absl::SimpleAtoi(text, &value) ? std::to_string(value) : text;
  };
  for (CLI::Option* const option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT")) {
      option->transform(remove_leading_zeros);
    }
  }
  for (CLI::App* const subcommand : command.get_subcommands(nullptr)) {
    ReadIntegersAsDecimal(*subcommand);
  }
}

// With allow_extra_args, CLI11 would read the argument [A,B] as the two values A and B. A list that
// never reaches its minimum size also takes every further argument, and leaves each as it is.
void ReadPositionalsLiterally(CLI::App& command) {
  constexpr int kUnlimitedCount = CLI::detail::expected_max_vector_size;
  for (CLI::Option* const option : command.get_options()) {
    if (!option->get_positional()) continue;
    if (!option->get_required()) option->check(CheckNotEmpty);
    if (!option->get_allow_extra_args()) continue;
    option->take_all()->expected(kUnlimitedCount, kUnlimitedCount)->allow_extra_args(false);
  }
  for (CLI::App* const subcommand : command.get_subcommands(nullptr)) {
    ReadPositionalsLiterally(*subcommand);
  }
}

// CLI11 would drop the argument ++, and give --flag= the next argument as its value.
void CheckAmbiguousArguments(std::span<const char* const> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (argument == "++") throw CLI::ValidationError("the argument ++ must follow --");
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      throw CLI::ValidationError(std::string(argument.substr(0, argument.size() - 1)),
                                 CheckNotEmpty(""));
    }
  }
}

// An empty, unquoted shell variable makes a flag take the next one as its value.
void CheckFlagValues(const CLI::App& command, std::span<const char* const> arguments) {
  const auto find_flag = [&command](std::string_view text) {
    return text.starts_with("--") ? command.get_option_no_throw(std::string(text)) : nullptr;
  };
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view name = arguments[index - 1];
    if (name == "--") return;
    const std::string_view value = arguments[index];
    const size_t equals_index = name.find('=');
    const CLI::Option* const flag = find_flag(name.substr(0, equals_index));
    const bool is_joined = equals_index != std::string_view::npos;
    // CLI11 drops the empty items of a list, and then takes the next argument for its value.
    const std::string_view items = is_joined ? name.substr(equals_index + 1) : value;
    if (flag != nullptr && !items.empty() &&
        items.find_first_not_of(flag->get_delimiter()) == std::string_view::npos) {
      throw CLI::ValidationError(flag->get_name(), "the list has no item");
    }
    if (flag == nullptr || is_joined || flag->get_items_expected_max() == 0) continue;
    if (find_flag(value.substr(0, value.find('='))) == nullptr) continue;
    throw CLI::ValidationError(std::string(name),
                               fmt::format("expected a value, got the flag {}", value));
  }
}

CLI::App* FindSelectedCommand(CLI::App& root) {
  CLI::App* selected = &root;
  while (!selected->get_subcommands().empty()) selected = selected->get_subcommands().front();
  return selected;
}

CLI::ParseError MakeSubcommandError(const CLI::App& group) {
  std::vector<std::string> names;
  for (const CLI::App* command : group.get_subcommands(nullptr))
    names.push_back(command->get_name());
  const std::vector<std::string> arguments = group.remaining();
  const std::string cause = arguments.empty() || arguments.front().starts_with('-')
                                ? "a command is required"
                                : fmt::format("unknown command '{}'", arguments.front());
  return {fmt::format("{}; expected one of {}", cause, fmt::join(names, ", ")), kUsageExitCode};
}

}  // namespace

CommandSet::CommandSet()
    : root_("Waybill: a sharded, replicated store for shipment tracking events.", "waybill") {
  root_.set_version_flag("--version", fmt::format("waybill {}", GetBinaryVersion()));
  root_.require_subcommand(0, 1);
}

CLI::App& CommandSet::AddGroup(const std::string& name, const std::string& description) {
  return *root_.add_subcommand(name, description)->require_subcommand(0, 1);
}

CLI::App& CommandSet::AddCommand(CLI::App& parent, const std::string& name,
                                 const std::string& description, Action action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.footer("");  // CLI11 copies the parent's.
  command.add_flag("--json", is_json_, "Print the result as JSON")->configurable(false);
  commands_[&command].action = std::move(action);
  return command;
}

void CommandSet::AddConfigFlag(CLI::App& command, std::vector<std::string> required_flags) {
  Command& entry = commands_.at(&command);
  command.add_option("--config", entry.config_path, "TOML file with a key for each omitted flag")
      ->configurable(false);
  command.footer(fmt::format("Required, as flags or keys: {}", fmt::join(required_flags, ", ")));
  entry.required_flags = std::move(required_flags);
}

void CommandSet::SetResolver(CLI::App& command, std::function<Status()> resolve) {
  commands_.at(&command).resolve = std::move(resolve);
}

const CommandSet::Command& CommandSet::ParseArguments(int argument_count,
                                                      const char* const* arguments) {
  CheckAmbiguousArguments({arguments, size_t(argument_count)});
  ReadIntegersAsDecimal(root_);
  ReadPositionalsLiterally(root_);
  try {
    root_.parse(argument_count, arguments);
  } catch (const CLI::ExtrasError&) {
    // A group takes no flags, so its missing subcommand is the more helpful error.
    if (commands_.contains(FindSelectedCommand(root_))) throw;
  }
  CLI::App* const selected = FindSelectedCommand(root_);
  const auto entry = commands_.find(selected);
  if (entry == commands_.end()) throw MakeSubcommandError(*selected);
  CheckFlagValues(*selected, {arguments, size_t(argument_count)});
  const Command& command = entry->second;
  if (!command.config_path.empty()) ApplyConfigFile(*selected, command.config_path);
  for (const std::string& flag : command.required_flags) {
    const std::vector<std::string>& values = selected->get_option(flag)->results();
    if (values.empty() || values.front().empty()) throw CLI::RequiredError(flag);
  }
  return command;
}

Status CommandSet::CheckArguments(int argument_count, const char* const* arguments) {
  try {
    return ParseArguments(argument_count, arguments).resolve();
  } catch (const CLI::ParseError& error) {
    return absl::InvalidArgumentError(error.what());
  }
}

int CommandSet::Run(int argument_count, const char* const* arguments) {
  const Command* command = nullptr;
  try {
    command = &ParseArguments(argument_count, arguments);
  } catch (const CLI::FileError& error) {
    PrintError(absl::InternalError(error.what()));
    return EXIT_FAILURE;
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return root_.exit(error);  // --help or --version.
    PrintError(MakeError(StatusCode::kInvalidArgument, "{}; see --help", error.what()));
    return kUsageExitCode;
  }
  if (const Status status = command->resolve(); !status.ok()) {
    PrintError(status);
    return absl::IsInvalidArgument(status) ? kUsageExitCode : EXIT_FAILURE;
  }
  Status status = command->action(is_json_ ? OutputFormat::kJson : OutputFormat::kText);
  status.Update(FlushOutput());
  if (status.ok()) return EXIT_SUCCESS;
  FlushLog();
  PrintError(status);
  return EXIT_FAILURE;
}

std::string CheckNotEmpty(const std::string& text) {
  return text.empty() ? "the value is empty" : "";
}

CLI::Validator MakeRangeValidator(int64_t minimum, int64_t maximum) {
  const auto check = [minimum, maximum](const std::string& text) {
    double value = 0;
    const bool is_valid =
        CLI::detail::lexical_cast(text, value) && value >= minimum && value <= maximum;
    return is_valid
               ? std::string()
               : fmt::format("expected a number from {} to {}, got '{}'", minimum, maximum, text);
  };
  return {check, ""};
}

CLI::Option* AddDurationFlag(CLI::App& command, const std::string& name, Duration& value,
                             Duration unit, int64_t minimum, const std::string& description) {
  const auto store = [&value, unit](double count) {
    value = std::chrono::duration_cast<Duration>(count * unit);
  };
  return command.add_option_function<double>(name, store, description)
      ->check(MakeRangeValidator(minimum, 24h / unit))
      ->default_str(fmt::to_string(value / (1.0 * unit)));
}

void AddBatchSizeFlag(CLI::App& command, std::optional<size_t>& batch_size) {
  constexpr int64_t kMaxBatchSize = 2000;
  command
      .add_option("--batch-size", batch_size,
                  "Most nodes of one rack that restart together; by default, one in 16 of all")
      ->check(MakeRangeValidator(1, kMaxBatchSize));
}

CLI::Option* AddListFlag(CLI::App& command, const std::string& name,
                         std::vector<std::string>& values, const std::string& description) {
  // Without allow_extra_args(false), the flag would consume the positional arguments after it.
  return command.add_option(name, values, description)->delimiter(',')->allow_extra_args(false);
}

namespace {

void AddAllCommands(CommandSet& commands) {
  AddLocalCommands(commands);
  AddClientCommands(commands);
  AddChangeCommands(commands);
  AddServerCommands(commands);
  AddEtcdCommands(commands);
  AddCertsCommands(commands);
  AddOperationCommands(commands);
  AddIndexCommands(commands);
  AddKeyCommands(commands);
  AddCompletionCommand(commands);
  AddBackupCommands(commands);
}

}  // namespace

int RunCommandLine(int argument_count, const char* const* arguments) {
  CommandSet commands;
  AddAllCommands(commands);
  return commands.Run(argument_count, arguments);
}

Status CheckCommandLine(std::span<const std::string> arguments) {
  std::vector<const char*> pointers = {"waybill"};
  for (const std::string& argument : arguments) pointers.push_back(argument.c_str());
  CommandSet commands;
  AddAllCommands(commands);
  return commands.CheckArguments(int(pointers.size()), pointers.data());
}

}  // namespace waybill
