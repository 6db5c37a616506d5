#pragma once

#include <string>

#include "runtime/runtime.h"

namespace waybill {

// Creates a file and syncs a block in the data directory once a second, so that a disk which is
// read-only or hangs is noticed without any write from a client.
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
