// Internal to ThreadedNetwork.
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>
#include <string_view>

#include "runtime/reactor.h"

namespace waybill::internal {

// What an event loop and a network thread tell each other about one connection.
struct ChannelMessage {
  enum class Kind : uint8_t {
    kOpen,            // value: the descriptor of an accepted socket. The payload: OpenOptions.
    kData,            // The payload: bytes to send, or received bytes with HasAdminRights as value.
    kClose,           // The payload: the cause, if the network thread sends it.
    kReadingEnabled,  // value: 0 or 1.
    kQueueSize,       // value: the bytes that the socket has not taken.
  };

  Kind kind = Kind::kData;
  uint64_t connection_id = 0;
  uint64_t value = 0;
};

// An ordered queue of messages from one reactor's thread to another's. The messages of one pass
// through the sender's events share a wake-up.
class MessageChannel {
 public:
  using Handler = absl::AnyInvocable<void(const ChannelMessage&, std::string_view payload)>;

  // Neither reactor may be running on another thread yet. handler runs on the receiver.
  MessageChannel(Reactor& sender, Reactor& receiver, Handler handler);
  ~MessageChannel() { sender_clock_.CancelTimer(flush_timer_); }

  // Only the sender's thread may call these.
  void SendMessage(const ChannelMessage& message, std::string_view payload = {});
  void FlushMessages();
  // The bytes that the receiver has not taken yet.
  size_t GetQueuedByteCount() const { return staged_bytes_.size() + shared_byte_count_; }
  // Blocks while the receiver has byte_count bytes or more to take, unless the channel is closed.
  void WaitForCapacity(size_t byte_count);

  // Runs the handler for the flushed messages. Only the receiver's thread may call it.
  void DeliverMessages();
  // Ends every WaitForCapacity. Thread-safe.
  void Close();

 private:
  Clock& sender_clock_;
  std::string staged_bytes_;
  TimerId flush_timer_;

  std::mutex mutex_;
  std::condition_variable bytes_taken_;
  std::string shared_bytes_;
  std::atomic<size_t> shared_byte_count_ = 0;
  bool is_closed_ = false;

  Handler handler_;
  std::string taken_bytes_;
  Notifier notifier_;
};

}  // namespace waybill::internal
