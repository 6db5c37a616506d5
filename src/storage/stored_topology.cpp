#include "storage/stored_topology.h"

#include <spdlog/spdlog.h>

#include "part/part_format.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/metadata_record.h"

namespace waybill {

StatusOr<proto::StoredTopology> ReadStoredTopology(FileSystem& file_system,
                                                   const std::string& data_directory) {
  const std::string path = JoinPath(data_directory, kTopologyFileName);
  const auto bytes = RetryAfterIoError([&] { return ReadFileContents(file_system, path); });
  if (absl::IsNotFound(bytes.status())) return proto::StoredTopology();
  proto::StoredTopology stored;
  Status status = bytes.status();
  if (status.ok()) {
    ByteReader reader(*bytes);
    status = ReadMetadataRecord(MetadataMagic::kTopology, reader, stored);
  }
  if (status.ok()) return stored;
  if (!IsDamage(status)) return AddContext(status, path);
  spdlog::warn("ignoring {}: {}", path, status);
  return proto::StoredTopology();
}

Status WriteStoredTopology(FileSystem& file_system, const std::string& data_directory,
                           const proto::StoredTopology& stored) {
  std::string bytes;
  AppendMetadataRecord(MetadataMagic::kTopology,
                       GetFormatVersions(stored.topology().cluster_version()).metadata, stored,
                       bytes);
  return ReplaceFileDurably(file_system, data_directory, kTopologyFileName, bytes);
}

}  // namespace waybill
