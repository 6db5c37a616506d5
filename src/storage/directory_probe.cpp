#include "storage/directory_probe.h"

#include <array>

#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr std::array kDirectoryNames = {kStagingDirectoryName, kSegmentsDirectoryName,
                                        kPartsDirectoryName, kQuarantineDirectoryName,
                                        kManifestsDirectoryName};

std::string GetProbePath(const std::string& data_directory, std::string_view directory_name) {
  return JoinPath(JoinPath(data_directory, directory_name), "probe").append(kTemporarySuffix);
}

Status ProbeDirectIo(FileSystem& file_system, const std::string& path) {
  const std::string bytes(kDiskBlockSize, 'p');
  ASSIGN_OR_RETURN(const auto writer, file_system.OpenFile(path, OpenMode::kWriteDirect));
  RETURN_IF_ERROR(writer->WriteAt(0, bytes));
  RETURN_IF_ERROR(writer->SyncData());
  ASSIGN_OR_RETURN(const auto reader, file_system.OpenFile(path, OpenMode::kReadDirect));
  ASSIGN_OR_RETURN(const std::string read_bytes, ReadFileContents(*reader));
  if (read_bytes == bytes) return OkStatus();
  return MakeError(StatusCode::kInternal, "{} does not hold the bytes that were written", path);
}

Status ProbeSubdirectories(FileSystem& file_system, const std::string& data_directory) {
  const auto get_path = [&](std::string_view name) { return GetProbePath(data_directory, name); };
  for (const std::string_view name : kDirectoryNames) {
    RETURN_IF_ERROR(file_system.CreateDirectories(JoinPath(data_directory, name)));
    RETURN_IF_ERROR(RemoveFileIfPresent(file_system, get_path(name)));
  }
  const auto probe_direct_io = [&](std::string_view name) {
    return AddContext(ProbeDirectIo(file_system, get_path(name)),
                      "a test of direct I/O (O_DIRECT) failed");
  };
  RETURN_IF_ERROR(probe_direct_io(kStagingDirectoryName));
  RETURN_IF_ERROR(probe_direct_io(kSegmentsDirectoryName));
  // A part file takes the same route, so the three directories must be on one file system.
  RETURN_IF_ERROR(
      file_system.RenameFile(get_path(kStagingDirectoryName), get_path(kPartsDirectoryName)));
  RETURN_IF_ERROR(
      file_system.RenameFile(get_path(kPartsDirectoryName), get_path(kQuarantineDirectoryName)));
  return file_system.OpenFile(get_path(kManifestsDirectoryName), OpenMode::kWrite).status();
}

}  // namespace

Status ProbeStagingArea(FileSystem& file_system, const std::string& data_directory) {
  const std::string path = GetProbePath(data_directory, kStagingDirectoryName);
  Status status = ProbeDirectIo(file_system, path);
  status.Update(RemoveFileIfPresent(file_system, path));
  return status;
}

Status ProbeDataDirectory(FileSystem& file_system, const std::string& data_directory) {
  Status status = ProbeSubdirectories(file_system, data_directory);
  for (const std::string_view name : kDirectoryNames) {
    status.Update(RemoveFileIfPresent(file_system, GetProbePath(data_directory, name)));
  }
  return absl::IsResourceExhausted(status) ? OkStatus() : status;
}

}  // namespace waybill
