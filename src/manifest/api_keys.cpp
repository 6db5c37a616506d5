#include "manifest/api_keys.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "common/log.h"
#include "manifest/key_buckets.h"

namespace waybill {
namespace {

// Indexed by proto::KeyRole.
constexpr std::array<std::string_view, 7> kRoleNames = {"none",    "read",   "write", "admin",
                                                        "metrics", "ingest", "read"};
static_assert(kRoleNames.size() == proto::KeyRole_ARRAYSIZE);

auto FindKeyById(const proto::KeySet& keys, uint64_t id) {
  return std::ranges::find(keys.keys(), id,
                           [](const proto::ApiKey& key) { return GetKeyId(key.digest()); });
}

bool HasAdminKey(const proto::KeySet& keys) {
  return std::ranges::count(keys.keys(), proto::KEY_ROLE_ADMIN, &proto::ApiKey::role) > 0;
}

std::optional<proto::ApiKey> FindAnyKey(const proto::KeySet& keys, uint64_t id) {
  const auto key = FindKeyById(keys, id);
  return key != keys.keys().end() ? *key : FindBucketKey(keys, id);
}

// Each attempt of a request has its own creation time and cursor secret.
bool IsSameKey(const proto::ApiKey& left, const proto::ApiKey& right) {
  return left.digest() == right.digest() && left.role() == right.role() &&
         left.name() == right.name() && left.limit().conditions() == right.limit().conditions() &&
         std::ranges::equal(left.limit().fields(), right.limit().fields());
}

// Each returns whether keys has changed.
StatusOr<bool> AddKey(proto::ApiKey key, LogIndex index, bool allows_buckets, proto::KeySet& keys) {
  RETURN_IF_ERROR(CheckApiKey(key));
  const uint64_t id = GetKeyId(key.digest());
  if (const std::optional<proto::ApiKey> existing = FindAnyKey(keys, id)) {
    if (IsSameKey(*existing, key)) return false;
    return MakeError(StatusCode::kInvalidArgument, "another API key has the id {}",
                     FormatKeyId(id));
  }
  if (IsRevoked(keys, id)) {
    return MakeError(StatusCode::kInvalidArgument, "API key {} has been revoked", FormatKeyId(id));
  }
  if (key.has_limit() && !allows_buckets) {
    return MakeError(StatusCode::kInvalidArgument, "a limited API key needs cluster version {}",
                     kKeyBucketFeature.first_version);
  }
  // Half of the list stays free for the admin keys, which are never in a bucket.
  const bool needs_bucket =
      key.has_limit() || (allows_buckets && key.role() != proto::KEY_ROLE_ADMIN &&
                          keys.keys_size() >= kMaxKeyCount / 2);
  const int max_count = needs_bucket ? kMaxBucketKeyCount : kMaxKeyCount;
  if ((needs_bucket ? CountBucketKeys(keys) : keys.keys_size()) >= max_count) {
    return MakeError(StatusCode::kOutOfRange,
                     "the cluster has the limit of {} API keys; revoke one first", max_count);
  }
  if (key.role() != proto::KEY_ROLE_ADMIN && keys.version() == 0) {
    return absl::InvalidArgumentError(
        "the first API key must have the role admin, because every later request needs a key");
  }
  key.DiscardUnknownFields();
  if (needs_bucket) {
    AddBucketKey(id, key, index, keys);
    return true;
  }
  auto& list = *keys.mutable_keys();
  list.Add(std::move(key));
  std::sort(list.pointer_begin(), list.pointer_end(),
            [](const auto* left, const auto* right) { return left->digest() < right->digest(); });
  return true;
}

void RemoveKey(uint64_t id, LogIndex index, proto::KeySet& keys) {
  RemoveBucketKey(id, index, keys);
  if (const auto key = FindKeyById(keys, id); key != keys.keys().end())
    keys.mutable_keys()->erase(key);
  if (IsRevoked(keys, id)) return;
  auto& ids = *keys.mutable_revoked_ids();
  if (ids.size() >= kMaxRevokedIdCount) ids.erase(ids.begin());
  ids.Add(id);
}

StatusOr<bool> RevokeKey(uint64_t id, bool should_force, LogIndex index, proto::KeySet& keys) {
  if (IsRevoked(keys, id)) return false;
  if (!FindAnyKey(keys, id)) {
    return MakeError(StatusCode::kNotFound, "no API key has the id {}", FormatKeyId(id));
  }
  const bool had_admin_key = HasAdminKey(keys);
  RemoveKey(id, index, keys);
  if (should_force || HasAdminKey(keys) == had_admin_key) return true;
  return MakeError(
      StatusCode::kInvalidArgument,
      "API key {} is the last admin key; create another first, or force the revocation",
      FormatKeyId(id));
}

}  // namespace

bool IncludesRole(proto::KeyRole role, proto::KeyRole required_role) {
  switch (required_role) {
    case proto::KEY_ROLE_METRICS:
    case proto::KEY_ROLE_LIMITED_READ:
      return role == required_role || IncludesRole(role, proto::KEY_ROLE_READ);
    case proto::KEY_ROLE_INGEST:
    case proto::KEY_ROLE_READ:
      return role == required_role || IncludesRole(role, proto::KEY_ROLE_WRITE);
    case proto::KEY_ROLE_WRITE:
    case proto::KEY_ROLE_ADMIN:
      return role == required_role || role == proto::KEY_ROLE_ADMIN;
    default:
      return false;
  }
}

std::string_view GetKeyRoleName(proto::KeyRole role) {
  return proto::KeyRole_IsValid(role) ? kRoleNames.at(role) : "unknown";
}

StatusOr<proto::KeyRole> ParseKeyRole(std::string_view name) {
  const auto* const found = std::find(kRoleNames.begin() + 1, kRoleNames.end(), name);
  if (found != kRoleNames.end()) return proto::KeyRole(found - kRoleNames.begin());
  return absl::InvalidArgumentError(R"("role" must be metrics, ingest, read, write or admin)");
}

uint64_t GetKeyId(std::string_view digest) {
  uint64_t id = 0;
  for (const unsigned char byte : digest.substr(0, sizeof(id))) id = id << 8 | byte;
  return id;
}

std::string FormatKeyId(uint64_t id) { return fmt::format("{:016x}", id); }

Status CheckApiKey(const proto::ApiKey& key) {
  if (key.digest().size() != kKeyDigestSize) {
    return MakeError(StatusCode::kInvalidArgument, "the key's digest has {} bytes instead of {}",
                     key.digest().size(), kKeyDigestSize);
  }
  if (key.role() == proto::KEY_ROLE_NONE || !proto::KeyRole_IsValid(key.role())) {
    return MakeError(StatusCode::kInvalidArgument, "the key has the unknown role {}",
                     int{key.role()});
  }
  if (key.name().size() > kMaxKeyNameSize ||
      !std::ranges::all_of(key.name(), absl::ascii_isprint)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the key's name must be at most {} printable ASCII characters",
                     kMaxKeyNameSize);
  }
  const proto::KeyLimit& limit = key.limit();
  const bool is_valid_limit = limit.cursor_secret().size() == kCursorSecretSize &&
                              !(limit.conditions().empty() && limit.fields().empty());
  if (key.role() == proto::KEY_ROLE_LIMITED_READ ? !is_valid_limit : key.has_limit()) {
    return absl::InvalidArgumentError("the key's limit is incomplete, or does not fit its role");
  }
  if (limit.ByteSizeLong() > kMaxKeyLimitSize) {
    return MakeError(StatusCode::kInvalidArgument,
                     R"(the key's "where" and "fields" take {} bytes; the limit is {})",
                     limit.ByteSizeLong(), kMaxKeyLimitSize);
  }
  return OkStatus();
}

