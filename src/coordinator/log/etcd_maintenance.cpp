#include "coordinator/log/etcd_maintenance.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "common/log.h"

namespace waybill::internal {
namespace {

constexpr char kCompactMethod[] = "/etcdserverpb.KV/Compact";
constexpr char kAlarmMethod[] = "/etcdserverpb.Maintenance/Alarm";
constexpr char kDefragmentMethod[] = "/etcdserverpb.Maintenance/Defragment";

constexpr Duration kMinTimeout = 2400ms;
constexpr Duration kMaxTimeout = 4800ms;
// For the calls that rewrite a member's database.
constexpr Duration kRewriteTimeout = 120s;

constexpr Duration kMemberPollInterval = 500ms;
// While a voter is missing, so that its promotion follows its catch-up promptly.
constexpr Duration kDegradedPollInterval = 25ms;

// A compaction visits every key, and syncs the database several times while appends wait.
constexpr size_t kCompactionsPerRetention = 3;
constexpr size_t kMinRetainedStepCount = 2;
constexpr Duration kMinRecoveryInterval = 250ms;

}  // namespace

EtcdMaintenance::EtcdMaintenance(Runtime& runtime, EtcdClient& client,
                                 const EtcdLogOptions& options)
    : runtime_(runtime),
      client_(client),
      admin_(client),
      configured_endpoints_(client.ListEndpoints()),
      compaction_interval_(options.compaction_interval),
      retained_step_count_(options.history_retention / options.compaction_interval),
      timeout_(kMinTimeout, kMaxTimeout) {
  tasks_.Spawn(FollowMembers());
  tasks_.Spawn(RunCompaction());
  tasks_.Spawn(RunQuotaRecovery());
}

void EtcdMaintenance::RecordAppendResult(const Status& status) {
  has_appended_ |= status.ok();
  if (status.code() == StatusCode::kResourceExhausted) quota_exhausted_.NotifyAll();
}

Task<> EtcdMaintenance::FollowMembers() {
  AdaptiveTimeout timeout(EtcdAdmin::kTimeout, kMaxTimeout);
  // Raft drops a promotion without a reply while another is pending, so the list does not wait for
  // it.
  std::optional<TaskScope> promotion;
  while (true) {
    etcd::MemberListResponse list;
    if ((co_await client_.CallMethod(kEtcdMemberListMethod, etcd::Empty(), list, timeout)).ok()) {
      UseVoters(list.members());
    } else {
      std::vector<std::string> endpoints = client_.ListEndpoints();
      endpoints.insert(endpoints.end(), configured_endpoints_.begin(), configured_endpoints_.end());
      client_.SetEndpoints(endpoints);
    }
    const bool is_degraded = CountVoters(list.members()) < kEtcdVoterCount;
    if (!is_degraded) {
      promotion.reset();
    } else if (!promotion || promotion->IsEmpty()) {
      promotion.emplace().Spawn(PromoteCaughtUpLearner(list.members()));
    }
    const Duration interval = is_degraded ? kDegradedPollInterval : kMemberPollInterval;
    co_await SleepFor(runtime_.clock, runtime_.clock.GetCheckInterval(interval));
  }
}

void EtcdMaintenance::UseVoters(const EtcdMembers& members) {
  std::vector<std::string> endpoints;
  for (const etcd::Member& member : members) {
    if (!member.is_learner() && !GetClientUrl(member).empty()) {
      endpoints.push_back(GetClientUrl(member));
    }
  }
  if (!endpoints.empty() && client_.SetEndpoints(endpoints)) {
    LogInfo("the etcd voters have changed",
            {{"voters", fmt::to_string(fmt::join(endpoints, ","))}});
  }
}

Task<> EtcdMaintenance::PromoteCaughtUpLearner(EtcdMembers members) {
  const auto learner = std::ranges::find(members, true, &etcd::Member::is_learner);
  if (learner == members.end() || GetClientUrl(*learner).empty()) co_return;
  if (!(co_await admin_.GetStatus(GetClientUrl(*learner))).ok()) co_return;
  // Every coordinator tries, so all but one fail.
  if ((co_await admin_.PromoteLearner(client_.ListEndpoints().front(), learner->id())).ok()) {
    LogInfo("promoted an etcd member to a voter", {{"member", learner->name()}});
  }
}

// Every coordinator samples the revision, so that compaction continues after a takeover, but only
// the appender acts.
Task<> EtcdMaintenance::RunCompaction() {
  std::deque<int64_t> revisions;
  int64_t compacted_revision = 0;
  size_t step_count = 0;  // Since the last compaction.
  while (true) {
    co_await SleepFor(runtime_.clock, compaction_interval_);
    revisions.push_back(latest_revision_);
    while (revisions.size() > retained_step_count_ + 1) revisions.pop_front();
    if (!std::exchange(has_appended_, false)) continue;
    if (revisions.size() <= retained_step_count_ || revisions.front() == compacted_revision ||
        ++step_count < retained_step_count_ / kCompactionsPerRetention) {
      continue;
    }
    step_count = 0;
    compacted_revision = revisions.front();
    const Status status = co_await CompactHistory(compacted_revision, false);
    // The next step covers this one, and another coordinator may have been first.
    if (!status.ok())
      LogDebug("cannot compact etcd's history",
               {{"revision", compacted_revision}, {"error", status}});
  }
}

Task<Status> EtcdMaintenance::CompactHistory(int64_t revision, bool should_wait) {
  etcd::CompactionRequest request;
  request.set_revision(revision);
  request.set_physical(should_wait);
  etcd::CompactionResponse response;
  co_return co_await client_.CallMethod(kCompactMethod, request, response, timeout_);
}

Task<> EtcdMaintenance::RunQuotaRecovery() {
  Clock& clock = runtime_.clock;
  while (true) {
    co_await quota_exhausted_.Wait();
    // A quota that is too small for the history would otherwise fill up again and again.
    retained_step_count_ =
        std::max(retained_step_count_ / 2, std::min(retained_step_count_, kMinRetainedStepCount));
    LogWarning(
        "etcd's quota is full: compacting, defragmenting and keeping less history; if this "
        "repeats, "
        "restart each `waybill etcd` with a higher --quota-mib",
        {{"history_ms", retained_step_count_ * compaction_interval_ / 1ms}});
    const TimePoint start_time = clock.GetTime();
    const Status status = co_await ReclaimSpace();
    if (!status.ok()) LogWarning("cannot reclaim etcd's space", {{"error", status}});
    // If the live data exceeds the quota, this leaves the members idle half of the time.
    co_await SleepFor(clock, std::max(kMinRecoveryInterval, clock.GetTime() - start_time));
  }
}

Task<Status> EtcdMaintenance::ReclaimSpace() {
  std::vector<etcd::Alarm> alarms;
  for (const std::string& endpoint : client_.ListEndpoints()) {
    // Once another coordinator has ended the alarm, a defragmentation would stall writes.
    CO_ASSIGN_OR_RETURN(alarms, co_await ListSpaceAlarms());
    if (alarms.empty()) co_return OkStatus();
    // A member that is skipped raises the alarm again when it returns.
    const StatusOr<etcd::StatusResponse> status = co_await admin_.GetStatus(endpoint);
    // A member whose disk hangs still answers, and would delay the others by kRewriteTimeout.
    if (!status.ok() ||
        !(co_await EtcdAdmin(client_, kMaxTimeout).ListMembersAfterCommit(endpoint)).ok())
      continue;
    // Fails if the revision is compacted already.
    (co_await CompactHistory(status->header().revision(), true)).IgnoreError();
    etcd::Empty ignored;
    const Status result = co_await client_.CallEndpoint(endpoint, kDefragmentMethod, etcd::Empty(),
                                                        ignored, kRewriteTimeout);
    if (!result.ok())
      LogWarning("cannot defragment an etcd member", {{"peer", endpoint}, {"error", result}});
  }
  for (const etcd::Alarm& alarm : alarms) {
    etcd::AlarmRequest request;
    request.set_action(etcd::AlarmRequest::DEACTIVATE);
    request.set_member_id(alarm.member_id());
    request.set_type(etcd::NOSPACE);
    etcd::Empty ignored;
    CO_RETURN_IF_ERROR(co_await client_.CallMethod(kAlarmMethod, request, ignored, timeout_));
  }
  LogInfo("disarmed etcd's space alarm");
  co_return OkStatus();
}

Task<StatusOr<std::vector<etcd::Alarm>>> EtcdMaintenance::ListSpaceAlarms() {
  etcd::AlarmRequest request;
  request.set_type(etcd::NOSPACE);
  etcd::AlarmResponse response;
  CO_RETURN_IF_ERROR(co_await client_.CallMethod(kAlarmMethod, request, response, timeout_));
  co_return std::vector(response.alarms().begin(), response.alarms().end());
}

}  // namespace waybill::internal
