#include "storage/data_directory.h"

#include <google/protobuf/text_format.h>

#include <algorithm>

#include "common/hash.h"
#include "proto/storage.pb.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

std::string FormatChecksumLine(std::string_view text) {
  return fmt::format("# checksum: {:016x}\n", ComputeChecksum(text));
}

std::string EncodeIdentity(const NodeIdentity& identity, uint16_t format_version) {
  proto::DataDirectoryIdentity message;
  message.set_format_version(format_version);
  message.set_cluster_id(identity.cluster_id);
  message.set_node_id(identity.node_id);
  message.set_node_name(identity.node_name);
  std::string text;
  WAYBILL_CHECK(google::protobuf::TextFormat::PrintToString(message, &text));
  return text + FormatChecksumLine(text);
}

StatusOr<NodeIdentity> ReadIdentity(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string contents, ReadFileContents(file_system, path));
  const std::string text = contents.substr(0, contents.rfind('#'));
  google::protobuf::TextFormat::Parser parser;
  parser.AllowUnknownField(true);
  proto::DataDirectoryIdentity message;
  if (contents != text + FormatChecksumLine(text) || !parser.ParseFromString(text, &message)) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "{} is corrupt: its checksum or its syntax is invalid", path);
  }
  if (message.format_version() > kMaxReadableFormats.metadata) {
    return MakeError(StatusCode::kUnimplemented, "{} has format {}; this binary reads up to {}",
                     path, message.format_version(), kMaxReadableFormats.metadata);
  }
  return NodeIdentity{message.cluster_id(), message.node_id(), message.node_name()};
}

// The temporary identity file is left by a crash in WriteIdentity.
bool IsAllowedInNewDirectory(const DirectoryEntry& entry) {
  return entry.name == "lost+found" ||
         RemoveSuffix(entry.name, kTemporarySuffix) == kIdentityFileName;
}

}  // namespace

StatusOr<std::shared_ptr<DataDirectory>> DataDirectory::Open(FileSystem& file_system,
                                                             std::string path) {
  RETURN_IF_ERROR(file_system.CreateDirectories(path));
  auto guard = std::make_shared<PathGuard>();
  RETURN_IF_ERROR(guard->AddPath(file_system, path));
  ASSIGN_OR_RETURN(auto lock, file_system.LockDirectory(path));
  ASSIGN_OR_RETURN(const auto entries, file_system.ListDirectory(path));

  std::optional<NodeIdentity> identity;
  if (std::ranges::count(entries, kIdentityFileName, &DirectoryEntry::name) > 0) {
    RETURN_IF_ERROR(guard->AddPath(file_system, JoinPath(path, kIdentityFileName)));
    ASSIGN_OR_RETURN(identity, ReadIdentity(file_system, JoinPath(path, kIdentityFileName)));
    // An earlier run may have died between the rename and the sync.
    RETURN_IF_ERROR(file_system.SyncDirectory(path));
  } else if (const auto entry = std::ranges::find_if_not(entries, IsAllowedInNewDirectory);
             entry != entries.end()) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "data directory {} contains {:?} but no {} file; use an empty directory", path,
                     entry->name, kIdentityFileName);
  }
  return std::shared_ptr<DataDirectory>(new DataDirectory(
      file_system, std::move(path), std::move(lock), std::move(guard), std::move(identity)));
}

DataDirectory::DataDirectory(FileSystem& file_system, std::string path,
                             std::unique_ptr<DirectoryLock> lock, std::shared_ptr<PathGuard> guard,
                             std::optional<NodeIdentity> identity)
    : file_system_(file_system),
      path_(std::move(path)),
      lock_(std::move(lock)),
      guard_(std::move(guard)),
      identity_(std::move(identity)) {}

const std::string& DataDirectory::GetPath() const { return path_; }

const std::optional<NodeIdentity>& DataDirectory::GetIdentity() const { return identity_; }

Status DataDirectory::WriteIdentity(const NodeIdentity& identity, FormatVersions formats) {
  if (identity_) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "data directory {} already belongs to node {:?} of cluster {:016x}", path_,
                     identity_->node_name, identity_->cluster_id);
  }
  RETURN_IF_ERROR(guard_->CheckPaths());
  RETURN_IF_ERROR(ReplaceFileDurably(file_system_, path_, kIdentityFileName,
                                     EncodeIdentity(identity, formats.metadata)));
  RETURN_IF_ERROR(guard_->AddPath(file_system_, JoinPath(path_, kIdentityFileName)));
  identity_ = identity;
  return OkStatus();
}

Status DataDirectory::ReplaceNodeId(NodeId node_id, FormatVersions formats) {
  WAYBILL_CHECK(identity_.has_value());
  NodeIdentity identity = *identity_;
  identity.node_id = node_id;
  RETURN_IF_ERROR(guard_->CheckPaths());
  return ReplaceFileDurably(file_system_, path_, kIdentityFileName,
                            EncodeIdentity(identity, formats.metadata));
}

}  // namespace waybill
