// The index orders entries only by hash and time. Where many rows of a shipment have one time, a
// search compares with the entries' first rows instead.
#pragma once

#include <string>

#include "part/page_source.h"

namespace waybill {

// Whether all of an entry's rows have one hash and one time.
inline bool HasSingleKey(const RowBounds& bounds) {
  return bounds.hash_range.first == bounds.hash_range.last &&
         bounds.time_range.first == bounds.time_range.last;
}

// Each returns the bytes of the entry's first row.
StatusOr<std::string> ReadFirstRow(const PageSource& source, const Directory& directory,
                                   ReadMode mode);
StatusOr<std::string> ReadFirstRow(const PageSource& source, const Section& section, ReadMode mode);
StatusOr<std::string> ReadFirstRow(const PageSource& source, const IndexEntry& block,
                                   ReadMode mode);

}  // namespace waybill
