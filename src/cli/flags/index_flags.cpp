// The flags of index.
#include "cli/client/index_commands.h"
#include "cli/flags/client_command.h"

namespace waybill {

void AddIndexCommands(CommandSet& commands) {
  CLI::App& group = commands.AddGroup("index", "Manage the indexes on fields");
  auto& options = commands.CreateOptions<IndexCommandOptions>();
  CLI::App& add = AddClientCommand(commands, "add", "Index a field for equality conditions",
                                   options, RunAddIndex, &group);
  add.add_option("field", options.field, "For example order_number or references.value")
      ->required();
  add.add_flag("--wait", options.should_wait, "Wait until every running node has built the index");
  AddClientCommand(commands, "list", "List the indexes and their progress", options, RunListIndexes,
                   &group);
  AddClientCommand(commands, "drop", "Remove the index of a field", options, RunDropIndex, &group)
      .add_option("field", options.field, "Field from `index list`")
      ->required();
}

}  // namespace waybill
