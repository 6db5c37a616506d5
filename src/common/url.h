#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace waybill {

struct UrlParts {
  std::optional<bool> uses_tls;  // Absent unless the scheme is http or https.
  std::string_view address;      // What follows such a scheme.
};

inline std::string_view GetUrlPrefix(bool uses_tls) { return uses_tls ? "https://" : "http://"; }

inline std::string MakeUrl(std::string_view address, bool uses_tls) {
  return std::string(GetUrlPrefix(uses_tls)).append(address);
}

inline UrlParts SplitUrlScheme(std::string_view url) {
  for (const bool uses_tls : {false, true}) {
    const std::string_view prefix = GetUrlPrefix(uses_tls);
    if (url.starts_with(prefix)) return {uses_tls, url.substr(prefix.size())};
  }
  return {std::nullopt, url};
}

}  // namespace waybill
