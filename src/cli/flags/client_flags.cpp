// The flags of the commands that call the HTTP API.
#include "cli/client/bench_command.h"
#include "cli/client/cluster_commands.h"
#include "cli/client/export.h"
#include "cli/client/get.h"
#include "cli/client/quarantine.h"
#include "cli/client/query.h"
#include "cli/client/verify.h"
#include "cli/flags/client_command.h"
#include "cli/flags/ingest_flags.h"
#include "event/event_limits.h"

namespace waybill {
namespace {

constexpr int64_t kMaxBenchBatchSize = 1'000'000;
constexpr int64_t kMaxConcurrency = 256;
constexpr int64_t kMaxConnectionCount = 100'000;
constexpr int64_t kMaxRate = 1'000'000'000;
constexpr int64_t kMaxEventCount = int64_t{1} << 50;

void AddReadFlags(CLI::App& command, ReadParameters& parameters) {
  command.add_option("--from", parameters.from, "Earliest event_time, inclusive")
      ->check(CheckNotEmpty);
  command.add_option("--to", parameters.to, "Latest event_time, exclusive")->check(CheckNotEmpty);
  command
      .add_option("--timezone", parameters.timezone,
                  "IANA zone for times without an offset, and for time buckets")
      ->check(CheckNotEmpty);
  command.add_option("--token", parameters.token, "Write token that the read must cover")
      ->check(CheckNotEmpty);
  command.add_option("--consistency", parameters.consistency, "Freshness; by default, bounded")
      ->check(CLI::IsMember({"bounded", "strong", "stale"}));
}

void AddClusterCommands(CommandSet& commands) {
  AddClientCommand(commands, "status", "Show the shards and their replicas",
                   commands.CreateOptions<StatusOptions>(), RunStatus);
  auto& options = commands.CreateOptions<PartsOptions>();
  CLI::App& parts = AddClientCommand(commands, "parts", "List a shard's parts", options, RunParts);
  parts.add_option("--shard", options.shard_id, "Shard id")->required();
  parts.add_option("--node", options.node_name, "Show the file paths on this node")
      ->check(CheckNotEmpty);
}

void AddRepairCommands(CommandSet& commands) {
  auto& verify_options = commands.CreateOptions<VerifyOptions>();
  CLI::App& verify = AddClientCommand(
      commands, "verify", "Check every part on every replica, and heal", verify_options, RunVerify);
  verify.add_option("--shard", verify_options.shard_id, "Shard id; by default, every shard")
      ->check(CheckNotEmpty);
  verify.add_option("--job", verify_options.job_id, "Follow this earlier job")
      ->check(CheckNotEmpty);

  CLI::App& group = commands.AddGroup("quarantine", "Manage the parts that nodes have set aside");
  auto& options = commands.CreateOptions<QuarantineOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    CLI::App& command = AddClientCommand(commands, name, description, options, run, &group);
    command.add_option("--node", options.node_name, "Node name; by default, every node")
        ->check(CheckNotEmpty);
    command.add_option("id", options.entry_id, "Entry id");
    return &command;
  };
  add_command("list", "List the entries", RunQuarantineList);
  add_command("inspect", "Show why entries are there, and how many rows verify",
              RunQuarantineInspect);
  CLI::App* const restore = add_command(
      "restore", "Insert the rows that verify, and keep the entries", RunQuarantineRestore);
  restore->add_flag("--allow-foreign", options.allows_foreign,
                    "Also insert rows that belong, or may belong, to another cluster");
  AddTieOrderFlag(*restore, options.tie_order);
  CLI::App* const purge = add_command("purge", "Delete entries permanently", RunQuarantinePurge);
  purge->add_flag("--all", options.is_all, "Delete every entry")->excludes("id");
  purge->add_flag("--allow-data-loss", options.allows_data_loss,
                  "Also delete entries with events that the cluster does not store");
}

void AddRecordFlags(CLI::App& command, RecordOptions& options) {
  command.add_flag("--csv", options.is_csv, "Print the result as CSV")->excludes("--json");
  AddListFlag(command, "--fields", options.fields, "Columns of the table or the CSV")
      ->check(CheckNotEmpty)
      ->excludes("--json");
}

CLI::Option* AddOrderFlag(CLI::App& command, std::string& order) {
  return command.add_option("--order", order, "Order by event_time; by default, asc")
      ->check(CLI::IsMember({"asc", "desc"}));
}

void AddQueryCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<QueryOptions>();
  CLI::App& command = AddClientCommand(
      commands, "query", "Show the matching events, or aggregates of them", options, RunQuery);
  command
      .add_option(
          "--where", options.conditions,
          "FIELD=VALUE[,VALUE...], FIELD= (absent), FIELD!=VALUE, FIELD>=BOUND (also >, <, <=), "
          "or a JSON object; repeatable")
      ->allow_extra_args(false);
  CLI::Option* const latest = command.add_flag("--latest", options.is_latest,
                                               "Use only the last selected event of each shipment");
  command
      .add_option("--latest-where", options.latest_conditions,
                  "As --where, for that last event; repeatable")
      ->allow_extra_args(false)
      ->needs(latest);
  CLI::Option* const group_by =
      AddListFlag(command, "--group-by", options.group_keys,
                  "Field names, or minute, hour, day, week, month or year");
  CLI::Option* const aggregates =
      AddListFlag(command, "--aggregates,--aggregate", options.aggregates,
                  "count, or count, sum, min, max or avg with :FIELD");
  CLI::Option* const limit =
      command
          .add_option(
              "--limit", options.limit,
              fmt::format("Most events to show; by default, {} in a table and otherwise all",
                          kDefaultTableEventCount))
          ->check(MakeRangeValidator(1, kMaxEventCount));
  CLI::Option* const cursor =
      command.add_option("--cursor", options.cursor, "Continue an earlier scan");
  for (CLI::Option* const scan_flag : {limit, cursor, AddOrderFlag(command, options.order)}) {
    scan_flag->excludes(group_by)->excludes(aggregates);
  }
  AddDurationFlag(command, "--query-timeout-ms", options.query_timeout, 1ms, 1,
                  "Time limit of the aggregates, or of each page of events");
  AddReadFlags(command, options.read);
  AddRecordFlags(command, options.output);
  command.footer(
      "Examples:\n"
      "  waybill query --where status=delivered,lost --where 'weight_kg>=20' --order desc\n"
      "  waybill query --latest --where customer_id=C1 --latest-where 'status!=delivered'\n"
      "  waybill query --group-by status,hour --aggregates count,avg:weight_kg --csv");
}

