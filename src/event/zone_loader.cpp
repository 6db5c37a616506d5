// Abseil caches a failed load for the life of the process. So the zone file is read here, and
// Abseil gets its bytes from a source that cannot fail.
#include "event/zone_loader.h"

#include <absl/strings/str_split.h>
#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

namespace waybill {
namespace {

using absl::time_internal::cctz::ZoneInfoSource;

// Set during absl::LoadTimeZone, which calls the factory on the same thread.
thread_local const std::string* current_zone_bytes = nullptr;

class MemoryZoneSource final : public ZoneInfoSource {
 public:
  explicit MemoryZoneSource(std::string_view bytes) : unread_bytes_(bytes) {}

  size_t Read(void* destination, size_t size) override {
    size = unread_bytes_.copy(static_cast<char*>(destination), size);
    unread_bytes_.remove_prefix(size);
    return size;
  }
  int Skip(size_t size) override {
    if (size > unread_bytes_.size()) return -1;
    unread_bytes_.remove_prefix(size);
    return 0;
  }

 private:
  std::string_view unread_bytes_;
};

std::unique_ptr<ZoneInfoSource> CreateZoneSource(
    const std::string& name,
    const std::function<std::unique_ptr<ZoneInfoSource>(const std::string&)>& open_default) {
  if (current_zone_bytes == nullptr) return open_default(name);
  return std::make_unique<MemoryZoneSource>(*current_zone_bytes);
}

std::string GetZonePath(const std::string& name) {
  const char* const directory = std::getenv("TZDIR");
  return fmt::format("{}/{}",
                     directory != nullptr && *directory != '\0' ? directory : "/usr/share/zoneinfo",
                     name);
}

StatusOr<std::string> ReadZoneFile(const std::string& name) {
  const std::string path = GetZonePath(name);
  const auto make_error = [&path] {
    const int error = errno;
    return MakeError(
        error == ENOENT || error == ENOTDIR ? StatusCode::kNotFound : StatusCode::kUnavailable,
        "cannot read {}: {}", path, std::generic_category().message(error));
  };
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_error();
  if (!S_ISREG(status.st_mode)) return absl::NotFoundError(path);
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "re"), std::fclose);
  if (file == nullptr) return make_error();
  std::string bytes(status.st_size + 1, '\0');
  bytes.resize(std::fread(bytes.data(), 1, bytes.size(), file.get()));
  if (std::ferror(file.get()) != 0) return make_error();
  if (std::ssize(bytes) == status.st_size) return bytes;
  return MakeError(StatusCode::kUnavailable, "{} changed while it was read", path);
}

// Maps each link's name to its target. The index also has the links that are installed as copies or
// hard links, or not at all.
StatusOr<std::map<std::string, std::string>> ReadZoneLinks() {
  const StatusOr<std::string> text = ReadZoneFile("tzdata.zi");
  if (!absl::IsNotFound(text.status())) RETURN_IF_ERROR(text.status());
  std::map<std::string, std::string> targets;
  for (const absl::string_view line : absl::StrSplit(text.value_or(""), '\n')) {
    if (line.substr(0, 2) != "L ") continue;
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    if (words.size() == 3) targets[words[2]] = words[1];
  }
  return targets;
}

}  // namespace

StatusOr<std::map<std::string, std::string>> ResolveZonePaths(const std::set<std::string>& names) {
  ASSIGN_OR_RETURN(const auto targets, ReadZoneLinks());
  std::map<std::string, std::string> paths;
  for (const std::string& name : names) {
    const std::string path = GetZonePath(targets.contains(name) ? targets.at(name) : name);
    std::error_code error;
    paths[name] = std::filesystem::weakly_canonical(path, error);
    if (error)
      return MakeError(StatusCode::kUnavailable, "cannot resolve {}: {}", path, error.message());
  }
  return paths;
}

StatusOr<absl::TimeZone> LoadZoneFile(const std::string& name) {
  if (name == "UTC") return absl::UTCTimeZone();  // It needs no file.
  static auto& mutex = *new std::mutex;
  static auto& loaded_zones = *new std::map<std::string, absl::TimeZone>;
  const std::lock_guard lock(mutex);
  if (const auto zone = loaded_zones.find(name); zone != loaded_zones.end()) return zone->second;
  ASSIGN_OR_RETURN(const std::string bytes, ReadZoneFile(name));
  absl::TimeZone time_zone;
  current_zone_bytes = &bytes;
  const bool is_loaded = absl::LoadTimeZone(name, &time_zone);
  current_zone_bytes = nullptr;
  if (!is_loaded) return absl::NotFoundError(name);
  return loaded_zones[name] = time_zone;
}

}  // namespace waybill

// Replaces Abseil's weak definition, as zone_info_source.h documents.
absl::time_internal::cctz_extension::ZoneInfoSourceFactory
    absl::time_internal::cctz_extension::zone_info_source_factory = waybill::CreateZoneSource;
