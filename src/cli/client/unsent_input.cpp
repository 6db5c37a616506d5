#include "cli/client/unsent_input.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <set>

#include "cli/client/input_spool.h"
#include "cli/client/output_delivery.h"
#include "process/output.h"

namespace waybill {
namespace {

struct KindText {
  std::string_view name;
  std::string_view advice;  // {} is the name of the command.
};

// Indexed by UnsentKind.
constexpr auto kKindTexts = std::to_array<KindText>({
    {"rejected", "the rejected events; correct them, and {} the file"},
    {"unsent", "the events that were read and not confirmed; {} it with the same flags"},
    {"unparsed", "the text from the first incomplete or unreadable event on; repair it first"},
    {"unverified", "the compressed bytes that no checksum covers; they may be damaged"},
});
// Indexed by BatchFormat.
constexpr auto kExtensions = std::to_array<std::string_view>({".ndjson", ".json", ".csv"});
// It is no valid header, so that a truncated row, which looks valid, is not ingested unchecked.
constexpr std::string_view kUnparsedCsvWarning =
    "The first row is invalid or the last is truncated. Repair them and remove this line.\n";
constexpr std::string_view kUnparsedDecimalCommaWarning =
    "The first row shows the decimal comma. The second is invalid or the last is truncated. Repair "
    "them and remove this line.\n";

Status SyncFileAndDirectory(const FileDescriptor& file, const std::string& path) {
  return fsync(file.Get()) == 0 ? SyncParentDirectory(path) : MakeSystemError("sync", path);
}

void PrintWarning(const Status& error) {
  if (!error.ok()) PrintDiagnostic("warning: " + EscapeText(GetMessage(error)));
}

// bash's `printf %b` decodes the lines. A log may cut a long line, and trim a last space.
void PrintLines(UnsentKind kind, std::string_view bytes) {
  constexpr size_t kMaxLineSize = 4 * kKiB;
  std::string line;
  for (const char& byte : bytes) {
    const bool ends_line = byte == '\n' || line.size() >= kMaxLineSize || &byte == &bytes.back();
    if (byte == '\n') {
      line += "\\n";
    } else if (byte == ' ' ? !ends_line : absl::ascii_isgraph(byte) && byte != '\\') {
      line += byte;
    } else {
      line += fmt::format("\\x{:02x}", uint8_t(byte));
    }
    if (ends_line) {
      PrintDiagnostic(fmt::format("{} input: {}", GetKindName(kind), std::exchange(line, {})));
    }
  }
}

}  // namespace

std::string_view GetKindName(UnsentKind kind) { return kKindTexts[size_t(kind)].name; }

std::string UnsentFile::FormatAdvice(std::string_view command_name) const {
  return fmt::format("{} has {}", path,
                     fmt::format(fmt::runtime(kKindTexts[size_t(kind)].advice), command_name));
}

UnsentInputWriter::UnsentInputWriter(SavedInputLocation location)
    : location_(std::move(location)), directories_{location_.directory, GetTemporaryDirectory()} {}

void UnsentInputWriter::SaveRejectedEvent(size_t file_index, const InputBatch& batch,
                                          size_t record_index) {
  SaveRecords({file_index, UnsentKind::kRejected}, batch, record_index, 1);
}

void UnsentInputWriter::SaveBatch(size_t file_index, const InputBatch& batch) {
  SaveRecords({file_index, UnsentKind::kUnsent}, batch, 0, batch.record_offsets.size());
}

void UnsentInputWriter::SavePieces(size_t file_index, const std::deque<InputBatch>& pieces) {
  InputBatch selection;
  std::set<uint32_t> payload_indexes;
  for (const InputBatch& piece : pieces) {
    if (!piece.payloads) {
      SaveBatch(file_index, piece);
      continue;
    }
    selection.payloads = piece.payloads;
    for (size_t index = 0; index < piece.record_offsets.size(); ++index) {
      payload_indexes.insert(piece.GetOriginalIndex(index));
    }
  }
  for (const uint32_t index : payload_indexes) selection.AppendLine("", {.payload_index = index});
  SaveBatch(file_index, selection);
}

Status UnsentInputWriter::SaveRemainder(size_t file_index, BatchReader& reader) {
  while (!reader.IsAtEnd()) {
    const StatusOr<InputBatch> batch = reader.ReadBatch();
    if (!batch.ok()) break;
    SaveBatch(file_index, *batch);
  }
  std::string header = reader.FormatCsvHeader();
  if (const std::string_view row = reader.GetDecimalCommaRow(); !header.empty()) {
    header.insert(0, row.empty() ? kUnparsedCsvWarning : kUnparsedDecimalCommaWarning).append(row);
  }
  while (true) {
    ASSIGN_OR_RETURN(const std::string text, reader.TakeUnparsedText());
    if (text.empty()) break;
    AppendBytes({file_index, UnsentKind::kUnparsed}, ".txt", header, text);
  }
  while (true) {
    ASSIGN_OR_RETURN(const std::string bytes, reader.TakeUnverifiedBytes());
    if (bytes.empty()) return OkStatus();
    AppendBytes({file_index, UnsentKind::kUnverified}, reader.IsGzip() ? ".gz" : ".zst", "", bytes);
  }
}

void UnsentInputWriter::SyncFiles() {
  for (auto& [key, output] : outputs_) {
    if (output.file.Get() < 0 || std::exchange(output.is_synced, true)) continue;
    PrintWarning(SyncFileAndDirectory(output.file, output.path));
  }
}

std::vector<UnsentFile> UnsentInputWriter::CloseFiles() {
  for (auto& [key, output] : outputs_) CloseFile(output, key.second);
  return closed_files_;
}

void UnsentInputWriter::SaveRecords(Key key, const InputBatch& batch, size_t first_index,
                                    size_t count) {
  if (count == 0) return;
  const InputBatch& original = batch.GetOriginal();
  std::string lines;
  for (size_t index = first_index; index < first_index + count; ++index) {
    const size_t original_index = batch.GetOriginalIndex(index);
    if (index > first_index && original_index == batch.GetOriginalIndex(index - 1)) continue;
    const std::string_view text = original.GetRecordText(original_index);
    // Only an array can contain an invalid event that is no object.
    const bool needs_array = original.format == BatchFormat::kJson && !text.starts_with('{');
    lines.append(needs_array ? "[" : "").append(text).append(needs_array ? "]\n" : "\n");
  }
  AppendBytes(key, kExtensions[size_t(original.format)],
              original.format == BatchFormat::kJson ? "" : original.GetPrefix(), lines);
}

void UnsentInputWriter::AppendBytes(Key key, std::string_view extension, std::string_view header,
                                    std::string_view bytes) {
  Output& output = outputs_[key];
  // The files of a followed log may have different columns.
  if (std::exchange(output.header, header) != header) CloseFile(output, key.second);
  while (output.directory_index < directories_.size()) {
    const Status status = AppendToFile(output, key.second, extension, header, bytes);
    if (status.ok()) return;
    PrintWarning(status);
    CloseFile(output, key.second);
    if (++output.directory_index == directories_.size()) PrintLines(key.second, header);
  }
  PrintLines(key.second, bytes);
}

Status UnsentInputWriter::AppendToFile(Output& output, UnsentKind kind, std::string_view extension,
                                       std::string_view header, std::string_view bytes) {
  if (output.file.Get() >= 0 && IsDeleted(output.file.Get())) {
    output.file = FileDescriptor();
    output.size = 0;
  }
  const bool is_new = output.file.Get() < 0;
  if (is_new) {
    const std::string& directory = directories_[output.directory_index];
    const std::string name = location_.FormatNameTemplate(GetKindName(kind)).append(extension);
    std::error_code error;
    output.path =
        std::filesystem::weakly_canonical(std::filesystem::absolute(directory, error), error) /
        name;
    const int descriptor = mkostemps(output.path.data(), int(extension.size()), O_CLOEXEC);
    if (descriptor < 0) return MakeSystemError("create", "a file in " + directory);
    output.file = FileDescriptor(descriptor);
    RETURN_IF_ERROR(WriteFileRange(output.file, output.path, 0, header));
  }
  const uint64_t offset = is_new ? header.size() : output.size;
  RETURN_IF_ERROR(WriteFileRange(output.file, output.path, offset, bytes));
  output.size = offset + bytes.size();
  output.is_synced = false;
  // A feed may run for weeks after its first rejection.
  if (is_new && kind == UnsentKind::kRejected) {
    PrintDiagnostic("writing the rejected events to " + EscapeText(output.path));
  }
  return OkStatus();
}

void UnsentInputWriter::CloseFile(Output& output, UnsentKind kind) {
  const FileDescriptor file = std::move(output.file);
  if (file.Get() < 0) return;
  const uint64_t size = std::exchange(output.size, 0);
  if (size == 0) {
    unlink(output.path.c_str());
    return;
  }
  // A failed write may have left a truncated row.
  if (ftruncate(file.Get(), off_t(size)) != 0)
    PrintWarning(MakeSystemError("truncate", output.path));
  PrintWarning(SyncFileAndDirectory(file, output.path));
  closed_files_.push_back({kind, output.path});
}

}  // namespace waybill
