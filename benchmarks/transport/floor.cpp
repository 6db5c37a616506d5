// The CPU cost of a message or a thread hand-off among 144 processes, with no application work.
// Usage: floor epoll|uring|handoff|batch PEER_COUNT bbr|reno [CHAIN_LENGTH]
// Every 10 ms each process makes a chain of calls to random peers; "batch" never waits on sockets,
// and reads them every 8 ms.
#include <arpa/inet.h>
#include <liburing.h>
#include <linux/futex.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

constexpr int kProcessCount = 144, kMessageSize = 1000;
constexpr long kSecond = 1000000000;
struct Totals {
  std::atomic<long> cpu_ns, message_count, switch_count;
}* totals;
std::string mode;

long GetTime(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}
long CountSwitches() {
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_nvcsw;
}
long CountSegments() {
  std::ifstream file("/proc/net/snmp");
  std::string line, last;
  while (getline(file, line)) if (line.starts_with("Tcp:")) last = line;
  std::istringstream fields(last);
  for (int index = 0; index < 12; ++index) fields >> line;
  return std::stol(line);
}
sockaddr_in MakeAddress(int index) { return {AF_INET, htons(7000 + index), {htonl(INADDR_LOOPBACK)}}; }

void RunProcess(int index, int listener, std::vector<int> peers, int chain_length, long start_time) {
  srand(index);
  std::vector<int> sockets = peers;
  while (sockets.size() < 2 * peers.size()) sockets.push_back(accept(listener, nullptr, nullptr));
  const int epoll = epoll_create1(0), notifier = eventfd(0, 0);
  std::atomic<int> job_count = 0;
  std::thread([&] {
    for (int done = 0;; ++done) {
      while (job_count == done) syscall(SYS_futex, &job_count, FUTEX_WAIT_PRIVATE, done, 0);
      eventfd_write(notifier, 1);
    }
  }).detach();
  static char request[kMessageSize] = {1}, reply[kMessageSize], buffers[64][4096];
  io_uring ring;
  io_uring_buf_ring* buffer_ring = nullptr;
  const auto provide_buffer = [&](int id) {
    io_uring_buf_ring_add(buffer_ring, buffers[id], 4096, id, 63, 0);
    io_uring_buf_ring_advance(buffer_ring, 1);
  };
  const auto start_receiving = [&](int descriptor) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_recv_multishot(entry, descriptor, nullptr, 0, 0);
    entry->flags = IOSQE_BUFFER_SELECT | IOSQE_FIXED_FILE;
    entry->buf_group = 0;
    entry->user_data = descriptor;
  };
  const bool is_uring = mode == "uring", is_handoff = mode == "handoff", is_batch = mode == "batch";
  if (is_uring) {
    if (io_uring_queue_init(512, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN)) abort();
    buffer_ring = (io_uring_buf_ring*)mmap(0, 4096, 3, MAP_ANONYMOUS | MAP_PRIVATE, -1, 0);
    io_uring_buf_reg registration{.ring_addr = (unsigned long)buffer_ring, .ring_entries = 64};
    if (io_uring_register_buf_ring(&ring, &registration, 0)) abort();
    std::vector<int> table(600, -1);
    for (int descriptor : sockets) table[descriptor] = descriptor;
    if (io_uring_register_files(&ring, table.data(), table.size())) abort();
    io_uring_register_ring_fd(&ring);
    for (int id = 0; id < 64; ++id) provide_buffer(id);
    for (int descriptor : sockets) start_receiving(descriptor);
  } else {
    sockets.push_back(notifier);
    for (int descriptor : sockets) {
      epoll_event event{descriptor == notifier ? EPOLLIN | EPOLLET : EPOLLIN, {.fd = descriptor}};
      epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event);
    }
  }
  long message_count = 0, remaining_count = 0, next_time = start_time + rand() % 10000000;
  const auto send_message = [&](int descriptor, const char* bytes) {
    if (!is_uring) return (void)send(descriptor, bytes, kMessageSize, MSG_NOSIGNAL | MSG_DONTWAIT);
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_send(entry, descriptor, bytes, kMessageSize, MSG_NOSIGNAL);
    entry->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    entry->user_data = 0;
  };
  const auto start_call = [&] {
    if (remaining_count-- <= 0) return;
    if (!is_handoff) return send_message(peers[rand() % peers.size()], request);
    ++job_count;
    syscall(SYS_futex, &job_count, FUTEX_WAKE_PRIVATE, 1);
  };
  const auto handle_bytes = [&](int descriptor, const char* bytes, long size) {
    for (long offset = 0; offset < size; offset += kMessageSize, ++message_count) {
      bytes[offset] ? send_message(descriptor, reply) : start_call();
    }
  };
  for (int phase = 0; phase < 2; ++phase) {
    const long end_time = start_time + (phase ? 4 : 1) * kSecond;
    const long start_cpu_ns = GetTime(CLOCK_PROCESS_CPUTIME_ID), start_switch_count = CountSwitches();
    message_count = 0;
    for (long now; (now = GetTime()) < end_time;) {
      if (now >= next_time) {
        next_time += is_batch ? 8000000 : 5000000 + rand() % 10000000;
        remaining_count = chain_length;
        do start_call(); while (is_batch && remaining_count > 0);
      }
      const long delay = std::max(0L, next_time - now);
      timespec timeout{delay / kSecond, delay % kSecond};
      if (is_uring) {
        io_uring_cqe* entry;
        io_uring_submit_and_wait_timeout(&ring, &entry, 1, (__kernel_timespec*)&timeout, nullptr);
        unsigned head, count = 0;
        io_uring_for_each_cqe(&ring, head, entry) {
          ++count;
          if (entry->res == -ENOBUFS) start_receiving(entry->user_data);
          if (entry->res <= 0 || entry->user_data == 0) continue;
          const int id = entry->flags >> IORING_CQE_BUFFER_SHIFT;
          handle_bytes(entry->user_data, buffers[id], entry->res);
          provide_buffer(id);
        }
        io_uring_cq_advance(&ring, count);
        continue;
      }
      if (is_batch) nanosleep(&timeout, nullptr), timeout = {};
      epoll_event events[64];
      const int count = epoll_pwait2(epoll, events, 64, &timeout, nullptr);
      for (int event = 0; event < count; ++event) {
        const int descriptor = events[event].data.fd;
        if (descriptor == notifier) message_count += 2, start_call();
        else handle_bytes(descriptor, buffers[0], recv(descriptor, buffers[0], 4000, MSG_DONTWAIT));
      }
    }
    if (phase == 0) continue;
    totals->cpu_ns += GetTime(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_ns;
    totals->message_count += message_count;
    totals->switch_count += CountSwitches() - start_switch_count;
  }
  usleep(100000);
  _exit(0);
}

