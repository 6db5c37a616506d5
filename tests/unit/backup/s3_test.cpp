#include <re2/re2.h>

#include <random>

#include "backup/s3/bucket_file_system.h"
#include "backup/s3/object_file.h"
#include "backup/s3/s3_credentials.h"
#include "unit/backup/backup_fixture.h"

namespace waybill {
namespace {

using enum StatusCode;

constexpr const char* kObjectPath = "s3://bucket/key";

// Serves the ranges of one object.
class ObjectServer final : public S3Client {
 public:
  StatusOr<S3Response> SendRequest(const S3Request& request) override {
    uint64_t first = 0;
    uint64_t last = 0;
    WAYBILL_CHECK(
        RE2::FullMatch(request.headers.at(0), R"(range: bytes=(\d+)-(\d+))", &first, &last));
    if (first >= bytes.size()) return absl::OutOfRangeError("InvalidRange");
    last = std::min(last, bytes.size() - 1);
    ++request_count;
    sent_byte_count += last + 1 - first;
    return S3Response{.status_code = 206,
                      .content_range = fmt::format("bytes {}-{}/{}", first, last, bytes.size()),
                      .body = bytes.substr(first, last + 1 - first)};
  }

  std::string bytes;
  uint64_t request_count = 0;
  uint64_t sent_byte_count = 0;
};

// Answers every request with one document.
class DocumentServer final : public S3Client {
 public:
  explicit DocumentServer(std::string document, int64_t status_code = 200)
      : response_{.status_code = status_code, .body = std::move(document)} {}

  StatusOr<S3Response> SendRequest(const S3Request& request) override {
    S3Response response = response_;
    RETURN_IF_ERROR(DecodeS3Response(request, response));
    return response;
  }

 private:
  const S3Response response_;
};

std::string MakeRandomBytes(std::mt19937_64& random, size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = char(random());
  return bytes;
}

TEST(ObjectFileTest, RandomReadsReturnTheBytesOfTheObject) {
  std::mt19937_64 random(1);
  for (const size_t size : {size_t{0}, size_t{1}, 4 * kKiB, 64 * kKiB + 1, 13 * kMiB + 5}) {
    ObjectServer server;
    server.bytes = MakeRandomBytes(random, size);
    for (const bool has_read_ahead : {false, true}) {
      const auto file = OpenObject(server, kObjectPath).value();
      if (!has_read_ahead) file->DisableReadAhead();
      ASSERT_EQ(file->GetSize().value(), size);
      for (int index = 0; index < 60; ++index) {
        const size_t offset = random() % (size + 1);
        std::string bytes((random() % (size - offset + 1)) >> (random() % 16), '\0');
        ASSERT_EQ(file->ReadAt(offset, bytes, ReadMode::kBlocking), OkStatus());
        ASSERT_TRUE(bytes == server.bytes.substr(offset, bytes.size())) << size << " " << offset;
      }
      std::string byte(1, '\0');
      EXPECT_EQ(file->ReadAt(size, byte, ReadMode::kBlocking).code(), kDataLoss);
    }
  }
}

TEST(ObjectFileTest, ScanTakesFewRequestsAndNoticesAReplacement) {
  ObjectServer server;
  server.bytes.resize(64 * kMiB);
  const auto file = OpenObject(server, kObjectPath).value();
  std::string bytes(16 * kKiB, '\0');
  for (size_t offset = 0; offset < server.bytes.size(); offset += bytes.size()) {
    ASSERT_EQ(file->ReadAt(offset, bytes, ReadMode::kBlocking), OkStatus());
  }
  EXPECT_LE(server.request_count, 20);
  EXPECT_LE(server.sent_byte_count, 66 * kMiB);
  server.bytes.pop_back();
  EXPECT_THAT(file->ReadAt(0, bytes, ReadMode::kBlocking), IsError(kUnavailable, "replaced"));
}

TEST(S3ClientTest, FormatsTheCanonicalTarget) {
  const S3Request request{.path = "s3://bucket/a b+~ü/c",
                          .query = {{"uploads", ""}, {"prefix", "a/=b"}}};
  EXPECT_EQ(request.FormatTarget(), "/bucket/a%20b%2B~%C3%BC/c?prefix=a%2F%3Db&uploads=");
}

TEST(S3ClientTest, OnlyTheErrorCodeOfAMissingObjectMeansThatItIsMissing) {
  const auto classify_error = [](int64_t status_code, std::string_view code) {
    DocumentServer server(code.empty() ? "" : fmt::format("<Error><Code>{}</Code></Error>", code),
                          status_code);
    return server.SendRequest({.path = kObjectPath, .response_root = "Result"}).status().code();
  };
  EXPECT_EQ(classify_error(404, "NoSuchKey"), kNotFound);
  EXPECT_EQ(classify_error(404, "NoSuchBucket"), kUnknown);
  EXPECT_EQ(classify_error(404, ""), kUnknown);
  EXPECT_EQ(classify_error(403, "AccessDenied"), kUnknown);
  EXPECT_EQ(classify_error(301, "PermanentRedirect"), kUnknown);
  EXPECT_EQ(classify_error(501, "NotImplemented"), kUnknown);
  EXPECT_EQ(classify_error(412, "PreconditionFailed"), kAlreadyExists);
  EXPECT_EQ(classify_error(409, "ConditionalRequestConflict"), kUnavailable);
  EXPECT_EQ(classify_error(200, "InternalError"), kUnavailable);
  EXPECT_EQ(classify_error(200, ""), kUnavailable);
}

TEST(BucketFileSystemTest, RefusesAListingThatMayBeIncomplete) {
  for (const std::string_view content :
       {"", "<IsTruncated>true</IsTruncated>",
        "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>",
        "<IsTruncated>false</IsTruncated><Contents><Key>key/a</Key></Contents>",
        "<IsTruncated>false</IsTruncated><Contents><Key>key%2Fa</Key><Size>1</Size></Contents>"}) {
    DocumentServer server(fmt::format("<ListBucketResult>{}</ListBucketResult>", content));
    EXPECT_THAT(BucketFileSystem(server).ListDirectory(kObjectPath).status(),
                IsError(kUnknown, "listing"))
        << content;
  }
}

TEST(XmlElementTest, RefusesEntitiesAndDeepNesting) {
  EXPECT_EQ(ParseXml("<a><b>" + EscapeXmlText("<&>") + "</b></a>")->GetChildText("b"), "<&>");
  EXPECT_THAT(ParseXml("<!DOCTYPE a [<!ENTITY e 'x'>]><a>&e;</a>").status(),
              IsError(kInvalidArgument, "document type"));
  std::string document;
  for (int depth = 0; depth < 100; ++depth) document += "<a>";
  EXPECT_THAT(ParseXml(document).status(), IsError(kInvalidArgument, "too many levels"));
}

TEST(S3CredentialsTest, ReadsOnlyTheDefaultProfile) {
  const std::string keys = "aws_access_key_id = id\naws_secret_access_key = a/b=\n";
  EXPECT_EQ(ParseS3Credentials(keys)->secret_access_key, "a/b=");
  EXPECT_EQ(ParseS3Credentials("[a]\naws_access_key_id=x\n[default]\n" + keys)->access_key_id,
            "id");
  EXPECT_THAT(ParseS3Credentials("[other]\n" + keys).status(),
              IsError(kInvalidArgument, "has no aws_access_key_id"));
  EXPECT_THAT(ParseS3Credentials(keys + "aws_session_token = a\rb").status(),
              IsError(kInvalidArgument, "aws_session_token"));
}

}  // namespace
}  // namespace waybill
