#include "gateway/media_types.h"

#include <absl/strings/match.h>

#include <array>
#include <utility>

#include "http/http_message.h"

namespace waybill {

std::string_view ResolveMediaType(std::string_view name) {
  static constexpr auto kAliases = std::to_array<std::pair<absl::string_view, std::string_view>>({
      {"application/jsonl", kNdjsonMediaType},
      {"application/x-jsonl", kNdjsonMediaType},
      {"application/jsonlines", kNdjsonMediaType},
      {"application/x-jsonlines", kNdjsonMediaType},
      {"application/json-lines", kNdjsonMediaType},
      {"application/ndjson", kNdjsonMediaType},
      {"text/json", kJsonMediaType},
      {"application/csv", "text/csv"},
      {"text/tab-separated-values", "text/csv"},
  });
  for (const auto& [alias, type] : kAliases) {
    if (absl::EqualsIgnoreCase({name.data(), name.size()}, alias)) return type;
  }
  return name;
}

}  // namespace waybill
