// The flags of etcd and coordinator replace.
#include "cli/client/replace_coordinator.h"
#include "cli/flags/tls_flags.h"
#include "server/etcd_launcher/launcher.h"

namespace waybill {
namespace {

constexpr int64_t kMaxQuotaMib = 1 << 16;

void AddLauncherCommand(CommandSet& commands) {
  auto& config = commands.CreateOptions<EtcdConfig>();
  CLI::App& command = commands.AddCommand(commands.GetRoot(), "etcd",
                                          "Run an etcd member, once it can start safely",
                                          [&](OutputFormat) { return RunEtcdLauncher(config); });
  commands.AddConfigFlag(command, {"--name", "--data-dir", "--members"});
  commands.SetResolver(command, [&] { return ResolveEtcdConfig(config); });
  command.add_option("--name", config.name, "Name of the coordinator on this host");
  command.add_option("--data-dir", config.data_directory, "Data directory");
  AddListFlag(command, "--members", config.member_addresses,
              "Peer HOST:PORT of each member, including this one");
  command.add_option("--listen", config.client_listen_address, "HOST:PORT for the coordinators")
      ->capture_default_str();
  command.add_option("--advertise", config.client_advertised_address,
                     "HOST:PORT at which coordinators and members reach --listen");
  command
      .add_option("--peer-listen", config.peer_listen_address, "HOST:PORT for the other members")
      ->capture_default_str();
  command.add_option("--peer-advertise", config.peer_advertised_address,
                     "HOST:PORT at which the other members reach --peer-listen");
  AddServerSecurityFlags(command, config.security);
  command.add_option("--quota-mib", config.quota_mib, "Largest size of etcd's database")
      ->check(MakeRangeValidator(1, kMaxQuotaMib))
      ->capture_default_str();
  // Not a key, so that it cannot stay in effect for later starts.
  command
      .add_flag("--force-start", config.should_force_start,
                "Start without a quorum although a member is absent; loses commits if a data "
                "directory is an old copy")
      ->configurable(false);
}

void AddReplaceCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<ReplaceOptions>();
  CLI::App& command = commands.AddCommand(
      *commands.GetRoot().get_subcommand("coordinator"), "replace",
      "Replace a coordinator host and its etcd member",
      [&](OutputFormat format) { return RunCoordinatorReplace(options, format); });
  command.add_option("old", options.old_name, "Name of the coordinator to remove")->required();
  command.add_option("new", options.new_name, "Name of the coordinator to add")->required();
  CLI::Option* const directory =
      command.add_option("--dir", options.directory, "Directory of a local cluster");
  AddListFlag(command, "--coordinators", options.coordinator_addresses,
              "HOST:PORT of each coordinator")
      ->excludes(directory);
  AddListFlag(command, "--etcd", options.etcd_endpoints, "Client URL of each etcd member")
      ->excludes(directory);
  command.add_option("--peer", options.new_peer_address, "Peer HOST:PORT of the new etcd member")
      ->excludes(directory);
  AddAdminTlsFlag(command, options.tls_directory)->excludes(directory);
  AddDurationFlag(command, "--timeout", options.timeout, 1s, 0, "Seconds to wait for the new host");
}

}  // namespace

void AddEtcdCommands(CommandSet& commands) {
  AddLauncherCommand(commands);
  AddReplaceCommand(commands);
}

}  // namespace waybill
