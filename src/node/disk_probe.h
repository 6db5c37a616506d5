#pragma once

#include <string>

#include "runtime/runtime.h"

namespace waybill {

// Creates a file, and syncs and reads a block, in the data directory once a second. So a disk that
// is read-only, unreadable or hung is noticed without any request from a client.
class DiskProbe {
 public:
  DiskProbe(Runtime& runtime, const std::string& data_directory);

  // Why the disk cannot store a part, or OK.
  const Status& GetLastResult() const { return last_result_; }

 private:
  Task<> RunProbes(std::string path);
  Task<> ReportTimeout(std::string path);
  void SetResult(Status result);

  Runtime& runtime_;
  Status last_result_;
  TaskScope tasks_;
};

}  // namespace waybill
