// The rules for a cluster's set of API keys. See docs/security.md.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/status.h"
#include "proto/topology.pb.h"

namespace waybill {

inline constexpr size_t kKeyDigestSize = 32;
inline constexpr size_t kMaxKeyNameSize = 64;
inline constexpr size_t kCursorSecretSize = 16;
inline constexpr size_t kMaxKeyLimitSize = 1024;
// Of KeySet::keys, all of which each change logs.
inline constexpr int kMaxKeyCount = 256;
inline constexpr int kMaxBucketKeyCount = 16'000;
inline constexpr int kMaxRevokedIdCount = 1024;

// The reply to a key change waits this long for the nodes. A node that has had no answer from a
// coordinator for this long may lack a key, so it calls no key unknown. Hence a key is never
// refused with a 401 after the reply to its creation.
inline constexpr std::chrono::seconds kKeyPropagationTimeout{1};

// Whether a key with role has every right of required_role. An unknown role has no right.
bool IncludesRole(proto::KeyRole role, proto::KeyRole required_role);

std::string_view GetKeyRoleName(proto::KeyRole role);
StatusOr<proto::KeyRole> ParseKeyRole(std::string_view name);

// digest has kKeyDigestSize bytes.
uint64_t GetKeyId(std::string_view digest);
std::string FormatKeyId(uint64_t id);

// Fails with kInvalidArgument if the digest, the role, the name or the limit is malformed.
Status CheckApiKey(const proto::ApiKey& key);

// Null if keys has no such key. Unless it is a limited key, the result may borrow from keys.
std::shared_ptr<const proto::ApiKey> FindKey(const proto::KeySet& keys, std::string_view digest);
bool IsRevoked(const proto::KeySet& keys, uint64_t id);

// Returns keys after change, with version index unless nothing changes. Fails with
// kInvalidArgument if change is malformed or would leave no admin key, with kNotFound for an
// unknown id, and with kOutOfRange above the limits of the count.
StatusOr<proto::KeySet> ApplyKeyChange(proto::KeySet keys, const proto::KeyChange& change,
                                       LogIndex index, bool allows_buckets = false);
// change must be valid.
void LogKeyChange(const proto::KeyChange& change);

// For a recovery: target becomes the newer of the two sets, less what either has revoked.
void MergeKeySets(const proto::KeySet& source, proto::KeySet& target);

// The index of the last record that changed the keys or started the epoch.
LogIndex FindLastKeyChange(const proto::Topology& topology);

}  // namespace waybill
