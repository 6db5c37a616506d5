#include "simulation/mixed_version/previous_formats.h"

#include <algorithm>
#include <array>
#include <vector>

#include "previous_release/backup/backup_directory.h"
#include "previous_release/common/version.h"
#include "previous_release/manifest/log_record.h"
#include "previous_release/part/part.h"
#include "previous_release/proto/storage.pb.h"
#include "previous_release/rpc/methods.h"
#include "previous_release/storage/layout.h"
#include "previous_release/storage/metadata_record.h"
#include "previous_release/storage/segment_format.h"
#include "simulation/cluster/disk_inspector.h"

namespace waybill {
namespace {

constexpr std::array kTopLevelNames = {
    previous_release::kIdentityFileName,       previous_release::kTopologyFileName,
    previous_release::kPartsDirectoryName,     previous_release::kStagingDirectoryName,
    previous_release::kSegmentsDirectoryName,  previous_release::kManifestsDirectoryName,
    previous_release::kQuarantineDirectoryName};

constexpr auto kFormats = previous_release::kMaxReadableFormats;

// The previous release never opens it.
constexpr std::string_view kIgnoredFileName = "PENDING_PARTS";

// uncertain_count and has_incomplete_counts only qualify the counts that a restore reports.
bool IsIgnoredField(const google::protobuf::Message& message, int number) {
  return number == 740 &&
         (message.GetDescriptor() == previous_release::proto::BackupCounts::descriptor() ||
          message.GetDescriptor() == previous_release::proto::BackupProgress::descriptor());
}

Status IgnoreDamage(const Status& status) {
  return absl::IsUnimplemented(status) ? status : OkStatus();
}

// The parser keeps an unknown enumerator as the value of its field.
Status CheckFieldsAreKnown(const google::protobuf::Message& message) {
  using google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  const auto& unknown_fields = reflection.GetUnknownFields(message);
  for (int index = 0; index < unknown_fields.field_count(); ++index) {
    const int number = unknown_fields.field(index).number();
    if (IsIgnoredField(message, number)) continue;
    return MakeError(StatusCode::kUnimplemented, "a {} has the unknown field {}",
                     message.GetTypeName(), number);
  }
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    const bool is_repeated = field->is_repeated();
    const int count = is_repeated ? reflection.FieldSize(message, field) : 1;
    for (int index = 0; index < count; ++index) {
      if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
        RETURN_IF_ERROR(
            CheckFieldsAreKnown(is_repeated ? reflection.GetRepeatedMessage(message, field, index)
                                            : reflection.GetMessage(message, field)));
      } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_ENUM) {
        const int value = is_repeated ? reflection.GetRepeatedEnumValue(message, field, index)
                                      : reflection.GetEnumValue(message, field);
        if (field->enum_type()->FindValueByNumber(value) != nullptr) continue;
        return MakeError(StatusCode::kUnimplemented, "{} has the unknown value {}",
                         field->full_name(), value);
      }
    }
  }
  return OkStatus();
}

Status CheckPart(std::string_view bytes) {
  return IgnoreDamage(previous_release::Part::OpenFromMemory(std::string(bytes)).status());
}

// Searches for the magic number, so that it also finds the records after damage or padding.
template <typename Message>
Status CheckMetadataRecords(previous_release::MetadataMagic magic, std::string_view bytes) {
  const std::string_view prefix = previous_release::GetValueBytes(magic);
  for (size_t offset = bytes.find(prefix); offset != std::string_view::npos;
       offset = bytes.find(prefix, offset + 1)) {
    previous_release::ByteReader reader(bytes.substr(offset));
    Message message;
    const Status status = previous_release::ReadMetadataRecord(magic, reader, message);
    RETURN_IF_ERROR(status.ok() ? CheckFieldsAreKnown(message) : IgnoreDamage(status));
  }
  return OkStatus();
}

}  // namespace

