#include "manifest/key_buckets.h"

#include <algorithm>
#include <numeric>

#include "common/bytes.h"
#include "common/hash.h"

namespace waybill {
namespace {

constexpr uint32_t kBucketCount = 256;

// The position of one key in KeyBucket::keys.
struct KeyExtent {
  int index = 0;
  size_t offset = 0;
  size_t size = 0;
};

const proto::KeyBucket* FindBucket(const proto::KeySet& keys, uint32_t number) {
  const auto bucket =
      std::ranges::lower_bound(keys.buckets(), number, {}, &proto::KeyBucket::number);
  return bucket != keys.buckets().end() && bucket->number() == number ? &*bucket : nullptr;
}

proto::KeyBucket& GetOrAddBucket(uint32_t number, proto::KeySet& keys) {
  auto& buckets = *keys.mutable_buckets();
  const auto index = int(std::ranges::lower_bound(buckets, number, {}, &proto::KeyBucket::number) -
                         buckets.begin());
  if (index == buckets.size() || buckets[index].number() != number) {
    buckets.Add()->set_number(number);
    std::rotate(buckets.pointer_begin() + index, buckets.pointer_end() - 1, buckets.pointer_end());
  }
  return buckets[index];
}

std::optional<KeyExtent> FindExtent(const proto::KeyBucket* bucket, uint64_t key_id) {
  if (bucket == nullptr) return std::nullopt;
  const auto index = int(std::ranges::find(bucket->ids(), key_id) - bucket->ids().begin());
  if (index >= std::min(bucket->ids_size(), bucket->sizes_size())) return std::nullopt;
  const auto sizes = bucket->sizes().begin();
  const KeyExtent extent{index, std::accumulate(sizes, sizes + index, size_t{0}), sizes[index]};
  if (extent.offset + extent.size > bucket->keys().size()) return std::nullopt;
  return extent;
}

}  // namespace

// A client may choose the digest, and so the id.
uint32_t GetKeyBucketNumber(uint64_t key_id) {
  return ComputeChecksum(GetValueBytes(key_id)) % kBucketCount;
}

std::optional<proto::ApiKey> FindBucketKey(const proto::KeySet& keys, uint64_t key_id) {
  const proto::KeyBucket* const bucket = FindBucket(keys, GetKeyBucketNumber(key_id));
  const std::optional<KeyExtent> extent = FindExtent(bucket, key_id);
  proto::ApiKey key;
  if (!extent || !key.ParseFromArray(bucket->keys().data() + extent->offset, int(extent->size))) {
    return std::nullopt;
  }
  return key;
}

std::vector<proto::ApiKey> ListBucketKeys(const proto::KeySet& keys) {
  std::vector<proto::ApiKey> list;
  for (const proto::KeyBucket& bucket : keys.buckets()) {
    for (const uint64_t key_id : bucket.ids()) {
      if (auto key = FindBucketKey(keys, key_id)) list.push_back(*std::move(key));
    }
  }
  return list;
}

int CountBucketKeys(const proto::KeySet& keys) {
  int count = 0;
  for (const proto::KeyBucket& bucket : keys.buckets()) count += bucket.ids_size();
  return count;
}

void AddBucketKey(uint64_t key_id, const proto::ApiKey& key, LogIndex index, proto::KeySet& keys) {
  proto::KeyBucket& bucket = GetOrAddBucket(GetKeyBucketNumber(key_id), keys);
  const std::string bytes = key.SerializeAsString();
  bucket.set_version(index);
  bucket.add_ids(key_id);
  bucket.add_sizes(bytes.size());
  bucket.mutable_keys()->append(bytes);
}

void RemoveBucketKey(uint64_t key_id, LogIndex index, proto::KeySet& keys) {
  const uint32_t number = GetKeyBucketNumber(key_id);
  const std::optional<KeyExtent> extent = FindExtent(FindBucket(keys, number), key_id);
  if (!extent) return;
  proto::KeyBucket& bucket = GetOrAddBucket(number, keys);
  bucket.set_version(index);
  bucket.mutable_ids()->erase(bucket.ids().begin() + extent->index);
  bucket.mutable_sizes()->erase(bucket.sizes().begin() + extent->index);
  bucket.mutable_keys()->erase(extent->offset, extent->size);
}

proto::KeySet SelectKeyBuckets(const proto::KeySet& keys,
                               absl::FunctionRef<bool(const proto::KeyBucket&)> is_selected) {
  proto::KeySet selection;
  selection.set_version(keys.version());
  *selection.mutable_keys() = keys.keys();
  *selection.mutable_revoked_ids() = keys.revoked_ids();
  for (const proto::KeyBucket& bucket : keys.buckets()) {
    if (is_selected(bucket)) *selection.add_buckets() = bucket;
  }
  return selection;
}

void MergeKeyBucket(proto::KeyBucket bucket, proto::KeySet& keys) {
  proto::KeyBucket& stored = GetOrAddBucket(bucket.number(), keys);
  if (stored.version() < bucket.version()) stored = std::move(bucket);
}

void UpdateKeySet(const proto::KeySet& update, proto::KeySet& keys) {
  keys.set_version(update.version());
  *keys.mutable_keys() = update.keys();
  *keys.mutable_revoked_ids() = update.revoked_ids();
  for (const proto::KeyBucket& bucket : update.buckets()) MergeKeyBucket(bucket, keys);
}

}  // namespace waybill
