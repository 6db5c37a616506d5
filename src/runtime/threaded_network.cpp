#include "runtime/threaded_network.h"

#include <absl/container/flat_hash_map.h>
#include <pthread.h>

#include <algorithm>
#include <functional>
#include <thread>

#include "common/bytes.h"
#include "runtime/message_channel.h"

namespace waybill::internal {
namespace {

using Kind = ChannelMessage::Kind;

// A thread stops reading its sockets while the event loop has this much to take from it.
constexpr size_t kMaxReceivedByteCount = 16 * kMiB;

// The payload of a kOpen message.
struct OpenOptions {
  TlsContext* tls = nullptr;
};

// The network thread's end of a connection.
class SocketEnd final : private ConnectionHandler {
 public:
  SocketEnd(uint64_t id, std::unique_ptr<Connection> stream, MessageChannel& channel)
      : id_(id), stream_(std::move(stream)), channel_(channel) {
    stream_->SetHandler(this);
  }

  Connection& GetStream() { return *stream_; }
  // Sends nothing in the usual case, where the socket takes each write at once.
  void ReportQueueSize() {
    const size_t size = stream_->GetQueuedByteCount();
    if (std::exchange(reported_queue_size_, size) == size) return;
    channel_.SendMessage({Kind::kQueueSize, id_, size});
  }

 private:
  void HandleData(std::string_view bytes) override {
    channel_.WaitForCapacity(kMaxReceivedByteCount);
    channel_.SendMessage({Kind::kData, id_, stream_->HasAdminRights()}, bytes);
  }
  void HandleClose(const Status& cause) override {
    channel_.SendMessage({Kind::kClose, id_}, GetMessage(cause));
  }
  void HandleDrain() override { ReportQueueSize(); }

  const uint64_t id_;
  const std::unique_ptr<Connection> stream_;
  MessageChannel& channel_;
  size_t reported_queue_size_ = 0;
};

// The event loop's end of a connection.
class HandlerEnd final : public Connection {
 public:
  using Table = absl::flat_hash_map<uint64_t, HandlerEnd*>;

  HandlerEnd(uint64_t id, int descriptor, TlsContext* tls, MessageChannel& channel, Table& table)
      : id_(id), channel_(channel), table_(table) {
    table_.emplace(id_, this);
    channel_.SendMessage({Kind::kOpen, id_, uint64_t(descriptor)}, GetValueBytes(OpenOptions{tls}));
  }
  ~HandlerEnd() override {
    table_.erase(id_);
    channel_.SendMessage({Kind::kClose, id_});
  }

  void SetHandler(ConnectionHandler* handler) override { handler_ = handler; }
  void SendBytes(std::string_view bytes) override {
    channel_.SendMessage({Kind::kData, id_}, bytes);
  }
  size_t GetQueuedByteCount() const override { return queue_size_ + channel_.GetQueuedByteCount(); }
  void SetReadingEnabled(bool is_enabled) override {
    channel_.SendMessage({Kind::kReadingEnabled, id_, is_enabled});
  }
  bool HasAdminRights() const override { return has_admin_rights_; }

  // The handler may destroy this.
  void HandleMessage(const ChannelMessage& message, std::string_view payload) {
    if (message.kind == Kind::kQueueSize) queue_size_ = message.value;
    if (handler_ == nullptr) return;
    if (message.kind == Kind::kData) {
      has_admin_rights_ = message.value != 0;
      handler_->HandleData(payload);
    } else if (message.kind == Kind::kClose) {
      std::exchange(handler_, nullptr)
          ->HandleClose(MakeError(StatusCode::kUnavailable, "{}", payload));
    } else if (queue_size_ == 0) {
      handler_->HandleDrain();
    }
  }

