// Turns the flags of `waybill ingest` into its inputs.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/batch_mapper.h"
#include "cli/client/batch_reader.h"
#include "cli/client/ingest.h"
#include "cli/client/reject_log.h"

namespace waybill {

// All that can fail before the first event is read.
struct IngestInputs {
  static StatusOr<IngestInputs> Prepare(const IngestOptions& options);

  // Blocks. A pipe's stream is a BatchReader.
  StatusOr<std::unique_ptr<BatchStream>> OpenStream(size_t index) const;
  // Whether reading consumes the input, so that no later command can read it again.
  bool IsPipe(size_t index) const { return !files.empty() && files[index].IsStream(); }
  bool HasPipe() const;
  // Returns 0 unless every input is a regular file with an end.
  uint64_t GetTotalSize() const;

  const IngestOptions& options;
  std::vector<std::string> names;
  std::vector<InputFile> files;  // None for an endless input.
  InputDialect dialect;
  std::unique_ptr<BatchMapper> mapper;
  std::optional<RejectLog> reject_log;
};

}  // namespace waybill
