#include "backup/s3/bucket_storage.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "backup/backup_directory.h"
#include "backup/s3/bucket_file_system.h"
#include "backup/s3/curl_client.h"
#include "backup/s3/multipart_upload.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr size_t kMaxKeysPerDeletion = 1000;  // The limit of DeleteObjects.

std::string GetParentPath(const std::string& path) { return path.substr(0, path.rfind('/')); }

std::string GetFileName(const std::string& path) { return path.substr(path.rfind('/') + 1); }

class BucketStorage final : public BackupStorage {
 public:
  explicit BucketStorage(std::unique_ptr<S3Client> client) : client_(std::move(client)) {}

  FileSystem& GetFileSystem() override { return file_system_; }

  // One listing answers for up to 1,000 files.
  StatusOr<FileSizes> GetFileSizes(std::span<const std::string> paths) override {
    FileSizes sizes;
    for (auto first = paths.begin(); first != paths.end();) {
      const std::string directory = GetParentPath(*first);
      const auto end = std::find_if(first, paths.end(), [&](const std::string& path) {
        return GetParentPath(path) != directory;
      });
      ASSIGN_OR_RETURN(const auto entries, file_system_.ListRange(directory, GetFileName(*first),
                                                                  GetFileName(*(end - 1))));
      for (; first != end; ++first) {
        const std::string name = GetFileName(*first);
        const auto entry = std::ranges::lower_bound(entries, name, {}, &DirectoryEntry::name);
        const bool is_present = entry != entries.end() && entry->name == name;
        sizes.push_back(is_present ? StatusOr<uint64_t>(entry->size) : absl::NotFoundError(*first));
      }
    }
    return sizes;
  }

  Status CreateFileOnce(const std::string& directory, std::string_view name, std::string_view bytes,
                        uint64_t /*nonce*/) override {
    const auto response = client_->SendRequest({.method = "PUT",
                                                .path = JoinPath(directory, name),
                                                .headers = {"if-none-match: *"},
                                                .body = bytes});
    return absl::IsAlreadyExists(response.status()) ? OkStatus() : response.status();
  }

  StatusOr<std::unique_ptr<StagedFile>> StageFile(const std::string& staged_path,
                                                  const std::string& target_path) override {
    return StartUpload(*client_, target_path, GetFileName(staged_path));
  }

  // A listing does not show the metadata of an upload, so the owner of a part's is unknown.
  Status DiscardStagedFiles(const std::string& root, NamePredicate is_selected) override {
    return AbortUploads(*client_, root, [is_selected](std::string_view path) {
      const std::string_view subdirectory = path.substr(0, path.find('/'));
      if (subdirectory == BackupDirectory::kLocksName) {
        return is_selected(path.substr(path.rfind('/') + 1));
      }
      return subdirectory == BackupDirectory::kDescriptorsName ||
             subdirectory == BackupDirectory::kManifestsName ||
             subdirectory == BackupDirectory::kPartsName ||
             subdirectory == BackupDirectory::kErasuresName;
    });
  }

  // A PUT that has timed out could still be applied after the lock's removal, whereas an upload
  // completes at most once. Not every server accepts an empty chunk.
  Status CreateLockFile(const std::string& lock_path) override {
    ASSIGN_OR_RETURN(const auto file, StartUpload(*client_, lock_path, GetFileName(lock_path)));
    RETURN_IF_ERROR(file->AppendBytes("\n"));
    RETURN_IF_ERROR(file->FinishWriting());
    return file->PublishFile();
  }

  Status CreateRemovalLock(const std::string& lock_path) override {
    return CreateLockFile(lock_path);
  }

  // S3 cannot make a removal depend on another object, so the lock is only checked. A late
  // removal is harmless because of part_generations.h.
  StatusOr<bool> RemoveFilesUnderLock(const std::string& lock_path,
                                      std::span<const std::string> paths) override {
    while (!paths.empty()) {
      const Status status = file_system_.OpenFile(lock_path, OpenMode::kRead).status();
      if (absl::IsNotFound(status)) return false;
      RETURN_IF_ERROR(status);
      const size_t count = std::min(paths.size(), kMaxKeysPerDeletion);
      RETURN_IF_ERROR(DeleteObjects(paths.first(count)));
      paths = paths.subspan(count);
    }
    return true;
  }

  Status RemoveRemovalLock(const std::string& lock_path) override {
    return RemoveFileIfPresent(file_system_, lock_path);
  }

 private:
  // paths are in one bucket.
  Status DeleteObjects(std::span<const std::string> paths) {
    std::string body = "<Delete><Quiet>true</Quiet>";
    for (const std::string& path : paths) {
      body += fmt::format("<Object><Key>{}</Key></Object>",
                          EscapeXmlText(ObjectAddress::FromPath(path).key));
    }
    body += "</Delete>";
    ASSIGN_OR_RETURN(const std::string digest, ComputeDigest("MD5", body));
    const S3Request request{.method = "POST",
                            .path = ObjectAddress::FromPath(paths.front()).GetBucketPath(),
                            .query = {{"delete", ""}},
                            .headers = {"content-md5: " + absl::Base64Escape(digest)},
                            .body = body,
                            .response_root = "DeleteResult"};
    ASSIGN_OR_RETURN(const S3Response response, client_->SendRequest(request));
    for (const XmlElement& error : response.document.children) {
      if (error.name != "Error") continue;
      // A single removal is repeated after a transient error, and reports any other.
      const std::string path = JoinPath(request.path, error.GetChildText("Key"));
      if (std::ranges::find(paths, path) == paths.end()) {
        return MakeError(StatusCode::kUnknown, "a deletion has failed for {:?}, which it lacks",
                         path);
      }
      RETURN_IF_ERROR(RemoveFileIfPresent(file_system_, path));
    }
    return OkStatus();
  }

  const std::unique_ptr<S3Client> client_;
  BucketFileSystem file_system_{*client_};
};

}  // namespace

std::shared_ptr<BackupStorage> MakeBucketStorage(std::unique_ptr<S3Client> client) {
  return std::make_shared<BucketStorage>(std::move(client));
}

StatusOr<std::shared_ptr<BackupStorage>> ConfigureBucketStorage(const S3Options& options) {
  if (options.endpoint.empty()) {
    if (options.credentials_path.empty()) return nullptr;
    return absl::InvalidArgumentError(
        "--s3-credentials-file needs --s3-endpoint, which has no default");
  }
  ASSIGN_OR_RETURN(std::unique_ptr<S3Client> client, MakeCurlClient(options));
  return MakeBucketStorage(std::move(client));
}

}  // namespace waybill
