// What a request may see. See journal/limited-keys.md.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "event/row.h"
#include "gateway/parameters.h"
#include "proto/api_keys.pb.h"
#include "proto/node.pb.h"
#include "query/field_projection.h"

namespace waybill {

// The events and fields that a limited key selects. For any other key, it changes nothing. A route
// that accepts a limited key must pass its read options, events and cursors through it. It is
// immutable, so a worker may use a copy.
class KeyScope {
 public:
  KeyScope() = default;
  // key may be null.
  explicit KeyScope(std::shared_ptr<const proto::ApiKey> key);

  bool IsLimited() const { return key_ != nullptr; }
  // Makes the replicas skip the other events.
  void RestrictRead(proto::ReadOptions& options) const;
  // For the visible_fields of a request. Empty if every field is visible.
  const FieldProjection::FieldNames& GetVisibleFields() const;
  // Fails with kPermissionDenied unless name, in a query, can select only visible fields.
  Status CheckFieldName(std::string_view name) const;

  // Returns row without the hidden fields. The result may borrow from buffer.
  RowView ProjectRow(RowView row, std::string& buffer) const;
  void AppendEvent(RowView row, std::string& json) const;

  // A cursor has digests of whole events, and the index of the cluster's log, so it is encrypted.
  // context names the read, and must be the same for both: a parser's error would quote the text.
  std::string SealCursor(std::string cursor, std::string_view context) const;
  // Replaces the parameter "cursor", if it is present.
  Status OpenCursor(std::string_view context, Parameters& parameters) const;

  // Removes the message of an error that is about the cluster instead of the request.
  Status RedactError(Status error) const;

 private:
  std::shared_ptr<const proto::ApiKey> key_;           // Null unless it is limited.
  std::shared_ptr<const FieldProjection> projection_;  // Null if every field is visible.
};

}  // namespace waybill
