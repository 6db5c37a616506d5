#include "gateway/json/change_json.h"

#include <algorithm>
#include <array>
#include <optional>

#include "common/ids.h"
#include "event/erasure.h"
#include "event/event_parser.h"
#include "event/event_renderer.h"
#include "event/json_text.h"
#include "event/timestamp.h"
#include "part/row_order.h"

namespace waybill {
namespace {

// With it flipped, the texts sort as the signed versions do.
constexpr uint64_t kSignBit = uint64_t{1} << 63;
// A shard's later order versions exceed the highest one that it stores, and must not overflow.
constexpr uint64_t kMaxOrderVersion = kFirstClockOrder + kErasureTime;

// fmt took a fifth of the time to render a change.
void AppendHex64(uint64_t value, std::string& json) {
  std::array<char, 16> digits{};
  for (size_t index = digits.size(); index-- > 0; value >>= 4) {
    digits[index] = "0123456789abcdef"[value & 0xf];
  }
  json.append(digits.data(), digits.size());
}

void AppendOrder(uint64_t order_version, std::string& json) {
  json += R"(,"order":")";
  AppendHex64(order_version ^ kSignBit, json);
  json += '"';
}

// As FormatEventDigest.
void AppendDigest(Fingerprint digest, std::string& json) {
  json += R"(,"event_digest":")";
  AppendHex64(digest.high, json);
  AppendHex64(digest.low, json);
  json += '"';
}

void AppendTime(std::string_view name, int64_t time_us, std::string& json) {
  fmt::format_to(std::back_inserter(json), R"(,"{}":"{}")", name, FormatTimestamp(time_us));
}

void AppendErasure(const Erasure& erasure, std::string& json) {
  fmt::format_to(std::back_inserter(json), R"({{"type":"{}","shipment_id":)",
                 GetErasureKindName(erasure.kind));
  AppendJsonString(erasure.shipment_id, json);
  if (erasure.kind == Erasure::Kind::kErase) {
    if (erasure.time_range.first != TimeRange().first) {
      AppendTime("from", erasure.time_range.first, json);
    }
    AppendTime("to", erasure.time_range.last + 1, json);
  } else {
    AppendTime("event_time", erasure.time_range.first, json);
    AppendDigest(erasure.event_digest, json);
  }
  if (erasure.kind == Erasure::Kind::kReorder) AppendOrder(erasure.order_version, json);
}

enum Member : uint8_t { kType, kEvent, kDigest, kOrder, kShipmentId, kEventTime, kFrom, kTo };
constexpr std::array<std::string_view, 8> kMemberNames = {
    "type", "event", "event_digest", "order", "shipment_id", "event_time", "from", "to"};

// The members of one change. Each is the contents of a string, and kEvent is an object's text.
class ChangeMembers {
 public:
  Status ReadObject(JsonReader& reader, JsonValue& object) {
    if (!object.IsObject()) return MakeTypeError("an object", object);
    return reader.ReadMembers(object, [&](std::string_view key, JsonValue& value) {
      const size_t index = std::ranges::find(kMemberNames, key) - kMemberNames.begin();
      if (index == kMemberNames.size() || texts_[index]) {
        return MakeError(StatusCode::kInvalidArgument, "member {} is unknown or repeated",
                         QuoteText(key));
      }
      std::string_view& text = texts_[index].emplace();
      const Status status = index == kEvent ? JsonReader::ReadObjectText(value, text)
                                            : reader.ReadString(value, text);
      return status.ok() ? status : AddContext(status, "member " + QuoteText(key));
    });
  }

  bool HasMember(Member member) const { return texts_[member].has_value(); }

  StatusOr<std::string_view> TakeText(Member member) {
    if (HasMember(member)) return *std::exchange(texts_[member], std::nullopt);
    return MakeError(StatusCode::kInvalidArgument, R"(member "{}" is missing)",
                     kMemberNames[member]);
  }

  StatusOr<int64_t> TakeTime(Member member) {
    ASSIGN_OR_RETURN(const std::string_view text, TakeText(member));
    StatusOr<int64_t> time_us = ParseTimestamp(text);
    if (time_us.ok()) return time_us;
    return AddContext(time_us.status(), "member " + QuoteText(kMemberNames[member]));
  }

  StatusOr<Fingerprint> TakeDigest() {
    ASSIGN_OR_RETURN(const std::string_view text, TakeText(kDigest));
    if (const std::optional<Fingerprint> digest = ParseEventDigest(text)) return *digest;
    return absl::InvalidArgumentError(R"(member "event_digest" must be 32 hexadecimal digits)");
  }

  StatusOr<uint64_t> TakeOrderVersion() {
    ASSIGN_OR_RETURN(const std::string_view text, TakeText(kOrder));
    const std::optional<uint64_t> order = ParseHex64(text);
    if (order && *order <= (kMaxOrderVersion ^ kSignBit)) return *order ^ kSignBit;
    return MakeError(StatusCode::kInvalidArgument,
                     R"(member "order" must be 16 hexadecimal digits, up to {:016x})",
                     kMaxOrderVersion ^ kSignBit);
  }

  // An ignored "from" or "to" would let a change erase more than it says.
  Status CheckAllAreTaken() const {
    const auto* const text =
        std::ranges::find_if(texts_, [](const auto& entry) { return !!entry; });
    if (text == texts_.end()) return OkStatus();
    return MakeError(StatusCode::kInvalidArgument, R"(member "{}" does not apply to this type)",
                     kMemberNames[text - texts_.begin()]);
  }

