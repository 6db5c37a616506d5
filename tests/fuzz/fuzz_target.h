// The targets of waybill_fuzzer, and the input conventions that they share.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "event/row.h"
#include "simulation/world/simulated_disk.h"

namespace waybill {

inline constexpr ClusterId kFuzzClusterId = 0xc1;

struct FuzzTarget {
  std::string_view name;
  // Aborts if a property does not hold. Returns whether the decoder accepted input.
  bool (*run_input)(std::string_view input);
  // Made by the production encoders. run_input must accept each seed.
  std::vector<std::string> (*make_seeds)();
};

std::vector<FuzzTarget> ListEventTargets();
std::vector<FuzzTarget> ListChangeTargets();
std::vector<FuzzTarget> ListInputTargets();
std::vector<FuzzTarget> ListMappingTargets();
std::vector<FuzzTarget> ListPartTargets();
std::vector<FuzzTarget> ListStorageTargets();
std::vector<FuzzTarget> ListS3Targets();
std::vector<FuzzTarget> ListIndexTargets();
std::vector<FuzzTarget> ListLogTargets();
std::vector<FuzzTarget> ListNetworkTargets();

// Removes and returns the first byte of input, which selects a target's mode. 0 if there is none.
uint8_t ConsumeModeByte(std::string_view& input);

// A list of byte strings as one input. Unlike length prefixes, a delimiter survives insertions.
std::string JoinChunks(const std::vector<std::string>& chunks);
std::vector<std::string> SplitChunks(std::string_view input);

// Valid events that use every field and every kind of JSON value, as NDJSON.
std::string MakeSampleLines(size_t event_count);
// The concatenated rows of MakeSampleLines.
std::string MakeSampleRows(size_t event_count);
// Returns the distinct elements of rows, in row order.
std::vector<RowView> SortDistinctRows(std::vector<RowView> rows);

// An in-memory file system with the given contents.
class FuzzDisk {
 public:
  explicit FuzzDisk(const DiskSnapshot& contents = {}) { disk_.RestoreSnapshot(contents); }
  SimulatedDisk& GetFileSystem() { return disk_; }

 private:
  Scheduler scheduler_{1};
  EventOwner owner_;
  SimulatedDisk disk_{scheduler_, owner_};
};

}  // namespace waybill
