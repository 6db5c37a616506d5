#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/zone_handler.h"
#include "event/row.h"
#include "manifest/proto_conversion.h"
#include "part/row_order.h"
#include "rpc/methods.h"
#include "rpc/rpc_server.h"
#include "support/event_count.h"

namespace waybill {

// Serves every shard from memory, a few rows at a time.
class MemoryStore {
 public:
  static constexpr size_t kPageRowCount = 4;
  static constexpr LogIndex kWriteVersion = 77;

  explicit MemoryStore(Runtime& runtime) : clock_(runtime.clock), server_(runtime) {
    AddMethod(kWriteMethod);
    AddMethod(kTimelineMethod);
    AddMethod(kLatestMethod);
    AddMethod(kAggregateMethod);
    AddMethod(kExportMethod);
    server_.AddMethod(kZoneOffsetsMethod, HandleZoneOffsets);
    WAYBILL_CHECK(server_.Listen("store:1").ok());
  }

  RpcServer& GetServer() { return server_; }

  std::vector<std::string> rows;  // In row order.
  std::optional<HashRange> unavailable_range;
  Duration delay{};
  LogIndex manifest_version = 0;  // 0 as from an older release.
  bool is_lagging = false;        // Only a strong read then sees any row.
  size_t max_latest_count = SIZE_MAX;
  proto::ReadOptions last_options;

 private:
  template <typename Request, typename Response>
  void AddMethod(Method<Request, Response> method) {
    server_.AddMethod(method, std::bind_front(&MemoryStore::HandleCall<Request, Response>, this));
  }

  template <typename Request, typename Response>
  Task<StatusOr<Response>> HandleCall(Request request) {
    if constexpr (requires { request.hash_range(); }) {
      if (unavailable_range && unavailable_range->Overlaps(FromProto(request.hash_range()))) {
        co_return absl::UnavailableError("no quorum");
      }
    }
    if (delay > 0s) co_await SleepFor(clock_, delay);
    Response response;
    FillResponse(request, response);
    if constexpr (requires { response.manifest_version(); }) {
      response.set_manifest_version(manifest_version);
    }
    co_return response;
  }

  std::vector<RowView> SelectRows(const proto::ReadOptions& options, HashRange hashes) {
    last_options = options;
    if (is_lagging && options.consistency() != proto::CONSISTENCY_STRONG) return {};
    const TimeRange times =
        options.has_time_range() ? FromProto(options.time_range()) : TimeRange{};
    std::vector<RowView> selected;
    for (const std::string& bytes : rows) {
      const RowView row(bytes.data());
      if (hashes.Contains(row.GetHash()) && times.Contains(row.GetTime())) selected.push_back(row);
    }
    return selected;
  }

  std::vector<RowView> SelectShipment(const proto::ReadOptions& options, std::string_view id) {
    return SelectRows(options, {HashShipmentId(id), HashShipmentId(id)});
  }

  void FillResponse(const proto::WriteRequest& request, proto::WriteResponse& response) {
    for (const RowView row : SplitRows(request.rows())) {
      const auto position = std::ranges::partition_point(
          rows, [row](const std::string& bytes) { return RowView(bytes.data()) < row; });
      const bool is_duplicate = position != rows.end() && *position == row.GetBytes();
      if (!is_duplicate) rows.emplace(position, row.GetBytes());
      response.set_inserted_count(response.inserted_count() + !is_duplicate);
      response.set_duplicate_count(response.duplicate_count() + is_duplicate);
    }
    response.set_version(kWriteVersion);
    response.set_writer_node_id(1);
  }

  void FillResponse(const proto::TimelineRequest& request, proto::TimelineResponse& response) {
    std::vector<RowView> selected = SelectShipment(request.options(), request.shipment_id());
    if (request.is_descending()) std::ranges::reverse(selected);
    const proto::TimelineKey& after = request.after();
    const std::pair after_key(after.time_us(),
                              Fingerprint{after.tie_breaker_high(), after.tie_breaker_low()});
    std::erase_if(selected, [&](RowView row) {
      const std::pair key(row.GetTime(), row.ComputeTieBreaker());
      return request.has_after() && (request.is_descending() ? key >= after_key : key <= after_key);
    });
    const size_t count = std::min({selected.size(), size_t{request.limit()}, kPageRowCount});
    for (size_t index = 0; index < count; ++index) {
      *response.mutable_rows() += selected[index].GetBytes();
    }
    response.set_has_more(count < selected.size());
  }

  void FillResponse(const proto::LatestRequest& request, proto::LatestResponse& response) {
    for (const std::string& id : request.shipment_ids()) {
      const std::vector<RowView> selected = SelectShipment(request.options(), id);
      if (!selected.empty()) *response.mutable_rows() += selected.back().GetBytes();
      response.set_answered_count(response.answered_count() + 1);
      if (response.answered_count() == max_latest_count) break;
    }
  }

  void FillResponse(const proto::AggregateRequest& request, proto::AggregateResponse& response) {
    response =
        MakeCountResponse(SelectRows(request.options(), FromProto(request.hash_range())).size());
  }

  // All rows have one order version, so ties are in row order.
  static bool FollowsStart(RowView row, const proto::ExportRequest& request) {
    const RowView after(request.after_row().data());
    if (!request.has_after_tie() || !IsTie(row, after)) return row > after;
    const proto::ExportedTie& tie = request.after_tie();
    return row.ComputeTieBreaker() > Fingerprint{tie.tie_breaker_high(), tie.tie_breaker_low()};
  }

  void FillResponse(const proto::ExportRequest& request, proto::ExportResponse& response) {
    size_t count = 0;
    for (const RowView row : SelectRows(request.options(), FromProto(request.hash_range()))) {
      if (!request.after_row().empty() && !FollowsStart(row, request)) continue;
      *response.mutable_rows() += row.GetBytes();
      if (++count < kPageRowCount) continue;
      *response.mutable_next() = request;
      response.mutable_next()->set_after_row(std::string(row.GetBytes()));
      response.mutable_next()->clear_after_tie();
      return;
    }
  }

  Clock& clock_;
  RpcServer server_;
};

}  // namespace waybill
