#include "simulation/world/simulated_network.h"

#include <array>
#include <deque>
#include <optional>
#include <utility>

namespace waybill {
namespace {

constexpr Duration kMinRetransmissionDelay = 10ms;
constexpr Duration kMaxRetransmissionDelay = 1s;
constexpr Duration kLossTimeout = 200ms;
constexpr Duration kLossPollInterval = 1ms;

class SimulatedListener final : public Listener {
 public:
  explicit SimulatedListener(std::shared_ptr<Network::AcceptCallback> on_accept)
      : on_accept_(std::move(on_accept)) {}

 private:
  std::shared_ptr<Network::AcceptCallback> on_accept_;
};

}  // namespace

// Both ends of one connection. Transmission runs in events without an owner, as the kernel does;
// writes, reads and accepts run in events of the process.
class SimulatedStream : public std::enable_shared_from_this<SimulatedStream> {
 public:
  SimulatedStream(NetworkHost& client, std::string address)
      : network_(client.network_), scheduler_(network_.scheduler_), address_(std::move(address)) {
    endpoints_[0].host = &client;
    if (network_.observer_factory_) observer_ = network_.observer_factory_();
  }

  std::unique_ptr<Connection> Connect() {
    Attach(endpoints_[0]);
    SendPacket(endpoints_[0], PacketKind::kOpen);
    return std::make_unique<Handle>(shared_from_this(), endpoints_[0]);
  }

  void CloseEndpoints(const NetworkHost& host) {
    for (Endpoint& endpoint : endpoints_) {
      if (endpoint.host == &host) Close(endpoint);
    }
  }

  void AbandonEndpoints(const NetworkHost& host) {
    for (Endpoint& endpoint : endpoints_) {
      if (endpoint.host != &host) continue;
      endpoint.is_closed = true;
      // Only the packets that are already on the wire can still arrive.
      const bool is_stalled = endpoint.retransmission_delay != Duration::zero();
      endpoint.packets.resize(
          is_stalled ? 0 : scheduler_.GetRandom().DrawIndex(endpoint.packets.size() + 1));
    }
  }

  void Reset() {
    scheduler_.IncrementCounter("network.reset");
    for (Endpoint& endpoint : endpoints_) Break(endpoint, "Connection reset by peer");
  }

 private:
  enum class PacketKind : uint8_t { kOpen, kData, kEnd, kReset };

  struct Packet {
    PacketKind kind;
    Duration arrival_time;
    std::string bytes;
    bool is_lost = false;  // A later packet may still advance its arrival_time.
  };

  struct Endpoint {
    NetworkHost* host = nullptr;
    ConnectionHandler* handler = nullptr;
    std::string send_queue;
    std::deque<Packet> packets;
    size_t unread_byte_count = 0;  // Sent from here and not yet read by the peer.
    Duration retransmission_delay{};
    uint64_t lost_packet_count = 0;
    std::string received_bytes;
    size_t max_read_size = SIZE_MAX;
    size_t skipped_size = 0;
    std::optional<Status> close_cause;
    bool is_closed = false;
    bool is_broken = false;
    bool is_reading_enabled = true;
    bool is_blocked = false;
    bool is_write_scheduled = false;
    bool is_read_scheduled = false;
    bool is_transmission_scheduled = false;
  };

  class Handle final : public Connection {
   public:
    Handle(std::shared_ptr<SimulatedStream> stream, Endpoint& endpoint)
        : stream_(std::move(stream)), endpoint_(endpoint) {}
    ~Handle() override {
      if (endpoint_.host->owner_.is_halted) return;
      stream_->FillSocketBuffer(endpoint_);
      stream_->Close(endpoint_);
    }

    void SetHandler(ConnectionHandler* handler) override { endpoint_.handler = handler; }
    void SendBytes(std::string_view bytes) override {
      if (endpoint_.is_closed) return;
      if (stream_->observer_ && !endpoint_.host->owner_.is_halted) {
        stream_->observer_(&endpoint_ == stream_->endpoints_.data(), bytes);
      }
      endpoint_.send_queue.append(bytes);
      stream_->ScheduleWrite(endpoint_);
    }
    size_t GetQueuedByteCount() const override { return endpoint_.send_queue.size(); }
    uint64_t GetRetransmissionCount() const override { return endpoint_.lost_packet_count; }
    void SetMaxReadSize(size_t size) override { endpoint_.max_read_size = size; }
    void SkipBytes(size_t count) override { endpoint_.skipped_size = count; }
    void SetReadingEnabled(bool is_enabled) override {
      endpoint_.is_reading_enabled = is_enabled;
      if (is_enabled) stream_->ScheduleRead(endpoint_);
    }

