#include "event/event_renderer.h"

#include "event/json_number.h"
#include "event/json_text.h"
#include "event/json_tokens.h"
#include "event/timestamp.h"

namespace waybill {
namespace {

// Covers the keys, the punctuation, the time and the numbers.
constexpr size_t kMaxFixedSize = 512;

char* StoreText(char* destination, std::string_view text) {
  std::memcpy(destination, text.data(), text.size());
  return destination + text.size();
}

char* StoreKey(char* destination, std::string_view key) {
  return StoreText(StoreText(StoreText(destination, ",\""), key), "\":");
}

}  // namespace

void AppendEventJson(RowView row, std::string& output) {
  const RowFields fields = row.DecodeFields();
  const size_t extra_size = fields.extra_fields.size();
  const size_t offset = output.size();
  output.resize(offset + kMaxFixedSize + extra_size +
                GetMaxJsonStringSize(row.GetBytes().size() - extra_size));

  char* end = StoreText(output.data() + offset, R"({"shipment_id":)");
  end = StoreJsonString(end, fields.shipment_id);
  end = StoreTimestamp(StoreText(end, R"(,"event_time":")"), fields.time_us);
  *end++ = '"';
  // Unrolling turns each key into constant stores.
#pragma unroll
  for (size_t index = 0; index < kStringFieldNames.size(); ++index) {
    if (fields.presence_mask & GetStringFieldBit(index)) {
      end = StoreJsonString(StoreKey(end, kStringFieldNames[index]), fields.strings[index]);
    }
  }
#pragma unroll
  for (size_t index = 0; index < kNumberFieldNames.size(); ++index) {
    if (fields.presence_mask & GetNumberFieldBit(index)) {
      end = StoreJsonDouble(StoreKey(end, kNumberFieldNames[index]), fields.numbers[index]);
    }
  }
  if (extra_size != 0) end = StoreSortedMembers(StoreText(end, ","), fields.extra_fields);
  *end++ = '}';
  output.resize(end - output.data());
}

}  // namespace waybill
