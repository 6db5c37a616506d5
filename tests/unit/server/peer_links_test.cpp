#include "server/etcd_launcher/peer_links.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <set>

namespace waybill {
namespace {

class PeerLinksTest : public testing::Test {
 protected:
  PeerLinksTest() { AddSamples(40s, {2, 3}, 2); }

  // The member has the peers 2 and 3, and gets heartbeats over working_link_count links.
  void AddSamples(Duration duration, const std::set<uint64_t>& active_ids, int working_link_count) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time; time_ += 2s) {
      links_.AddSample(time_, active_ids, active_ids.size() < 2, bytes_ += 72 * working_link_count);
      reference_.AddSample(time_, {1, 2}, false, reference_bytes_ += 2 * 72);
    }
  }

  TimePoint time_;
  PeerLinks links_;
  PeerLinks reference_;
  double bytes_ = 0;
  double reference_bytes_ = 0;
};

TEST_F(PeerLinksTest, InactiveLinkWithHeartbeatsWorks) {
  AddSamples(34s, {3}, 2);
  EXPECT_FALSE(links_.IsActive(2));
  EXPECT_TRUE(links_.HasAllHeartbeats(reference_));
  AddSamples(62s, {3}, 1);
  EXPECT_FALSE(links_.HasAllHeartbeats(reference_));
}

TEST_F(PeerLinksTest, EarlierHeartbeatsDoNotHideABrokenLink) {
  for (int count = 0; count < 50; ++count) {
    AddSamples(2s, {3}, 1);
    EXPECT_FALSE(links_.HasAllHeartbeats(reference_));
  }
}

TEST_F(PeerLinksTest, MemberWithAnInactivePeerIsNoReference) {
  AddSamples(100s, {3}, 1);
  EXPECT_FALSE(links_.HasAllHeartbeats(links_));
}

}  // namespace
}  // namespace waybill
