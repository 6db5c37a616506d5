// The completion command, which reads the other commands' flags.
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "cli/completion.h"
#include "cli/flags/command_set.h"

namespace waybill {
namespace {

// CLI11 exposes the choices of IsMember only in the type name, as "TEXT:{a,b}".
std::vector<CompletionWord> ListChoices(const CLI::Option& option) {
  const std::string type_name = option.get_type_name();
  const size_t start = type_name.find('{');
  if (start == std::string::npos) return {};
  const std::string list = type_name.substr(start + 1, type_name.find('}') - start - 1);
  std::vector<CompletionWord> choices;
  for (const absl::string_view choice : absl::StrSplit(list, ','))
    choices.push_back({std::string(choice)});
  return choices;
}

void AddContexts(const CLI::App& command, const std::string& context, CompletionTable& table) {
  std::vector<CompletionWord>& words = table[context];
  const auto arguments =
      command.get_options([](const CLI::Option* option) { return option->get_positional(); });
  if (!arguments.empty()) words = ListChoices(*arguments.front());
  for (const CLI::Option* option : command.get_options()) {
    for (const std::string& name : option->get_lnames()) {
      table[context + " -"].push_back({"--" + name, option->get_description()});
      if (option->get_items_expected_max() > 0)
        table[fmt::format("{} --{}", context, name)] = ListChoices(*option);
    }
  }
  for (const CLI::App* subcommand : command.get_subcommands(nullptr)) {
    words.push_back({subcommand->get_name(), subcommand->get_description()});
    AddContexts(*subcommand, context + ' ' + subcommand->get_name(), table);
  }
}

}  // namespace

void AddCompletionCommand(CommandSet& commands) {
  auto& shell = commands.CreateOptions<std::string>();
  const auto print_script = [&root = commands.GetRoot(), &shell](OutputFormat format) {
    CompletionTable table;
    AddContexts(root, root.get_name(), table);
    const std::string script = FormatCompletionScript(shell, table);
    format == OutputFormat::kJson ? PrintJson({{"script", script}}) : PrintText(script);
    return OkStatus();
  };
  commands
      .AddCommand(commands.GetRoot(), "completion", "Print a shell's completion script",
                  print_script)
      .add_option("shell", shell, "Name of the shell")
      ->check(CLI::IsMember(ListCompletionShells()))
      ->required();
}

}  // namespace waybill
