#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "common/bytes.h"
#include "runtime/network.h"
#include "simulation/world/scheduler.h"

namespace waybill {

struct NetworkOptions {
  DurationRange latency = {20us, 200us};
  // For each packet. A delayed packet also delays the later ones of its stream.
  double long_latency_probability = 0;
  DurationRange long_latency = {5ms, 300ms};
  // The chance that a write is cut at a random offset, which then applies to the remainder.
  double fragmentation_probability = 0.1;
  // For each packet.
  double reset_probability = 0;
  // The bytes that a stream takes in each direction before the receiver reads them.
  size_t socket_buffer_bytes = 256 * kKiB;
};

// What makes one machine slower than the others. The defaults have no effect.
struct MachineSlowness {
  // Added to each packet that it sends.
  Duration send_delay{};
  // For each packet that it sends. As in TCP, the packet is sent again a round trip after the next
  // one of its stream, or else after 200 ms.
  double loss_probability = 0;
  // In each direction. Zero is unlimited.
  uint64_t bytes_per_second = 0;
  // Added to each sync.
  Duration sync_delay{};
  // The process runs for this fraction of every 100 ms, as under a CPU quota.
  double cpu_share = 1;
};

// Sees the bytes that each end of one connection sends, whether or not they arrive.
using StreamObserver = absl::AnyInvocable<void(bool is_from_client, std::string_view bytes)>;
using StreamObserverFactory = std::function<StreamObserver()>;

class SimulatedNetwork;
class SimulatedStream;

// One machine's Network. Connect must name the exact address that was given to Listen.
class NetworkHost final : public Network {
 public:
  NetworkHost(SimulatedNetwork& network, EventOwner& owner, const MachineSlowness& slowness)
      : network_(network), owner_(owner), slowness_(slowness) {}

  std::unique_ptr<Connection> Connect(const std::string& address) override;
  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) override;

  // Ends the listeners and streams. The peers see an end of stream.
  void CloseSockets();
  // Ends the listeners and streams silently. The machine answers nothing until its next Listen or
  // Connect; after that, data on an old stream gets a reset.
  void LosePower();
  // Breaks every stream at both ends.
  void ResetConnections();

 private:
  friend class SimulatedNetwork;
  friend class SimulatedStream;

  // Returns when byte_count bytes that reach a queue at time have passed it.
  Duration EnqueueBytes(Duration& queue_end_time, Duration time, size_t byte_count) const;

  SimulatedNetwork& network_;
  EventOwner& owner_;
  const MachineSlowness& slowness_;
  Duration send_queue_end_time_{};
  Duration receive_queue_end_time_{};
  bool has_power_ = true;
  std::set<const NetworkHost*> cut_destinations_;
  std::vector<std::weak_ptr<SimulatedStream>> streams_;
};

// The links between hosts, and their listening addresses.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

  NetworkOptions& GetOptions() { return options_; }

  // factory is called for each later connection.
  void SetObserverFactory(StreamObserverFactory factory) { observer_factory_ = std::move(factory); }

  // A cut link delays packets from source to destination until it heals, as TCP retransmission
  // does. Establishing a stream needs both directions.
  static void SetLinkCut(NetworkHost& source, const NetworkHost& destination, bool is_cut);

 private:
  friend class NetworkHost;
  friend class SimulatedStream;

  struct Binding {
    NetworkHost* host = nullptr;  // The last one to listen.
    std::weak_ptr<Network::AcceptCallback> on_accept;
  };

  Scheduler& scheduler_;
  NetworkOptions options_;
  std::map<std::string, Binding> bindings_;
  StreamObserverFactory observer_factory_;
};

}  // namespace waybill
