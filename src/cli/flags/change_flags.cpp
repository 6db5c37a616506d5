// The flags of the commands that follow, mirror, erase and retract events.
#include "cli/client/changes.h"
#include "cli/client/erasure_commands.h"
#include "cli/client/mirror.h"
#include "cli/flags/client_command.h"
#include "cli/flags/ingest_flags.h"

namespace waybill {
namespace {

void AddWaitFlag(CLI::App& command, bool& should_wait) {
  command.add_flag("--wait", should_wait, "End once no node has the bytes of the events");
}

void AddChangesCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<ChangesOptions>();
  CLI::App& command =
      AddClientCommand(commands, "changes", "Write the change feed as NDJSON", options, RunChanges);
  command.add_flag("--follow", options.should_follow, "Wait for new changes, until a signal");
  command
      .add_option("--cursor-file", options.cursor_path,
                  "Continue from the cursor in this file, and save it after each page")
      ->check(CheckNotEmpty);
  command.add_option("--start", options.start, "Where to start without a saved cursor")
      ->check(CLI::IsMember({"oldest", "now"}))
      ->capture_default_str();
  AddPartitionFlag(command, options.partition);
}

void AddMirrorCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<MirrorOptions>();
  CLI::App& command = AddClientCommand(commands, "mirror", "Keep a cluster equal to another one",
                                       options, RunMirror);
  AddListFlag(command, "--source", options.source.endpoints, "Node URLs of the cluster to copy")
      ->required();
  command.add_option("--source-ca-file", options.source.ca_path,
                     "CAs to trust for the source; by default, WAYBILL_CA_FILE or the system's");
  AddApiKeyFlag(command, options.source.api_key, "--source-api-key-file")
      ->description("File with a read key of the source; by default, WAYBILL_API_KEY");
  command
      .add_option("--cursor-file", options.cursor_path,
                  "Continue from the cursor in this file, and save it after each page")
      ->check(CheckNotEmpty)
      ->required();
  command.add_flag("--once", options.should_end, "End once the target has caught up");
  AddPartitionFlag(command, options.partition);
}

void AddEraseCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<EraseOptions>();
  CLI::App& command = AddClientCommand(commands, "erase", "Erase the events of shipments for good",
                                       options, RunErase);
  command.add_option("shipment_ids", options.shipment_ids, "Shipment ids")->required();
  command.callback([&command, &options] {
    options.has_separator = std::ranges::count(command.remaining(), "--") > 0;
  });
  command.add_option("--from", options.from, "Keep the events before this event_time")
      ->check(CheckNotEmpty);
  command
      .add_option("--to", options.to,
                  "Keep the events from this event_time on; by default, none that is stored")
      ->check(CheckNotEmpty);
  command.add_option("--timezone", options.timezone, "IANA zone for times without an offset")
      ->check(CheckNotEmpty);
  AddWaitFlag(command, options.should_wait);
}

void AddRetractCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<RetractOptions>();
  options.is_retraction = true;
  CLI::App& command = AddClientCommand(commands, "retract", "Erase the events in files for good",
                                       options, RunRetract);
  command.add_option("files", options.paths, "Input files, as for ingest; - is standard input")
      ->required();
  AddBatchFlags(command, options);
  AddWaitFlag(command, options.should_wait);
}

}  // namespace

void AddChangeCommands(CommandSet& commands) {
  AddChangesCommand(commands);
  AddMirrorCommand(commands);
  AddEraseCommand(commands);
  AddRetractCommand(commands);
}

}  // namespace waybill
