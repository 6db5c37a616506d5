#include "part/part_probe.h"

#include <array>

namespace waybill {
namespace {

// More than a core's outstanding misses, and few enough that the cache's lock is held briefly.
constexpr size_t kMaxConcurrentProbes = 32;

template <typename Value>
const Value* PeekValue(CacheSlot& slot) {
  return static_cast<const Value*>(slot.GetValue().get());
}

// Returns an absent filter if it is not loaded.
BloomFilter PeekFilter(CacheSlot& slot, const PageReference& page) {
  const auto* buckets = PeekValue<FilterBucket>(slot);
  if (buckets == nullptr) return {};
  return BloomFilter({buckets, page.size / sizeof(FilterBucket)});
}

// The position of one probe in the page tree of its part. Each step returns false if it has ended
// the probe.
class Descent {
 public:
  Descent() = default;
  explicit Descent(PartProbe& probe)
      : probe_(&probe), parent_range_(probe.source->GetDescription().info.hash_range) {}

  bool FindFooter() { return FindPage(probe_->source->GetFooterSlot(), footer_); }
  bool PrefetchDirectory() { return PrefetchEntry(footer_->directories); }
  bool FindSections() {
    const Directory* directory = FindEntry(footer_->directories);
    return directory != nullptr && FindPage(directory->sections_slot, sections_);
  }
  bool PrefetchSection() { return PrefetchEntry(*sections_); }

  bool PrefetchFilters() {
    section_ = FindEntry(*sections_);
    // The shipment may continue in the next section.
    if (section_ == nullptr || probe_->hash == parent_range_.last) return false;
    shipment_filter_ = PeekFilter(section_->shipment_filter_slot, section_->shipment_filter);
    shipment_filter_.PrefetchBucket(probe_->hash);
    if (probe_->digest) {
      row_filter_ = PeekFilter(section_->row_filter_slot, section_->row_filter);
      row_filter_.PrefetchBucket(*probe_->digest);
    }
    return true;
  }

  bool TestFilters() {
    probe_->is_excluded = !shipment_filter_.MayContain(probe_->hash) ||
                          (probe_->digest && !row_filter_.MayContain(*probe_->digest));
    return !probe_->is_excluded && FindPage(section_->blocks_slot, blocks_);
  }

  // The last two steps mostly serve the read that follows a probe.
  bool PrefetchBlockEntry() { return PrefetchEntry(*blocks_); }
  bool PrefetchBlock() {
    if (const IndexEntry* block = FindEntry(*blocks_)) probe_->source->PrefetchBlock(block->page);
    return false;
  }

 private:
  template <typename Page>
  static bool FindPage(CacheSlot& slot, const Page*& page) {
    page = PeekValue<Page>(slot);
    __builtin_prefetch(page);
    return page != nullptr;
  }

  template <typename Entry>
  bool PrefetchEntry(const std::vector<Entry>& entries) const {
    const size_t index = EstimateEntryIndex(entries.size(), parent_range_, probe_->hash);
    PrefetchBytes(&entries[index], sizeof(Entry));
    if (index > 0) __builtin_prefetch(&entries[index - 1]);
    return true;
  }

  // Descends to the first entry that contains the hash. If there is none, the part is excluded.
  template <typename Entry>
  const Entry* FindEntry(const std::vector<Entry>& entries) {
    const size_t index = FindFirstEntry(entries, parent_range_, probe_->hash);
    if (index == entries.size() || entries[index].bounds.hash_range.first > probe_->hash) {
      probe_->is_excluded = true;
      return nullptr;
    }
    parent_range_ = entries[index].bounds.hash_range;
    return &entries[index];
  }

  PartProbe* probe_ = nullptr;
  HashRange parent_range_;
  const LoadedFooter* footer_ = nullptr;
  const SectionList* sections_ = nullptr;
  const Section* section_ = nullptr;
  const BlockList* blocks_ = nullptr;
  BloomFilter shipment_filter_;
  BloomFilter row_filter_;
};

// Applies each step to all the descents that have not ended.
template <auto... kSteps>
void RunSteps(std::span<Descent*> descents) {
  const auto run_step = [&](auto step) {
    size_t active_count = 0;
    for (Descent* descent : descents) {
      descents[active_count] = descent;
      active_count += (descent->*step)() ? 1 : 0;
    }
    descents = descents.first(active_count);
  };
  (run_step(kSteps), ...);
}

// Runs a prefix of probes whose parts use at most one cache, and returns its size.
size_t RunConcurrentProbes(std::span<PartProbe> probes) {
  probes = probes.first(std::min(probes.size(), kMaxConcurrentProbes));
  for (const PartProbe& probe : probes) PrefetchBytes(probe.source, sizeof(PageSource));

  std::array<Descent, kMaxConcurrentProbes> descents;
  std::array<Descent*, kMaxConcurrentProbes> pointers;
  PartCache* cache = nullptr;
  size_t count = 0;
  for (; count < probes.size(); ++count) {
    PartCache* const part_cache = probes[count].source->GetCache();
    if (cache == nullptr) cache = part_cache;
    if (part_cache != nullptr && part_cache != cache) break;
    descents[count] = Descent(probes[count]);
    pointers[count] = &descents[count];
  }
  const auto lock = cache == nullptr ? std::unique_lock<std::mutex>() : cache->AcquireLock();
  RunSteps<&Descent::FindFooter, &Descent::PrefetchDirectory, &Descent::FindSections,
           &Descent::PrefetchSection, &Descent::PrefetchFilters, &Descent::TestFilters,
           &Descent::PrefetchBlockEntry, &Descent::PrefetchBlock>(std::span(pointers).first(count));
  return count;
}

}  // namespace

void RunProbes(std::span<PartProbe> probes) {
  while (!probes.empty()) probes = probes.subspan(RunConcurrentProbes(probes));
}

}  // namespace waybill
