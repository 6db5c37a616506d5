#include "server/etcd_launcher/credential_tracker.h"

#include <algorithm>

#include "runtime/certificate.h"

namespace waybill {
namespace {

// Lets the change of the CA file reach the other hosts first.
constexpr int64_t kCaRemovalDelaySeconds = 30;

std::set<std::string> ListAnchors(const TlsSnapshot& snapshot) {
  std::set<std::string> pem_texts;
  // The snapshot has been validated.
  for (const auto anchors = ParseTrustAnchors(snapshot.credentials.ca_pem);
       const Certificate& anchor : *anchors) {
    pem_texts.insert(EncodeCertificate(*anchor));
  }
  return pem_texts;
}

}  // namespace

CredentialTracker::CredentialTracker(const TlsSnapshot& start_snapshot)
    : start_anchors_(ListAnchors(start_snapshot)), min_expiry_time_(start_snapshot.expiry_time) {}

std::string_view CredentialTracker::FindRestartCause(const TlsSnapshot& snapshot,
                                                     int64_t unix_seconds) {
  min_expiry_time_ = std::min(min_expiry_time_, snapshot.expiry_time);
  // Without a valid certificate, the member could not connect again.
  if (snapshot.expiry_time < unix_seconds) return {};
  if (min_expiry_time_ < unix_seconds) return "a certificate that it has presented has expired";
  if (std::ranges::includes(ListAnchors(snapshot), start_anchors_)) {
    ca_removal_time_.reset();
    return {};
  }
  if (!ca_removal_time_) ca_removal_time_ = unix_seconds;
  if (unix_seconds < *ca_removal_time_ + kCaRemovalDelaySeconds) return {};
  return "a CA that it trusts has left the CA file";
}

}  // namespace waybill
