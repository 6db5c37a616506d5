// The responses of an S3 server, and the credentials file.
#include <absl/strings/str_split.h>

#include <deque>

#include "backup/s3/bucket_storage.h"
#include "backup/s3/s3_credentials.h"
#include "common/integer_text.h"
#include "fuzz/fuzz_target.h"

namespace waybill {
namespace {

constexpr std::string_view kRoot = "s3://bucket/root";

// Each response is "STATUS|CONTENT_RANGE|BODY".
class ScriptedClient final : public S3Client {
 public:
  explicit ScriptedClient(const std::vector<std::string>& responses)
      : responses_(responses.begin(), responses.end()) {}

  StatusOr<S3Response> SendRequest(const S3Request& request) override {
    // No response may direct a removal to another location, or put a line break in a request.
    WAYBILL_CHECK(std::string_view(request.method) != "DELETE" || request.path.starts_with(kRoot));
    WAYBILL_CHECK(request.FormatTarget().find_first_of(" \r\n#") == std::string::npos);
    if (responses_.empty()) return absl::UnavailableError("the script has ended");
    std::vector<std::string> fields = absl::StrSplit(responses_.front(), absl::MaxSplits('|', 2));
    responses_.pop_front();
    fields.resize(3);
    S3Response response{.status_code = ParseInteger<int64_t>(fields[0]).value_or(200),
                        .etag = fields[1],
                        .content_range = fields[1],
                        .body = fields[2]};
    RETURN_IF_ERROR(DecodeS3Response(request, response));
    return response;
  }

 private:
  std::deque<std::string> responses_;
};

Status ReadObjectTail(BackupStorage& storage, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, storage.GetFileSystem().OpenFile(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  std::string bytes(std::min<uint64_t>(size, 100), '\0');
  return file->ReadAt(size - bytes.size(), bytes, ReadMode::kBlocking);
}

Status UploadObject(BackupStorage& storage, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, storage.StageFile(path, path));
  RETURN_IF_ERROR(file->FinishWriting());
  return file->PublishFile();
}

bool FuzzResponses(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  const auto storage = MakeBucketStorage(std::make_unique<ScriptedClient>(SplitChunks(input)));
  const std::string root(kRoot);
  const std::string path = root + "/parts/a1";
  switch (mode % 5) {
    case 0:
      return ReadObjectTail(*storage, path).ok();
    case 1:
      return storage->GetFileSizes({&path, 1}).ok();
    case 2:
      return UploadObject(*storage, path).ok();
    case 3:
      return storage->DiscardStagedFiles(root, [](std::string_view) { return true; }).ok();
    default:
      return storage->RemoveFilesUnderLock(root + "/lock", {&path, 1}).ok();
  }
}

std::vector<std::string> MakeResponseSeeds() {
  const auto make_seed = [](char mode, const std::vector<std::string>& responses) {
    return mode + JoinChunks(responses);
  };
  return {
      make_seed(0, {"206|bytes 0-4095/65636|" + std::string(4096, 'a'),
                    "206|bytes 65536-65635/65636|" + std::string(100, 'b')}),
      make_seed(1,
                {"200||<ListBucketResult><IsTruncated>true</IsTruncated><CommonPrefixes><Prefix>"
                 "root/parts/00/</Prefix></CommonPrefixes><NextContinuationToken>t&amp;"
                 "</NextContinuationToken></ListBucketResult>",
                 "200||<?xml version='1.0'?><ListBucketResult><Contents><Key>root/parts/a1</Key>"
                 "<Size>7</Size></Contents><IsTruncated>false</IsTruncated></ListBucketResult>"}),
      make_seed(2, {"200||<InitiateMultipartUploadResult><UploadId>u</UploadId>"
                    "</InitiateMultipartUploadResult>",
                    "200|\"etag\"|", "200|| \n<CompleteMultipartUploadResult/>"}),
      make_seed(3, {"200||<ListMultipartUploadsResult><Upload><Key>root/parts/a1</Key><UploadId>u"
                    "</UploadId></Upload><IsTruncated>true</IsTruncated><NextKeyMarker>k"
                    "</NextKeyMarker></ListMultipartUploadsResult>",
                    "404||<Error><Code>NoSuchUpload</Code><Message>m</Message></Error>",
                    "200||<ListMultipartUploadsResult/>"}),
      make_seed(4, {"416||",
                    "200||<DeleteResult><Error><Key>root/parts/a1</Key></Error>"
                    "</DeleteResult>",
                    "204||"})};
}

bool FuzzCredentials(std::string_view input) {
  const StatusOr<S3Credentials> credentials = ParseS3Credentials(std::string(input));
  if (!credentials.ok()) return false;
  const std::string header = credentials->access_key_id + credentials->session_token;
  WAYBILL_CHECK(header.find_first_of(std::string_view("\r\n\0", 3)) == std::string::npos);
  WAYBILL_CHECK(credentials->RedactSecrets(credentials->secret_access_key) == "[redacted]");
  return true;
}

std::vector<std::string> MakeCredentialSeeds() {
  return {
      "# comment\r\n[other]\r\naws_access_key_id=x\r\n[default]\r\naws_access_key_id = id\r\n"
      "aws_secret_access_key = a/b+c\r\naws_session_token = token==\r\n"};
}

}  // namespace

std::vector<FuzzTarget> ListS3Targets() {
  return {{"s3_responses", FuzzResponses, MakeResponseSeeds},
          {"s3_credentials", FuzzCredentials, MakeCredentialSeeds}};
}

}  // namespace waybill
