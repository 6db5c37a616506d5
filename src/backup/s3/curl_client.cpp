#include "backup/s3/curl_client.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/evp.h>
#include <re2/re2.h>

#include <array>
#include <mutex>
#include <thread>

#include "backup/s3/curl_library.h"
#include "backup/s3/s3_credentials.h"
#include "common/bytes.h"
#include "runtime/backoff.h"

namespace waybill {
namespace {

constexpr Duration kConnectTimeout = 5s;
constexpr Duration kStallTimeout = 10s;
constexpr Duration kRequestTimeout = 5min;
// For S3Request::has_keepalive_response. The API reference gives no interval of the white space.
constexpr Duration kKeepaliveStallTimeout = 1min;
constexpr Duration kKeepaliveRequestTimeout = 15min;
// Not every server answers "Expect: 100-continue". libcurl 7.88 would sign the header even if it
// were suppressed.
constexpr Duration kContinueTimeout = 100ms;
constexpr Duration kRetryTimeout = 30s;
// The endpoint may be wrong.
constexpr Duration kConnectRetryTimeout = 2s;
constexpr Backoff kRetryBackoff{25ms, 2s};
constexpr size_t kMaxResponseBytes = 16 * kMiB;
constexpr size_t kMaxErrorSize = 512;

size_t AppendToBody(char* data, size_t /*element_size*/, size_t size, void* pointer) {
  std::string& body = *static_cast<std::string*>(pointer);
  if (body.size() + size > kMaxResponseBytes) return CURL_WRITEFUNC_ERROR;
  body.append(data, size);
  return size;
}

// libcurl's own stall timeout needs a byte per second, which white space may not reach.
struct KeepaliveMonitor {
  // A CURLOPT_XFERINFOFUNCTION, which libcurl calls at least once a second. 1 ends the request.
  static int CheckProgress(void* pointer, curl_off_t /*download_size*/, curl_off_t received_count,
                           curl_off_t /*upload_size*/, curl_off_t sent_count) {
    KeepaliveMonitor& monitor = *static_cast<KeepaliveMonitor*>(pointer);
    const auto now = std::chrono::steady_clock::now();
    const curl_off_t byte_count = received_count + sent_count;
    if (std::exchange(monitor.byte_count, byte_count) != byte_count) monitor.progress_time = now;
    return now - monitor.progress_time >= monitor.GetTimeout() ? 1 : 0;
  }

  // A CURLOPT_HEADERFUNCTION.
  static size_t RecordHeader(char* data, size_t /*element_size*/, size_t size, void* pointer) {
    KeepaliveMonitor& monitor = *static_cast<KeepaliveMonitor*>(pointer);
    monitor.is_accepted |= std::string_view(data, size).starts_with("HTTP/1.1 200");
    return size;
  }

  Duration GetTimeout() const { return is_accepted ? kKeepaliveStallTimeout : kStallTimeout; }

  std::chrono::steady_clock::time_point progress_time = std::chrono::steady_clock::now();
  curl_off_t byte_count = 0;
  bool is_accepted = false;
};

// A node restarts with execve.
int SetCloseOnExec(void* /*pointer*/, curl_socket_t socket, curlsocktype /*type*/) {
  return fcntl(socket, F_SETFD, FD_CLOEXEC) == 0 ? CURL_SOCKOPT_OK : CURL_SOCKOPT_ERROR;
}

Status DescribeTransportError(CURLcode code, std::string_view message) {
  switch (code) {
    case CURLE_COULDNT_RESOLVE_HOST:
    case CURLE_COULDNT_CONNECT:
    case CURLE_SSL_CONNECT_ERROR:
      return MakeError(StatusCode::kUnavailable, ErrorReason::kConnectionRefused, "{}", message);
    case CURLE_WRITE_ERROR:
      return MakeError(StatusCode::kUnknown, "the response has more than {} bytes",
                       kMaxResponseBytes);
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CACERT_BADFILE:
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_URL_MALFORMAT:
      return MakeError(StatusCode::kUnknown, "{}", message);
    default:
      return MakeError(StatusCode::kUnavailable, "{}", message);
  }
}

// An easy handle, which keeps its connection between requests.
class Connection {
 public:
  static StatusOr<std::unique_ptr<Connection>> Create() {
    ASSIGN_OR_RETURN(const CurlLibrary* const curl, LoadCurlLibrary());
    CURL* const handle = curl->easy_init();
    if (handle == nullptr) return absl::ResourceExhaustedError("cannot allocate a libcurl handle");
    return std::make_unique<Connection>(*curl, handle);
  }

