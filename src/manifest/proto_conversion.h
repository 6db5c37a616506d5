// Conversions between value types and their Protobuf messages.
#pragma once

#include "common/ids.h"
#include "common/range.h"
#include "proto/manifest.pb.h"

namespace waybill {

inline PartId FromProto(const proto::PartId& id) { return {id.incarnation(), id.serial()}; }
inline HashRange FromProto(const proto::HashRange& range) { return {range.first(), range.last()}; }
inline TimeRange FromProto(const proto::TimeRange& range) { return {range.first(), range.last()}; }

inline void ToProto(PartId id, proto::PartId* output) {
  output->set_incarnation(id.incarnation);
  output->set_serial(id.serial);
}
inline void ToProto(HashRange range, proto::HashRange* output) {
  output->set_first(range.first);
  output->set_last(range.last);
}
inline void ToProto(TimeRange range, proto::TimeRange* output) {
  output->set_first(range.first);
  output->set_last(range.last);
}

// For any message with an optional cutoff_us.
template <typename Message>
int64_t ReadCutoff(const Message& message) {
  return message.has_cutoff_us() ? message.cutoff_us() : kNoCutoff;
}

template <typename Message>
void WriteCutoff(int64_t cutoff_us, Message& message) {
  if (cutoff_us != kNoCutoff) message.set_cutoff_us(cutoff_us);
}

}  // namespace waybill
