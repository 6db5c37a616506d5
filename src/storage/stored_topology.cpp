#include "storage/stored_topology.h"

#include <spdlog/spdlog.h>

#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/metadata_record.h"

namespace waybill {

StatusOr<proto::StoredTopology> ReadStoredTopology(FileSystem& file_system,
                                                   const std::string& data_directory) {
  const std::string path = JoinPath(data_directory, kTopologyFileName);
  const StatusOr<std::string> bytes = ReadFileContents(file_system, path);
  if (absl::IsNotFound(bytes.status())) return proto::StoredTopology();
  RETURN_IF_ERROR(bytes.status());
  ByteReader reader(*bytes);
  proto::StoredTopology stored;
  const Status status = ReadMetadataRecord(MetadataMagic::kTopology, reader, stored);
  if (status.ok()) return stored;
  if (!absl::IsDataLoss(status)) return AddContext(status, path);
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