  Connection(const CurlLibrary& curl, CURL* handle) : curl_(curl), handle_(handle) {}
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { curl_.easy_cleanup(handle_); }

  StatusOr<S3Response> SendRequest(const S3Options& options, const S3Credentials& credentials,
                                   const S3Request& request, const std::string& body_hash) {
    curl_.easy_reset(handle_);
    option_code_ = CURLE_OK;
    SetTransportOptions();
    if (request.has_keepalive_response) SetKeepaliveOptions();
    if (!options.ca_path.empty()) {
      SetOption(CURLOPT_CAINFO, options.ca_path.c_str());
      SetOption(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    }
    SetOption(CURLOPT_URL, (options.endpoint + request.FormatTarget()).c_str());
    SetOption(CURLOPT_CUSTOMREQUEST, request.method);
    SetOption(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options.region).c_str());
    SetOption(CURLOPT_USERNAME, credentials.access_key_id.c_str());
    SetOption(CURLOPT_PASSWORD, credentials.secret_access_key.c_str());

    std::vector<std::string> headers = request.headers;
    // S3 requires it, and libcurl 7.88 signs it but does not add it.
    headers.push_back("x-amz-content-sha256: " + body_hash);
    if (!credentials.session_token.empty()) {
      headers.push_back("x-amz-security-token: " + credentials.session_token);
    }
    if (const std::string_view method = request.method; method == "PUT" || method == "POST") {
      headers.emplace_back("content-type: application/octet-stream");
      SetOption(CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t(request.body.size()));
      SetOption(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    }
    const HeaderList header_list = MakeHeaderList(headers);
    SetOption(CURLOPT_HTTPHEADER, header_list.get());

    S3Response response;
    SetOption(CURLOPT_WRITEFUNCTION, &AppendToBody);
    SetOption(CURLOPT_WRITEDATA, &response.body);
    if (option_code_ != CURLE_OK) {
      return MakeError(StatusCode::kUnknown, "cannot configure libcurl: {}",
                       curl_.easy_strerror(option_code_));
    }
    if (const CURLcode code = curl_.easy_perform(handle_); code != CURLE_OK) {
      if (code == CURLE_ABORTED_BY_CALLBACK) {
        return MakeError(StatusCode::kUnavailable, "the server has sent nothing for {} s",
                         monitor_.GetTimeout() / 1s);
      }
      return DescribeTransportError(
          code, error_text_[0] != '\0' ? error_text_.data() : curl_.easy_strerror(code));
    }
    curl_.easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &response.status_code);
    response.etag = GetHeader("etag");
    response.content_range = GetHeader("content-range");
    response.upload_token = GetHeader(kUploadTokenHeader);
    RETURN_IF_ERROR(DecodeS3Response(request, response));
    return response;
  }

 private:
  using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

  template <typename Value>
  void SetOption(CURLoption option, Value value) {
    if (option_code_ == CURLE_OK) option_code_ = curl_.easy_setopt(handle_, option, value);
  }

  void SetTransportOptions() {
    SetOption(CURLOPT_ERRORBUFFER, error_text_.data());
    SetOption(CURLOPT_NOSIGNAL, 1L);
    SetOption(CURLOPT_PROXY, "");  // Ignores the environment.
    SetOption(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    SetOption(CURLOPT_SOCKOPTFUNCTION, &SetCloseOnExec);
    SetOption(CURLOPT_CONNECTTIMEOUT, long{kConnectTimeout / 1s});
    SetOption(CURLOPT_LOW_SPEED_LIMIT, 1L);
    SetOption(CURLOPT_LOW_SPEED_TIME, long{kStallTimeout / 1s});
    SetOption(CURLOPT_TIMEOUT, long{kRequestTimeout / 1s});
    SetOption(CURLOPT_EXPECT_100_TIMEOUT_MS, long{kContinueTimeout / 1ms});
    SetOption(CURLOPT_BUFFERSIZE, long{256 * kKiB});
    SetOption(CURLOPT_UPLOAD_BUFFERSIZE, long{256 * kKiB});
  }

  void SetKeepaliveOptions() {
    monitor_ = {};
    SetOption(CURLOPT_LOW_SPEED_LIMIT, 0L);
    SetOption(CURLOPT_TIMEOUT, long{kKeepaliveRequestTimeout / 1s});
    SetOption(CURLOPT_NOPROGRESS, 0L);
    SetOption(CURLOPT_XFERINFOFUNCTION, &KeepaliveMonitor::CheckProgress);
    SetOption(CURLOPT_XFERINFODATA, &monitor_);
    SetOption(CURLOPT_HEADERFUNCTION, &KeepaliveMonitor::RecordHeader);
    SetOption(CURLOPT_HEADERDATA, &monitor_);
  }

  HeaderList MakeHeaderList(const std::vector<std::string>& headers) {
    curl_slist* list = nullptr;
    for (const std::string& header : headers) {
      list = curl_.slist_append(list, header.c_str());
      WAYBILL_CHECK(list != nullptr);
    }
    return {list, curl_.slist_free_all};
  }

  std::string GetHeader(const char* name) const {
    curl_header* header = nullptr;
    const CURLHcode code = curl_.easy_header(handle_, name, 0, CURLH_HEADER, -1, &header);
    return code == CURLHE_OK ? header->value : "";
  }

  const CurlLibrary& curl_;
  CURL* const handle_;
  CURLcode option_code_ = CURLE_OK;  // The first failure of SetOption.
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  KeepaliveMonitor monitor_;
};

class CurlClient final : public S3Client {
 public:
  explicit CurlClient(S3Options options) : options_(std::move(options)) {}

