// waybill_volatile_disk: a FUSE file system that puts a volatile write cache in front of each disk
// image in a directory. A loop device turns its flush requests into fsync calls, and only those
// write the cache to the image. Killing this process is a power loss on all of the disks at once.
// The extended attributes user.flush_delay_us and user.sector_delay_us of an image slow it down.
#define FUSE_USE_VERSION 31

#include <fcntl.h>
#include <fuse.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <random>
#include <span>
#include <string>
#include <thread>

namespace waybill {
namespace {

// The unit of atomic writes. The loop device must have this sector size.
constexpr size_t kSectorBytes = 4096;

struct DiskOptions {
  // The probability that a sector reaches the image without a flush, which tears larger writes.
  double early_write_probability = 0;
  uint64_t seed = 0;
};

// The I/O methods return a byte count or zero, or a negated errno, as FUSE expects.
class VolatileDisk {
 public:
  VolatileDisk(const std::filesystem::path& image_path, const DiskOptions& options)
      : descriptor_(open(image_path.c_str(), O_RDWR | O_CLOEXEC)),
        is_written_early_(options.early_write_probability),
        random_(options.seed) {}
  VolatileDisk(const VolatileDisk&) = delete;
  VolatileDisk& operator=(const VolatileDisk&) = delete;
  ~VolatileDisk() { close(descriptor_); }

  int GetAttributes(struct stat& attributes) const {
    return fstat(descriptor_, &attributes) == 0 ? 0 : -errno;
  }

  int SetDelay(std::string_view name, std::string_view value) {
    const bool is_flush = name == "user.flush_delay_us";
    if (!is_flush && name != "user.sector_delay_us") return -EOPNOTSUPP;
    uint32_t delay_us = 0;
    const char* const end = value.data() + value.size();
    if (std::from_chars(value.data(), end, delay_us) != std::from_chars_result{end, {}}) {
      return -EINVAL;
    }
    (is_flush ? flush_delay_us_ : sector_delay_us_) = delay_us;
    return 0;
  }

  int ReadSectors(off_t offset, std::span<char> bytes) {
    if (!IsAligned(offset, bytes.size())) return -EINVAL;
    const std::scoped_lock lock(mutex_);
    if (pread(descriptor_, bytes.data(), bytes.size(), offset) != std::ssize(bytes)) return -EIO;
    const auto end = cache_.lower_bound(offset + std::ssize(bytes));
    for (auto entry = cache_.lower_bound(offset); entry != end; ++entry) {
      std::ranges::copy(entry->second, bytes.begin() + (entry->first - offset));
    }
    return int(bytes.size());
  }

  int WriteSectors(off_t offset, std::span<const char> bytes) {
    if (!IsAligned(offset, bytes.size())) return -EINVAL;
    const std::scoped_lock lock(mutex_);
    std::this_thread::sleep_for(
        std::chrono::microseconds(bytes.size() / kSectorBytes * sector_delay_us_));
    for (size_t index = 0; index < bytes.size(); index += kSectorBytes) {
      const off_t sector_offset = offset + off_t(index);
      Sector& sector = cache_[sector_offset];
      std::ranges::copy(bytes.subspan(index, kSectorBytes), sector.begin());
      if (is_written_early_(random_) && !PersistSector(sector_offset, sector)) return -EIO;
    }
    return int(bytes.size());
  }

  int FlushCache() {
    const std::scoped_lock lock(mutex_);
    std::this_thread::sleep_for(std::chrono::microseconds(flush_delay_us_));
    for (const auto& [offset, sector] : cache_) {
      if (!PersistSector(offset, sector)) return -EIO;
    }
    cache_.clear();
    return 0;
  }

 private:
  using Sector = std::array<char, kSectorBytes>;

  static bool IsAligned(off_t offset, size_t size) {
    return offset % kSectorBytes == 0 && size % kSectorBytes == 0;
  }

  // The image only has to outlive this process, so it needs no sync.
  bool PersistSector(off_t offset, const Sector& sector) const {
    return pwrite(descriptor_, sector.data(), sector.size(), offset) == std::ssize(sector);
  }

  const int descriptor_;
  std::atomic<uint32_t> flush_delay_us_ = 0;
  std::atomic<uint32_t> sector_delay_us_ = 0;  // For each written sector.
  std::mutex mutex_;
  std::map<off_t, Sector> cache_;  // By offset.
  std::bernoulli_distribution is_written_early_;
  std::mt19937_64 random_;
};

using DiskTable = std::map<std::string, VolatileDisk>;  // By path in the mount.

DiskTable& GetDisks() { return *static_cast<DiskTable*>(fuse_get_context()->private_data); }

fuse_operations BuildOperations() {
  fuse_operations operations{};
  operations.getattr = [](const char* path, struct stat* attributes, fuse_file_info*) {
    if (std::string_view(path) == "/") {
      attributes->st_mode = S_IFDIR | S_IRWXU;
      return 0;
    }
    const auto found = GetDisks().find(path);
    return found == GetDisks().end() ? -ENOENT : found->second.GetAttributes(*attributes);
  };
  operations.open = [](const char*, fuse_file_info* file) {
    file->direct_io = 1;  // No page cache between the loop device and the disk.
    return 0;
  };
  operations.read = [](const char* path, char* data, size_t size, off_t offset, fuse_file_info*) {
    return GetDisks().at(path).ReadSectors(offset, {data, size});
  };
  operations.write = [](const char* path, const char* data, size_t size, off_t offset,
                        fuse_file_info*) {
    return GetDisks().at(path).WriteSectors(offset, {data, size});
  };
  operations.fsync = [](const char* path, int, fuse_file_info*) {
    return GetDisks().at(path).FlushCache();
  };
  operations.setxattr = [](const char* path, const char* name, const char* value, size_t size,
                           int) {
    const auto found = GetDisks().find(path);
    return found == GetDisks().end() ? -EOPNOTSUPP : found->second.SetDelay(name, {value, size});
  };
  return operations;
}

int RunVolatileDisk(int argc, char** argv) {
  std::string image_directory;
  std::string mount_point;
  DiskOptions options;
  CLI::App app("Serves disk images through a write cache that is lost when this process ends.");
  app.add_option("--images", image_directory)->required()->check(CLI::ExistingDirectory);
  app.add_option("--mount-point", mount_point)->required()->check(CLI::ExistingDirectory);
  app.add_option("--early-write-probability", options.early_write_probability)
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);

  DiskTable disks;
  for (const auto& entry : std::filesystem::directory_iterator(image_directory)) {
    disks.try_emplace("/" + entry.path().filename().string(), entry.path(), options);
    ++options.seed;
  }
  std::string foreground_flag = "-f";
  std::array arguments = {argv[0], foreground_flag.data(), mount_point.data()};
  const fuse_operations operations = BuildOperations();
  return fuse_main(int(arguments.size()), arguments.data(), &operations, &disks);
}

}  // namespace
}  // namespace waybill

int main(int argc, char** argv) { return waybill::RunVolatileDisk(argc, argv); }
