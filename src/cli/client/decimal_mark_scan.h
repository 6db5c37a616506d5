#pragma once

#include <optional>
#include <string_view>

#include "event/csv_values.h"
#include "event/record_reader.h"

namespace waybill {

// Adds record, the last one of reader, to check. Returns false if the input needs no such check.
StatusOr<bool> CheckRecordDecimalMarks(const RecordReader& reader, const Record& record,
                                       DecimalMark stated_mark, AssumedPointCheck& check);

// Applies AssumedPointCheck to an input ahead of its batches, so that a weight such as 1.250 is not
// saved before a later batch shows a decimal comma.
class DecimalMarkScan {
 public:
  // format is as in RecordReader.
  DecimalMarkScan(std::optional<BatchFormat> format, DecimalMark stated_mark);

  // bytes are uncompressed. is_last says that none follow them.
  void AddBytes(std::string_view bytes, bool is_last);
  // Whether a later row can still show that one of the added rows would be misread.
  bool IsUndecided() const { return reader_ && check_.HasAmbiguousPoint(); }
  // An error, with its line, if the input has both decimal marks.
  const Status& GetStatus() const { return status_; }

 private:
  // Returns whether the scan continues.
  bool CheckDecodedRecords();

  std::optional<RecordReader> reader_;  // Until the scan ends.
  AssumedPointCheck check_;
  Status status_;
};

}  // namespace waybill
