// Keeps what `waybill ingest` has consumed from a stream and the cluster has not stored.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cli/client/batch_reader.h"
#include "process/system.h"

namespace waybill {

// In the order of the input, apart from the first.
enum class UnsentKind : uint8_t {
  kRejected,    // Invalid events that were reported.
  kUnsent,      // Whole events that were not confirmed.
  kUnparsed,    // Text from the first incomplete or unreadable record on.
  kUnverified,  // Compressed bytes that no checksum covers.
};

std::string_view GetKindName(UnsentKind kind);

struct UnsentFile {
  UnsentKind kind = UnsentKind::kUnsent;
  std::string path;

  // Says what the file has, and what to do with it.
  std::string FormatAdvice(std::string_view command_name) const;
};

// Creates a file for each input and kind at its first bytes. If a directory fails, it continues in
// the temporary one, and then on standard error. Its methods block.
class UnsentInputWriter {
 public:
  explicit UnsentInputWriter(SavedInputLocation location);

  // Each writes in the order of its calls.
  void SaveRejectedEvent(size_t file_index, const InputBatch& batch, size_t record_index);
  void SaveBatch(size_t file_index, const InputBatch& batch);
  // For the pieces of one batch. It restores the order of their input, which a mapping changes.
  void SavePieces(size_t file_index, const std::deque<InputBatch>& pieces);
  // Saves all that reader has not returned. Its source is closed.
  Status SaveRemainder(size_t file_index, BatchReader& reader);

  void SyncFiles();
  // Makes the files durable, and returns them.
  std::vector<UnsentFile> CloseFiles();

 private:
  using Key = std::pair<size_t, UnsentKind>;  // With the index of the input.
  struct Output {
    FileDescriptor file;
    std::string path;
    std::string header;
    uint64_t size = 0;
    bool is_synced = false;
    size_t directory_index = 0;
  };

  void SaveRecords(Key key, const InputBatch& batch, size_t first_index, size_t count);
  // A new file starts with header, and has all of bytes or none.
  void AppendBytes(Key key, std::string_view extension, std::string_view header,
                   std::string_view bytes);
  Status AppendToFile(Output& output, UnsentKind kind, std::string_view extension,
                      std::string_view header, std::string_view bytes);
  void CloseFile(Output& output, UnsentKind kind);

  SavedInputLocation location_;
  std::vector<std::string> directories_;
  std::map<Key, Output> outputs_;
  std::vector<UnsentFile> closed_files_;
};

}  // namespace waybill