   private:
    const std::shared_ptr<SimulatedStream> stream_;
    Endpoint& endpoint_;
  };

  Endpoint& GetPeer(const Endpoint& endpoint) {
    return endpoints_[&endpoint == endpoints_.data() ? 1 : 0];
  }

  void Attach(const Endpoint& endpoint) {
    auto& streams = endpoint.host->streams_;
    std::erase_if(streams, [](const auto& stream) { return stream.expired(); });
    streams.push_back(weak_from_this());
  }

  // Runs method at time, unless is_scheduled says that a call is already pending.
  void ScheduleOnce(bool& is_scheduled, Duration time, void (SimulatedStream::*method)(Endpoint&),
                    Endpoint& endpoint, EventOwner* owner, EventKind kind = EventKind::kOrdinary) {
    if (std::exchange(is_scheduled, true)) return;
    scheduler_.ScheduleAt(
        time,
        [stream = shared_from_this(), &is_scheduled, method, &endpoint] {
          is_scheduled = false;
          (*stream.*method)(endpoint);
        },
        owner, kind);
  }

  void ScheduleWrite(Endpoint& endpoint) {
    if (endpoint.is_closed) return;
    ScheduleOnce(endpoint.is_write_scheduled, {}, &SimulatedStream::Write, endpoint,
                 &endpoint.host->owner_, EventKind::kConcurrent);
  }

  void ScheduleRead(Endpoint& endpoint) {
    if (endpoint.is_closed || endpoint.handler == nullptr) return;
    ScheduleOnce(endpoint.is_read_scheduled, {}, &SimulatedStream::Read, endpoint,
                 &endpoint.host->owner_);
  }

  void ScheduleTransmission(Endpoint& sender, Duration time) {
    ScheduleOnce(sender.is_transmission_scheduled, time, &SimulatedStream::Transmit, sender,
                 nullptr);
  }

  void ChargeSocketCall(const Endpoint& endpoint, size_t byte_count) {
    EventOwner& owner = endpoint.host->owner_;
    scheduler_.ChargeEventLoop(
        owner, owner.costs.socket_call + int64_t(byte_count) * owner.costs.socket_byte);
  }

  void Write(Endpoint& endpoint) {
    if (endpoint.is_closed) return;
    FillSocketBuffer(endpoint);
    const bool was_blocked = std::exchange(endpoint.is_blocked, !endpoint.send_queue.empty());
    if (was_blocked && !endpoint.is_blocked) {
      scheduler_.IncrementCounter("network.drain");
      endpoint.handler->HandleDrain();
    }
  }

  void FillSocketBuffer(Endpoint& endpoint) {
    if (endpoint.is_closed || endpoint.is_broken) return;
    const NetworkOptions& options = network_.options_;
    Random& random = scheduler_.GetRandom();
    const size_t free_size = options.socket_buffer_bytes -
                             std::min(options.socket_buffer_bytes, endpoint.unread_byte_count);
    const size_t size = std::min(free_size, endpoint.send_queue.size());
    for (size_t offset = 0; offset < size;) {
      size_t packet_size = size - offset;
      if (random.DrawBool(options.fragmentation_probability)) {
        packet_size = 1 + random.DrawIndex(packet_size);
      }
      SendPacket(endpoint, PacketKind::kData, endpoint.send_queue.substr(offset, packet_size));
      offset += packet_size;
    }
    if (size > 0) ChargeSocketCall(endpoint, size);
    endpoint.unread_byte_count += size;
    endpoint.send_queue.erase(0, size);
  }

