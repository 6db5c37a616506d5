#pragma once

#include <google/protobuf/arena.h>

#include "common/bytes.h"

namespace waybill {

// A message whose fields are allocated consecutively and freed at once. Each manifest entry has
// four heap objects otherwise. Moving a field to or from another message copies it.
template <typename Message>
class ArenaMessage {
 public:
  Message& operator*() const { return *message_; }
  Message* operator->() const { return message_; }
  // Returns an empty message that may become a field of this one without a copy.
  template <typename Field>
  Field* CreateField() {
    return google::protobuf::Arena::CreateMessage<Field>(&arena_);
  }

 private:
  static google::protobuf::ArenaOptions GetOptions() {
    google::protobuf::ArenaOptions options;
    options.start_block_size = 8 * kKiB;
    options.max_block_size = 64 * kKiB;
    return options;
  }

  google::protobuf::Arena arena_{GetOptions()};
  Message* const message_ = CreateField<Message>();
};

}  // namespace waybill