// The comparisons need no constant time: they could reveal only a digest, which is not a key.
std::shared_ptr<const proto::ApiKey> FindKey(const proto::KeySet& keys, std::string_view digest) {
  const auto key =
      std::ranges::lower_bound(keys.keys(), digest, std::less<>(), &proto::ApiKey::digest);
  if (key != keys.keys().end() && key->digest() == digest) return {std::shared_ptr<void>(), &*key};
  std::optional<proto::ApiKey> bucket_key = FindBucketKey(keys, GetKeyId(digest));
  if (!bucket_key || bucket_key->digest() != digest) return nullptr;
  return std::make_shared<proto::ApiKey>(*std::move(bucket_key));
}

bool IsRevoked(const proto::KeySet& keys, uint64_t id) {
  return std::ranges::find(keys.revoked_ids(), id) != keys.revoked_ids().end();
}

StatusOr<proto::KeySet> ApplyKeyChange(proto::KeySet keys, const proto::KeyChange& change,
                                       LogIndex index, bool allows_buckets) {
  ASSIGN_OR_RETURN(const bool has_changed,
                   change.has_added()
                       ? AddKey(change.added(), index, allows_buckets, keys)
                       : RevokeKey(change.revoked_id(), change.should_force(), index, keys));
  if (has_changed) keys.set_version(index);
  return keys;
}

void LogKeyChange(const proto::KeyChange& change) {
  if (!change.has_added()) {
    LogInfo("revoked API key", {{"key_id", FormatKeyId(change.revoked_id())}});
    return;
  }
  const proto::ApiKey& key = change.added();
  LogInfo("created API key", {{"key_id", FormatKeyId(GetKeyId(key.digest()))},
                              {"role", GetKeyRoleName(key.role())},
                              {"name", key.name()}});
}

void MergeKeySets(const proto::KeySet& source, proto::KeySet& target) {
  proto::KeySet older = source;
  if (older.version() > target.version()) older.Swap(&target);
  // An interrupted recovery has written only some of the buckets.
  for (const proto::KeyBucket& bucket : older.buckets()) MergeKeyBucket(bucket, target);
  // Only a fork leaves a key in one set that the other has revoked.
  older.mutable_revoked_ids()->MergeFrom(target.revoked_ids());
  for (const uint64_t id : older.revoked_ids()) {
    if (FindAnyKey(target, id)) RemoveKey(id, target.version(), target);
  }
}

LogIndex FindLastKeyChange(const proto::Topology& topology) {
  return std::max(GetFirstIndex(GetEpoch(topology.version())), topology.api_keys().version());
}

}  // namespace waybill
