#include "replica/change_service.h"

#include <algorithm>
#include <functional>

#include "query/query_job.h"

namespace waybill {
namespace {

// A consumer at the tail mostly needs a few insert parts, which cost less than a thread hand-off.
constexpr uint64_t kMaxInlineRowCount = 256;

LogIndex GetLastVersion(const proto::FeedPosition& position) {
  return (position.has_window() ? position.window().target() : position.version())
      .manifest_version();
}

proto::ChangesResponse MakeInvalidation(std::string_view reason) {
  proto::ChangesResponse response;
  response.mutable_invalidation_reason()->assign(reason);
  return response;
}

// Returns why the rows after version are not those that followed it, or an empty string.
std::string_view FindInvalidationReason(const ShardState& state, LogIndex version) {
  if (version == 0) return {};
  if (GetEpoch(version) != GetEpoch(state.GetVersion())) return "the cluster has been recovered";
  if (version < state.GetManifest().GetFeedStartVersion()) {
    return "a loss has been accepted, or a restore has attached parts";
  }
  return {};
}

// Makes position end with the last log record that the replica knows. With the version of an idle
// shard, it would seem to precede an attach in any shard that is merged with this one.
Status OpenWindow(const Replica& replica, proto::FeedPosition& position) {
  ASSIGN_OR_RETURN(proto::LogPosition token, replica.FindTokenPosition());
  if (const proto::LogPosition& known = replica.GetState().GetPosition();
      known.index() > token.index() && GetEpoch(known.index()) == GetEpoch(token.index())) {
    token = known;
  }
  const Manifest& manifest = replica.GetState().GetManifest();
  proto::FeedWindow& window = *position.mutable_window();
  // The head that a recovery sets has no commit version, and follows the rows of earlier epochs.
  window.mutable_target()->set_commit_version(
      std::max(manifest.GetHeadCommitVersion(), GetFirstIndex(GetEpoch(manifest.GetVersion()))));
  window.mutable_target()->set_manifest_version(token.index());
  window.set_next_hash(position.hash_range().first());
  position.set_history_id(token.history_id());
  return OkStatus();
}

void CloseWindow(proto::FeedPosition& position) {
  *position.mutable_version() = position.window().target();
  position.clear_window();
}

// Selects the parts of a prefix of the window's remaining hashes.
StatusOr<RangeScan> SelectParts(const Replica& replica, const proto::FeedPosition& position) {
  const proto::FeedWindow& window = position.window();
  const VersionRange insert_versions{
      position.has_version() ? position.version().manifest_version() + 1 : 0,
      window.target().manifest_version()};
  RangeScan scan{{window.next_hash(), position.hash_range().last()}, replica.GetVisibleTimes()};
  PartIndex::PartList parts;
  for (const auto& [day_key, day] : replica.GetState().GetIndex().GetDays()) {
    if (day.last_insert_version < insert_versions.first) continue;
    for (const LivePart* part : day.parts) {
      const ManifestEntry& entry = part->entry;
      if (!entry.insert_versions.Overlaps(insert_versions)) continue;
      parts.push_back(part);
      // Ending with the narrowest slice at the first hash avoids pinning the whole manifest.
      if (entry.visible_range.Contains(scan.hash_range.first)) {
        scan.hash_range.last = std::min(scan.hash_range.last, entry.visible_range.last);
      }
    }
  }
  std::erase_if(parts, [&](const LivePart* part) {
    return !part->entry.visible_range.Overlaps(scan.hash_range);
  });
  ASSIGN_OR_RETURN(scan.parts, replica.PinParts(parts, scan.hash_range, scan.time_range));
  NarrowWindow(scan);
  return scan;
}

// page has been read from the window's next hash to last_hash at most.
void AdvanceWindow(const ChangePage& page, uint64_t last_hash, proto::FeedPosition& position) {
  const uint64_t end_hash = position.hash_range().last();
  if (!page.next_hash && last_hash == end_hash) return CloseWindow(position);
  proto::FeedWindow& window = *position.mutable_window();
  const uint64_t next_hash = page.next_hash.value_or(last_hash + 1);
  // Hashes are uniform, so the unread ones have about the density of those just read.
  const double remaining_count = double(page.order_versions.size() + 1) *
                                 double(end_hash - next_hash) /
                                 (double(next_hash - window.next_hash()) + 1);
  window.set_remaining_count(uint64_t(std::min<double>(remaining_count, UINT32_MAX)));
  window.set_next_hash(next_hash);
  window.clear_after();
  if (page.next_after) *window.mutable_after() = *page.next_after;
}

bool IsSmallScan(const RangeScan& scan) {
  uint64_t row_count = 0;
  for (const VisiblePart& visible : scan.parts) {
    if (visible.part->GetMemoryBytes().empty()) return false;
    row_count += visible.part->GetInfo().row_count;
  }
  return row_count <= kMaxInlineRowCount;
}

}  // namespace

void ChangeService::AddMethods(RpcServer& server) {
  server.AddMethod(kChangesMethod, std::bind_front(&ChangeService::HandleChanges, this));
}

Task<StatusOr<proto::ChangesResponse>> ChangeService::HandleChanges(proto::ChangesRequest request) {
  proto::FeedPosition& position = *request.mutable_position();
  const HashRange hash_range = FromProto(position.hash_range());
  if (hash_range.IsEmpty() ||
      (position.has_window() && !hash_range.Contains(position.window().next_hash()))) {
    co_return absl::InvalidArgumentError("hash_range is empty, or lacks window.next_hash");
  }
  CO_ASSIGN_OR_RETURN(std::shared_ptr<Replica> replica, replicas_.FindReplica(hash_range));
  const LogIndex last_version = GetLastVersion(position);
  proto::ReadOptions& options = *request.mutable_options();
  // An earlier version could have ties that the previous page has seen retracted.
  options.set_token_index(std::max(last_version, position.window().after().manifest_version()));
  options.mutable_token_position()->set_index(last_version);
  options.mutable_token_position()->set_history_id(position.history_id());
  const Status status = co_await replica->WaitUntilFresh(options);
  if (absl::IsInvalidArgument(status)) {
    co_return MakeInvalidation("the cluster's log has been rolled back");
  }
  CO_RETURN_IF_ERROR(status);
  if (const std::string_view reason = FindInvalidationReason(replica->GetState(), last_version);
      !reason.empty()) {
    co_return MakeInvalidation(reason);
  }

  if (!position.has_window()) CO_RETURN_IF_ERROR(OpenWindow(*replica, position));
  const proto::FeedWindow& window = position.window();
  ChangeScan scan{
      .commit_versions = {position.has_version() ? position.version().commit_version() + 1 : 0,
                          window.target().commit_version()},
      .max_row_count = request.max_row_count(),
      .max_byte_count = request.max_byte_count()};
  proto::ChangesResponse response;
  if (scan.max_row_count == 0 || scan.commit_versions.IsEmpty()) {
    CloseWindow(position);
  } else {
    if (window.has_after()) scan.after = window.after();
    CO_ASSIGN_OR_RETURN(scan.rows, SelectParts(*replica, position));
    const LogIndex read_version = replica->GetState().GetVersion();
    replica.reset();  // It would delay the disposal of a released replica.
    const uint64_t last_hash = scan.rows.hash_range.last;
    CO_ASSIGN_OR_RETURN(ChangePage page, co_await ReadPage(std::move(scan)));
    if (page.has_crossed_tie) {
      co_return MakeInvalidation("a restore has moved an event across the cursor");
    }
    if (page.next_after) page.next_after->set_manifest_version(read_version);
    AdvanceWindow(page, last_hash, position);
    response.set_rows(std::move(page.rows));
    response.mutable_order_versions()->Add(page.order_versions.begin(), page.order_versions.end());
  }
  *response.mutable_next() = std::move(position);
  co_return response;
}

Task<StatusOr<ChangePage>> ChangeService::ReadPage(ChangeScan scan) {
  const bool is_small = IsSmallScan(scan.rows);
  auto read_page = [scan = std::move(scan)] {
    PartId failed_part;
    StatusOr<ChangePage> page = CatchExceptions([&] { return ReadChangePage(scan, failed_part); });
    return std::pair(std::move(page), failed_part);
  };
  AdmissionQueue::Ticket ticket;
  if (!is_small) {
    CO_ASSIGN_OR_RETURN(ticket, co_await jobs_.Acquire());
  }
  auto [page, failed_part] =
      is_small ? read_page()
               : co_await RunOnWorker(runtime_.workers, Lane::kBackground, std::move(read_page));
  if (page.ok() || failed_part == PartId()) co_return std::move(page);
  replicas_.ReportReadError(failed_part, page.status());
  co_return MakeError(StatusCode::kUnavailable, "cannot read part {}: {}", failed_part,
                      page.status());
}

}  // namespace waybill
