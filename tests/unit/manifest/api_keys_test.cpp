#include "manifest/api_keys.h"

#include "manifest/key_buckets.h"
#include "manifest/topology_delta.h"
#include "manifest/topology_rules.h"
#include "unit/manifest/topology_fixture.h"

namespace waybill {
namespace {

class ApiKeysTest : public TopologyFixture {
 protected:
  static proto::TopologyCommand MakeCommand(const proto::KeyChange& change) {
    proto::TopologyCommand command;
    *command.mutable_key_change() = change;
    return command;
  }
  void SubmitChange(const proto::KeyChange& change) {
    ASSERT_EQ(SubmitTopologyCommand(MakeCommand(change)).status(), OkStatus());
  }
  void ExpectInvalid(const proto::KeyChange& change, const std::string& message) {
    ExpectRefusal(MakeCommand(change), StatusCode::kInvalidArgument, message);
  }
  const proto::KeySet& GetKeys() const { return GetTopology().GetMessage().api_keys(); }
  bool HasKey(char seed) const {
    return FindKey(GetKeys(), std::string(kKeyDigestSize, seed)) != nullptr;
  }
};

TEST_F(ApiKeysTest, FindsEachKeyUntilItIsRevoked) {
  for (const char seed : {'m', '\xf0', 'a', 'z'}) SubmitChange(MakeKeyAddition(seed));
  SubmitChange(MakeKeyRevocation('m'));
  EXPECT_EQ(GetKeys().version(), GetState().GetIndex());
  EXPECT_TRUE(HasKey('a') && HasKey('z') && HasKey('\xf0'));
  EXPECT_FALSE(HasKey('m') || HasKey('b'));
  // The id is no secret, so it must not suffice.
  EXPECT_EQ(FindKey(GetKeys(), std::string(kKeyDigestSize - 1, 'a') + 'b'), nullptr);
}

TEST_F(ApiKeysTest, RepeatedChangesHaveNoEffect) {
  SubmitChange(MakeKeyAddition('a'));
  for (const proto::KeyChange& change : {MakeKeyAddition('b'), MakeKeyRevocation('b')}) {
    SubmitChange(change);
    const LogIndex version = GetTopology().GetVersion();
    SubmitChange(change);
    EXPECT_EQ(GetTopology().GetVersion(), version);
  }
  ExpectInvalid(MakeKeyAddition('b'), "has been revoked");
  ExpectInvalid(MakeKeyAddition('a', proto::KEY_ROLE_READ), "another API key");
  ExpectRefusal(MakeCommand(MakeKeyRevocation('c')), StatusCode::kNotFound, "no API key");
}

TEST_F(ApiKeysTest, KeepsAnAdminKeyUnlessForced) {
  ExpectInvalid(MakeKeyAddition('r', proto::KEY_ROLE_READ), "first API key");
  SubmitChange(MakeKeyAddition('a'));
  SubmitChange(MakeKeyAddition('w', proto::KEY_ROLE_WRITE));
  ExpectInvalid(MakeKeyRevocation('a'), "last admin key");
  SubmitChange(MakeKeyRevocation('a', /*should_force=*/true));
  SubmitChange(MakeKeyRevocation('w'));
  EXPECT_THAT(GetKeys().keys(), testing::IsEmpty());
  EXPECT_NE(GetKeys().version(), 0) << "the cluster must still require keys";
}

TEST(KeyRoleTest, UnknownRoleHasNoRight) {
  const auto unknown_role = proto::KeyRole(proto::KeyRole_ARRAYSIZE);
  for (int required_role = 0; required_role <= unknown_role; ++required_role) {
    EXPECT_FALSE(IncludesRole(unknown_role, proto::KeyRole(required_role))) << required_role;
  }
  EXPECT_EQ(GetKeyRoleName(unknown_role), "unknown");
}

TEST_F(ApiKeysTest, RefusesMalformedKeys) {
  proto::KeyChange change = MakeKeyAddition('a');
  for (const std::string& name : {std::string(kMaxKeyNameSize + 1, 'n'), std::string("a\nb")}) {
    change.mutable_added()->set_name(name);
    ExpectInvalid(change, "printable ASCII");
  }
  change.mutable_added()->set_digest("short");
  ExpectInvalid(change, "5 bytes");
  ExpectInvalid(MakeKeyAddition('a', proto::KEY_ROLE_NONE), "unknown role");
  ExpectInvalid(MakeKeyAddition('a', proto::KeyRole(99)), "unknown role");
}

TEST_F(ApiKeysTest, BoundsTheKeysAndTheRevokedIds) {
  const auto make_addition = [](int number) {
    proto::KeyChange change = MakeKeyAddition(0);
    change.mutable_added()->set_digest(fmt::format("{:08}{:024}", number, 0));
    change.mutable_added()->set_name(std::string(kMaxKeyNameSize, 'n'));
    return change;
  };
  for (int number = 0; number < kMaxKeyCount; ++number) SubmitChange(make_addition(number));
  ExpectRefusal(MakeCommand(make_addition(kMaxKeyCount)), StatusCode::kOutOfRange, "256 API keys");
  for (int number = 0; number <= kMaxRevokedIdCount; ++number) {
    proto::KeyChange revocation;
    revocation.set_revoked_id(GetKeyId(make_addition(number).added().digest()));
    SubmitChange(revocation);
    SubmitChange(make_addition(kMaxKeyCount + number));
  }
  EXPECT_EQ(GetKeys().revoked_ids_size(), kMaxRevokedIdCount);
  EXPECT_TRUE(IsRevoked(GetKeys(), GetKeyId(make_addition(kMaxRevokedIdCount).added().digest())));
}

TEST_F(ApiKeysTest, SendsTheKeysInADeltaOnlyAfterAChange) {
  SubmitChange(MakeKeyAddition('a'));
  const proto::Topology base = GetTopology().GetMessage();
  RegisterNode(kSpareId);
  const proto::Topology delta = MakeTopologyDelta(GetTopology().GetMessage(), base.version());
  EXPECT_FALSE(delta.has_api_keys());
  EXPECT_EQ(ApplyTopologyDelta(base, delta).api_keys().keys_size(), 1);
}

TEST_F(ApiKeysTest, KeysDoNotCountTowardsTheTopologySize) {
  SubmitChange(MakeKeyAddition('a'));
  for (int index = 0; GetKeys().ByteSizeLong() <= kMaxTopologySize; ++index) {
    proto::KeyChange change = MakeKeyAddition(char(index), proto::KEY_ROLE_LIMITED_READ);
    change.mutable_added()->mutable_digest()->replace(1, 4, fmt::format("{:04}", index));
    for (const char letter : std::string_view("abcdefghijkl")) {
      change.mutable_added()->mutable_limit()->add_fields(std::string(60, letter));
    }
    ASSERT_NO_FATAL_FAILURE(SubmitChange(change));
  }
  ApplyChange(kSplitChange);
}

TEST_F(ApiKeysTest, LimitedKeyHasNoOtherRoleAndIsOnlyInABucket) {
  SubmitChange(MakeKeyAddition('a'));
  proto::KeyChange change = MakeKeyAddition('b', proto::KEY_ROLE_LIMITED_READ);
  EXPECT_FALSE(ApplyKeyChange(GetKeys(), change, GetState().GetNextIndex()).ok());
  SubmitChange(change);
  change.mutable_added()->mutable_limit()->set_cursor_secret(std::string(kCursorSecretSize, 'x'));
  SubmitChange(change);
  EXPECT_EQ(GetKeys().keys_size(), 1);
  EXPECT_EQ(CountBucketKeys(GetKeys()), 1);
  ExpectInvalid(MakeKeyAddition('b', proto::KEY_ROLE_READ), "another API key");
  change.mutable_added()->set_role(proto::KEY_ROLE_READ);
  ExpectInvalid(change, "does not fit its role");
  for (int role = 0; role < proto::KeyRole_ARRAYSIZE; ++role) {
    EXPECT_EQ(IncludesRole(proto::KEY_ROLE_LIMITED_READ, proto::KeyRole(role)),
              role == proto::KEY_ROLE_LIMITED_READ);
  }
}

TEST_F(ApiKeysTest, DeltaHasOnlyTheChangedBucketAndReproducesTheSet) {
  SubmitChange(MakeKeyAddition(0));
  for (int seed = 1; seed < 256; ++seed) {
    const proto::Topology base = GetTopology().GetMessage();
    SubmitChange(seed % 3 == 0 ? MakeKeyRevocation(char(seed - 2))
                               : MakeKeyAddition(char(seed), proto::KEY_ROLE_LIMITED_READ));
    const proto::Topology delta = MakeTopologyDelta(GetTopology().GetMessage(), base.version());
    ASSERT_EQ(delta.api_keys().buckets_size(), 1);
    ASSERT_EQ(ApplyTopologyDelta(base, delta).api_keys().SerializeAsString(),
              GetKeys().SerializeAsString());
  }
  for (int seed = 1; seed < 256; ++seed) EXPECT_EQ(HasKey(char(seed)), seed % 3 == 2) << seed;
}

TEST_F(ApiKeysTest, RecoveryKeepsTheBucketsThatAnInterruptedOneHasNotWritten) {
  SubmitChange(MakeKeyAddition('a'));
  for (const char seed : {'b', 'c'})
    SubmitChange(MakeKeyAddition(seed, proto::KEY_ROLE_LIMITED_READ));
  const proto::KeySet stale_keys = GetKeys();
  SubmitChange(MakeKeyRevocation('c'));
  proto::KeySet keys = SelectKeyBuckets(GetKeys(), [](const proto::KeyBucket&) { return false; });
  MergeKeySets(stale_keys, keys);
  const std::vector<proto::ApiKey> bucket_keys = ListBucketKeys(keys);
  ASSERT_EQ(bucket_keys.size(), 1);
  EXPECT_EQ(bucket_keys[0].digest()[0], 'b');
}

TEST_F(ApiKeysTest, FreezesALogThatHasLostAKeyChange) {
  SubmitChange(MakeKeyAddition('a'));
  proto::RegisterRequest request = MakeRegistration(MakeNodeName(kSpareId));
  request.set_cluster_id(GetTopology().GetClusterId());
  request.mutable_process()->set_id(kSpareId);
  request.set_key_set_version(GetKeys().version() + 1);
  EXPECT_EQ(SubmitRegistration(request).status().code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(GetState().GetFreezeReason(), testing::HasSubstr("changed the API keys"));
}

}  // namespace
}  // namespace waybill
