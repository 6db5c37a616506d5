#include "router/read_continuation.h"

#include <algorithm>

namespace waybill {

void RequirePreviousVersion(LogIndex previous_version, proto::ReadOptions& options) {
  if (previous_version == kUnknownVersion) return RequireNewestVersion(previous_version, options);
  options.set_token_index(std::max(options.token_index(), previous_version));
}

void RequireNewestVersion(LogIndex previous_version, proto::ReadOptions& options) {
  options.set_token_index(std::max(options.token_index(), previous_version));
  if (options.consistency() == proto::CONSISTENCY_STRONG &&
      options.strong_fallback() == proto::STRONG_FALLBACK_NONE) {
    return;
  }
  options.set_strong_fallback(AllowsIsolation(options) && previous_version != kUnknownVersion
                                  ? proto::STRONG_FALLBACK_TOKEN
                                  : proto::STRONG_FALLBACK_AGREEMENT);
  options.set_consistency(proto::CONSISTENCY_STRONG);
}

}  // namespace waybill