int main(int argument_count, char** arguments) {
  mode = arguments[1];
  const int peer_count = atoi(arguments[2]), chain_length = argument_count > 4 ? atoi(arguments[4]) : 8;
  const std::string algorithm = arguments[3];
  const auto open_socket = [&] {
    const int descriptor = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size());
    return descriptor;
  };
  totals = (Totals*)mmap(0, 4096, 3, MAP_ANONYMOUS | MAP_SHARED, -1, 0);
  std::vector<int> listeners;
  for (int index = 0; index < kProcessCount; ++index) {
    listeners.push_back(open_socket());
    const sockaddr_in address = MakeAddress(index);
    if (bind(listeners.back(), (sockaddr*)&address, sizeof address) || listen(listeners.back(), 512)) abort();
  }
  const long start_time = GetTime() + kSecond;
  for (int index = 0; index < kProcessCount; ++index) {
    if (fork() != 0) continue;
    std::vector<int> peers;
    for (int offset = 1; offset <= peer_count; ++offset) {
      peers.push_back(open_socket());
      const sockaddr_in address = MakeAddress((index + offset) % kProcessCount);
      if (connect(peers.back(), (sockaddr*)&address, sizeof address)) abort();
    }
    RunProcess(index, listeners[index], peers, chain_length, start_time);
  }
  usleep((start_time + kSecond - GetTime()) / 1000);
  long segment_count = -CountSegments();
  sleep(3);
  segment_count += CountSegments();
  while (wait(nullptr) > 0) {}
  const double count = totals->message_count;
  printf("%s %d %s: %.0f msg/s %.2f us %.2f wakeups %.2f segments\n", mode.c_str(), peer_count, algorithm.c_str(),
         count / 3, totals->cpu_ns / count / 1000, totals->switch_count / count, segment_count / count);
}
