#include "backup/s3/multipart_upload.h"

#include "common/bytes.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// S3 requires 5 MiB of each chunk but the last, and allows 10,000 chunks.
constexpr size_t kChunkSize = 8 * kMiB;

Status AbortUpload(S3Client& client, const std::string& path, std::string_view upload_id) {
  const Status status =
      client
          .SendRequest(
              {.method = "DELETE", .path = path, .query = {{"uploadId", std::string(upload_id)}}})
          .status();
  return absl::IsNotFound(status) ? OkStatus() : status;
}

// The end of any backup aborts every upload, and the writer can start again.
Status MarkAbortAsRetryable(const Status& status) {
  return absl::IsNotFound(status) ? absl::UnavailableError(status.message()) : status;
}

class MultipartUpload final : public StagedFile {
 public:
  MultipartUpload(S3Client& client, std::string path, std::string token, std::string_view upload_id)
      : client_(client), path_(std::move(path)), token_(std::move(token)), upload_id_(upload_id) {}
  ~MultipartUpload() override {
    if (!is_published_) AbortUpload(client_, path_, upload_id_).IgnoreError();
  }

  Status AppendBytes(std::string_view bytes) override {
    // Some servers require chunks of equal size.
    while (buffer_.size() + bytes.size() >= kChunkSize) {
      const size_t size = kChunkSize - buffer_.size();
      buffer_ += bytes.substr(0, size);
      bytes.remove_prefix(size);
      RETURN_IF_ERROR(UploadChunk());
    }
    buffer_ += bytes;
    return OkStatus();
  }

  Status FinishWriting() override {
    return buffer_.empty() && chunk_count_ > 0 ? OkStatus() : UploadChunk();
  }

  Status PublishFile() override {
    const std::string body =
        fmt::format("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", chunk_list_);
    const Status status = client_
                              .SendRequest({.method = "POST",
                                            .path = path_,
                                            .query = {{"uploadId", upload_id_}},
                                            .body = body,
                                            .response_root = "CompleteMultipartUploadResult",
                                            .has_keepalive_response = true})
                              .status();
    is_published_ = status.ok() || (absl::IsNotFound(status) && HasOwnToken());
    return is_published_ ? OkStatus() : MarkAbortAsRetryable(status);
  }

 private:
  Status UploadChunk() {
    const std::string number = fmt::to_string(++chunk_count_);
    const auto response =
        client_.SendRequest({.method = "PUT",
                             .path = path_,
                             .query = {{"partNumber", number}, {"uploadId", upload_id_}},
                             .body = buffer_});
    RETURN_IF_ERROR(MarkAbortAsRetryable(response.status()));
    chunk_list_ += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", number,
                               EscapeXmlText(response->etag));
    buffer_.clear();
    return OkStatus();
  }

  // Whether an attempt whose response was lost has completed the upload.
  bool HasOwnToken() const {
    const auto response = client_.SendRequest({.path = path_, .headers = {"range: bytes=0-0"}});
    return response.ok() && response->upload_token == token_;
  }

  S3Client& client_;
  const std::string path_;
  const std::string token_;
  const std::string upload_id_;
  std::string buffer_;
  int chunk_count_ = 0;
  std::string chunk_list_;  // XML.
  bool is_published_ = false;
};

}  // namespace

StatusOr<std::unique_ptr<StagedFile>> StartUpload(S3Client& client, std::string path,
                                                  std::string token) {
  ASSIGN_OR_RETURN(
      const S3Response response,
      client.SendRequest({.method = "POST",
                          .path = path,
                          .query = {{"uploads", ""}},
                          .headers = {fmt::format("{}: {}", kUploadTokenHeader, token)},
                          .response_root = "InitiateMultipartUploadResult"}));
  const std::string_view upload_id = response.document.GetChildText("UploadId");
  if (upload_id.empty()) {
    return MakeError(StatusCode::kUnknown, "the upload of {} has no UploadId", path);
  }
  return std::make_unique<MultipartUpload>(client, std::move(path), std::move(token), upload_id);
}

Status AbortUploads(S3Client& client, const std::string& root,
                    BackupStorage::NamePredicate is_selected) {
  const std::string directory_path = root + '/';
  const ObjectAddress address = ObjectAddress::FromPath(directory_path);
  S3Request request{.path = address.GetBucketPath(),
                    .query = {{"uploads", ""}, {"prefix", std::string(address.key)}},
                    .response_root = "ListMultipartUploadsResult"};
  while (true) {
    ASSIGN_OR_RETURN(const S3Response response, client.SendRequest(request));
    const XmlElement& page = response.document;
    for (const XmlElement& upload : page.children) {
      const std::string_view key = upload.GetChildText("Key");
      const std::string_view upload_id = upload.GetChildText("UploadId");
      // Without an id, the request might delete the object.
      if (upload.name != "Upload" || upload_id.empty() || !key.starts_with(address.key) ||
          !is_selected(key.substr(address.key.size()))) {
        continue;
      }
      RETURN_IF_ERROR(AbortUpload(client, JoinPath(request.path, key), upload_id));
    }
    if (page.GetChildText("IsTruncated") != "true") return OkStatus();
    const auto previous_query = request.query;
    request.query["key-marker"] = page.GetChildText("NextKeyMarker");
    request.query["upload-id-marker"] = page.GetChildText("NextUploadIdMarker");
    if (request.query == previous_query) {
      return MakeError(StatusCode::kUnknown, "the list of the uploads in {} does not advance",
                       root);
    }
  }
}

}  // namespace waybill
