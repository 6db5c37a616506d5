#pragma once

#include <functional>
#include <string>

#include "proto/health.pb.h"
#include "runtime/runtime.h"
#include "runtime/signal.h"

namespace waybill {

// Judges the disk by the age of the pending calls in the data directory, whoever has made them. An
// idle node makes none, so once a second it also creates a file, syncs and reads a block, and reads
// the first and a pseudorandom block of a part file.
class DiskProbe {
 public:
  // select_part_file returns the path of the next part file to read, or an empty string.
  DiskProbe(Runtime& runtime, std::string data_directory,
            std::function<std::string()> select_part_file);

  // Why the disk cannot store a part, or OK.
  const Status& GetWriteResult() const { return write_result_; }
  // Why the reads of part files, which a duplicate check needs, keep failing or hang; or OK.
  Status GetPartReadResult() const;
  // Whether a call hangs, or the disk is on probation after repeated failures.
  bool IsUnreliable() const;
  // Omits GetWriteResult if is_full, which explains it.
  void FillReport(bool is_full, proto::HealthReport& report) const;
  // Succeeds once both probes have run again and each call that was pending has ended. So it also
  // finds a hang that is too recent for the report.
  Task<Status> CheckNow();

 private:
  struct Probe {
    uint64_t started_count = 0;
    uint64_t finished_count = 0;
    uint64_t requested_count = 0;
  };

  Task<> RunWriteProbes();
  Task<> RunPartReadProbes(std::function<std::string()> select_part_file);
  Task<> MonitorPendingCalls();
  Task<> WaitForNextRound(Probe& probe);
  Task<> ReportWriteTimeout(std::string path);
  void SetResult(Status result, Status& last_result);
  bool IsFailing() const;

  Runtime& runtime_;
  const std::string data_directory_;
  Probe write_probe_;
  Probe read_probe_;
  Signal round_requested_;
  Status write_result_;
  Status read_result_;
  int failed_read_count_ = 0;  // In a row.
  Status pending_call_result_;
  // These four describe the latest failure.
  TimePoint failure_time_;
  TimePoint recovery_time_ = TimePoint::min();
  Duration probation_time_{};
  bool is_recurrence_ = false;
  TaskScope tasks_;
};

}  // namespace waybill
