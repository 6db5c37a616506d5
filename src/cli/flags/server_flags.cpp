// The flags of node, coordinator, init and recover.
#include "cli/flags/command_set.h"
#include "cli/flags/s3_flags.h"
#include "cli/flags/tls_flags.h"
#include "cli/init.h"
#include "cli/recover.h"
#include "manifest/placement.h"
#include "server/servers.h"

namespace waybill {
namespace {

constexpr int64_t kMaxMib = 1 << 20;

void AddMibFlag(CLI::App& command, const std::string& name, uint64_t& byte_count,
                int64_t minimum_mib, const std::string& description) {
  command
      .add_option_function<uint64_t>(
          name, [&byte_count](uint64_t size_mib) { byte_count = size_mib * kMiB; }, description)
      ->check(MakeRangeValidator(minimum_mib, kMaxMib))
      ->default_str(fmt::to_string(byte_count / kMiB));
}

template <typename Value>
void AddChoiceFlag(CLI::App& command, const std::string& name, Value& value,
                   const std::map<std::string, Value>& choices, const std::string& description) {
  command
      .add_option_function<std::string>(
          name, [&value, choices](const std::string& choice) { value = choices.at(choice); },
          description)
      ->check(CLI::IsMember(choices))
      ->default_str(
          std::ranges::find(choices, value, &std::pair<const std::string, Value>::second)->first);
}

void AddLogFlags(CLI::App& command, LogOptions& log) {
  AddChoiceFlag(command, "--log-level", log.level,
                {{"debug", LogLevel::kDebug},
                 {"info", LogLevel::kInfo},
                 {"warning", LogLevel::kWarning},
                 {"error", LogLevel::kError}},
                "Least severity that is logged");
  AddChoiceFlag(
      command, "--log-format", log.format,
      {{"auto", LogFormat::kAutomatic}, {"json", LogFormat::kJson}, {"text", LogFormat::kText}},
      "Format of the log; auto is text on a terminal, and otherwise json");
  command
      .add_option("--rotate-log", log.rotated_paths,
                  "File to copy to FILE.1 and truncate at --log-max-mib; may be repeated")
      ->allow_extra_args(false);
  AddMibFlag(command, "--log-max-mib", log.max_file_bytes, 1, "Size at which a log is rotated");
}

void AddSharedServerFlags(CLI::App& command, ProbeOptions& probe, LogOptions& log) {
  AddDurationFlag(command, "--probe-delay-ms", probe.probe_delay, 1ms, 1,
                  "Probe a peer that has left a request unanswered for this long");
  AddDurationFlag(command, "--probe-timeout-ms", probe.probe_timeout, 1ms, 1,
                  "Fail over from a peer that has left a probe unanswered for this long");
  AddLogFlags(command, log);
}

void AddNodeCommand(CommandSet& commands) {
  auto& config = commands.CreateOptions<NodeConfig>();
  NodeOptions& options = config.options;
  CLI::App& command = commands.AddCommand(commands.GetRoot(), "node", "Run a storage node",
                                          [&](OutputFormat) { return RunNode(config); });
  commands.AddConfigFlag(command, {"--name", "--rack", "--data-dir", "--coordinators"});
  commands.SetResolver(command, [&] { return ResolveNodeConfig(config); });
  command.add_option("--name", options.name, "Name that is unique in the cluster");
  command.add_option("--rack", options.rack, "Failure domain");
  command.add_option("--data-dir", options.data_directory, "Data directory");
  command.add_option("--backup-root", options.backup.root,
                     "Directory within which backups may be written and read; by default, none");
  AddS3Flags(command, config.s3);
  AddListFlag(command, "--coordinators", options.coordinator_addresses,
              "HOST:PORT of each coordinator");
  command.add_option("--listen", options.rpc_listen_address, "HOST:PORT for internal traffic")
      ->capture_default_str();
  command.add_option("--advertise", options.rpc_advertised_address,
                     "HOST:PORT at which peers reach --listen");
  command.add_option("--http-listen", options.http_listen_address, "HOST:PORT for the HTTP API")
      ->capture_default_str();
  command.add_option("--http-advertise", config.http_advertised_address,
                     "HOST:PORT at which clients reach --http-listen");
  AddServerSecurityFlags(command, config.security);
  command.add_option("--http-cert", config.http_certificate_path,
                     "PEM certificate chain for the HTTP API, instead of that in --tls-dir");
  command.add_option("--http-key", config.http_key_path,
                     "PEM private key of --http-cert, if it is in another file");
  AddListFlag(command, "--http-allowed-hosts", options.access.allowed_hosts,
              "Further DNS names by which clients reach --http-listen without TLS");
  AddDurationFlag(command, "--drain-delay-ms", options.drain_delay, 1ms, 0,
                  "How long a stopping node still serves while a load balancer checks /readyz");
  AddDurationFlag(command, "--group-interval-ms", options.replica.write.group_interval, 1ms, 0,
                  "Least time between two group commits of a shard");
  AddDurationFlag(command, "--commit-tick-ms", options.replica.write.commit_tick, 1ms, 0,
                  "Commit only on wall-clock ticks of this length, for nodes that share a disk");
  command
      .add_option("--parts-in-flight", options.replica.write.max_parts_in_flight,
                  "Most uncommitted insert parts of a shard")
      ->check(CLI::Range(1, 32))
      ->capture_default_str();
  AddDurationFlag(command, "--slow-commit-ms", options.replica.write.slow_commit_threshold, 1ms, 1,
                  "Log the stages of a commit that takes this long");
  MergePolicy& merge = options.replica.merge;
  AddDurationFlag(command, "--insert-merge-delay-ms", merge.busy_insert_merge_delay, 1ms, 1,
                  "Typical age at which the insert parts of a busy shard are merged");
  command.add_option("--merge-fan-in", merge.fan_in, "Parts of one size that are merged together")
      ->check(CLI::Range(2, 16))
      ->capture_default_str();
  command
      .add_option("--busy-query-shards", options.max_busy_query_call_count,
                  "Shards that a query asks at a time during writes, for nodes that share a host")
      ->envname("WAYBILL_BUSY_QUERY_SHARDS")
      ->check(CLI::Range(1, 16));
  AddMibFlag(command, "--cache-mib", options.store.cache.byte_count, 1,
             "Memory for part indexes and filters");
  ScrubOptions& scrub = options.replica.scrub;
  AddMibFlag(command, "--scrub-mib-per-second", scrub.bytes_per_second, 0,
             "Highest read rate of a replica's background scrub; 0 disables it");
  AddDurationFlag(command, "--scrub-min-pass-seconds", scrub.min_pass_duration, 1s, 1,
                  "Least duration of one pass of the background scrub");
  AddMibFlag(command, "--verify-mib-per-second", scrub.verify_bytes_per_second, 1,
             "Highest read rate of a replica's verification");
  AddSharedServerFlags(command, options.probe, config.log);
}

void AddCoordinatorCommand(CommandSet& commands) {
  auto& config = commands.CreateOptions<CoordinatorConfig>();
  CoordinatorOptions& options = config.options;
  CLI::App& command = commands.AddCommand(commands.GetRoot(), "coordinator", "Run a coordinator",
                                          [&](OutputFormat) { return RunCoordinator(config); });
  commands.AddConfigFlag(command, {"--name", "--rack", "--etcd"});
  commands.SetResolver(command, [&] { return ResolveCoordinatorConfig(config); });
  command.add_option("--name", options.name, "Name that is unique in the cluster");
  command.add_option("--rack", options.rack, "Failure domain");
  command.add_option("--data-dir", options.data_directory,
                     "Directory for the last inserts, which `recover` checks; by default "
                     "$STATE_DIRECTORY, or one in $XDG_STATE_HOME");
  AddDurationFlag(command, "--append-interval-ms", options.min_append_interval, 1ms, 0,
                  "Least time between the starts of two appends to etcd");
  command
      .add_option("--appends-in-flight", options.max_appends_in_flight,
                  "Most unanswered appends to etcd")
      ->check(CLI::Range(1, 8))
      ->capture_default_str();
  command
      .add_option("--checkpoint-records", options.checkpoint_interval_records,
                  "Log records between two checkpoints")
      ->check(CLI::Range(100, 100'000))
      ->capture_default_str();
  AddListFlag(command, "--etcd", config.etcd_endpoints,
              "Client URL of each etcd member, the co-located one first");
  command.add_option("--listen", options.listen_address, "HOST:PORT for internal traffic")
      ->capture_default_str();
  command.add_option("--advertise", options.advertised_address,
                     "HOST:PORT at which peers reach --listen");
  AddServerSecurityFlags(command, config.security);
  command
      .add_option("--network-threads", config.network_thread_count,
                  "Threads that read and write the nodes' connections; use 4 above 100 shards")
      ->check(MakeRangeValidator(0, 32))
      ->capture_default_str();
  AddSharedServerFlags(command, options.probe, config.log);
}

void AddInitCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<InitOptions>();
  CLI::App& command =
      commands.AddCommand(commands.GetRoot(), "init", "Create the shards of a new cluster",
                          [&](OutputFormat format) { return RunInit(options, format); });
  commands.AddConfigFlag(command, {"--coordinators", "--shards", "--nodes"});
  AddListFlag(command, "--coordinators", options.coordinators.addresses,
              "HOST:PORT of each coordinator");
  command.add_option("--shards", options.shard_count, "Number of shards")
      ->check(MakeRangeValidator(1, kMaxShardCount));
  AddListFlag(command, "--nodes", options.nodes, "NAME:RACK of each node that receives replicas");
  AddAdminTlsFlag(command, options.coordinators.tls_directory);
  command.add_option(
      "--admin-key-file", options.admin_key_path,
      "Write the first admin key to this file; with --tls-dir it is otherwise printed");
  AddDurationFlag(command, "--timeout", options.coordinators.timeout, 1s, 0,
                  "Seconds to keep retrying");
}

void AddRecoverCommand(CommandSet& commands) {
  auto& config = commands.CreateOptions<RecoverConfig>();
  RecoverOptions& options = config.options;
  CLI::App& command = commands.AddCommand(
      commands.GetRoot(), "recover", "Rebuild the coordinators' log from the replicas",
      [&](OutputFormat format) { return RunRecover(config, format); });
  command.add_option("--dir", config.directory, "Directory of a local cluster");
  AddListFlag(command, "--coordinators", options.coordinator_addresses,
              "HOST:PORT of each coordinator");
  AddListFlag(command, "--seed", options.seed_addresses,
              "HOST:PORT at which any one node listens for internal traffic");
  AddAdminTlsFlag(command, config.tls_directory)->excludes("--dir");
  command.add_flag("--force", options.should_force,
                   "Freeze and rebuild the log even if no node contradicts it");
  command.add_flag("--allow-data-loss", options.allows_data_loss,
                   "Accept shards with one intact replica, which may lack acknowledged events");
  command.add_flag("--allow-absent", options.allows_absent_nodes,
                   "Go on without one replica of a shard; no other data directory is an old copy");
  AddDurationFlag(command, "--grace", options.grace_period, 1s, 0,
                  "Seconds to wait for the nodes that the recovery can do without");
  AddDurationFlag(command, "--timeout", options.timeout, 1s, 0,
                  "Seconds that a step may go without progress");
}

}  // namespace

void AddServerCommands(CommandSet& commands) {
  AddNodeCommand(commands);
  AddCoordinatorCommand(commands);
  AddInitCommand(commands);
  AddRecoverCommand(commands);
}

}  // namespace waybill
