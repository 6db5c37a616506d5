#include "cli/client/log_names.h"

#include <absl/strings/ascii.h>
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

// Replaces what differs between the rotations of one log. A number in a live name identifies the
// log.
std::string ComputeNamePattern(const std::string& name, const std::vector<path>& live_names) {
  static const std::regex kVariablePattern(
      "\\b([0-9a-f]{4,}|[ap]m|(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?|jan(uary)?|"
      "feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?|oct(ober)?|"
      "(nov|dec)(ember)?)\\b|[0-9]+",
      std::regex::icase);
  size_t stem_size = 0;
  for (const path& live_name : live_names) {
    const std::string stem = live_name.stem();
    if (name.starts_with(stem) && !absl::ascii_isalnum(name[stem.size()])) {
      stem_size = std::max(stem_size, stem.size());
    }
  }
  std::string rest = RemoveCompressionExtension(name.substr(stem_size));
  std::ranges::replace(rest, '_', ' ');  // It is no word boundary.
  return name.substr(0, stem_size) + '/' + std::regex_replace(rest, kVariablePattern, "0");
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

StatusOr<std::vector<ListedFile>> ListSimilarFiles(const std::string& path,
                                                   const std::string& renamed_path) {
  const std::filesystem::path directory = std::filesystem::path(renamed_path).parent_path();
  const std::string renamed_name = std::filesystem::path(renamed_path).filename();
  const std::vector<std::filesystem::path> live_names = ListLinkTargets(path);
  const auto is_known_name = [&](const std::string& name) {
    return std::ranges::any_of(live_names, [&](const std::filesystem::path& live_name) {
      std::error_code error;
      return (name == live_name.filename() || FindRotationTag(name, live_name.filename())) &&
             std::filesystem::equivalent(live_name.parent_path() / ".", directory / ".", error);
    });
  };
  std::vector<ListedFile> files;
  if (is_known_name(renamed_name)) return files;
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir((directory / ".").c_str()), closedir);
  if (!listing) return MakeSystemError("list", "the directory of " + renamed_path);
  const std::string pattern = ComputeNamePattern(renamed_name, live_names);
  // The stem spares most names of a large directory the regular expression.
  std::string prefix = pattern.substr(0, pattern.find('/'));
  // The 1 of dock1-20260305.log identifies a writer. A hexadecimal number or a month does not.
  static const std::regex kWriterPattern("^(?=[a-zA-Z]*[g-z])[a-zA-Z]{4,}[0-9]+[-._](?=[0-9])");
  if (std::smatch writer;
      prefix.empty() && std::regex_search(renamed_name, writer, kWriterPattern)) {
    prefix = writer.str();
  }
  // The files between two targets of a link start with the words that those have in common.
  if (const std::string target_name = live_names.back().filename(); live_names.size() > 1) {
    size_t size = std::ranges::mismatch(target_name, renamed_name).in1 - target_name.begin();
    while (size > 0 && absl::ascii_isalnum(target_name[size - 1])) --size;
    if (size > prefix.size()) prefix = target_name.substr(0, size);
  }
  while (const dirent* const entry = readdir(listing.get())) {
    if (!std::string_view(entry->d_name).starts_with(prefix) ||
        ComputeNamePattern(entry->d_name, live_names) != pattern || is_known_name(entry->d_name)) {
      continue;
    }
    ListedFile file{directory / entry->d_name};
    if (stat(file.path.c_str(), &file.status) == 0 && S_ISREG(file.status.st_mode)) {
      files.push_back(std::move(file));
    }
  }
  std::ranges::sort(files, {}, &ListedFile::path);
  return files;
}

}  // namespace waybill
