#include "runtime/message_channel.h"

#include "common/bytes.h"
#include "runtime/signal.h"

namespace waybill::internal {
namespace {

// The receiver starts on a burst of replies while the sender is still producing it.
constexpr size_t kFlushByteCount = 4 * kKiB;
constexpr size_t kMaxRetainedCapacity = kMiB;

void ClearBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedCapacity) buffer.shrink_to_fit();
}

}  // namespace

MessageChannel::MessageChannel(Reactor& sender, Reactor& receiver, Handler handler)
    : sender_clock_(sender.GetClock()),
      handler_(std::move(handler)),
      notifier_(receiver, [this] { DeliverMessages(); }) {}

void MessageChannel::SendMessage(const ChannelMessage& message, std::string_view payload) {
  AppendValue(staged_bytes_, message);
  AppendValue(staged_bytes_, payload.size());
  staged_bytes_.append(payload);
  if (staged_bytes_.size() >= kFlushByteCount) return FlushMessages();
  if (flush_timer_.sequence != 0) return;
  // An overdue timer runs after the events that are ready now.
  flush_timer_ = sender_clock_.StartTimer({}, [this] {
    flush_timer_ = {};
    FlushMessages();
  });
}

void MessageChannel::FlushMessages() {
  if (staged_bytes_.empty()) return;
  std::unique_lock lock(mutex_);
  const bool was_empty = shared_bytes_.empty();
  if (was_empty) {
    shared_bytes_.swap(staged_bytes_);
  } else {
    shared_bytes_.append(staged_bytes_);
  }
  shared_byte_count_ = shared_bytes_.size();
  lock.unlock();
  ClearBuffer(staged_bytes_);
  if (was_empty) notifier_.Notify();
}

void MessageChannel::WaitForCapacity(size_t byte_count) {
  if (shared_byte_count_ < byte_count) return;
  std::unique_lock lock(mutex_);
  bytes_taken_.wait(lock, [&] { return is_closed_ || shared_bytes_.size() < byte_count; });
}

void MessageChannel::DeliverMessages() {
  {
    const std::lock_guard lock(mutex_);
    taken_bytes_.swap(shared_bytes_);
    shared_byte_count_ = 0;
  }
  bytes_taken_.notify_one();
  for (ByteReader reader(taken_bytes_); !reader.IsAtEnd();) {
    const auto message = reader.ReadValue<ChannelMessage>();
    handler_(message, reader.ReadBytes(reader.ReadValue<size_t>()));
    RunReadyCoroutines();
  }
  ClearBuffer(taken_bytes_);
}

void MessageChannel::Close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  bytes_taken_.notify_one();
}

}  // namespace waybill::internal
