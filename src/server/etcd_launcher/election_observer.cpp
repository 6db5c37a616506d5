#include "server/etcd_launcher/election_observer.h"

#include <charconv>

namespace waybill {

// The messages are those of the Raft library in etcd 3.4 and 3.5.
void ElectionObserver::ObserveLine(std::string_view line) {
  constexpr std::string_view kTermLabel = " at term ";
  const size_t offset = line.find(kTermLabel);
  if (offset == std::string_view::npos) return;
  const std::string_view event = line.substr(0, offset);
  const auto contains = [&](std::string_view text) { return event.find(text) != event.npos; };
  if (contains(" elected leader ") || contains(" changed leader ")) {
    has_leader_ = true;
    is_term_leaderless_ = false;
    failed_term_count_ = 0;
  } else if (contains(" lost leader ")) {
    has_leader_ = false;
  } else if (event.ends_with(" became candidate") || event.ends_with(" became follower")) {
    const std::string_view digits = line.substr(offset + kTermLabel.size());
    uint64_t term = 0;
    std::from_chars(digits.begin(), digits.end(), term);
    if (term <= term_) return;
    if (is_term_leaderless_) ++failed_term_count_;
    is_term_leaderless_ = term_ != 0;  // The first term is the stored one.
    term_ = term;
  }
}

}  // namespace waybill
