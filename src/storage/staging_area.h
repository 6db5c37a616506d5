#pragma once

#include <memory>
#include <string>

#include "part/part.h"

namespace waybill {

// Creates files for parts that are still being written. Copyable, thread-safe and blocking.
class StagingArea {
 public:
  // name_prefix separates the files of several writers in one directory.
  StagingArea(FileSystem& file_system, std::shared_ptr<PartCache> cache,
              const std::string& directory, ClusterId cluster_id,
              std::string_view name_prefix = "");

  std::string GetPath(PartId id) const;
  StatusOr<std::unique_ptr<File>> CreateFile(PartId id) const;
  // For a staged file that will not be published. A missing file is not an error.
  void DiscardFile(PartId id) const;
  // A reader for a complete staged file, to verify it before it is published.
  std::shared_ptr<const Part> OpenPart(const PartInfo& info) const;

  // The file of a resumable download, which a restart keeps.
  StatusOr<std::unique_ptr<File>> OpenPartialFile(PartId id, OpenMode mode) const;
  // Makes it the part's staged file.
  Status CompletePartialFile(PartId id) const;
  void DiscardPartialFile(PartId id) const;

  // The first sync of a file of this object or its copies that failed with an I/O error, or OK.
  Status GetSyncFailure() const;

 private:
  class ObservedFile;
  struct SyncFailure;

  StatusOr<std::unique_ptr<File>> OpenObservedFile(const std::string& path, OpenMode mode) const;
  std::string GetPartialPath(PartId id) const;
  void RemoveFile(const std::string& path) const;

  FileSystem* file_system_;
  std::shared_ptr<PartCache> cache_;
  std::string path_prefix_;
  ClusterId cluster_id_;
  std::shared_ptr<SyncFailure> sync_failure_;
};

}  // namespace waybill