  StatusOr<S3Response> SendRequest(const S3Request& request) override {
    ASSIGN_OR_RETURN(const S3Credentials credentials, ReadS3Credentials(options_.credentials_path));
    ASSIGN_OR_RETURN(const std::string digest, ComputeDigest("SHA256", request.body));
    const std::string body_hash = absl::BytesToHexString(digest);
    ASSIGN_OR_RETURN(std::unique_ptr<Connection> connection, TakeConnection());
    const auto start_time = std::chrono::steady_clock::now();
    StatusOr<S3Response> response;
    for (Backoff backoff = kRetryBackoff;;) {
      response = connection->SendRequest(options_, credentials, request, body_hash);
      if (!IsRetryable(response.status())) break;
      const bool is_unreachable = GetReason(response.status()) == ErrorReason::kConnectionRefused;
      if (std::chrono::steady_clock::now() - start_time >=
          (is_unreachable ? kConnectRetryTimeout : kRetryTimeout)) {
        break;
      }
      std::this_thread::sleep_for(GetNextDelay(backoff));
    }
    ReturnConnection(std::move(connection));
    if (response.ok()) return response;
    return MakeError(
        response.status().code(), "{} {} at {}: {}", request.method, request.path,
        options_.endpoint,
        credentials.RedactSecrets(GetMessage(response.status())).substr(0, kMaxErrorSize));
  }

 private:
  StatusOr<std::unique_ptr<Connection>> TakeConnection() {
    std::unique_lock lock(mutex_);
    if (idle_connections_.empty()) {
      lock.unlock();
      return Connection::Create();
    }
    std::unique_ptr<Connection> connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    return connection;
  }

  void ReturnConnection(std::unique_ptr<Connection> connection) {
    const std::scoped_lock lock(mutex_);
    idle_connections_.push_back(std::move(connection));
  }

  Duration GetNextDelay(Backoff& backoff) {
    const std::scoped_lock lock(mutex_);
    return backoff.GetNextDelay(random_, /*max_jitter=*/0.5);
  }

  const S3Options options_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_connections_;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace

StatusOr<std::unique_ptr<S3Client>> MakeCurlClient(S3Options options) {
  if (options.endpoint.ends_with('/')) options.endpoint.pop_back();
  // The error omits the value, which may have a password.
  if (!RE2::FullMatch(options.endpoint, R"(https?://([\w.-]+|\[[0-9a-fA-F:.]+\])(:\d{1,5})?)")) {
    return absl::InvalidArgumentError(
        "--s3-endpoint must be https://HOST[:PORT] or http://HOST[:PORT], without a user, a bucket "
        "or a path");
  }
  if (!RE2::FullMatch(options.region, R"([\w-]{1,63})")) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--s3-region is {:?}; expected a name such as eu-west-1", options.region);
  }
  if (!options.ca_path.empty() && !options.endpoint.starts_with("https://")) {
    return absl::InvalidArgumentError("--s3-ca-file needs an https:// --s3-endpoint");
  }
  if (options.credentials_path.empty()) {
    return absl::InvalidArgumentError("--s3-endpoint needs --s3-credentials-file");
  }
  return std::make_unique<CurlClient>(std::move(options));
}

StatusOr<std::string> ComputeDigest(const char* algorithm_name, std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  size_t size = 0;
  if (EVP_Q_digest(nullptr, algorithm_name, nullptr, bytes.data(), bytes.size(), digest.data(),
                   &size) != 1) {
    return MakeError(StatusCode::kUnknown, "OpenSSL cannot compute {}", algorithm_name);
  }
  return std::string(digest.begin(), digest.begin() + size);
}

}  // namespace waybill
