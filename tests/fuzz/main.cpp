// waybill_fuzzer --target=NAME [LIBFUZZER_FLAGS] [CORPUS_DIRECTORY | INPUT_FILE...]
// The target's seeds are added to CORPUS_DIRECTORY. libFuzzer ignores flags that start with "--".

#include <google/protobuf/stubs/logging.h>
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <span>

#include "common/log.h"
#include "fuzz/fuzz_target.h"

namespace waybill {
namespace {

constexpr std::string_view kTargetFlag = "--target=";

FuzzTarget selected_target;

FuzzTarget FindTarget(std::span<char*> arguments) {
  std::vector<std::string_view> names;
  for (const auto list_targets :
       {ListEventTargets, ListInputTargets, ListMappingTargets, ListPartTargets, ListStorageTargets,
        ListIndexTargets, ListLogTargets, ListNetworkTargets, ListChangeTargets, ListS3Targets}) {
    for (const FuzzTarget& target : list_targets()) {
      const std::string flag = fmt::format("{}{}", kTargetFlag, target.name);
      if (std::ranges::count(arguments, flag) > 0) return target;
      names.push_back(target.name);
    }
  }
  fmt::print(stderr, "expected {}NAME with one of: {}\n", kTargetFlag, fmt::join(names, " "));
  std::exit(2);
}

void WriteSeeds(const std::filesystem::path& corpus_directory) {
  size_t index = 0;
  for (const std::string& seed : selected_target.make_seeds()) {
    // A refused seed means that the target no longer matches the format, and would test little.
    WAYBILL_CHECK(selected_target.run_input(seed));
    std::ofstream(corpus_directory / fmt::format("seed-{}", index++), std::ios::binary) << seed;
  }
}

}  // namespace
}  // namespace waybill

extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  waybill::SetLogLevel(waybill::LogLevel::kOff);
  google::protobuf::SetLogHandler(nullptr);
  const std::span<char*> arguments(*argv, *argc);
  waybill::selected_target = waybill::FindTarget(arguments);
  if (std::filesystem::is_directory(arguments.back())) waybill::WriteSeeds(arguments.back());
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  waybill::selected_target.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