  void SendPacket(Endpoint& sender, PacketKind kind, std::string bytes = {}) {
    const NetworkOptions& options = network_.options_;
    Random& random = scheduler_.GetRandom();
    const bool is_delayed = random.DrawBool(options.long_latency_probability);
    if (is_delayed) scheduler_.IncrementCounter("network.long_latency");
    const Duration latency =
        random.DrawDuration(is_delayed ? options.long_latency : options.latency);
    scheduler_.AddToTrace(bytes);
    NetworkHost& source = *sender.host;
    Duration arrival_time = source.EnqueueBytes(source.send_queue_end_time_,
                                                scheduler_.GetElapsedTime(), bytes.size()) +
                            source.slowness_.send_delay + latency;
    if (NetworkHost* destination = GetPeer(sender).host) {
      arrival_time = destination->EnqueueBytes(destination->receive_queue_end_time_, arrival_time,
                                               bytes.size());
    }
    const bool is_lost = random.DrawBool(source.slowness_.loss_probability);
    if (is_lost) {
      ++sender.lost_packet_count;
      arrival_time += kLossTimeout;
    } else if (sender.lost_packet_count > 0) {
      for (Packet& packet : sender.packets) {
        if (!packet.is_lost) continue;
        packet.arrival_time = std::min(packet.arrival_time, arrival_time + 2 * latency);
      }
    }
    sender.packets.push_back({kind, arrival_time, std::move(bytes), is_lost});
    ScheduleFirstPacket(sender);
  }

  void ScheduleFirstPacket(Endpoint& sender) {
    const Packet& packet = sender.packets.front();
    const Duration poll_time = scheduler_.GetElapsedTime() + kLossPollInterval;
    ScheduleTransmission(
        sender, packet.is_lost ? std::min(packet.arrival_time, poll_time) : packet.arrival_time);
  }

  bool CanTransmit(const Endpoint& sender) {
    const bool is_opening = sender.packets.front().kind == PacketKind::kOpen;
    const NetworkHost* const destination =
        is_opening ? network_.bindings_[address_].host : GetPeer(sender).host;
    if (destination == nullptr) return true;
    return destination->has_power_ && !sender.host->cut_destinations_.contains(destination) &&
           !(is_opening && destination->cut_destinations_.contains(sender.host));
  }

  void Transmit(Endpoint& sender) {
    if (sender.packets.empty()) return;
    if (sender.packets.front().arrival_time > scheduler_.GetElapsedTime()) {
      return ScheduleFirstPacket(sender);
    }
    if (!CanTransmit(sender)) {
      // Closing a socket that is still connecting abandons it.
      if (sender.is_closed && sender.packets.front().kind == PacketKind::kOpen) return;
      sender.retransmission_delay = std::clamp(2 * sender.retransmission_delay,
                                               kMinRetransmissionDelay, kMaxRetransmissionDelay);
      ScheduleTransmission(sender, scheduler_.GetElapsedTime() + sender.retransmission_delay);
      return;
    }
    sender.retransmission_delay = {};
    const Packet packet = std::move(sender.packets.front());
    sender.packets.pop_front();
    if (!sender.packets.empty()) ScheduleFirstPacket(sender);
    if (scheduler_.GetRandom().DrawBool(network_.options_.reset_probability)) {
      Reset();
    } else {
      ReceivePacket(GetPeer(sender), packet);
    }
  }

  void ReceivePacket(Endpoint& receiver, const Packet& packet) {
    switch (packet.kind) {
      case PacketKind::kOpen:
        Establish();
        return;
      case PacketKind::kReset:
        Break(receiver, "Connection reset by peer");
        return;
      case PacketKind::kEnd:
        receiver.close_cause = MakeError(StatusCode::kUnavailable, "{}: End of stream", address_);
        break;
      case PacketKind::kData:
        if (receiver.is_closed) {
          SendPacket(receiver, PacketKind::kReset);
        } else {
          receiver.received_bytes += packet.bytes;
        }
        break;
    }
    ScheduleRead(receiver);
  }

  void Establish() {
    const SimulatedNetwork::Binding& binding = network_.bindings_[address_];
    if (binding.on_accept.expired()) {
      scheduler_.IncrementCounter("network.refused");
      Break(endpoints_[0], "Connection refused", ErrorReason::kConnectionRefused);
      return;
    }
    endpoints_[1].host = binding.host;
    Attach(endpoints_[1]);
    scheduler_.ScheduleAt(
        {},
        [stream = shared_from_this(), on_accept = binding.on_accept] {
          stream->Accept(on_accept.lock());
        },
        &binding.host->owner_);
  }

  void Accept(const std::shared_ptr<Network::AcceptCallback>& on_accept) {
    Endpoint& endpoint = endpoints_[1];
    auto connection = std::make_unique<Handle>(shared_from_this(), endpoint);
    if (on_accept) (*on_accept)(std::move(connection));
    ScheduleRead(endpoint);
  }

