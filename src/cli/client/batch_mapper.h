#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cli/client/input_batch.h"
#include "cli/client/input_dialect.h"
#include "cli/client/mapping.h"
#include "cli/client/payload.h"

namespace waybill {

// Converts batches of payloads to batches of events, on one thread at a time.
class BatchMapper {
 public:
  BatchMapper(Mapping mapping, const InputDialect& dialect, size_t max_event_count);

  // Returns batches of NDJSON, and one with an event_error for each event or payload that cannot
  // be mapped. With should_keep_order, such a one separates the events before and after it.
  std::deque<InputBatch> MapBatch(InputBatch payloads, bool should_keep_order);
  // The paths that no event has had, once there has been one. They are probably misspelt.
  std::vector<std::string> ListUnmatchedPaths() const;

 private:
  // The element of an array on events_path that contains the current event.
  struct Element {
    const PayloadNode* array;
    const PayloadNode* node;
  };

  void MapCsvRows();
  Status MapPayload(const PayloadNode& root);
  Status MapEvents(const PayloadNode& node, std::string_view path);
  StatusOr<std::string> FormatEvent(const PayloadNode& event);
  // Appends nothing if the field is absent.
  Status AppendValue(const FieldMapping& field, const PayloadNode& event, std::string& json);
  Status AppendText(const FieldMapping& field, std::string_view text, std::string& json) const;
  StatusOr<const PayloadNode*> FindValue(const MappingPath& path, const PayloadNode& event);
  void AddEvent(const StatusOr<std::string>& json);
  void FinishBatch();

  const Mapping mapping_;
  const InputDialect dialect_;
  const size_t max_event_count_;
  JsonReader json_reader_;
  std::set<const MappingPath*> unmatched_paths_;
  bool has_event_ = false;

  // The state of MapBatch.
  std::shared_ptr<const InputBatch> payloads_;
  bool should_keep_order_ = false;
  std::deque<InputBatch> batches_;
  InputBatch batch_;
  size_t mapped_size_ = 0;  // Of the current payload's events.
  const PayloadNode* root_ = nullptr;
  std::vector<Element> elements_;
  EventOrigin origin_;
};

}  // namespace waybill
