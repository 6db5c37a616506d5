#pragma once

#include <gtest/gtest.h>

#include "manifest/proto_conversion.h"
#include "query/export_page.h"
#include "query/query_service.h"
#include "simulation/world/world.h"
#include "support/fake_snapshots.h"

namespace waybill {

inline std::string MakeRow(std::string_view shipment_id, int64_t time_us,
                           std::string_view event_id) {
  RowFields fields{.shipment_id = shipment_id,
                   .time_us = time_us,
                   .presence_mask = GetStringFieldBit(0),
                   .strings = {event_id}};
  std::string row;
  AppendRow(fields, row);
  return row;
}

inline Rows CopyRows(std::string_view bytes) {
  Rows rows;
  for (const RowView row : SplitRows(bytes)) rows.emplace_back(row.GetBytes());
  return rows;
}

class QueryServiceTest : public testing::Test, private WorkerPool {
 protected:
  static proto::TimelineRequest MakeTimelineRequest(std::string_view shipment_id,
                                                    uint32_t limit = 1000) {
    proto::TimelineRequest request;
    request.set_shipment_id(std::string(shipment_id));
    request.set_limit(limit);
    return request;
  }

  static proto::LatestRequest MakeLatestRequest(const std::vector<std::string>& shipment_ids) {
    proto::LatestRequest request;
    request.mutable_shipment_ids()->Add(shipment_ids.begin(), shipment_ids.end());
    return request;
  }

  template <typename Request>
  static Request MakeScanRequest(HashRange hash_range = {}, TimeRange time_range = {}) {
    Request request;
    ToProto(hash_range, request.mutable_hash_range());
    ToProto(time_range, request.mutable_options()->mutable_time_range());
    return request;
  }

  static proto::AggregateRequest MakeCountRequest(HashRange hash_range = {},
                                                  TimeRange time_range = {}) {
    auto request = MakeScanRequest<proto::AggregateRequest>(hash_range, time_range);
    request.mutable_control()->set_timeout_ms(10'000);
    request.mutable_grouping()->add_aggregates();
    return request;
  }

  static proto::ScanRequest MakePageRequest() {
    auto request = MakeScanRequest<proto::ScanRequest>();
    request.mutable_control()->set_timeout_ms(10'000);
    request.set_max_row_count(10);
    return request;
  }

  // Each follows the continuations to the end, and records the size of each page.

  Rows ReadWholeTimeline(proto::TimelineRequest request) {
    Rows rows;
    for (;;) {
      const auto response = world_.RunTask(service_.HandleTimeline(request)).value();
      const size_t row_count = AddPage(response.rows(), rows);
      EXPECT_LE(row_count, request.limit());
      EXPECT_TRUE(row_count > 0 || !request.has_after()) << "has_more preceded an empty page";
      if (!response.has_more()) return rows;
      ToProto(TimelinePosition::FromRow(ViewRow(rows.back()), response.last_order_version()),
              request.mutable_after());
    }
  }

  Rows ReadAllLatest(proto::LatestRequest request) {
    Rows rows;
    while (request.shipment_ids_size() > 0) {
      const auto response = world_.RunTask(service_.HandleLatest(request)).value();
      AddPage(response.rows(), rows);
      WAYBILL_CHECK(response.answered_count() > 0);
      request.mutable_shipment_ids()->DeleteSubrange(0, int(response.answered_count()));
    }
    return rows;
  }

  Rows ReadWholeExport(proto::ExportRequest request) {
    Rows rows;
    for (;;) {
      const auto response = world_.RunTask(service_.HandleExport(request)).value();
      AddPage(response.rows(), rows);
      if (!response.has_next()) return rows;
      request = response.next();
    }
  }

  // Runs each of the five read procedures once.
  std::vector<Status> RunEachProcedure(const proto::ReadOptions& options = {}) {
    const auto add_options = [&](auto request) {
      *request.mutable_options() = options;
      return request;
    };
    return {
        world_.RunTask(service_.HandleTimeline(add_options(MakeTimelineRequest("a")))).status(),
        world_.RunTask(service_.HandleLatest(add_options(MakeLatestRequest({"a"})))).status(),
        world_.RunTask(service_.HandleAggregate(add_options(MakeCountRequest()))).status(),
        world_.RunTask(service_.HandleScan(add_options(MakePageRequest()))).status(),
        world_.RunTask(service_.HandleExport(add_options(MakeScanRequest<proto::ExportRequest>())))
            .status()};
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  Runtime& base_ = process_.GetRuntime();
  Runtime runtime_{base_.clock, base_.network, base_.file_system, *this, base_.random};
  FakeSnapshots snapshots_{process_.GetDisk()};
  QueryService service_{runtime_, snapshots_};
  std::vector<Lane> job_lanes_;
  std::vector<size_t> page_sizes_;

 private:
  void SubmitJob(Lane lane, Callback work, Callback on_done) override {
    job_lanes_.push_back(lane);
    base_.workers.SubmitJob(lane, std::move(work), std::move(on_done));
  }

  size_t AddPage(std::string_view page, Rows& rows) {
    page_sizes_.push_back(page.size());
    const Rows page_rows = CopyRows(page);
    rows.insert(rows.end(), page_rows.begin(), page_rows.end());
    return page_rows.size();
  }
};

}  // namespace waybill
