#include "replica/write/time_bucket_loader.h"

namespace waybill {
namespace {

// A job ends with the part that reaches this.
constexpr uint64_t kJobRowCount = 100'000;

}  // namespace

void TimeBucketLoader::RequestBuckets(std::span<const PartId> ids) {
  for (const PartId id : ids) queues_[id.GetOrigin() == PartOrigin::kMerge].ids.insert(id);
  for (Queue& queue : queues_) {
    if (!queue.ids.empty() && !queue.is_running) tasks_.Spawn(RunQueue(queue));
  }
}

Task<> TimeBucketLoader::RunQueue(Queue& queue) {
  queue.is_running = true;
  while (!queue.ids.empty()) {
    std::vector<std::shared_ptr<const Part>> parts;
    for (uint64_t row_count = 0; !queue.ids.empty() && row_count < kJobRowCount;) {
      const LivePart* part =
          state_.GetIndex().FindPart(queue.ids.extract(queue.ids.begin()).value());
      if (part == nullptr || !part->stored || part->time_buckets != nullptr) continue;
      parts.push_back(part->stored->part);
      row_count += part->entry.part.row_count;
    }
    if (parts.empty()) continue;
    auto read_buckets = [parts = std::move(parts)] {
      std::vector<std::pair<PartId, std::shared_ptr<const TimeBuckets>>> results;
      for (const auto& part : parts) {
        // The probes of an unreadable part go on, and report its damage.
        results.emplace_back(part->GetInfo().id,
                             std::make_shared<TimeBuckets>(TimeBuckets::Read(*part).value_or(
                                 TimeBuckets(part->GetInfo().time_range))));
      }
      return results;
    };
    for (auto& [id, buckets] :
         co_await RunOnWorker(context_.runtime.workers, Lane::kRead, std::move(read_buckets))) {
      state_.SetTimeBuckets(id, std::move(buckets));
    }
  }
  queue.is_running = false;
}

}  // namespace waybill
