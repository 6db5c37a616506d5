#include "cli/client/input_spool.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

namespace waybill {

std::string GetTemporaryDirectory() {
  const char* const variable = std::getenv("TMPDIR");
  return variable != nullptr && *variable != '\0' ? variable : "/var/tmp";
}

Status InputSpool::LimitMemory() {
  if (memory_.size() <= kMaxMemorySize) return OkStatus();
  const Status status = WriteMemoryToFile();
  if (status.ok()) return OkStatus();
  return MakeError(status.code(),
                   "{}; {} bytes of the pipe wait for their verification, so set TMPDIR to a "
                   "directory with more space, or pass a file by its name",
                   status, file_size_ - taken_offset_ + memory_.size());
}

Status InputSpool::WriteMemoryToFile() {
  const std::string directory = GetTemporaryDirectory();
  const std::string name = "a temporary file in " + directory;
  if (file_.Get() < 0) {
    std::string path = directory + "/waybill-spool-XXXXXX";
    const int descriptor = mkostemp(path.data(), O_CLOEXEC);
    if (descriptor < 0) return MakeSystemError("create", name);
    file_ = FileDescriptor(descriptor);
    unlink(path.c_str());
  }
  uint64_t offset = file_size_;
  for (const absl::string_view chunk : memory_.Chunks()) {
    RETURN_IF_ERROR(WriteFileRange(file_, name, offset, {chunk.data(), chunk.size()}));
    offset += chunk.size();
  }
  file_size_ = offset;
  memory_.Clear();
  return OkStatus();
}

Status InputSpool::TakeBytes(size_t size, std::string& output) {
  const size_t size_in_file = std::min<uint64_t>(size, file_size_ - taken_offset_);
  const size_t size_in_memory = size - size_in_file;
  WAYBILL_CHECK(size_in_memory <= memory_.size());
  RETURN_IF_ERROR(AppendFileRange(file_, "a temporary file", taken_offset_, size_in_file, output));
  taken_offset_ += size_in_file;
  if (taken_offset_ == file_size_) {
    file_ = FileDescriptor();
    taken_offset_ = file_size_ = 0;
  }
  const absl::Cord bytes = memory_.Subcord(0, size_in_memory);
  for (const absl::string_view chunk : bytes.Chunks()) output.append(chunk.data(), chunk.size());
  memory_.RemovePrefix(size_in_memory);
  return OkStatus();
}

}  // namespace waybill
