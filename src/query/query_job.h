#pragma once

#include <exception>
#include <type_traits>
#include <utility>

#include "common/status.h"
#include "runtime/worker_pool.h"

namespace waybill {

// Returns the Status or StatusOr of work, or kInternal if it throws. A read changes no stored
// state, and the failover would take one that ends its process to every replica.
template <typename Work>
std::invoke_result_t<Work&> CatchExceptions(Work work) {
  try {
    return work();
  } catch (const std::exception& error) {
    return MakeError(StatusCode::kInternal, "the read failed with an exception: {}", error.what());
  }
}

// RunOnWorker with CatchExceptions.
template <typename Work>
Task<std::invoke_result_t<Work&>> RunQueryJob(WorkerPool& workers, Lane lane, Work work) {
  return RunOnWorker(workers, lane, [work = std::move(work)]() mutable {
    return CatchExceptions([&work] { return work(); });
  });
}

}  // namespace waybill
