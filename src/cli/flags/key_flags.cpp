// The flags of keys, and the flag with which every client command takes a key.
#include "cli/client/key_commands.h"
#include "cli/flags/client_command.h"
#include "cli/flags/tls_flags.h"
#include "cli/key_file.h"

namespace waybill {

void AddTieOrderFlag(CLI::App& command, std::string& tie_order) {
  command
      .add_option("--tie-order", tie_order,
                  "Which events with equal times were written first, if a restore has asked")
      ->check(CLI::IsMember({"restored-first", "stored-first"}));
}

CLI::Option* AddApiKeyFlag(CLI::App& command, std::string& key_text, const std::string& name) {
  const auto read_file = [&key_text, name](const std::string& path) {
    const StatusOr<std::string> text = ReadKeyFile(path);
    if (!text.ok()) throw CLI::ValidationError(name, std::string(GetMessage(text.status())));
    key_text = *text;
  };
  return command.add_option_function<std::string>(
      name, read_file,
      "File with an API key; by default, the admin key of --dir, or WAYBILL_API_KEY");
}

void AddKeyCommands(CommandSet& commands) {
  CLI::App& group = commands.AddGroup("keys", "Manage the API keys");
  auto& options = commands.CreateOptions<KeysOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    CLI::App& command = AddClientCommand(commands, name, description, options, run, &group);
    AddListFlag(command, "--coordinators", options.coordinator_addresses,
                "HOST:PORT of each coordinator; they need no API key")
        ->excludes("--endpoint", "--dir");
    AddAdminTlsFlag(command, options.tls_directory)->needs("--coordinators");
    return &command;
  };
  CLI::App* const create = add_command("create", "Create a key, and show it once", RunKeysCreate);
  create
      ->add_option("--role", options.role_name,
                   "metrics and ingest read no events; write includes read")
      ->check(CLI::IsMember({"metrics", "ingest", "read", "write", "admin"}))
      ->required();
  create->add_option("--name", options.name, "Label that `keys list` shows");
  create
      ->add_option("--where", options.conditions,
                   "FIELD=VALUE[,VALUE...]: a read key sees only those events; repeatable")
      ->allow_extra_args(false);
  AddListFlag(*create, "--fields", options.fields,
              "A read key sees only these fields, shipment_id and event_time")
      ->check(CheckNotEmpty);
  create->add_option("--output", options.output_path, "Write the key to this file instead");
  add_command("list", "List the ids and roles of the keys", RunKeysList);
  CLI::App* const revoke = add_command("revoke", "Revoke a key permanently", RunKeysRevoke);
  revoke->add_option("id", options.key_id, "Id from `keys list`")->required();
  revoke->add_flag("--force", options.should_force, "Revoke even the last admin key");
}

}  // namespace waybill
