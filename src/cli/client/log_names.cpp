#include "cli/client/log_names.h"

#include <dirent.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <optional>
#include <regex>

#include "process/system.h"

namespace waybill {
namespace {

using std::filesystem::path;

// Returns the name, and the target of each symbolic link from there, also of a dangling one.
std::vector<path> ListLinkTargets(const path& name) {
  constexpr size_t kMaxLinkCount = 40;  // As in Linux.
  std::vector<path> names{name};
  for (std::error_code error; names.size() <= kMaxLinkCount;) {
    const path target = std::filesystem::read_symlink(names.back(), error);
    if (error) break;
    names.push_back(names.back().parent_path() / target);
  }
  return names;
}

// Returns the number, date or word that name has in addition to live_name, or nothing.
std::optional<std::string> FindRotationTag(const std::string& name, const path& live_name) {
  static const std::regex kSuffixPattern(R"([-._]([0-9][-._:T0-9]*|old))");
  // Names such as scans-2.jsonl may be the live logs of other writers.
  static const std::regex kInfixPattern(R"(\.[0-9]+|[-._][0-9]{4}[-._:T0-9]{2,})");
  const std::string stem = live_name.stem();
  const std::string extension = live_name.extension();
  if (!name.starts_with(stem)) return std::nullopt;
  std::string tag = RemoveCompressionExtension(name.substr(stem.size()));
  if (tag.starts_with(extension) &&
      std::regex_match(tag.substr(extension.size()), kSuffixPattern)) {
    return tag.substr(extension.size());
  }
  if (!tag.ends_with(extension)) return std::nullopt;
  tag.resize(tag.size() - extension.size());
  return std::regex_match(tag, kInfixPattern) ? std::optional(tag) : std::nullopt;
}

// Of two numbers the greater is older, and of two dates the smaller.
bool IsOlderTag(const std::string& tag, const std::string& other_tag) {
  constexpr size_t kMinDateSize = sizeof "-YYMMDD" - 1;
  const bool is_date = tag.size() >= kMinDateSize;
  if (is_date != (other_tag.size() >= kMinDateSize)) return is_date;
  if (is_date) return tag < other_tag;
  return tag.size() != other_tag.size() ? tag.size() > other_tag.size() : tag > other_tag;
}

// A process id has up to seven digits, and a date with its century has eight.
bool IsNumberTag(const std::string& tag) {
  static const std::regex kNumberPattern(R"(\.[0-9]{1,7})");
  return std::regex_match(tag, kNumberPattern);
}

StatusOr<std::vector<ListedFile>> ListFiles(const path& followed_path, bool lists_other_names) {
  std::vector<std::pair<std::string, ListedFile>> tagged_files;
  const std::vector<path> names = ListLinkTargets(followed_path);
  for (const path& name : names) {
    const path directory = name.parent_path();
    const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir((directory / ".").c_str()), closedir);
    if (!listing && errno == ENOENT && name != followed_path) continue;
    if (!listing) return MakeSystemError("list", "the directory of " + name.string());
    const path live_name = name.filename();
    while (const dirent* const entry = readdir(listing.get())) {
      const std::optional<std::string> tag = FindRotationTag(entry->d_name, live_name);
      const auto is_rotation_of = [&](const path& other) {
        return other.parent_path() == directory && FindRotationTag(entry->d_name, other.filename());
      };
      if (lists_other_names ? std::ranges::any_of(names, is_rotation_of) : !tag) continue;
      ListedFile file{directory / entry->d_name};
      file.has_suffix_name = file.path.starts_with(followed_path.string());
      if (tag && IsNumberTag(*tag)) file.number = std::stoul(tag->substr(1));
      file.has_inner_number =
          file.number && !std::string_view(entry->d_name).starts_with(live_name.string());
      if (stat(file.path.c_str(), &file.status) != 0 || !S_ISREG(file.status.st_mode)) continue;
      tagged_files.emplace_back(tag.value_or(""), std::move(file));
    }
  }
  std::ranges::sort(tagged_files, [](const auto& left, const auto& right) {
    return left.first == right.first ? left.second.path < right.second.path
                                     : IsOlderTag(left.first, right.first);
  });
  std::vector<ListedFile> files;
  files.reserve(tagged_files.size());
  for (auto& [tag, file] : tagged_files) {
    // A link and its target may share a directory.
    if (files.empty() || files.back().path != file.path) files.push_back(std::move(file));
  }
  return files;
}

}  // namespace

StatusOr<std::vector<ListedFile>> ListRotatedFiles(const std::string& path) {
  return ListFiles(path, /*lists_other_names=*/false);
}

StatusOr<std::vector<ListedFile>> ListOtherFiles(const std::string& path) {
  return ListFiles(path, /*lists_other_names=*/true);
}

std::string RemoveCompressionExtension(const std::string& path) {
  return path.ends_with(".gz") || path.ends_with(".zst") ? path.substr(0, path.rfind('.')) : path;
}

bool HasSameNamePattern(const std::string& path, const std::string& other_path) {
  static const std::regex kNumberPattern("[0-9]+");
  const auto remove_numbers = [](const std::string& text) {
    return std::regex_replace(RemoveCompressionExtension(text), kNumberPattern, "0");
  };
  return remove_numbers(path) == remove_numbers(other_path);
}

}  // namespace waybill
