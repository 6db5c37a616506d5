// The handlers of the /v1 endpoints. Gateway turns a returned error into its HTTP response.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "event/input/decompressor.h"
#include "gateway/auth/key_scope.h"
#include "gateway/parameters.h"
#include "http/http_message.h"
#include "http/request_metrics.h"
#include "metrics/metric_set.h"
#include "metrics/scrape_jobs.h"
#include "router/router.h"

namespace waybill {

// The limit of EndpointCall::export_budget. Each export buffers a page.
inline constexpr size_t kMaxExportCount = 8;

// One request whose method, parameter names and media type are valid for its endpoint.
struct EndpointCall {
  Runtime& runtime;
  Router& router;
  RequestMetrics& metrics;
  const std::vector<MetricSource>& metric_sources;
  const ScrapeJobs& scrape_jobs;
  const Budget& export_budget;
  ClusterId cluster_id = 0;
  ServerRequest& request;
  std::string_view path_argument;  // Percent-encoded.
  std::string_view media_type;
  ContentEncoding content_encoding = ContentEncoding::kIdentity;
  Parameters parameters;
  KeyScope scope;
};

using EndpointResult = Task<StatusOr<ServerResponse>>;

// With this path, it stores a retraction in place of each event.
inline constexpr std::string_view kRetractPath = "/v1/events/retract";
EndpointResult IngestEvents(EndpointCall& call);
// The checks of IngestEvents that need no body.
Status CheckIngestParameters(const EndpointCall& call);
// Among the first few events of a batch. Absent if body_prefix is compressed, or has too few.
std::optional<int64_t> FindNewestSampleTime(const EndpointCall& call, std::string_view body_prefix);
EndpointResult ReadShipmentEvents(EndpointCall& call);
EndpointResult ReadLatestEvents(EndpointCall& call);
EndpointResult QueryEvents(EndpointCall& call);
EndpointResult ExportEvents(EndpointCall& call);
EndpointResult DescribeRouting(EndpointCall& call);
EndpointResult EraseShipments(EndpointCall& call);
EndpointResult PurgeErasedEvents(EndpointCall& call);
EndpointResult ReadChanges(EndpointCall& call);
EndpointResult ApplyChanges(EndpointCall& call);
EndpointResult DescribeUsedOffsets(EndpointCall& call);
EndpointResult AddUsedOffsets(EndpointCall& call);
EndpointResult DescribeCluster(EndpointCall& call);
EndpointResult ReadNodeMetrics(EndpointCall& call);
EndpointResult ReadClusterMetrics(EndpointCall& call);
EndpointResult ListScrapeTargets(EndpointCall& call);
EndpointResult ServeOperatorPage(EndpointCall& call);
EndpointResult DescribeParts(EndpointCall& call);
EndpointResult AcceptLoss(EndpointCall& call);
// Reads the parameter "job", or draws a new id.
StatusOr<uint64_t> GetJobId(const EndpointCall& call);
EndpointResult VerifyReplicas(EndpointCall& call);
EndpointResult ListQuarantine(EndpointCall& call);
EndpointResult InspectQuarantineEntry(EndpointCall& call);
EndpointResult RestoreQuarantinedRows(EndpointCall& call);
EndpointResult PurgeQuarantine(EndpointCall& call);
EndpointResult SubmitOperation(EndpointCall& call);
EndpointResult ListOperations(EndpointCall& call);
EndpointResult DescribeOperation(EndpointCall& call);
EndpointResult CancelOperation(EndpointCall& call);
// Returns the settings after the changes, which may be empty.
Task<StatusOr<proto::Settings>> SendSettings(EndpointCall& call, proto::Settings changes);
EndpointResult DescribeSettings(EndpointCall& call);
EndpointResult UpdateSettings(EndpointCall& call);
EndpointResult ListIndexes(EndpointCall& call);
EndpointResult AddIndex(EndpointCall& call);
EndpointResult DropIndex(EndpointCall& call);
EndpointResult DescribeUpgrade(EndpointCall& call);
EndpointResult FinalizeUpgrade(EndpointCall& call);
EndpointResult DescribeRetention(EndpointCall& call);
EndpointResult UpdateRetention(EndpointCall& call);
EndpointResult CheckSafeToStop(EndpointCall& call);
EndpointResult CheckNodeSafeToStop(EndpointCall& call);
EndpointResult ListKeys(EndpointCall& call);
EndpointResult CreateKey(EndpointCall& call);
EndpointResult RevokeKey(EndpointCall& call);

}  // namespace waybill
