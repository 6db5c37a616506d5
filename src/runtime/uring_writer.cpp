#include <liburing.h>
#include <unistd.h>

#include "common/status.h"
#include "runtime/experiment.h"
#include "runtime/reactor.h"

namespace waybill {
namespace {

struct Operation {
  void* buffer;
  absl::AnyInvocable<void(int)> on_done;
};

class UringWriter final : public internal::EventSource {
 public:
  UringWriter() : EventSource(*internal::current_reactor) {
    WAYBILL_CHECK(io_uring_queue_init(8, &ring, 0) == 0);
    ResetDescriptor(dup(ring.ring_fd));
    SetInterest(EPOLLIN);
  }
  void HandleEvents(uint32_t) override {
    for (io_uring_cqe* entry; io_uring_peek_cqe(&ring, &entry) == 0;) {
      auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(entry));
      const int result = entry->res;
      io_uring_cqe_seen(&ring, entry);
      if (operation == nullptr) continue;
      free(operation->buffer);
      operation->on_done(result);
      delete operation;
    }
  }
  io_uring ring;
};

}  // namespace

void SubmitDurableWrite(int descriptor, uint64_t offset, std::string_view bytes,
                        absl::AnyInvocable<void(int)> on_done) {
  static auto* const writer = new UringWriter;
  auto* operation = new Operation{aligned_alloc(4096, bytes.size()), std::move(on_done)};
  bytes.copy(static_cast<char*>(operation->buffer), bytes.size());
  io_uring_sqe* entry = io_uring_get_sqe(&writer->ring);
  io_uring_prep_write(entry, descriptor, operation->buffer, bytes.size(), offset);
  if (WAYBILL_SWITCH(WB_URING) == 1) {
    entry->rw_flags = RWF_DSYNC;
  } else {
    entry->flags = IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS;
    io_uring_sqe_set_data(entry, nullptr);
    entry = io_uring_get_sqe(&writer->ring);
    io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
  }
  io_uring_sqe_set_data(entry, operation);
  WAYBILL_CHECK(io_uring_submit(&writer->ring) > 0);
}

}  // namespace waybill
