// Internal to EventLoop.
#pragma once

#include <liburing.h>

#include <optional>
#include <string_view>

#include "runtime/reactor.h"
#include "runtime/worker_pool.h"

namespace waybill::internal {

// Implements WorkerPool::TryWriteDurably with io_uring. Destruction waits for the submitted writes.
class UringWriter final : private EventSource {
 public:
  explicit UringWriter(Reactor& reactor);
  ~UringWriter() override;

  // Copies bytes and submits the write before it returns.
  Task<DurableWriteResult> TryWriteDurably(const std::shared_ptr<File>& file, uint64_t offset,
                                           std::string_view bytes);

 private:
  struct Write;

  void HandleEvents(uint32_t events) override;
  void FinishWrite(io_uring_cqe* completion);

  std::optional<io_uring> ring_;  // Absent if the kernel refuses io_uring.
  bool is_enabled_ = false;
  unsigned pending_count_ = 0;
};

}  // namespace waybill::internal
