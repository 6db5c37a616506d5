#pragma once

#include <string_view>

#include "common/status.h"

namespace waybill {

constexpr std::string_view RemoveByteOrderMark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  return text;
}

// The error names the first invalid byte, and the text before it.
Status ValidateUtf8(std::string_view text);

}  // namespace waybill
