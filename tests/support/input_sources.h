#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>

#include "cli/client/input_source.h"
#include "cli/client/input_spool.h"
#include "process/system.h"

namespace waybill {

inline std::unique_ptr<InputSource> OpenDescriptorSource(
    const FileDescriptor& file, const std::string& spool_directory = GetTemporaryDirectory()) {
  const std::string path = fmt::format("/proc/self/fd/{}", file.Get());
  return OpenInputSource(InspectInputFile(path).value(), {spool_directory}).value();
}

inline FileDescriptor CreateMemoryFile(std::string_view contents) {
  FileDescriptor file(memfd_create("input", MFD_CLOEXEC));
  WAYBILL_CHECK(WriteFileRange(file, "input", 0, contents).ok());
  return file;
}

// A pipe whose only reader is source.
struct SourcePipe {
  explicit SourcePipe(const std::string& spool_directory = GetTemporaryDirectory()) {
    std::array<int, 2> ends{};
    WAYBILL_CHECK(pipe2(ends.data(), O_CLOEXEC) == 0);
    writer = FileDescriptor(ends[1]);
    source = OpenDescriptorSource(FileDescriptor(ends[0]), spool_directory);
  }

  // Blocks while the pipe is full.
  void WriteBytes(std::string_view bytes) const {
    WAYBILL_CHECK(write(writer.Get(), bytes.data(), bytes.size()) == std::ssize(bytes));
  }
  void CloseWriter() { writer = FileDescriptor(); }

  FileDescriptor writer;
  std::unique_ptr<InputSource> source;
};

}  // namespace waybill
