#include "backup/s3/object_file.h"

#include <re2/re2.h>

#include <algorithm>
#include <bit>
#include <list>
#include <mutex>

#include "common/bytes.h"

namespace waybill {
namespace {

// Holds a lock, an identity or a typical descriptor.
constexpr uint64_t kFirstReadSize = 4 * kKiB;
constexpr uint64_t kMinWindowSize = 64 * kKiB;
constexpr uint64_t kMaxWindowSize = 4 * kMiB;
// A scan of a part reads its blocks, the block list after them, and the filters further ahead.
constexpr size_t kMaxWindowCount = 3;

struct Window {
  bool Contains(uint64_t position) const {
    return position >= offset && position - offset < bytes.size();
  }

  uint64_t offset = 0;
  std::string bytes;
  uint64_t object_size = 0;
};

// The result has size bytes, or ends with the object. A server may also send the whole object.
StatusOr<Window> FetchWindow(S3Client& client, const std::string& path, uint64_t offset,
                             uint64_t size) {
  ASSIGN_OR_RETURN(S3Response response,
                   client.SendRequest({.path = path,
                                       .headers = {fmt::format("range: bytes={}-{}", offset,
                                                               offset + size - 1)}}));
  Window window{.object_size = response.body.size()};
  window.bytes = std::move(response.body);
  if (response.status_code == 200) return window;
  static const LazyRE2 kContentRangePattern = {R"(bytes (\d+)-\d+/(\d+))"};
  if (RE2::FullMatch(response.content_range, *kContentRangePattern, &window.offset,
                     &window.object_size) &&
      window.offset == offset && offset <= window.object_size &&
      window.bytes.size() == std::min(size, window.object_size - offset)) {
    return window;
  }
  return MakeError(StatusCode::kUnavailable,
                   "a read of {} bytes at offset {} of {} returned {} bytes with the range {:?}",
                   size, offset, path, window.bytes.size(), response.content_range.substr(0, 64));
}

class ObjectFile final : public File {
 public:
  ObjectFile(S3Client& client, std::string path, Window first_window)
      : client_(client), path_(std::move(path)), size_(first_window.object_size) {
    windows_.push_back(std::move(first_window));
  }

  Status ReadAt(uint64_t offset, std::span<char> output, ReadMode mode) const override {
    if (mode == ReadMode::kCachedOnly) return MakeWouldBlockError();
    if (offset > size_ || output.size() > size_ - offset) {
      return MakeError(StatusCode::kDataLoss, "{} has {} bytes, expected {} at offset {}", path_,
                       size_, output.size(), offset);
    }
    const std::scoped_lock lock(mutex_);
    read_byte_count_ += output.size();
    while (!output.empty()) {
      RETURN_IF_ERROR(LoadWindow(offset, output.size()));
      const Window& window = windows_.front();
      const size_t size = window.bytes.copy(output.data(), output.size(), offset - window.offset);
      offset += size;
      output = output.subspan(size);
    }
    return OkStatus();
  }

  void DisableReadAhead() override { has_read_ahead_ = false; }
  Status WriteAt(uint64_t /*offset*/, std::string_view /*bytes*/) override {
    return MakeError(StatusCode::kUnknown, "{} is open only for reading", path_);
  }
  Status SyncData() override { return OkStatus(); }
  StatusOr<uint64_t> GetSize() const override { return size_; }

 private:
  // Makes the first of windows_ contain offset.
  Status LoadWindow(uint64_t offset, uint64_t requested_size) const {
    const auto found = std::ranges::find_if(
        windows_, [offset](const Window& window) { return window.Contains(offset); });
    if (found != windows_.end()) {
      windows_.splice(windows_.begin(), windows_, found);
      return OkStatus();
    }
    uint64_t first = offset;
    uint64_t size = std::min(requested_size, kMaxWindowSize);
    if (has_read_ahead_) {
      // Aligned, so that the windows of a scan that also reads backward do not overlap.
      size = std::bit_floor(std::clamp(8 * read_byte_count_, kMinWindowSize, kMaxWindowSize));
      first -= first % size;
    }
    StatusOr<Window> window = FetchWindow(client_, path_, first, size);
    if (absl::IsNotFound(window.status()) || absl::IsOutOfRange(window.status()) ||
        (window.ok() && window->object_size != size_)) {
      return MakeError(StatusCode::kUnavailable, "{} was removed or replaced during a read", path_);
    }
    RETURN_IF_ERROR(window.status());
    if (windows_.size() == kMaxWindowCount) windows_.pop_back();
    windows_.push_front(*std::move(window));
    return OkStatus();
  }

  S3Client& client_;
  const std::string path_;
  const uint64_t size_;
  bool has_read_ahead_ = true;
  mutable std::mutex mutex_;
  mutable std::list<Window> windows_;  // The most recently used first.
  mutable uint64_t read_byte_count_ = 0;
};

class SmallObjectFile final : public File {
 public:
  SmallObjectFile(S3Client& client, std::string path) : client_(client), path_(std::move(path)) {}

  Status ReadAt(uint64_t /*offset*/, std::span<char> /*output*/, ReadMode /*mode*/) const override {
    return MakeError(StatusCode::kUnknown, "{} is open only for writing", path_);
  }
  Status WriteAt(uint64_t offset, std::string_view bytes) override {
    bytes_.replace(offset, bytes.size(), bytes);
    return OkStatus();
  }
  Status SyncData() override {
    return client_.SendRequest({.method = "PUT", .path = path_, .body = bytes_}).status();
  }
  StatusOr<uint64_t> GetSize() const override { return bytes_.size(); }

 private:
  S3Client& client_;
  const std::string path_;
  std::string bytes_;
};

}  // namespace

// The response to a HEAD has no error code, so it could not tell a missing bucket from a missing
// object.
StatusOr<std::unique_ptr<File>> OpenObject(S3Client& client, std::string path) {
  StatusOr<Window> window = FetchWindow(client, path, 0, kFirstReadSize);
  if (absl::IsOutOfRange(window.status())) window = Window();  // An empty object has no range.
  RETURN_IF_ERROR(window.status());
  return std::make_unique<ObjectFile>(client, std::move(path), *std::move(window));
}

std::unique_ptr<File> CreateSmallObject(S3Client& client, std::string path) {
  return std::make_unique<SmallObjectFile>(client, std::move(path));
}

}  // namespace waybill
