// The names of the files in which `ingest` and `retract` save input. A name says which command
// must read the file, and whether its end may be truncated.
#pragma once

#include <string>
#include <string_view>

namespace waybill {

inline constexpr std::string_view kSpoolKindName = "spool";

struct SavedInputLocation {
  // Returns a name for mkostemp, such as waybill-KIND-20260305T131800Z-XXXXXX.
  std::string FormatNameTemplate(std::string_view kind_name) const;

  std::string directory;
  bool is_retraction = false;
};

bool IsSpoolPath(const std::string& path);
// Whether `retract` has saved the file.
bool IsRetractionPath(const std::string& path);

}  // namespace waybill
