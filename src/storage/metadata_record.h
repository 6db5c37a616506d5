// Checksummed, length-prefixed Protobuf messages. See docs/formats/storage.md.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

#include "common/bytes.h"
#include "common/status.h"

namespace waybill {

enum class MetadataMagic : uint32_t {
  kBackup = 0x4b424257,        // "WBBK"
  kIndexCatalog = 0x43494257,  // "WBIC"
  kJournal = 0x4e4a4257,       // "WBJN"
  kLastInserts = 0x494c4257,   // "WBLI"
  kPendingParts = 0x50504257,  // "WBPP"
  kQuarantine = 0x52514257,    // "WBQR"
  kTopology = 0x50544257,      // "WBTP"
};

void AppendMetadataRecord(MetadataMagic magic, uint16_t format_version,
                          const google::protobuf::MessageLite& message, std::string& output);

// Fails with kDataLoss for a damaged or truncated record, and with kUnimplemented for an intact
// record of an unknown format.
Status ReadMetadataRecord(MetadataMagic magic, ByteReader& reader,
                          google::protobuf::MessageLite& message);

}  // namespace waybill
