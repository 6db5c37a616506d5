// The flags of local and demo.
#include "cli/demo.h"
#include "cli/flags/command_set.h"
#include "cli/local/local_commands.h"

namespace waybill {
namespace {

constexpr int64_t kMaxPort = 65535;
constexpr int64_t kMaxCount = 2000;

struct ProcessFlags {
  std::string directory;
  std::vector<std::string> names;
  StartOptions start;
  bool should_skip_wait = false;
};

void AddDirectoryFlag(CLI::App& command, std::string& directory) {
  command.add_option("--dir", directory, "Directory of the local cluster")->required();
}

void AddBinaryFlag(CLI::App& command, std::string& binary_path) {
  command.add_option("--binary", binary_path,
                     "waybill executable for this and later starts of the started processes");
}

void AddUpCommand(CommandSet& commands, CLI::App& local) {
  auto& options = commands.CreateOptions<UpOptions>();
  CLI::App& command =
      commands.AddCommand(local, "up", "Create or restart a cluster, and wait until it is healthy",
                          [&](OutputFormat format) { return RunLocalUp(options, format); });
  ClusterShape& shape = options.shape;
  AddDirectoryFlag(command, options.directory);
  command.add_option("--shards", shape.shard_count, "Number of shards; each adds three nodes")
      ->check(MakeRangeValidator(1, kMaxCount));
  command.add_option("--racks", shape.rack_count, "Number of racks")
      ->check(MakeRangeValidator(1, kMaxCount))
      ->default_str(fmt::to_string(kDefaultRackCount));
  command.add_option("--spare-nodes", shape.spare_node_count, "Number of nodes without a replica")
      ->check(MakeRangeValidator(0, kMaxCount));
  command.add_option("--base-port", shape.base_port, "First of at most 4000 consecutive ports")
      ->check(MakeRangeValidator(1, kMaxPort))
      ->default_str(fmt::to_string(kDefaultBasePort));
  command.add_flag("--secure", shape.is_secure, "Create certificates, and use TLS on every port");
  AddBinaryFlag(command, options.binary_path);
  AddDurationFlag(command, "--timeout", options.timeout, 1s, 0, "Seconds to wait for readiness");
}

void AddProcessCommands(CommandSet& commands, CLI::App& local) {
  auto& flags = commands.CreateOptions<ProcessFlags>();
  CLI::App& down = commands.AddCommand(
      local, "down", "Stop every process, and keep the data",
      [&](OutputFormat format) { return RunLocalDown(flags.directory, format); });
  CLI::App& start =
      commands.AddCommand(local, "start", "Start processes by name", [&](OutputFormat format) {
        return RunLocalStart(flags.directory, flags.names, flags.start, !flags.should_skip_wait,
                             format);
      });
  CLI::App& stop = commands.AddCommand(
      local, "stop", "Stop processes by name",
      [&](OutputFormat format) { return RunLocalStop(flags.directory, flags.names, format); });
  CLI::App& list = commands.AddCommand(
      local, "list", "List the processes",
      [&](OutputFormat format) { return RunLocalList(flags.directory, format); });
  for (CLI::App* command : {&start, &stop}) {
    command->add_option("names", flags.names, "Process names")->required();
  }
  for (CLI::App* command : {&down, &start, &stop, &list}) {
    AddDirectoryFlag(*command, flags.directory);
  }
  AddBinaryFlag(start, flags.start.binary_path);
  start.add_flag("--force-start", flags.start.should_force_etcd_start,
                 "Start these etcd members without a quorum although another is absent");
  start.add_flag("--no-wait", flags.should_skip_wait,
                 "Return before the launchers have started etcd");
}

void AddNodeCreationCommand(CommandSet& commands, CLI::App& local) {
  auto& options = commands.CreateOptions<AddNodeOptions>();
  CLI::App& command = commands.AddCommand(
      local, "add-node", "Start one more node, without replicas, and wait until it has joined",
      [&](OutputFormat format) { return RunLocalAddNode(options, format); });
  AddDirectoryFlag(command, options.directory);
  command.add_option("--rack", options.rack, "By default, the rack with the fewest running nodes");
  AddBinaryFlag(command, options.binary_path);
  AddDurationFlag(command, "--timeout", options.timeout, 1s, 0, "Seconds to wait for readiness");
}

void AddUpgradeCommand(CommandSet& commands, CLI::App& local) {
  auto& options = commands.CreateOptions<LocalUpgradeOptions>();
  CLI::App& command = commands.AddCommand(
      local, "upgrade", "Upgrade or roll back: restart each process when it is safe to stop",
      [&](OutputFormat format) { return RunLocalUpgrade(options, format); });
  AddDirectoryFlag(command, options.directory);
  command.add_option("--binary", options.binary_path, "waybill executable for every process")
      ->required();
  AddBatchSizeFlag(command, options.restart.batch_size);
  AddDurationFlag(command, "--timeout", options.restart.timeout, 1s, 0,
                  "Seconds to wait until a process is safe to stop, or healthy again");
}

void AddDemoCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<DemoOptions>();
  CLI::App& command = commands.AddCommand(
      commands.GetRoot(), "demo", "Kill a node of a temporary cluster under load, and verify it",
      [&](OutputFormat format) { return RunDemo(options, format); });
  AddDurationFlag(command, "--duration", options.duration, 1s, 3, "Seconds of load");
  command.add_option("--base-port", options.base_port, "First port; by default, a free one")
      ->check(MakeRangeValidator(1, kMaxPort));
}

}  // namespace

void AddLocalCommands(CommandSet& commands) {
  AddDemoCommand(commands);
  CLI::App& local = commands.AddGroup("local", "Manage a cluster on this machine");
  AddUpCommand(commands, local);
  AddProcessCommands(commands, local);
  AddNodeCreationCommand(commands, local);
  AddUpgradeCommand(commands, local);
}

}  // namespace waybill
