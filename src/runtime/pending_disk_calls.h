// The file system calls that this process is waiting for. A thread whose call hangs cannot report
// that itself. All functions are thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace waybill {

// Registers a call for its own lifetime, which operation and path must outlast. It preserves errno.
class PendingDiskCall {
 public:
  PendingDiskCall(std::string_view operation, std::string_view path);
  PendingDiskCall(const PendingDiskCall&) = delete;
  PendingDiskCall& operator=(const PendingDiskCall&) = delete;
  ~PendingDiskCall();

 private:
  uint64_t id_ = 0;
};

// Ids rise in the order in which the calls start.
uint64_t GetLastDiskCallId();
// Such as "the read of PATH", for the oldest pending call up to max_id whose path is directory or
// below it. Empty if there is none.
std::string DescribePendingDiskCall(std::string_view directory, uint64_t max_id);

}  // namespace waybill