void AddReadCommands(CommandSet& commands) {
  auto& get_options = commands.CreateOptions<GetOptions>();
  CLI::App& get =
      AddClientCommand(commands, "get", "Show a shipment's events", get_options, RunGet);
  get.add_option("shipment_id", get_options.shipment_id, "Shipment id")->required();
  AddOrderFlag(get, get_options.order);
  get.add_option("--limit", get_options.limit, "Most events to show; by default, all")
      ->check(MakeRangeValidator(1, kMaxEventCount));
  AddReadFlags(get, get_options.read);
  AddRecordFlags(get, get_options.output);
  AddQueryCommand(commands);

  auto& export_options = commands.CreateOptions<ExportOptions>();
  CLI::App& export_command = AddClientCommand(commands, "export", "Write every event as NDJSON",
                                              export_options, RunExport);
  AddPartitionFlag(export_command, export_options.partition);
  AddReadFlags(export_command, export_options.read);
}

void AddBenchCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<BenchCommandOptions>();
  CLI::App& command = AddClientCommand(
      commands, "bench", "Run an open-loop load, and check every answer", options, RunBenchCommand);
  BenchOptions& bench = options.bench;
  AddDurationFlag(command, "--duration", bench.duration, 1s, 1, "Seconds of load");
  command
      .add_option("--events-per-second", bench.events_per_second,
                  "By default, 10417 for each shard")
      ->check(MakeRangeValidator(1, kMaxRate));
  command
      .add_option("--lookups-per-second", bench.lookups_per_second,
                  "By default, 625 for each shard")
      ->check(MakeRangeValidator(0, kMaxRate));
  command.add_option("--batch-size", bench.batch_size, "Events in one request")
      ->check(MakeRangeValidator(1, kMaxBenchBatchSize))
      ->capture_default_str();
  command
      .add_option("--preload", bench.preload_event_count, "Events to write before the timed load")
      ->check(MakeRangeValidator(0, kMaxEventCount));
  command.add_option("--late-percent", bench.late_percent, "Events that are up to three days late")
      ->check(MakeRangeValidator(0, 100))
      ->capture_default_str();
  command.add_option("--token-percent", bench.token_percent, "Lookups that carry the newest token")
      ->check(MakeRangeValidator(0, 100))
      ->capture_default_str();
  command.add_option("--extra-fields", bench.extra_field_count, "Extra fields in each event")
      ->check(MakeRangeValidator(0, 10'000));
  command.add_option("--shard", bench.shard_id, "Send the whole load to the shard with this id")
      ->check(MakeRangeValidator(1, std::numeric_limits<uint32_t>::max()));
  command
      .add_option("--clients", bench.client_count,
                  "Write in a closed loop, with this many requests in flight")
      ->check(MakeRangeValidator(1, kMaxConnectionCount));
  command
      .add_option("--lookup-connections", bench.lookup_connection_count,
                  "Rotate the lookups over this many connections")
      ->check(MakeRangeValidator(0, kMaxConnectionCount));
  command.add_option("--seed", bench.seed, "Must be new to the cluster; by default, random");
  command.add_option("--threads", bench.thread_count, "By default, chosen from the rates")
      ->check(MakeRangeValidator(1, kMaxConcurrency));
  command.add_flag("--verify", bench.should_verify,
                   "Check afterwards that each acknowledged event is stored once");
  CLI::Option* const no_discover = command.add_flag_callback(
      "--no-discover", [&] { bench.should_discover_endpoints = false; },
      "Send the load only to the given endpoints");
  command
      .add_flag("--routed", bench.should_route_lookups,
                "Send each lookup to a replica of its shard")
      ->excludes(no_discover);
  command.add_flag_callback(
      "--quiet", [&] { bench.should_print_progress = false; }, "Print no progress");
}

}  // namespace

void AddPartitionFlag(CLI::App& command, std::string& partition) {
  command
      .add_option("--partition", partition,
                  "I/N: only the I-th of N disjoint sets of shipments, from 0")
      ->check(CLI::Validator(
          [](const std::string& text) { return text.empty() ? "expected I/N" : ""; }, ""));
}

void AddClientCommands(CommandSet& commands) {
  AddIngestCommand(commands);
  AddReadCommands(commands);
  AddClusterCommands(commands);
  AddRepairCommands(commands);
  AddBenchCommand(commands);
}

}  // namespace waybill
