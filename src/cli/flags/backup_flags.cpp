// The flags of backup, restore and accept-loss.
#include "cli/client/accept_loss.h"
#include "cli/client/backup_commands.h"
#include "cli/flags/client_command.h"
#include "cli/flags/s3_flags.h"
#include "coordinator/backup/backup_status.h"

namespace waybill {
namespace {

constexpr int64_t kMaxKeptCount = 1'000'000;

CLI::Option* AddLocationArgument(CLI::App& command, std::string& location,
                                 const std::string& description) {
  return command.add_option("directory", location, description)->check([](const std::string& text) {
    return std::string(GetMessage(CheckBackupLocation(text)));
  });
}

CLI::App& AddOperationCommand(CommandSet& commands, BackupOrRestoreOptions& options,
                              const std::string& kind, const std::string& description) {
  options.kind = kind;
  CLI::App& command = AddClientCommand(commands, kind, description, options, RunBackupOrRestore);
  AddLocationArgument(
      command, options.directory,
      "Backup directory, which every node sees at this path, or s3://BUCKET/PREFIX");
  AddS3Flags(command, options.s3,
             "First check the location at this S3 server; the nodes use their own settings");
  AddSubmitFlags(command, options);
  return command;
}

void AddDirectoryCommands(CommandSet& commands, CLI::App& parent) {
  auto& options = commands.CreateOptions<BackupDirectoryOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    CLI::App& command =
        commands.AddCommand(parent, name, description,
                            [&options, run](OutputFormat format) { return run(options, format); });
    AddLocationArgument(command, options.directory, "Backup directory, or s3://BUCKET/PREFIX")
        ->required();
    AddS3Flags(command, options.s3);
    return &command;
  };
  add_command("list", "List the backups in a directory", RunListBackups);
  add_command("verify", "Read a backup and check every checksum", RunVerifyBackups)
      ->add_option("name", options.names, "Backups; by default, the latest");
  CLI::App* const remove =
      add_command("delete", "Delete backups, and the parts that no other needs", RunDeleteBackups);
  remove->add_option("name", options.names, "Backups")->required();
  CLI::App* const prune =
      add_command("prune", "Delete the parts that no backup needs", RunDeleteBackups);
  prune
      ->add_option_function<size_t>(
          "--keep", [&options](size_t count) { options.kept_count = count; },
          "First delete all backups but this many of the latest")
      ->check(MakeRangeValidator(1, kMaxKeptCount));
  for (CLI::App* const command : {remove, prune}) {
    command->add_flag("-y,--yes", options.is_confirmed, "Delete backups without asking");
    command->add_flag("--force", options.should_force,
                      "Remove the locks of other backups and deletions, which then fail");
  }
}

void AddFilterFlags(CLI::App& command, SubmitOptions& options) {
  const auto add_flag = [&](const char* flag, const char* parameter_name, const char* description) {
    const auto set_parameter = [&options, parameter_name](const std::string& value) {
      options.restore_filter[parameter_name] = value;
    };
    command.add_option_function<std::string>(flag, set_parameter, description)
        ->check(CheckNotEmpty);
  };
  add_flag("--from", "from", "Restore only the events from this event_time on");
  add_flag("--to", "to", "Restore only the events before this event_time");
  add_flag("--timezone", "timezone", "IANA zone for times without an offset");
  add_flag("--shipment", "shipment_id", "Restore only the events of this shipment");
}

void AddAcceptLossCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<AcceptLossOptions>();
  CLI::App& command = AddClientCommand(
      commands, "accept-loss", "Remove parts that have no intact copy", options, RunAcceptLoss);
  command.add_option("--shard", options.shard_id, "Shard id")->required();
  command.add_option("part", options.part_ids, "Parts; by default, all without an intact copy");
  command.add_flag("-y,--yes", options.is_confirmed, "Remove them without asking");
  command.add_flag("--dry-run", options.is_dry_run, "List them, and change nothing");
}

}  // namespace

void AddBackupCommands(CommandSet& commands) {
  auto& backup_options = commands.CreateOptions<BackupOrRestoreOptions>();
  CLI::App& backup = AddOperationCommand(commands, backup_options, "backup",
                                         "Back up every event, or manage a backup directory");
  // Bound to the optional itself, an absent flag would set it to false.
  backup.add_flag_function(
      "--verify-all,!--no-verify-all",
      [&backup_options](int64_t count) { backup_options.should_verify_all = count >= 0; },
      "Read every reused part (the default), or each only once in 30 days");
  backup.require_subcommand(0, 1);
  // CLI11 would also require the directory of the subcommands' parent.
  backup.callback([&backup] {
    if (backup.get_subcommands().empty() == (backup.count("directory") == 0)) {
      throw CLI::RequiredError("either a directory or a subcommand");
    }
  });
  AddDirectoryCommands(commands, backup);

  auto& options = commands.CreateOptions<BackupOrRestoreOptions>();
  CLI::App& restore =
      AddOperationCommand(commands, options, "restore", "Insert the events of a backup");
  restore.get_option("directory")->required();
  restore.add_option("name", options.backup_name, "Backup; by default, the latest");
  restore.add_flag("--allow-other-tzdata", options.allows_other_tzdata,
                   "Proceed although the cluster has converted local times with other rules");
  AddFilterFlags(restore, options);
  AddTieOrderFlag(restore, options.tie_order);
  AddAcceptLossCommand(commands);
}

}  // namespace waybill
