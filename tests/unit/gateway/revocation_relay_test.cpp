#include "gateway/auth/revocation_relay.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "manifest/api_keys.h"

namespace waybill {
namespace {

// The set after the revocation of the ids from 1 to last_id.
proto::KeySet MakeKeySet(uint64_t last_id) {
  proto::KeySet keys;
  keys.set_version(1 + last_id);
  const uint64_t count = std::min<uint64_t>(last_id, kMaxRevokedIdCount);
  for (uint64_t id = last_id - count + 1; id <= last_id; ++id) keys.add_revoked_ids(id);
  return keys;
}

proto::RevokedKeysResponse MakeResponse(uint64_t last_id) {
  const proto::KeySet keys = MakeKeySet(last_id);
  proto::RevokedKeysResponse response;
  response.set_version(keys.version());
  *response.mutable_revoked_ids() = keys.revoked_ids();
  return response;
}

TEST(RevocationRelayTest, NoticesMoreRevocationsThanAnAnswerLists) {
  for (const uint64_t known_count : {0, 5, 2000}) {
    const proto::KeySet keys = MakeKeySet(known_count);
    EXPECT_FALSE(MayOmitRevocations(MakeResponse(known_count), keys));
    EXPECT_FALSE(MayOmitRevocations(MakeResponse(known_count + kMaxRevokedIdCount - 1), keys));
    EXPECT_TRUE(MayOmitRevocations(MakeResponse(known_count + kMaxRevokedIdCount + 1), keys));
  }
  EXPECT_FALSE(MayOmitRevocations(MakeResponse(2000), MakeKeySet(4000)));
}

}  // namespace
}  // namespace waybill
