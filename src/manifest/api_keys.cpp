#include "manifest/api_keys.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "common/log.h"

namespace waybill {
namespace {

// Indexed by proto::KeyRole.
constexpr std::array<std::string_view, 6> kRoleNames = {"none",  "read",    "write",
                                                        "admin", "metrics", "ingest"};
static_assert(kRoleNames.size() == proto::KeyRole_ARRAYSIZE);

auto FindKeyById(const proto::KeySet& keys, uint64_t id) {
  return std::ranges::find(keys.keys(), id,
                           [](const proto::ApiKey& key) { return GetKeyId(key.digest()); });
}

bool HasAdminKey(const proto::KeySet& keys) {
  return std::ranges::count(keys.keys(), proto::KEY_ROLE_ADMIN, &proto::ApiKey::role) > 0;
}

// Each returns whether keys has changed.
StatusOr<bool> AddKey(const proto::ApiKey& key, proto::KeySet& keys) {
  RETURN_IF_ERROR(CheckApiKey(key));
  const uint64_t id = GetKeyId(key.digest());
  const auto existing = FindKeyById(keys, id);
  if (existing != keys.keys().end()) {
    if (existing->digest() == key.digest() && existing->role() == key.role() &&
        existing->name() == key.name()) {
      return false;
    }
    return MakeError(StatusCode::kInvalidArgument, "another API key has the id {}",
                     FormatKeyId(id));
  }
  if (IsRevoked(keys, id)) {
    return MakeError(StatusCode::kInvalidArgument, "API key {} has been revoked", FormatKeyId(id));
  }
  if (keys.keys_size() >= kMaxKeyCount) {
    return MakeError(StatusCode::kOutOfRange,
                     "the cluster has the limit of {} API keys; revoke one first", kMaxKeyCount);
  }
  if (key.role() != proto::KEY_ROLE_ADMIN && keys.version() == 0) {
    return absl::InvalidArgumentError(
        "the first API key must have the role admin, because every later request needs a key");
  }
  auto& list = *keys.mutable_keys();
  (*list.Add() = key).DiscardUnknownFields();
  std::sort(list.pointer_begin(), list.pointer_end(),
            [](const auto* left, const auto* right) { return left->digest() < right->digest(); });
  return true;
}

void RemoveKey(uint64_t id, proto::KeySet& keys) {
  if (const auto key = FindKeyById(keys, id); key != keys.keys().end())
    keys.mutable_keys()->erase(key);
  if (IsRevoked(keys, id)) return;
  auto& ids = *keys.mutable_revoked_ids();
  if (ids.size() >= kMaxRevokedIdCount) ids.erase(ids.begin());
  ids.Add(id);
}

StatusOr<bool> RevokeKey(uint64_t id, bool should_force, proto::KeySet& keys) {
  if (IsRevoked(keys, id)) return false;
  if (FindKeyById(keys, id) == keys.keys().end()) {
    return MakeError(StatusCode::kNotFound, "no API key has the id {}", FormatKeyId(id));
  }
  const bool had_admin_key = HasAdminKey(keys);
  RemoveKey(id, keys);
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
  return OkStatus();
}

// The comparisons need no constant time: they could reveal only a digest, which is not a key.
const proto::ApiKey* FindKey(const proto::KeySet& keys, std::string_view digest) {
  const auto key =
      std::ranges::lower_bound(keys.keys(), digest, std::less<>(), &proto::ApiKey::digest);
  return key != keys.keys().end() && key->digest() == digest ? &*key : nullptr;
}

bool IsRevoked(const proto::KeySet& keys, uint64_t id) {
  return std::ranges::find(keys.revoked_ids(), id) != keys.revoked_ids().end();
}

StatusOr<proto::KeySet> ApplyKeyChange(proto::KeySet keys, const proto::KeyChange& change,
                                       LogIndex index) {
  ASSIGN_OR_RETURN(const bool has_changed,
                   change.has_added()
                       ? AddKey(change.added(), keys)
                       : RevokeKey(change.revoked_id(), change.should_force(), keys));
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
  // Only a fork leaves a key in the newer set that the older has revoked.
  for (const uint64_t id : older.revoked_ids()) {
    if (FindKeyById(target, id) != target.keys().end()) RemoveKey(id, target);
  }
}

LogIndex FindLastKeyChange(const proto::Topology& topology) {
  return std::max(GetFirstIndex(GetEpoch(topology.version())), topology.api_keys().version());
}

}  // namespace waybill