Status CheckPreviousAppend(const LogAppend& append) {
  ASSIGN_OR_RETURN(const auto record, previous_release::DecodeRecord(append.record));
  RETURN_IF_ERROR(CheckFieldsAreKnown(record));
  if (record.has_initial_topology()) {
    RETURN_IF_ERROR(previous_release::CheckClusterVersion(record.initial_topology()));
  }
  for (const auto& effect : record.shards()) {
    for (const auto& entry : effect.edit().added()) {
      if (entry.format_version() <= kFormats.part) continue;
      return MakeError(StatusCode::kUnimplemented, "it adds a part of format {}",
                       entry.format_version());
    }
  }
  for (const CheckpointPage& page : append.pages) {
    if (page.value.empty()) continue;
    previous_release::proto::StatePage message;
    // A checksum follows the message.
    WAYBILL_CHECK(
        message.ParseFromString(page.value.substr(0, page.value.size() - sizeof(uint64_t))));
    RETURN_IF_ERROR(previous_release::CheckLogFormat(message.format_version()));
    RETURN_IF_ERROR(CheckFieldsAreKnown(message));
  }
  return OkStatus();
}

Status CheckPreviousFile(std::string_view path, std::string_view bytes) {
  using enum previous_release::MetadataMagic;
  path.remove_prefix(GetDataPath("").size());
  path = previous_release::RemoveSuffix(path, previous_release::kTemporarySuffix).value_or(path);
  const std::string_view top_level_name = path.substr(0, path.find('/'));
  const std::string_view file_name = path.substr(path.rfind('/') + 1);
  if (std::ranges::count(kTopLevelNames, top_level_name) == 0 && path != kIgnoredFileName) {
    return absl::UnimplementedError("the name is unknown");
  }
  if (path == previous_release::kIdentityFileName &&
      bytes.starts_with(fmt::format("format_version: {}\n", kFormats.metadata + 1))) {
    return absl::UnimplementedError("the format_version is too high");
  }
  if (path == previous_release::kTopologyFileName) {
    return CheckMetadataRecords<previous_release::proto::StoredTopology>(kTopology, bytes);
  }
  if (top_level_name == previous_release::kManifestsDirectoryName) {
    return CheckMetadataRecords<previous_release::proto::JournalRecord>(kJournal, bytes);
  }
  if (top_level_name == previous_release::kQuarantineDirectoryName) {
    if (!path.ends_with(".record")) return OkStatus();
    return CheckMetadataRecords<previous_release::proto::QuarantineRecord>(kQuarantine, bytes);
  }
  if (const auto generation = previous_release::ParseSegmentFileName(file_name)) {
    ASSIGN_OR_RETURN(const auto records, previous_release::ScanSegment(bytes, *generation));
    for (const previous_release::SegmentRecord& record : records)
      RETURN_IF_ERROR(CheckPart(record.payload));
  }
  return previous_release::ParseAnyPartFileName(file_name) ? CheckPart(bytes) : OkStatus();
}

Status CheckPreviousBackupFile(std::string_view path, std::string_view bytes) {
  using Directory = previous_release::BackupDirectory;
  constexpr auto kMagic = previous_release::MetadataMagic::kBackup;
  const std::string_view top_level_name = path.substr(0, path.find('/'));
  if (top_level_name == Directory::kIdentityName) {
    return CheckMetadataRecords<previous_release::proto::BackupDirectoryIdentity>(kMagic, bytes);
  }
  if (top_level_name == Directory::kDescriptorsName) {
    return CheckMetadataRecords<previous_release::proto::BackupDescriptor>(kMagic, bytes);
  }
  if (top_level_name == Directory::kManifestsName) {
    return CheckMetadataRecords<previous_release::proto::BackupManifest>(kMagic, bytes);
  }
  return top_level_name == Directory::kPartsName ? CheckPart(bytes) : OkStatus();
}

Status CheckPreviousFrame(const FrameHeader& header, std::string_view payload) {
  if (header.message_version > kFormats.message) {
    return MakeError(StatusCode::kUnimplemented, "it has message version {}",
                     header.message_version);
  }
  if (header.kind != FrameKind::kRequest ||
      header.method_id != previous_release::kReplicateMethod.id) {
    return OkStatus();
  }
  previous_release::proto::ReplicateRequest request;
  RETURN_IF_ERROR(ParseMessage(payload, request));
  return CheckPart(request.part());
}

}  // namespace waybill
