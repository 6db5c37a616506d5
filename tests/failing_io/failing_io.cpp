// With LD_PRELOAD, fails the calls that the file in $WAYBILL_FAILING_IO selects, while it exists.
// The file has three words: "open", "open_direct" or "read", an errno, and a pattern of paths.
#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/uio.h>

#include <cerrno>
#include <cstdarg>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

namespace {

// Sets errno if the call must fail.
bool ShouldFail(std::string_view call, const char* path) {
  const char* const rule_path = secure_getenv("WAYBILL_FAILING_IO");
  std::string selected_call;
  int error = 0;
  std::string pattern;
  if (rule_path == nullptr || !(std::ifstream(rule_path) >> selected_call >> error >> pattern) ||
      selected_call != call || fnmatch(pattern.c_str(), path, 0) != 0) {
    return false;
  }
  errno = error;
  return true;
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
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  return ShouldFail("read", path.c_str()) ? -1 : kNext(descriptor, buffers, count, offset, flags);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
