#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "index/index_catalog.h"
#include "index/run_builder.h"
#include "part/part.h"

namespace waybill {

struct NumberedPart {
  std::shared_ptr<const Part> part;
  uint32_t number = 0;
};

// What an index maps, and how. Thread-safe.
class IndexKind {
 public:
  virtual ~IndexKind() = default;

  // It must change whenever the postings of a part would.
  virtual std::string GetDefinition() const = 0;
  virtual size_t GetValueSize() const = 0;
  // Performs no I/O. A source that cannot read a part sets failed_part, which must outlive it.
  virtual std::vector<std::unique_ptr<PostingSource>> CreateSources(
      std::vector<NumberedPart> parts, std::optional<PartId>& failed_part) const = 0;
  // The filter keeps at least the postings of parts.
  virtual ValueFilter CreateFilter(std::span<const IndexedPart> parts) const = 0;
};

}  // namespace waybill