  void Read(Endpoint& endpoint) {
    if (endpoint.is_closed || !endpoint.is_reading_enabled) return;
    if (!endpoint.received_bytes.empty()) {
      const bool is_skipping = endpoint.skipped_size > 0;
      std::string bytes = std::exchange(endpoint.received_bytes, {});
      if (const size_t size = is_skipping ? endpoint.skipped_size : endpoint.max_read_size;
          size < bytes.size()) {
        endpoint.received_bytes = bytes.substr(size);
        bytes.resize(size);
      }
      if (is_skipping) {
        endpoint.skipped_size -= bytes.size();
        bytes.assign(bytes.size(), '?');
      }
      Endpoint& peer = GetPeer(endpoint);
      peer.unread_byte_count -= bytes.size();
      if (peer.is_blocked) ScheduleWrite(peer);
      if (endpoint.close_cause || !endpoint.received_bytes.empty()) ScheduleRead(endpoint);
      ChargeSocketCall(endpoint, is_skipping ? 0 : bytes.size());
      endpoint.handler->HandleData(bytes);
    } else if (endpoint.close_cause) {
      Close(endpoint);
      endpoint.handler->HandleClose(*endpoint.close_cause);
    }
  }

  void Break(Endpoint& endpoint, std::string_view cause, ErrorReason reason = {}) {
    endpoint.is_broken = true;
    endpoint.packets.clear();
    endpoint.close_cause = MakeError(StatusCode::kUnavailable, reason, "{}: {}", address_, cause);
    ScheduleRead(endpoint);
  }

  void Close(Endpoint& endpoint) {
    if (std::exchange(endpoint.is_closed, true) || endpoint.is_broken) return;
    // Closing with unread data resets the stream.
    const bool has_unread_data = !endpoint.received_bytes.empty();
    SendPacket(endpoint, has_unread_data ? PacketKind::kReset : PacketKind::kEnd);
  }

  SimulatedNetwork& network_;
  Scheduler& scheduler_;
  const std::string address_;
  std::array<Endpoint, 2> endpoints_;  // The client's, then the server's.
  StreamObserver observer_;
};

std::unique_ptr<Connection> NetworkHost::Connect(const std::string& address) {
  if (!owner_.is_halted) has_power_ = true;
  return std::make_shared<SimulatedStream>(*this, address)->Connect();
}

StatusOr<std::unique_ptr<Listener>> NetworkHost::Listen(const std::string& address,
                                                        AcceptCallback on_accept) {
  has_power_ = true;
  SimulatedNetwork::Binding& binding = network_.bindings_[address];
  if (!binding.on_accept.expired()) {
    return MakeError(StatusCode::kUnavailable, "{}: Address already in use", address);
  }
  auto callback = std::make_shared<AcceptCallback>(std::move(on_accept));
  binding = {this, callback};
  return std::make_unique<SimulatedListener>(std::move(callback));
}

Duration NetworkHost::EnqueueBytes(Duration& queue_end_time, Duration time,
                                   size_t byte_count) const {
  if (slowness_.bytes_per_second == 0) return time;
  queue_end_time = std::max(queue_end_time, time) +
                   Duration(1s) * int64_t(byte_count) / int64_t(slowness_.bytes_per_second);
  return queue_end_time;
}

void NetworkHost::CloseSockets() {
  for (auto& [address, binding] : network_.bindings_) {
    if (binding.host == this) binding.on_accept.reset();
  }
  for (const auto& weak_stream : std::exchange(streams_, {})) {
    if (const auto stream = weak_stream.lock()) stream->CloseEndpoints(*this);
  }
}

void NetworkHost::LosePower() {
  has_power_ = false;
  for (const auto& weak_stream : streams_) {
    if (const auto stream = weak_stream.lock()) stream->AbandonEndpoints(*this);
  }
  CloseSockets();
}

void NetworkHost::ResetConnections() {
  for (const auto& weak_stream : streams_) {
    if (const auto stream = weak_stream.lock()) stream->Reset();
  }
}

void SimulatedNetwork::SetLinkCut(NetworkHost& source, const NetworkHost& destination,
                                  bool is_cut) {
  if (is_cut) {
    source.cut_destinations_.insert(&destination);
  } else {
    source.cut_destinations_.erase(&destination);
  }
}

}  // namespace waybill
