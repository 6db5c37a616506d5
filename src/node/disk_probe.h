#pragma once

#include <functional>
#include <string>

#include "runtime/runtime.h"

namespace waybill {

// Creates a file, and syncs and reads a block, in the data directory once a second. So a disk that
// is read-only, unreadable or hung is noticed without any request from a client. It also reads
// the first and a pseudorandom block of a part file each second, because a writer may not read one
// until it has to merge, and it times the other threads' reads of part files.
class DiskProbe {
 public:
  // select_part_file returns the path of the next part file to read, or an empty string.
  DiskProbe(Runtime& runtime, const std::string& data_directory,
            std::function<std::string()> select_part_file);

  // Why the disk cannot store a part, or OK.
  const Status& GetWriteResult() const { return write_result_; }
  // Whether a read of a part file hangs, or the disk is on probation after repeated failures.
  bool IsUnreliable() const;

 private:
  Task<> RunWriteProbes(std::string path);
  Task<> RunPartReadProbes(std::string parts_directory,
                           std::function<std::string()> select_part_file);
  Task<> RunProbe(std::function<Status()> probe, std::string description, Status& last_result);
  Task<> ReportTimeout(std::string description, Status& last_result);
  void SetResult(Status result, Status& last_result);
  bool IsFailing() const;

  Runtime& runtime_;
  Status write_result_;
  Status part_read_result_;
  // These four describe the latest failure.
  TimePoint failure_time_;
  TimePoint recovery_time_ = TimePoint::min();
  Duration probation_time_{};
  bool is_recurrence_ = false;
  TaskScope tasks_;
};

}  // namespace waybill
