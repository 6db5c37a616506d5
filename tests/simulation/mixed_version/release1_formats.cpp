#include "simulation/mixed_version/release1_formats.h"

#include <algorithm>
#include <array>

#include "release1/manifest/log_record.h"
#include "release1/part/part.h"
#include "release1/proto/storage.pb.h"
#include "release1/rpc/methods.h"
#include "release1/storage/layout.h"
#include "release1/storage/metadata_record.h"
#include "release1/storage/segment_format.h"
#include "simulation/cluster/disk_inspector.h"

namespace waybill {
namespace {

constexpr std::array kTopLevelNames = {
    release1::kIdentityFileName,       release1::kTopologyFileName,
    release1::kPartsDirectoryName,     release1::kStagingDirectoryName,
    release1::kSegmentsDirectoryName,  release1::kManifestsDirectoryName,
    release1::kQuarantineDirectoryName};

Status IgnoreDamage(const Status& status) {
  return absl::IsUnimplemented(status) ? status : OkStatus();
}

Status CheckFieldsAreKnown(google::protobuf::Message& message) {
  const size_t byte_count = message.ByteSizeLong();
  message.DiscardUnknownFields();
  if (message.ByteSizeLong() == byte_count) return OkStatus();
  return MakeError(StatusCode::kUnimplemented, "a {} has an unknown field besides {{{}}}",
                   message.GetTypeName(), message.ShortDebugString());
}

Status CheckPart(std::string_view bytes) {
  return IgnoreDamage(release1::Part::OpenFromMemory(std::string(bytes)).status());
}

// Searches for the magic number, so that it also finds the records after damage or padding.
template <typename Message>
Status CheckMetadataRecords(release1::MetadataMagic magic, std::string_view bytes) {
  const std::string_view prefix = release1::GetValueBytes(magic);
  for (size_t offset = bytes.find(prefix); offset != std::string_view::npos;
       offset = bytes.find(prefix, offset + 1)) {
    release1::ByteReader reader(bytes.substr(offset));
    Message message;
    const Status status = release1::ReadMetadataRecord(magic, reader, message);
    RETURN_IF_ERROR(status.ok() ? CheckFieldsAreKnown(message) : IgnoreDamage(status));
  }
  return OkStatus();
}

}  // namespace

Status CheckRelease1Append(const LogAppend& append) {
  ASSIGN_OR_RETURN(release1::proto::LogRecord record, release1::DecodeRecord(append.record));
  RETURN_IF_ERROR(CheckFieldsAreKnown(record));
  if (record.has_initial_topology()) {
    RETURN_IF_ERROR(release1::CheckClusterVersion(record.initial_topology()));
  }
  for (const auto& effect : record.shards()) {
    for (const auto& entry : effect.edit().added()) {
      if (entry.format_version() == 1) continue;
      return MakeError(StatusCode::kUnimplemented, "it adds a part of format {}",
                       entry.format_version());
    }
  }
  for (const CheckpointPage& page : append.pages) {
    if (page.value.empty()) continue;
    release1::proto::StatePage message;
    // A checksum follows the message.
    WAYBILL_CHECK(
        message.ParseFromString(page.value.substr(0, page.value.size() - sizeof(uint64_t))));
    RETURN_IF_ERROR(release1::CheckLogFormat(message.format_version()));
    RETURN_IF_ERROR(CheckFieldsAreKnown(message));
  }
  return OkStatus();
}

Status CheckRelease1File(std::string_view path, std::string_view bytes) {
  using enum release1::MetadataMagic;
  path.remove_prefix(GetDataPath("").size());
  path = release1::RemoveSuffix(path, release1::kTemporarySuffix).value_or(path);
  const std::string_view top_level_name = path.substr(0, path.find('/'));
  const std::string_view file_name = path.substr(path.rfind('/') + 1);
  if (std::ranges::count(kTopLevelNames, top_level_name) == 0) {
    return absl::UnimplementedError("the name is unknown");
  }
  if (path == release1::kIdentityFileName && bytes.starts_with("format_version: ") &&
      !bytes.starts_with("format_version: 1\n")) {
    return absl::UnimplementedError("the format_version is not 1");
  }
  if (path == release1::kTopologyFileName) {
    return CheckMetadataRecords<release1::proto::StoredTopology>(kTopology, bytes);
  }
  if (top_level_name == release1::kManifestsDirectoryName) {
    return CheckMetadataRecords<release1::proto::JournalRecord>(kJournal, bytes);
  }
  if (top_level_name == release1::kQuarantineDirectoryName) {
    if (!path.ends_with(".record")) return OkStatus();
    return CheckMetadataRecords<release1::proto::QuarantineRecord>(kQuarantine, bytes);
  }
  if (const auto generation = release1::ParseSegmentFileName(file_name)) {
    ASSIGN_OR_RETURN(const auto records, release1::ScanSegment(bytes, *generation));
    for (const release1::SegmentRecord& record : records)
      RETURN_IF_ERROR(CheckPart(record.payload));
  }
  return release1::ParsePartFileName(file_name) ? CheckPart(bytes) : OkStatus();
}

Status CheckRelease1Frame(const FrameHeader& header, std::string_view payload) {
  if (header.message_version != 1) {
    return MakeError(StatusCode::kUnimplemented, "it has message version {}",
                     header.message_version);
  }
  if (header.kind != FrameKind::kRequest || header.method_id != release1::kReplicateMethod.id) {
    return OkStatus();
  }
  release1::proto::ReplicateRequest request;
  RETURN_IF_ERROR(ParseMessage(payload, request));
  return CheckPart(request.part());
}

}  // namespace waybill
