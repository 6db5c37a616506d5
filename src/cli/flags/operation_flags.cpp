// The flags of the commands that change the topology, the settings or the retention.
#include "cli/client/operation_commands.h"
#include "cli/client/retention_commands.h"
#include "cli/client/settings_commands.h"
#include "cli/client/upgrade_commands.h"
#include "cli/flags/client_command.h"
#include "cli/flags/tls_flags.h"

namespace waybill {
namespace {

constexpr int64_t kMaxOperationId = int64_t{1} << 53;

struct SubmitCommand {
  CLI::App& command;
  SubmitOptions& options;

  SubmitCommand& AddShardArgument(const std::string& name, const std::string& description) {
    const auto add_id = [&ids = options.shard_ids](ShardId id) { ids.push_back(id); };
    command.add_option_function<ShardId>(name, add_id, description)
        ->check(MakeRangeValidator(0, UINT32_MAX))
        ->required();
    return *this;
  }

  SubmitCommand& AddNodeArgument(const std::string& name, const std::string& description) {
    command.add_option(name, options.node_name, description)->required();
    return *this;
  }
};

SubmitCommand AddSubmitCommand(CommandSet& commands, CLI::App& parent, const std::string& name,
                               const std::string& kind, const std::string& description) {
  auto& options = commands.CreateOptions<SubmitOptions>();
  options.kind = kind;
  CLI::App& command =
      AddClientCommand(commands, name, description, options, RunSubmitOperation, &parent);
  AddSubmitFlags(command, options);
  command.add_flag("--dry-run", options.is_dry_run, "Print the plan, and change nothing")
      ->excludes("--wait");
  return {command, options};
}

void AddReplicaCommands(CommandSet& commands) {
  CLI::App& group = commands.AddGroup("replica", "Add or remove one replica of a shard");
  AddSubmitCommand(commands, group, "add", "add_replica", "Copy a shard to one more node")
      .AddShardArgument("--shard", "Shard id")
      .AddNodeArgument("--node", "Node that receives the replica");
  AddSubmitCommand(commands, group, "remove", "remove_replica",
                   "Remove a replica of a shard that has more than three")
      .AddShardArgument("--shard", "Shard id")
      .AddNodeArgument("--node", "Node that has the replica");
}

void AddNodeCommands(CommandSet& commands) {
  CLI::App& group = *commands.GetRoot().get_subcommand("node");
  group.description("Run a storage node, or replace, drain or forget one")
      ->require_subcommand(0, 1);
  SubmitCommand replace = AddSubmitCommand(commands, group, "replace", "replace_node",
                                           "Move every replica of a node to another node");
  replace.AddNodeArgument("old", "Node that has the replicas; it may be down");
  replace.command.add_option("new", replace.options.target_node_name, "Node that receives them")
      ->required();
  AddSubmitCommand(commands, group, "drain", "drain_node",
                   "Move every replica off a node, and place no more on it")
      .AddNodeArgument("name", "Node name");
  AddSubmitCommand(commands, group, "undrain", "undrain_node",
                   "Let a drained node receive replicas again")
      .AddNodeArgument("name", "Node name");
  SubmitCommand forget = AddSubmitCommand(commands, group, "forget", "forget_node",
                                          "Permanently remove a node that has no replica");
  forget.AddNodeArgument("name", "Node name");
  forget.command.add_flag("--allow-data-loss", forget.options.allows_data_loss,
                          "Remove it even if its disk may hold the only copies of events");

  auto& options = commands.CreateOptions<SafeToStopOptions>();
  CLI::App& command = AddClientCommand(
      commands, "safe-to-stop", "Exit with 0 only if writes continue without these processes",
      options, RunSafeToStop, &group);
  command.add_option("name", options.names, "Names of nodes, coordinators or etcd members");
  command.add_option("--rack", options.racks, "All processes of this rack; may be repeated")
      ->allow_extra_args(false);
}

void AddShardCommands(CommandSet& commands) {
  CLI::App& group = commands.AddGroup("shard", "Change the number of shards");
  AddSubmitCommand(commands, group, "split", "split_shard", "Replace a shard with its two halves")
      .AddShardArgument("shard", "Shard id");
  AddSubmitCommand(commands, group, "merge", "merge_shards",
                   "Replace two shards that have adjacent hash ranges with one")
      .AddShardArgument("first", "Shard id")
      .AddShardArgument("second", "Shard id");
  AddSubmitCommand(commands, commands.GetRoot(), "rebalance", "rebalance",
                   "Even out the data over the nodes, by moves and splits");
}

void AddTrackingCommands(CommandSet& commands) {
  CLI::App& group = commands.AddGroup("operations", "Follow or cancel operations");
  auto& options = commands.CreateOptions<OperationOptions>();
  AddClientCommand(commands, "list", "List the unfinished and the recent operations", options,
                   RunListOperations, &group);
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    CLI::App& command = AddClientCommand(commands, name, description, options, run, &group);
    command.add_option("id", options.operation_id, "Operation id")
        ->check(MakeRangeValidator(1, kMaxOperationId))
        ->required();
    return &command;
  };
  add_command("show", "Show an operation and its steps", RunShowOperation);
  add_command("wait", "Show the progress until an operation ends", RunWaitForOperation);
  add_command("cancel", "Stop an operation; its finished steps remain", RunCancelOperation)
      ->add_flag("--wait", options.should_wait, "Wait until the operation has stopped");
}

void AddSettingsCommands(CommandSet& commands) {
  CLI::App& group = commands.AddGroup("settings", "Show or change the live settings");
  auto& options = commands.CreateOptions<SettingsOptions>();
  const CLI::IsMember is_setting_name(ListSettingNames());
  AddClientCommand(commands, "get", "Show the settings", options, RunGetSettings, &group)
      .add_option("name", options.name, "Show only this setting")
      ->check(is_setting_name);
  CLI::App& set =
      AddClientCommand(commands, "set", "Change a setting", options, RunSetSetting, &group);
  set.add_option("name", options.name, "Setting")->check(is_setting_name)->required();
  set.add_option("value", options.value, "For example 100MB/s, 4, 30m or true")->required();
}

void AddRetentionCommands(CommandSet& commands) {
  CLI::App& group = commands.AddGroup("retention", "Show or change how long events are kept");
  auto& options = commands.CreateOptions<RetentionOptions>();
  AddClientCommand(commands, "show", "Show the duration and the cutoff", options, RunShowRetention,
                   &group)
      .alias("get");
  CLI::App& set = AddClientCommand(commands, "set", "Delete each event this long after its time",
                                   options, RunSetRetention, &group);
  set.add_option("duration", options.duration, "For example 30d, 12h or 7y; or off")->required();
  set.add_flag("-y,--yes", options.is_confirmed, "Proceed even if events expire at once");
  set.add_flag("--dry-run", options.is_dry_run, "Print what would expire, and change nothing");
}

void AddUpgradeCommands(CommandSet& commands) {
  CLI::App& group = commands.AddGroup("upgrade", "Show and raise the cluster version");
  auto& options = commands.CreateOptions<UpgradeOptions>();
  AddClientCommand(commands, "status", "Show the cluster version and the binary of each process",
                   options, RunUpgradeStatus, &group);
  CLI::App& roll = AddClientCommand(
      commands, "roll", "Upgrade or roll back: restart each process when it is safe to stop",
      options, RunUpgradeRoll, &group);
  roll.add_option(
          "--exec", options.restart_command,
          "Shell command that restarts the process {name} of the {role} node, coordinator or etcd")
      ->required();
  AddBatchSizeFlag(roll, options.restart.batch_size);
  AddDurationFlag(
      roll, "--wait-timeout", options.restart.timeout, 1s, 0,
      "Seconds to wait for a command, or until a process is safe to stop or healthy again");
  AddListFlag(roll, "--coordinators", options.coordinator_addresses,
              "HOST:PORT of each coordinator")
      ->excludes("--dir", "--endpoint");
  AddAdminTlsFlag(roll, options.tls_directory)->excludes("--dir");
  CLI::App& finalize = AddClientCommand(commands, "finalize",
                                        "Switch on the new formats, which rules out a rollback",
                                        options, RunUpgradeFinalize, &group);
  CLI::Option* const offline = finalize.add_flag(
      "--offline", options.is_offline, "Raise a stopped cluster of version 1 or 2 to version 3");
  AddListFlag(finalize, "--coordinators", options.coordinator_addresses,
              "HOST:PORT of each coordinator")
      ->needs(offline)
      ->excludes("--dir", "--endpoint");
  AddAdminTlsFlag(finalize, options.tls_directory)->needs(offline)->excludes("--dir");
}

}  // namespace

void AddSubmitFlags(CLI::App& command, SubmitOptions& options) {
  command.add_flag("--wait", options.should_wait, "Show the progress until the operation ends");
  command
      .add_option("--request-id", options.request_id,
                  "Repeating a command with the same text returns the first one's operation")
      ->check(CheckNotEmpty);
}

void AddOperationCommands(CommandSet& commands) {
  AddReplicaCommands(commands);
  AddNodeCommands(commands);
  AddShardCommands(commands);
  AddTrackingCommands(commands);
  AddSettingsCommands(commands);
  AddUpgradeCommands(commands);
  AddRetentionCommands(commands);
}

}  // namespace waybill
