// The API keys that a cluster stores in buckets, so that a change logs and sends only one bucket,
// and a copy of the topology allocates nothing for each key. See journal/limited-keys.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/version.h"
#include "proto/api_keys.pb.h"

namespace waybill {

// Release 3 would drop the buckets.
inline constexpr Feature kKeyBucketFeature{R"(an API key with "where" or "fields")", 4};

uint32_t GetKeyBucketNumber(uint64_t key_id);

std::optional<proto::ApiKey> FindBucketKey(const proto::KeySet& keys, uint64_t key_id);
std::vector<proto::ApiKey> ListBucketKeys(const proto::KeySet& keys);
int CountBucketKeys(const proto::KeySet& keys);

// Both give the changed bucket the version index.
void AddBucketKey(uint64_t key_id, const proto::ApiKey& key, LogIndex index, proto::KeySet& keys);
void RemoveBucketKey(uint64_t key_id, LogIndex index, proto::KeySet& keys);

// Returns keys with only some of its buckets.
proto::KeySet SelectKeyBuckets(const proto::KeySet& keys,
                               absl::FunctionRef<bool(const proto::KeyBucket&)> is_selected);
// Keeps the stored bucket with that number if its version is at least as high.
void MergeKeyBucket(proto::KeyBucket bucket, proto::KeySet& keys);
// Replaces keys with update, but keeps the buckets that update omits.
void UpdateKeySet(const proto::KeySet& update, proto::KeySet& keys);

}  // namespace waybill
