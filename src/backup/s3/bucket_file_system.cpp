#include "backup/s3/bucket_file_system.h"

#include <algorithm>

#include "backup/s3/object_file.h"
#include "common/integer_text.h"
#include "storage/file_operations.h"

namespace waybill {
namespace {

Status MakeUnsupportedError(std::string_view operation, const std::string& path) {
  return MakeError(StatusCode::kUnknown, "a bucket does not support {}: path={}", operation, path);
}

// element is a child of a ListBucketResult.
Status AppendEntry(const XmlElement& element, std::string_view prefix,
                   std::vector<DirectoryEntry>& entries) {
  const bool is_directory = element.name == "CommonPrefixes";
  if (!is_directory && element.name != "Contents") return OkStatus();
  std::string_view name = element.GetChildText(is_directory ? "Prefix" : "Key");
  const std::optional<uint64_t> size =
      is_directory ? 0 : ParseInteger<uint64_t>(element.GetChildText("Size"));
  if (!name.starts_with(prefix) || !size) {
    return MakeError(StatusCode::kUnknown,
                     "the listing of the prefix {:?} has the invalid entry {:?}", prefix, name);
  }
  name.remove_prefix(prefix.size());
  if (name.ends_with('/')) name.remove_suffix(1);
  // Consoles represent a directory by an empty object with its prefix as the key.
  if (!name.empty()) entries.push_back({std::string(name), *size, is_directory});
  return OkStatus();
}

}  // namespace

StatusOr<std::vector<DirectoryEntry>> BucketFileSystem::ListRange(const std::string& path,
                                                                  std::string_view first_name,
                                                                  std::string_view last_name) {
  const std::string directory_path = path + '/';
  const ObjectAddress address = ObjectAddress::FromPath(directory_path);
  const std::string prefix(address.key);
  S3Request request{.path = address.GetBucketPath(),
                    .query = {{"list-type", "2"}, {"delimiter", "/"}, {"prefix", prefix}},
                    .response_root = "ListBucketResult"};
  if (first_name.size() > 1) {
    request.query["start-after"] = prefix + std::string(first_name, 0, first_name.size() - 1);
  }
  std::vector<DirectoryEntry> entries;
  while (true) {
    ASSIGN_OR_RETURN(const S3Response response, client_.SendRequest(request));
    const XmlElement& page = response.document;
    for (const XmlElement& element : page.children) {
      RETURN_IF_ERROR(AppendEntry(element, prefix, entries));
    }
    const std::string_view truncation = page.GetChildText("IsTruncated");
    // The objects of a page ascend, and precede those of the next.
    const auto is_last = [&](const DirectoryEntry& entry) {
      return !entry.is_directory && entry.name >= last_name;
    };
    if (truncation == "false" || (!last_name.empty() && std::ranges::any_of(entries, is_last))) {
      break;
    }
    // A listing that is silently incomplete would make a deletion remove the parts of a backup.
    const std::string token(page.GetChildText("NextContinuationToken"));
    if (token.empty() || std::exchange(request.query["continuation-token"], token) == token) {
      return MakeError(StatusCode::kUnknown,
                       "the listing of {} has IsTruncated={:?} and no new NextContinuationToken",
                       path, truncation);
    }
    request.query.erase("start-after");
  }
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  return entries;
}

StatusOr<std::unique_ptr<File>> BucketFileSystem::OpenFile(const std::string& path, OpenMode mode) {
  if (mode == OpenMode::kRead || mode == OpenMode::kReadDirect) return OpenObject(client_, path);
  if (mode == OpenMode::kTruncate) return CreateSmallObject(client_, path);
  return MakeUnsupportedError("updates", path);
}

Status BucketFileSystem::RenameFile(const std::string& source_path,
                                    const std::string& target_path) {
  ASSIGN_OR_RETURN(const std::string bytes, ReadFileContents(*this, source_path));
  RETURN_IF_ERROR(WriteAndSyncFile(*this, target_path, bytes));
  return RemoveFile(source_path);
}

Status BucketFileSystem::RemoveFile(const std::string& path) {
  return client_.SendRequest({.method = "DELETE", .path = path}).status();
}

StatusOr<std::unique_ptr<DirectoryLock>> BucketFileSystem::LockDirectory(const std::string& path) {
  return MakeUnsupportedError("directory locks", path);
}

StatusOr<uint64_t> BucketFileSystem::GetAvailableBytes(const std::string& path) {
  return GetCapacityBytes(path);
}

StatusOr<uint64_t> BucketFileSystem::GetCapacityBytes(const std::string& path) {
  return MakeUnsupportedError("capacity queries", path);
}

}  // namespace waybill
