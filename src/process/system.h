// The POSIX calls that the commands share.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>
#include <string_view>

#include "common/status.h"
#include "runtime/file_descriptor.h"

namespace waybill {

// Describes errno. It is kNotFound for a missing file, and otherwise kInternal.
Status MakeSystemError(std::string_view operation, std::string_view object);

// flags and mode are those of open(2). O_CLOEXEC is added. A dangling symlink is not kNotFound,
// which callers take for the absence of an optional file.
StatusOr<FileDescriptor> OpenFileDescriptor(const std::string& path, int flags, mode_t mode = 0666);

// Appends the result of one read(2) of up to max_size bytes to output. Returns its size, which is
// 0 at the end of the file. name appears in errors.
StatusOr<size_t> AppendFromFile(const FileDescriptor& file, std::string_view name, size_t max_size,
                                std::string& output);

// Appends the size bytes at offset to output. Fails, and leaves output unchanged, if some are
// missing.
Status AppendFileRange(const FileDescriptor& file, std::string_view name, uint64_t offset,
                       size_t size, std::string& output);

// Writes all of bytes at offset. A failure may leave a prefix of them.
Status WriteFileRange(const FileDescriptor& file, std::string_view name, uint64_t offset,
                      std::string_view bytes);

// For state and configuration files. Fails with kOutOfRange above 16 MiB.
StatusOr<std::string> ReadWholeFile(const std::string& path);

// Returns the result of one read of the last max_size bytes of the regular file at path.
StatusOr<std::string> ReadFileTail(const std::string& path, size_t max_size);

enum class Durability : uint8_t { kPageCache, kSynced };

// Readers see either the old or the new contents. The umask applies to mode.
Status ReplaceFile(const std::string& path, std::string_view contents, Durability durability,
                   mode_t mode = 0666);

// Waits for an exclusive lock, which lasts as long as the result.
StatusOr<FileDescriptor> LockDirectory(const std::string& path);

// Occupies each closed standard descriptor, so that no data file can receive a log line.
void ReserveStandardDescriptors();

// Replaces the process image with the same executable and arguments. Returns only on failure.
Status ReexecuteProcess();

// Raises the soft limit on open descriptors to the hard limit, and grows the descriptor table.
Status RaiseDescriptorLimit();

// Returns a flag that the next SIGINT, SIGTERM or SIGHUP sets. A repeated signal ends the process.
const std::atomic<bool>& InstallStopFlag();

// The machine's memory, or the lower limit of a cgroup of this process.
uint64_t GetMemoryLimitBytes();
// Fails if path is on a tmpfs, and further files there could exceed such a limit. Blocks.
Status CheckTmpfsHeadroom(const std::string& path);
// Those on which this process may run.
size_t CountProcessors();

}  // namespace waybill
