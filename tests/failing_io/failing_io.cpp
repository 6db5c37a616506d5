// With LD_PRELOAD, fails the calls that the file in $WAYBILL_FAILING_IO selects, while it exists.
// The file has three words: "open", "open_direct", "read" or "sync", an errno, and a pattern of
// paths. With an errno of 0, the calls hang until the file no longer selects them.
// "read_later_block" selects only the reads that extend beyond the first 4 KiB of a file, and
// "read_buffered" only those without O_DIRECT.
#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdarg>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

namespace {

std::optional<int> FindError(std::string_view call, const char* path) {
  const char* const rule_path = secure_getenv("WAYBILL_FAILING_IO");
  std::string selected_call;
  int error = 0;
  std::string pattern;
  if (rule_path == nullptr || !(std::ifstream(rule_path) >> selected_call >> error >> pattern) ||
      selected_call != call || fnmatch(pattern.c_str(), path, 0) != 0) {
    return std::nullopt;
  }
  return error;
}

// Sets errno if the call must fail.
bool ShouldFail(std::string_view call, const char* path) {
  std::optional<int> error;
  while ((error = FindError(call, path)) == 0)
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  if (error) errno = *error;
  return error.has_value();
}

std::filesystem::path GetPath(int descriptor) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  if (ShouldFail("open", path) || ((flags & O_DIRECT) != 0 && ShouldFail("open_direct", path)))
    return -1;
  return openat(AT_FDCWD, path, flags, mode);
}

extern "C" ssize_t preadv2(int descriptor, const iovec* buffers, int count, off_t offset,
                           int flags) {
  static const auto kNext = reinterpret_cast<decltype(&preadv2)>(dlsym(RTLD_NEXT, "preadv2"));
  const std::filesystem::path path = GetPath(descriptor);
  const auto should_fail = [&](std::string_view call) {
    // An event loop reads with this flag, and the kernel then never waits for the disk.
    if ((flags & RWF_NOWAIT) != 0 && FindError(call, path.c_str()) == 0) {
      errno = EAGAIN;
      return true;
    }
    return ShouldFail(call, path.c_str());
  };
  constexpr size_t kBlockSize = 4096;
  auto end_offset = static_cast<size_t>(offset);
  for (int index = 0; index < count; ++index) end_offset += buffers[index].iov_len;
  if (should_fail("read") || (end_offset > kBlockSize && should_fail("read_later_block")) ||
      ((fcntl(descriptor, F_GETFL) & O_DIRECT) == 0 && should_fail("read_buffered")))
    return -1;
  return kNext(descriptor, buffers, count, offset, flags);
}

extern "C" int fdatasync(int descriptor) {
  static const auto kNext = reinterpret_cast<decltype(&fdatasync)>(dlsym(RTLD_NEXT, "fdatasync"));
  return ShouldFail("sync", GetPath(descriptor).c_str()) ? -1 : kNext(descriptor);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
