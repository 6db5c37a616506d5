#include "storage/file_removal.h"

namespace waybill {
namespace {

constexpr Duration kFreeStepPause = 2ms;

}  // namespace

RemovalResult UnlinkFileIfPresent(FileSystem& file_system, const std::string& path) {
  auto file = file_system.UnlinkFile(path);
  if (file.ok()) return {.file = *std::move(file)};
  return {absl::IsNotFound(file.status()) ? OkStatus() : file.status()};
}

Task<> FreeSpaceGradually(Runtime& runtime, std::shared_ptr<UnlinkedFile> file,
                          uint64_t step_bytes) {
  while (file) {
    file = co_await RunOnWorker(runtime.workers, Lane::kSync,
                                [remainder = std::move(file), step_bytes]() mutable {
                                  if (!remainder->FreeBytes(step_bytes)) remainder.reset();
                                  return remainder;
                                });
    co_await SleepFor(runtime.clock, kFreeStepPause);
  }
}

}  // namespace waybill
