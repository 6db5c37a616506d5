#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/ids.h"
#include "common/version.h"
#include "runtime/file_system.h"
#include "storage/path_guard.h"

namespace waybill {

struct NodeIdentity {
  ClusterId cluster_id = 0;
  NodeId node_id = 0;
  std::string node_name;
};

// A node's locked data directory. All methods block.
class DataDirectory {
 public:
  // Creates path if it does not exist, locks it and reads its identity. Changes no existing file.
  // Fails with kFailedPrecondition if it holds data but no readable identity, and with
  // kUnimplemented if the identity has an unknown format.
  static StatusOr<std::shared_ptr<DataDirectory>> Open(FileSystem& file_system, std::string path);

  const std::string& GetPath() const;
  // Covers the directory and its identity file.
  SharedPathGuard GetGuard() const { return guard_; }
  // Empty for a new directory.
  const std::optional<NodeIdentity>& GetIdentity() const;
  // Durably writes the identity of a new directory, before any other file.
  Status WriteIdentity(const NodeIdentity& identity, FormatVersions formats);
  // Durably replaces the id in the identity. The guard then fails, so the node has to restart.
  Status ReplaceNodeId(NodeId node_id, FormatVersions formats);

 private:
  DataDirectory(FileSystem& file_system, std::string path, std::unique_ptr<DirectoryLock> lock,
                std::shared_ptr<PathGuard> guard, std::optional<NodeIdentity> identity);

  FileSystem& file_system_;
  std::string path_;
  std::unique_ptr<DirectoryLock> lock_;
  const std::shared_ptr<PathGuard> guard_;
  std::optional<NodeIdentity> identity_;
};

}  // namespace waybill