 private:
  const uint64_t id_;
  MessageChannel& channel_;
  Table& table_;
  ConnectionHandler* handler_ = nullptr;
  size_t queue_size_ = 0;
  bool has_admin_rights_ = false;
};

}  // namespace

class ThreadedNetwork::NetworkThread {
 public:
  explicit NetworkThread(Reactor& loop_reactor)
      : to_sockets_(loop_reactor, reactor_, std::bind_front(&NetworkThread::ServeMessage, this)),
        to_handlers_(reactor_, loop_reactor, std::bind_front(&NetworkThread::DeliverMessage, this)),
        thread_([this] { RunReactor(); }) {}
  ~NetworkThread() {
    to_sockets_.FlushMessages();
    to_handlers_.Close();
    reactor_.RequestStop();
    thread_.join();
  }

  size_t GetConnectionCount() const { return handler_ends_.size(); }
  std::unique_ptr<Connection> AdoptSocket(int descriptor, TlsContext* tls) {
    return std::make_unique<HandlerEnd>(++last_id_, descriptor, tls, to_sockets_, handler_ends_);
  }

 private:
  // Runs on the event loop.
  void DeliverMessage(const ChannelMessage& message, std::string_view payload) {
    const auto found = handler_ends_.find(message.connection_id);
    if (found != handler_ends_.end()) found->second->HandleMessage(message, payload);
  }

  // The remaining methods run on the network thread.
  void RunReactor() {
    pthread_setname_np(pthread_self(), "wb-network");
    reactor_.Run();
    to_sockets_.DeliverMessages();
    socket_ends_.clear();
  }

  void ServeMessage(const ChannelMessage& message, std::string_view payload) {
    const uint64_t id = message.connection_id;
    if (message.kind == Kind::kOpen) {
      auto stream =
          network_.AdoptSocket(int(message.value), LoadValue<OpenOptions>(payload.data()).tls);
      socket_ends_[id] = std::make_unique<SocketEnd>(id, std::move(stream), to_handlers_);
    } else if (message.kind == Kind::kClose) {
      socket_ends_.erase(id);
    } else if (message.kind == Kind::kReadingEnabled) {
      socket_ends_.at(id)->GetStream().SetReadingEnabled(message.value != 0);
    } else {
      socket_ends_.at(id)->GetStream().SendBytes(payload);
      // The streams write at the end of this event, and an overdue timer runs after that.
      if (written_ids_.empty()) reactor_.GetClock().StartTimer({}, [this] { ReportQueueSizes(); });
      written_ids_.push_back(id);
    }
  }

  void ReportQueueSizes() {
    for (const uint64_t id : written_ids_) {
      const auto found = socket_ends_.find(id);
      if (found != socket_ends_.end()) found->second->ReportQueueSize();
    }
    written_ids_.clear();
  }

  // Of the event loop.
  HandlerEnd::Table handler_ends_;
  uint64_t last_id_ = 0;

  // Of the network thread.
  Reactor reactor_;
  TcpNetwork network_{reactor_};
  absl::flat_hash_map<uint64_t, std::unique_ptr<SocketEnd>> socket_ends_;
  std::vector<uint64_t> written_ids_;

  MessageChannel to_sockets_;
  MessageChannel to_handlers_;
  std::thread thread_;
};

ThreadedNetwork::ThreadedNetwork(Reactor& reactor, TcpNetwork& network, size_t thread_count)
    : network_(network), threads_(thread_count) {
  for (auto& thread : threads_) thread = std::make_unique<NetworkThread>(reactor);
}

ThreadedNetwork::~ThreadedNetwork() = default;

StatusOr<std::unique_ptr<Listener>> ThreadedNetwork::OpenListener(const std::string& address,
                                                                  std::shared_ptr<TlsContext> tls,
                                                                  AcceptCallback on_accept) {
  tls_contexts_.push_back(tls);
  return network_.ListenForSockets(
      address, [this, tls, on_accept = std::move(on_accept)](int descriptor) mutable {
        const auto& thread =
            *std::ranges::min_element(threads_, {}, &NetworkThread::GetConnectionCount);
        on_accept(thread->AdoptSocket(descriptor, tls.get()));
      });
}

}  // namespace waybill::internal
