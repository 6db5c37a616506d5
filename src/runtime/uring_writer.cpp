#include "runtime/uring_writer.h"

#include <fcntl.h>

#include <cerrno>
#include <cstdlib>
#include <memory>
#include <system_error>

#include "common/log.h"
#include "runtime/pending_disk_calls.h"
#include "runtime/signal.h"

namespace waybill::internal {
namespace {

constexpr unsigned kMaxPendingCount = 8;

void LogRefusal(int error) {
  LogInfo("using worker threads for syncs, because io_uring is unavailable",
          {{"error", std::generic_category().message(error)}});
}

DurableWriteResult ClassifyResult(int result, size_t expected_size) {
  if (result == int(expected_size)) return DurableWriteResult::kDurable;
  // What the block layer reports for a failed request.
  for (const int error : {EIO, ENODATA, EREMOTEIO, ETIMEDOUT, ENOLINK, EILSEQ, EBADE}) {
    if (result == -error) return DurableWriteResult::kDiskError;
  }
  return DurableWriteResult::kNotWritten;
}

}  // namespace

struct UringWriter::Write {
  Write(std::shared_ptr<File> file, std::string_view bytes)
      : file(std::move(file)),
        pending_call("write", this->file->GetPath()),
        buffer(static_cast<char*>(std::aligned_alloc(kDiskBlockSize, bytes.size()))),
        size(bytes.copy(buffer.get(), bytes.size())) {}

  std::shared_ptr<File> file;  // The kernel may look its descriptor up after the submission.
  PendingDiskCall pending_call;
  std::unique_ptr<char, decltype([](char* memory) { std::free(memory); })> buffer;
  size_t size;
  Future<DurableWriteResult> result;
};

UringWriter::UringWriter(Reactor& reactor) : EventSource(reactor) {
  // Container runtimes commonly forbid io_uring.
  if (const int result = io_uring_queue_init(kMaxPendingCount, &ring_.emplace(), 0); result < 0) {
    ring_.reset();
    LogRefusal(-result);
    return;
  }
  ResetDescriptor(fcntl(ring_->ring_fd, F_DUPFD_CLOEXEC, 0));
  const int error = GetDescriptor() < 0 ? errno : SetInterest(EPOLLIN);
  is_enabled_ = error == 0;
  if (!is_enabled_) LogRefusal(error);
}

UringWriter::~UringWriter() {
  if (!ring_) return;
  while (pending_count_ > 0) {
    io_uring_cqe* completion = nullptr;
    if (io_uring_wait_cqe(&*ring_, &completion) == 0) FinishWrite(completion);
  }
  io_uring_queue_exit(&*ring_);
}

Task<DurableWriteResult> UringWriter::TryWriteDurably(const std::shared_ptr<File>& file,
                                                      uint64_t offset, std::string_view bytes) {
  if (!is_enabled_ || pending_count_ == kMaxPendingCount) return DeclineWrite();
  auto write = std::make_unique<Write>(file, bytes);
  io_uring_sqe* const entry = io_uring_get_sqe(&*ring_);
  io_uring_prep_write(entry, file->GetDescriptor(), write->buffer.get(), write->size, offset);
  // Every acknowledgement depends on the next line. A mutation test removes it by its text.
  entry->rw_flags = RWF_DSYNC;
  entry->flags = IOSQE_ASYNC;  // Otherwise a frozen file system would block the event loop.
  io_uring_sqe_set_data(entry, write.get());
  if (const int result = io_uring_submit(&*ring_); result != 1) {
    is_enabled_ = false;  // The entry stays queued, and must never be submitted.
    LogRefusal(-result);
    return DeclineWrite();
  }
  ++pending_count_;
  return write.release()->result.TakeValue();
}

void UringWriter::HandleEvents(uint32_t /*events*/) {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(&*ring_, &completion) == 0) FinishWrite(completion);
}

void UringWriter::FinishWrite(io_uring_cqe* completion) {
  const std::unique_ptr<Write> write(static_cast<Write*>(io_uring_cqe_get_data(completion)));
  write->result.SetValue(ClassifyResult(completion->res, write->size));
  io_uring_cqe_seen(&*ring_, completion);
  --pending_count_;
}

}  // namespace waybill::internal
