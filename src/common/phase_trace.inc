// Prototype: a sampled trace of writes and lookups, and settings that alternate within one run.
// WAYBILL_TRACE names the trace's directory. WAYBILL_VARIANTS is "a=1,b=2;a=0": one variant for
// each 6 s of the wall clock.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <map>
#include <sstream>
#include <string>
#include <vector>

#include "common/phase_trace.inc"

namespace waybill::phase_trace {

enum Kind : uint32_t {
  kHttpStart = 1, kParseStart, kBatchStart, kUnused, kShareAnswered, kBatchEnd, kWriteArrived,
  kWriteJoined, kPartEncoded, kPartQuorum, kPartCommitted, kWriteEnd, kReplicateArrived,
  kReplicateSynced, kCommitArrived, kCommitEnd, kAppendStart, kAppendEnd, kRelayArrived, kRelayEnd,
  kLookupSent, kLookupArrived, kLookupFresh, kLookupRead, kLookupEnd, kSyncArrived,
};

inline int64_t GetWallTimeUs() {
  timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * 1000000ll + time.tv_nsec / 1000;
}

// When the kernel queued the bytes that this thread last read.
inline thread_local int64_t receive_time_us = 0;

struct Record { int64_t time_us; uint32_t kind; int32_t socket_wait_us; uint64_t key, value; };

inline void Add(Kind kind, uint64_t key = 0, uint64_t value = 0) {
  constexpr size_t kCapacity = 4 << 20;
  static Record* const records = []() -> Record* {
    const char* directory = getenv("WAYBILL_TRACE");
    if (directory == nullptr) return nullptr;
    const int file = open((std::string(directory) + "/" + std::to_string(getpid())).c_str(), O_RDWR | O_CREAT, 0644);
    if (ftruncate(file, kCapacity * sizeof(Record)) != 0) return nullptr;
    return static_cast<Record*>(mmap(nullptr, kCapacity * sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  }();
  static std::atomic<size_t> count = 0;
  if (records == nullptr || count >= kCapacity) return;
  const int64_t now = GetWallTimeUs();
  records[count++] = {now, kind, int32_t(now - receive_time_us), key, value};
}

inline bool IsSampledWrite(uint64_t write_id) { return (write_id & 2) != 0; }
inline bool IsSampledLookup(uint64_t hash) { return hash % 32 == 0; }

inline int64_t GetSetting(const char* name, int64_t default_value) {
  static const auto variants = [] {
    std::vector<std::map<std::string, int64_t, std::less<>>> result;
    const char* text = getenv("WAYBILL_VARIANTS");
    std::istringstream all(text ? text : "");
    for (std::string variant; std::getline(all, variant, ';');) {
      auto& values = result.emplace_back();
      std::istringstream items(variant);
      for (std::string item; std::getline(items, item, ',');) {
        values[item.substr(0, item.find('='))] = std::stoll(item.substr(item.find('=') + 1));
      }
    }
    return result;
  }();
  if (variants.empty()) return default_value;
  const auto& values = variants[GetWallTimeUs() / 6000000 % variants.size()];
  const auto found = values.find(name);
  return found == values.end() ? default_value : found->second;
}

}  // namespace waybill::phase_trace
namespace pt = waybill::phase_trace;
