#include "server/etcd_launcher/output_relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <string>

#include "common/bytes.h"
#include "process/system.h"

namespace waybill {
namespace {

// etcd continues for this much output while the launcher is paused.
constexpr int kPipeBytes = kMiB;
// A longer line is split.
constexpr size_t kMaxLineBytes = 64 * kKiB;
// Only a descendant that keeps the pipe open after the child's exit makes it matter.
constexpr int kExitPollIntervalMs = 200;

// Leaves an incomplete line in buffer. Returns false once every writer is closed.
bool RelayAvailableLines(const FileDescriptor& reader, std::string& buffer,
                         const std::function<void(std::string_view)>& write_line) {
  std::array<char, 4096> chunk{};
  ssize_t size = 0;
  while ((size = TEMP_FAILURE_RETRY(read(reader.Get(), chunk.data(), chunk.size()))) > 0) {
    for (const char byte : std::string_view(chunk.data(), size)) {
      if (byte == '\n' || buffer.size() == kMaxLineBytes) write_line(std::exchange(buffer, {}));
      if (byte != '\n') buffer.push_back(byte);
    }
  }
  return size < 0 && errno == EAGAIN;
}

}  // namespace

StatusOr<OutputPipe> CreateOutputPipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return MakeSystemError("create", "a pipe");
  OutputPipe pipe{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  if (fcntl(ends[0], F_SETFL, O_NONBLOCK) != 0) return MakeSystemError("configure", "a pipe");
  fcntl(ends[0], F_SETPIPE_SZ, kPipeBytes);  // The default size serves if the system refuses.
  return pipe;
}

int RelayOutputUntilExit(pid_t pid, const FileDescriptor& reader,
                         const std::function<void(std::string_view)>& write_line) {
  std::string buffer;
  int wait_status = 0;
  for (bool has_exited = false; !has_exited;) {
    pollfd request{.fd = reader.Get(), .events = POLLIN};
    poll(&request, 1, kExitPollIntervalMs);
    const int flags = RelayAvailableLines(reader, buffer, write_line) ? WNOHANG : 0;
    has_exited = TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, flags)) != 0;
  }
  RelayAvailableLines(reader, buffer, write_line);
  if (!buffer.empty()) write_line(buffer);
  return wait_status;
}

}  // namespace waybill