 private:
  std::array<std::optional<std::string_view>, kMemberNames.size()> texts_;
};

class ChangeParser {
 public:
  explicit ChangeParser(int64_t cutoff_us) : cutoff_us_(cutoff_us) {}

  StatusOr<ParsedChanges> ParsePage(std::string_view json) {
    bool has_changes = false;
    const auto read_member = [&](std::string_view key, JsonValue& value) {
      if (key == "changes" && !std::exchange(has_changes, true)) return ReadChanges(value);
      std::string_view cursor;
      if (key == "next_cursor") return reader_.ReadString(value, cursor);
      if (key == "has_more" && (value.token == "true" || value.token == "false")) return OkStatus();
      return MakeError(StatusCode::kInvalidArgument, "member {} is unknown, repeated or malformed",
                       QuoteText(key));
    };
    RETURN_IF_ERROR(reader_.ReadDocument(json, json.size(), read_member));
    if (!has_changes) return absl::InvalidArgumentError(R"(member "changes" is missing)");
    return std::move(changes_);
  }

 private:
  Status ReadChanges(JsonValue& list) {
    size_t index = 0;
    return reader_.ReadElements(list, [&](JsonValue& object) {
      if (index++ == kMaxChangeCount) {
        return MakeError(StatusCode::kOutOfRange, "a page has at most {} changes", kMaxChangeCount);
      }
      const Status status = ReadChange(object);
      return status.ok() ? status : AddContext(status, fmt::format("change {}", index - 1));
    });
  }

  Status ReadChange(JsonValue& object) {
    ChangeMembers members;
    RETURN_IF_ERROR(members.ReadObject(reader_, object));
    ASSIGN_OR_RETURN(const std::string_view type, members.TakeText(kType));
    RETURN_IF_ERROR(type == "event" ? AddEvent(members) : AddErasure(type, members));
    return members.CheckAllAreTaken();
  }

  Status AddEvent(ChangeMembers& members) {
    ASSIGN_OR_RETURN(const std::string_view text, members.TakeText(kEvent));
    ASSIGN_OR_RETURN(const Fingerprint digest, members.TakeDigest());
    ASSIGN_OR_RETURN(const uint64_t order_version, members.TakeOrderVersion());
    const size_t offset = changes_.rows.size();
    RETURN_IF_ERROR(event_parser_.ParseEvent(text, changes_.rows));
    const RowView row(changes_.rows.data() + offset);
    // A later retraction names the event by its digest.
    if (row.ComputeTieBreaker() != digest) {
      return MakeError(StatusCode::kInvalidArgument, R"("event_digest" is {}, but "event" has {})",
                       FormatEventDigest(digest), FormatEventDigest(row.ComputeTieBreaker()));
    }
    if (row.GetTime() < cutoff_us_) {
      changes_.rows.resize(offset);
      ++changes_.expired_count;
    } else {
      changes_.order_versions.push_back(order_version);
    }
    return OkStatus();
  }

  Status AddErasure(std::string_view type, ChangeMembers& members) {
    const std::optional<Erasure::Kind> kind = ParseErasureKind(type);
    if (!kind) {
      return MakeError(StatusCode::kInvalidArgument,
                       R"("type" is {}; expected event, retract, erase or reorder)",
                       QuoteText(type));
    }
    Erasure erasure{.kind = *kind};
    ASSIGN_OR_RETURN(erasure.shipment_id, members.TakeText(kShipmentId));
    RETURN_IF_ERROR(ValidateShipmentId(erasure.shipment_id));
    if (kind == Erasure::Kind::kErase) {
      if (members.HasMember(kFrom)) {
        ASSIGN_OR_RETURN(erasure.time_range.first, members.TakeTime(kFrom));
      }
      ASSIGN_OR_RETURN(const int64_t to_us, members.TakeTime(kTo));
      erasure.time_range.last = to_us - 1;
      if (erasure.time_range.IsEmpty()) {
        return absl::InvalidArgumentError(R"("from" is not before "to")");
      }
    } else {
      ASSIGN_OR_RETURN(const int64_t time_us, members.TakeTime(kEventTime));
      erasure.time_range = {time_us, time_us};
      ASSIGN_OR_RETURN(erasure.event_digest, members.TakeDigest());
    }
    if (kind == Erasure::Kind::kReorder) {
      ASSIGN_OR_RETURN(erasure.order_version, members.TakeOrderVersion());
    }
    AppendErasureRow(erasure, changes_.rows);
    changes_.order_versions.push_back(kFirstClockOrder);
    return OkStatus();
  }

  const int64_t cutoff_us_;
  JsonReader reader_;
  EventParser event_parser_;
  ParsedChanges changes_;
};

}  // namespace

void AppendChangeJson(RowView row, uint64_t order_version, std::string& json) {
  if (const std::optional<Erasure> erasure = ParseErasureRow(row)) {
    AppendErasure(*erasure, json);
  } else {
    json += R"({"type":"event","event":)";
    AppendEventJson(row, json);
    AppendDigest(row.ComputeTieBreaker(), json);
    AppendOrder(order_version, json);
  }
  json += '}';
}

StatusOr<ParsedChanges> ParseChangePage(std::string_view json, int64_t cutoff_us) {
  return ChangeParser(cutoff_us).ParsePage(json);
}

}  // namespace waybill
