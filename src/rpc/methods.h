// The table of remote procedures. An id is never reused.
#pragma once

#include <cstdint>

#include "common/request_class.h"
#include "proto/backup.pb.h"
#include "proto/coordinator.pb.h"
#include "proto/metrics.pb.h"
#include "proto/node.pb.h"
#include "proto/query.pb.h"
#include "proto/recovery.pb.h"
#include "proto/repair.pb.h"
#include "proto/replica.pb.h"

namespace waybill {

template <typename RequestMessage, typename ResponseMessage>
struct Method {
  using Request = RequestMessage;
  using Response = ResponseMessage;
  uint16_t id;
  // With TLS, a storage node's certificate may not call it.
  bool requires_admin = false;
  RequestClass request_class = RequestClass::kCommit;  // Unless a call names another.
};

// Served by coordinators.
inline constexpr Method<proto::InitRequest, proto::InitResponse> kInitMethod{1, true};
inline constexpr Method<proto::RegisterRequest, proto::RegisterResponse> kRegisterMethod{2};
inline constexpr Method<proto::CommitRequest, proto::CommitResponse> kCommitMethod{3};
inline constexpr Method<proto::SyncRequest, proto::SyncResponse> kSyncMethod{4};
inline constexpr Method<proto::ClusterStatusRequest, proto::ClusterStatusResponse>
    kClusterStatusMethod{5};
inline constexpr Method<proto::SubmitOperationRequest, proto::OperationResponse>
    kSubmitOperationMethod{6};
inline constexpr Method<proto::CancelOperationRequest, proto::OperationResponse>
    kCancelOperationMethod{7};
inline constexpr Method<proto::UpdateSettingsRequest, proto::UpdateSettingsResponse>
    kUpdateSettingsMethod{8};
// The id 9 is reserved.
inline constexpr Method<proto::RemoveCoordinatorRequest, proto::RemoveCoordinatorResponse>
    kRemoveCoordinatorMethod{400, true};
inline constexpr Method<proto::FinalizeUpgradeRequest, proto::FinalizeUpgradeResponse>
    kFinalizeUpgradeMethod{470};
inline constexpr Method<proto::UpdateKeysRequest, proto::UpdateKeysResponse> kUpdateKeysMethod{410};
inline constexpr Method<proto::UpdateRetentionRequest, proto::UpdateRetentionResponse>
    kUpdateRetentionMethod{450};
inline constexpr Method<proto::AcceptLossRequest, proto::AcceptLossResponse> kAcceptLossMethod{445};
inline constexpr Method<proto::ResolvePartsRequest, proto::ResolvePartsResponse>
    kResolvePartsMethod{680};
inline constexpr Method<proto::MetricsRequest, proto::Metrics> kMetricsMethod{420};
inline constexpr Method<proto::ZoneOffsetsRequest, proto::ZoneOffsets> kZoneOffsetsMethod{427};
inline constexpr Method<proto::AddUsedOffsetsRequest, proto::AddUsedOffsetsResponse>
    kAddUsedOffsetsMethod{428};
inline constexpr Method<proto::StandbyHeartbeatRequest, proto::StandbyHeartbeatResponse>
    kStandbyHeartbeatMethod{430};
inline constexpr Method<proto::ControlHostRequest, proto::ControlHostReport> kControlHostMethod{
    431};
inline constexpr Method<proto::AnnounceSuccessorRequest, proto::AnnounceSuccessorResponse>
    kAnnounceSuccessorMethod{432, true};

// Served by nodes and coordinators, also before they have registered.
inline constexpr Method<proto::IdentifyProcessRequest, proto::IdentifyProcessResponse>
    kIdentifyProcessMethod{485};

// Served by nodes, for gateways.
inline constexpr Method<proto::WriteRequest, proto::WriteResponse> kWriteMethod{100};
inline constexpr Method<proto::TimelineRequest, proto::TimelineResponse> kTimelineMethod{
    .id = 101, .request_class = RequestClass::kInteractive};
inline constexpr Method<proto::LatestRequest, proto::LatestResponse> kLatestMethod{
    .id = 102, .request_class = RequestClass::kInteractive};
inline constexpr Method<proto::ExportRequest, proto::ExportResponse> kExportMethod{
    .id = 104, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::ListPartsRequest, proto::ListPartsResponse> kListPartsMethod{
    .id = 105, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::AggregateRequest, proto::AggregateResponse> kAggregateMethod{
    .id = 110, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::ScanRequest, proto::ScanResponse> kScanMethod{
    .id = 111, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::CancelQueryRequest, proto::CancelQueryResponse> kCancelQueryMethod{
    112};

// Served by nodes, for coordinators.
inline constexpr Method<proto::PauseCommitsRequest, proto::PauseCommitsResponse>
    kPauseCommitsMethod{150};
inline constexpr Method<proto::AnnounceTopologyRequest, proto::AnnounceTopologyResponse>
    kAnnounceTopologyMethod{151};
inline constexpr Method<proto::BackupTaskRequest, proto::BackupTaskResponse> kRunBackupTaskMethod{
    440};

// Served by nodes, for the other replicas of a shard.
inline constexpr Method<proto::HeartbeatRequest, proto::HeartbeatResponse> kHeartbeatMethod{200};
inline constexpr Method<proto::ReplicateRequest, proto::HoldResponse> kReplicateMethod{201};
inline constexpr Method<proto::ConfirmRowsRequest, proto::HoldResponse> kConfirmRowsMethod{202};
inline constexpr Method<proto::AdoptMergeRequest, proto::HoldResponse> kAdoptMergeMethod{203};
inline constexpr Method<proto::FetchPartRequest, proto::FetchPartResponse> kFetchPartMethod{204};

// Served by nodes, for an operator's gateway.
inline constexpr Method<proto::VerifyRequest, proto::VerifyResponse> kVerifyMethod{
    .id = 300, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::ListQuarantineRequest, proto::ListQuarantineResponse>
    kListQuarantineMethod{301};
inline constexpr Method<proto::SalvageRequest, proto::SalvageResponse> kSalvageMethod{
    .id = 302, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::PurgeQuarantineRequest, proto::PurgeQuarantineResponse>
    kPurgeQuarantineMethod{303};
inline constexpr Method<proto::FindRowsRequest, proto::FindRowsResponse> kFindRowsMethod{
    .id = 310, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::SalvageRequest, proto::SalvageResponse> kSalvageLossMethod{
    .id = 311, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::DescribeLossesRequest, proto::DescribeLossesResponse>
    kDescribeLossesMethod{312};
inline constexpr Method<proto::PrepareRemovalRequest, proto::PrepareRemovalResponse>
    kPrepareRemovalMethod{313};
// Release 3 uses 317.
inline constexpr Method<proto::CompareOrderRequest, proto::CompareOrderResponse>
    kCompareOrderMethod{.id = 660, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::LowerOrderRequest, proto::LowerOrderResponse> kLowerOrderMethod{
    .id = 661, .request_class = RequestClass::kBulk};

// Served by coordinators, for a recovery.
inline constexpr Method<proto::InspectLogRequest, proto::InspectLogResponse> kInspectLogMethod{
    350, true};
inline constexpr Method<proto::AppendRecoveryRecordRequest, proto::AppendRecoveryRecordResponse>
    kAppendRecoveryRecordMethod{351, true};

// Served by nodes, also before they have registered.
inline constexpr Method<proto::RevokedKeysRequest, proto::RevokedKeysResponse> kRevokedKeysMethod{
    411};
inline constexpr Method<proto::RevokedKeysResponse, proto::AddRevocationsResponse>
    kAddRevocationsMethod{412, true};
inline constexpr Method<proto::CheckNodeRequest, proto::CheckNodeResponse> kCheckNodeMethod{720};
inline constexpr Method<proto::CheckEtcdMembersRequest, proto::CheckEtcdMembersResponse>
    kCheckEtcdMembersMethod{721};
inline constexpr Method<proto::SurveyNodeRequest, proto::SurveyNodeResponse> kSurveyNodeMethod{360};
inline constexpr Method<proto::SurveyReplicaRequest, proto::SurveyReplicaResponse>
    kSurveyReplicaMethod{361};
inline constexpr Method<proto::NodeStatusRequest, proto::NodeStatusResponse> kNodeStatusMethod{362};
inline constexpr Method<proto::LogEvidenceRequest, proto::LogEvidence> kLogEvidenceMethod{385};
inline constexpr Method<proto::LogEvidence, proto::ReportEndedRunResponse> kReportEndedRunMethod{
    386};
inline constexpr Method<proto::VerifyCopiesRequest, proto::VerifyCopiesResponse>
    kVerifyCopiesMethod{.id = 370, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::PendingPartList, proto::StorePendingPartsResponse>
    kStorePendingPartsMethod{371, true};

}  // namespace waybill
