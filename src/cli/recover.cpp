#include "cli/recover.h"

#include <nlohmann/json.hpp>

#include "cli/local/local_cluster.h"
#include "http/addresses.h"
#include "process/run_task.h"
#include "process/tls_files.h"

namespace waybill {
namespace {

Status ApplyLocalCluster(RecoverConfig& config) {
  RecoverOptions& options = config.options;
  ASSIGN_OR_RETURN(const LocalCluster cluster,
                   LocalCluster::Open(config.directory, LocalCluster::Access::kRead));
  config.tls_directory = cluster.GetAdminTlsDirectory();
  std::ranges::copy(cluster.GetLayout().ListCoordinatorAddresses(),
                    std::back_inserter(options.coordinator_addresses));
  for (const LocalProcess& process : cluster.SelectByRole(ProcessRole::kNode)) {
    options.seed_addresses.push_back(process.GetRpcAddress());
  }
  return OkStatus();
}

}  // namespace

Status RunRecover(RecoverConfig config, OutputFormat format) {
  RecoverOptions& options = config.options;
  if (!config.directory.empty()) RETURN_IF_ERROR(ApplyLocalCluster(config));
  if (options.coordinator_addresses.empty()) {
    return absl::InvalidArgumentError("no cluster is named; pass --coordinators or --dir");
  }
  for (const std::string& address : options.coordinator_addresses) {
    RETURN_IF_ERROR(ValidateAddress("--coordinators", address));
  }
  for (const std::string& address : options.seed_addresses) {
    RETURN_IF_ERROR(ValidateAddress("--seed", address));
  }
  RETURN_IF_ERROR(RaiseDescriptorLimit());
  options.on_progress = [](const std::string& line) { PrintDiagnostic(EscapeText(line)); };
  ASSIGN_OR_RETURN(const auto tls, LoadAdminTls(config.tls_directory));
  ASSIGN_OR_RETURN(const RecoverResult result, RunTaskWithTls(tls, RecoverCluster, options));

  if (format == OutputFormat::kJson) {
    PrintJson({{"epoch", result.epoch},
               {"part_count", result.part_count},
               {"row_count", result.row_count},
               {"omitted_erasures", result.omitted_erasure_count},
               {"absent_nodes", result.absent_node_names},
               {"overreplicated_shards", result.overreplicated_shard_ids}});
    return OkStatus();
  }
  PrintText(fmt::format("Recovered {} in {}, in epoch {}.\n",
                        FormatCount(result.row_count, "event"),
                        FormatCount(result.part_count, "part"), result.epoch));
  if (result.omitted_erasure_count > 0) {
    PrintText(fmt::format(
        "Omitted {} that would have deleted later events. Repeat any that was acknowledged; the "
        "nodes' logs name the shipments after \"omitting an undecided erasure\".\n",
        FormatCount(result.omitted_erasure_count, "erasure")));
  }
  if (!result.absent_node_names.empty()) {
    PrintText(EscapeText(fmt::format("These nodes will catch up when they return, and insert any "
                                     "event that only they have: {}",
                                     fmt::join(result.absent_node_names, ", "))) +
              '\n');
  }
  if (!result.overreplicated_shard_ids.empty()) {
    PrintText(fmt::format(
        "These shards have an extra replica; repeat the interrupted operation, or run `waybill "
        "replica remove`: {}\n",
        fmt::join(result.overreplicated_shard_ids, ", ")));
  }
  return OkStatus();
}

}  // namespace waybill
