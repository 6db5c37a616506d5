// The names that a rotation gives to a followed log.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"

namespace waybill {

struct ListedFile {
  std::string path;
  struct stat status{};
  bool has_suffix_name = false;    // It is the followed path with a suffix. 4.0 lists only those.
  bool has_inner_number = false;   // As scans.2.log, which may also be another writer's log.
  std::optional<uint32_t> number;  // The 2 of that name, or of scans.log.2.
};

// Returns the regular files beside path, and beside each target if it is a symbolic link, whose
// names are its own with a number, a date or "old" appended, or with a number or a date before the
// extension. Either may end with ".gz" or ".zst". As far as the names show, the oldest is first.
StatusOr<std::vector<ListedFile>> ListRotatedFiles(const std::string& path);

// Returns the regular files with any other name in those directories.
StatusOr<std::vector<ListedFile>> ListOtherFiles(const std::string& path);

// Returns path without ".gz" or ".zst".
std::string RemoveCompressionExtension(const std::string& path);

// renamed_path is the name that a rotation has given to a file of path. Unless ListRotatedFiles
// knows such names, returns the regular files beside it whose names differ from it only in decimal
// or hexadecimal numbers, in the words of a date, and in their compression.
StatusOr<std::vector<ListedFile>> ListSimilarFiles(const std::string& path,
                                                   const std::string& renamed_path);

}  // namespace waybill
