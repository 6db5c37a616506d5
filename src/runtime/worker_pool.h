#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "runtime/file_system.h"
#include "runtime/signal.h"

namespace waybill {

// Each lane has its own threads and queue, so that slow work never delays an acknowledgement.
// Callers bound the number of jobs that they submit. Jobs of one lane may run in any order.
enum class Lane : uint8_t {
  kSync,     // Writes, syncs and directory operations that other work waits for.
  kCompute,  // Parsing, sorting, encoding and handshakes. It never waits for a disk.
  // By the priority of their disk reads, highest first. See runtime/read_priority.h.
  kDuplicateCheck,  // Reads that an acknowledgement waits for.
  kRead,            // Lookups, and other work that must keep up with the clients.
  kMerge,           // The merges and transfers that must keep up with the writes.
  kBackground,      // Other merges and transfers, queries and verification, at a low CPU priority.
  kBackup,          // Calls to the backup file system, which may hang, at a low CPU priority.
};

struct LaneLoad {
  std::string_view thread_name;
  size_t job_count = 0;  // Queued or running.
};

enum class DurableWriteResult : uint8_t {
  kDurable,
  kNotWritten,  // Unsupported, refused or incomplete.
  kDiskError,   // The disk failed either the write or the sync.
};

inline Task<DurableWriteResult> DeclineWrite() { co_return DurableWriteResult::kNotWritten; }

class WorkerPool {
 public:
  virtual ~WorkerPool() = default;

  // Runs work on a thread of lane, then on_done on the event loop. Both are destroyed on the event
  // loop. Only the event loop thread may call it.
  virtual void SubmitJob(Lane lane, Callback work, Callback on_done) = 0;

  // A cheaper way than a job to overwrite whole blocks of a kWriteDirect file and sync them. Unless
  // the result is kDurable, the blocks are undefined.
  // Copies bytes before it returns. The write outlives a cancelled task.
  virtual Task<DurableWriteResult> TryWriteDurably(const std::shared_ptr<File>& /*file*/,
                                                   uint64_t /*offset*/,
                                                   std::string_view /*bytes*/) {
    return DeclineWrite();
  }
};

// Submits work at once and returns a task for its result, which must not be void. The job outlives
// a cancelled task, so work must own or share everything that it uses, apart from the Runtime.
template <typename Work>
Task<std::invoke_result_t<Work&>> RunOnWorker(WorkerPool& workers, Lane lane, Work work) {
  using Result = std::invoke_result_t<Work&>;
  const Future<Result> future;
  auto result = std::make_unique<std::optional<Result>>();
  auto* const destination = result.get();
  workers.SubmitJob(
      lane, [work = std::move(work), destination]() mutable { destination->emplace(work()); },
      [future, result = std::move(result)] { future.SetValue(std::move(**result)); });
  return future.TakeValue();
}

}  // namespace waybill
