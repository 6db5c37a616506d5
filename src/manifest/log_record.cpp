#include "manifest/log_record.h"

#include "common/version.h"

namespace waybill {

StatusOr<proto::LogRecord> DecodeRecord(std::string_view bytes) {
  proto::LogRecord record;
  RETURN_IF_ERROR(DecodeRecord(bytes, record));
  return record;
}

Status DecodeRecord(std::string_view bytes, proto::LogRecord& record) {
  if (!record.ParseFromArray(bytes.data(), int(bytes.size()))) {
    return MakeError(StatusCode::kDataLoss, "a log record of {} bytes is malformed", bytes.size());
  }
  return CheckLogFormat(record.format_version());
}

std::string MakeFreezeReason(const Status& cause) {
  return fmt::format(
      "the coordinators' log was erased, has regressed or has forked ({}); nothing is deleted; run "
      "`waybill recover` to rebuild it from the replicas",
      cause);
}

Status CheckLogFormat(uint32_t format_version) {
  if (format_version == 0) return absl::DataLossError("a log record or page has no format version");
  if (format_version > kMaxReadableFormats.log_record) {
    return MakeError(StatusCode::kUnimplemented,
                     "the log has format version {}, but this binary reads versions up to {}",
                     format_version, kMaxReadableFormats.log_record);
  }
  return OkStatus();
}

Status CheckClusterVersion(const proto::Topology& topology) {
  const ClusterVersion version = topology.cluster_version();
  if (version >= kMinClusterVersion && version <= kMaxClusterVersion) return OkStatus();
  return MakeError(StatusCode::kUnimplemented,
                   "the cluster has version {}, but this binary supports versions {} to {}",
                   version, kMinClusterVersion, kMaxClusterVersion);
}

}  // namespace waybill
