#include "storage/metadata_record.h"

#include "common/hash.h"
#include "common/version.h"

namespace waybill {
namespace {

// The same in every format version, so that a reader can tell a newer format from damage.
struct RecordHeader {
  MetadataMagic magic;
  uint32_t format_version;
  uint64_t payload_size;
};
static_assert(sizeof(RecordHeader) == 16);

uint64_t ComputeRecordChecksum(const RecordHeader& header, std::string_view payload) {
  return ComputeChecksum(payload, ComputeChecksum(GetValueBytes(header)));
}

}  // namespace

void AppendMetadataRecord(MetadataMagic magic, uint16_t format_version,
                          const google::protobuf::MessageLite& message, std::string& output) {
  const std::string payload = message.SerializeAsString();
  const RecordHeader header{magic, format_version, payload.size()};
  AppendValue(output, header);
  AppendValue(output, ComputeRecordChecksum(header, payload));
  output.append(payload);
}

Status ReadMetadataRecord(MetadataMagic magic, ByteReader& reader,
                          google::protobuf::MessageLite& message) {
  const auto header = reader.ReadValue<RecordHeader>();
  const auto checksum = reader.ReadValue<uint64_t>();
  const std::string_view payload = reader.ReadBytes(header.payload_size);
  if (reader.HasFailed()) return absl::DataLossError("the record is truncated");
  if (header.magic != magic || checksum != ComputeRecordChecksum(header, payload)) {
    return absl::DataLossError("the record's magic number or checksum does not match");
  }
  if (header.format_version > kMaxReadableFormats.metadata) {
    return MakeError(StatusCode::kUnimplemented,
                     "the record has format {}; this binary reads up to {}", header.format_version,
                     kMaxReadableFormats.metadata);
  }
  if (!message.ParseFromArray(payload.data(), int(payload.size()))) {
    return MakeError(StatusCode::kDataLoss, "the record is not a {}", message.GetTypeName());
  }
  return OkStatus();
}

}  // namespace waybill
