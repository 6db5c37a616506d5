#include "coordinator/backup/backup_monitor.h"

#include <ranges>
#include <utility>
#include <vector>

#include "coordinator/backup/backup_status.h"

namespace waybill {
namespace {

constexpr Duration kLookupInterval = 10s;
// The node logs each failure.
constexpr Duration kRetryInterval = 5min;

std::vector<proto::Operation> ListSuccessfulBackups(const ClusterView& view) {
  std::vector<proto::Operation> operations;
  for (const auto& [id, operation] : view.operations) {
    if (operation.spec().kind() == proto::OPERATION_KIND_BACKUP &&
        operation.state() == proto::OPERATION_STATE_DONE) {
      operations.push_back(operation);
    }
  }
  return operations;
}

}  // namespace

BackupMonitor::BackupMonitor(Clock& clock, RpcClient& rpc, std::function<ClusterView()> make_view)
    : clock_(clock), client_(clock, rpc, std::move(make_view)) {
  task_.Spawn(RunLoop());
}

std::string BackupMonitor::GetLookupError(uint64_t operation_id) const {
  const auto found = failed_lookups_.find(operation_id);
  return found == failed_lookups_.end() ? "" : found->second.error;
}

Task<> BackupMonitor::RunLoop() {
  while (true) {
    co_await SleepFor(clock_, kLookupInterval);
    co_await LookUpBackups();
  }
}

Task<> BackupMonitor::LookUpBackups() {
  const std::vector<proto::Operation> operations = ListSuccessfulBackups(client_.MakeView());
  if (operations.empty()) co_return;
  failed_lookups_.erase(failed_lookups_.begin(),
                        failed_lookups_.lower_bound(operations.front().id()));
  for (const proto::Operation& operation : std::views::reverse(operations)) {
    const auto found = failed_lookups_.find(operation.id());
    if (found != failed_lookups_.end() && clock_.GetTime() < found->second.retry_time) continue;
    proto::BackupTaskRequest request;
    request.set_request_id(operation.request_id());
    request.set_kind(proto::BACKUP_TASK_KIND_CHECK_DESCRIPTOR);
    request.set_directory(operation.spec().directory());
    request.set_name(operation.backup().name());
    Status last_error;
    const Status status = (co_await client_.RunOnAnyNode(request, last_error)).status();
    if (status.ok()) {
      failed_lookups_.erase(operation.id());
      break;
    }
    failed_lookups_[operation.id()] = {FormatError(status), clock_.GetTime() + kRetryInterval};
  }
}

}  // namespace waybill
