#include "gateway/read_request.h"

#include <algorithm>
#include <set>

#include "event/event_parser.h"
#include "event/json_number.h"
#include "event/timestamp.h"
#include "gateway/cursor.h"
#include "router/read_continuation.h"

namespace waybill {
namespace {

constexpr int kMaxShipmentIdCount = 1'000;
// Holds that many shipment ids of the greatest size, with every byte escaped.
constexpr size_t kMaxJsonBodySize = 2 * kMiB;

// Uses the greater token if both the parameter and the header are present.
StatusOr<proto::LogPosition> GetTokenPosition(const EndpointCall& call) {
  proto::LogPosition parameter;
  proto::LogPosition header;
  if (const std::string* const token = call.parameters.FindValue("token")) {
    ASSIGN_OR_RETURN(parameter, ParseToken(*token, call.cluster_id));
  }
  if (!call.request.token.empty()) {
    ASSIGN_OR_RETURN(header, ParseToken(call.request.token, call.cluster_id));
  }
  return parameter.index() >= header.index() ? parameter : header;
}

Status LoadTimeRange(const Parameters& parameters, proto::ReadOptions& options) {
  ASSIGN_OR_RETURN(const auto time_zone, parameters.GetTimeZone());
  ASSIGN_OR_RETURN(const auto from_us, parameters.GetTime("from", time_zone));
  ASSIGN_OR_RETURN(const auto to_us, parameters.GetTime("to", time_zone));
  if (!from_us && !to_us) return OkStatus();
  if (from_us && to_us && *from_us > *to_us) {
    return MakeError(StatusCode::kInvalidArgument, R"("from" ({}) is after "to" ({}))",
                     FormatTimestamp(*from_us), FormatTimestamp(*to_us));
  }
  TimeRange range;
  if (from_us) range.first = *from_us;
  if (to_us) range.last = *to_us - 1;
  ToProto(range, options.mutable_time_range());
  return OkStatus();
}

}  // namespace

Status LoadReadOptions(const EndpointCall& call, proto::ReadOptions& options) {
  constexpr std::array kLevels = {proto::CONSISTENCY_BOUNDED, proto::CONSISTENCY_STRONG,
                                  proto::CONSISTENCY_STALE};
  ASSIGN_OR_RETURN(const size_t level_index,
                   call.parameters.GetChoice("consistency", {"bounded", "strong", "stale"}));
  call.scope.RestrictRead(options);
  options.set_consistency(kLevels[level_index]);
  ASSIGN_OR_RETURN(const proto::LogPosition token, GetTokenPosition(call));
  if (!call.scope.IsLimited()) {
    options.set_token_index(token.index());
    if (token.history_id() != 0) *options.mutable_token_position() = token;
  } else if (token.index() != 0) {
    // Whether a forged token is accepted would reveal the log's index, and so others' writes.
    RequireNewestVersion(kUnknownVersion, options);
  }
  return LoadTimeRange(call.parameters, options);
}

void IntersectTimeRange(TimeRange times, proto::ReadOptions& options) {
  if (options.has_time_range()) times = times.Intersect(FromProto(options.time_range()));
  ToProto(times, options.mutable_time_range());
}

std::string MakeCursorSuffix(const EndpointCall& call, LogIndex manifest_version) {
  return FormatCursorToken(call.cluster_id, manifest_version);
}

StatusOr<LogIndex> ConsumeCursorSuffix(const EndpointCall& call, std::string_view& cursor,
                                       proto::ReadOptions& options) {
  const uint64_t history_bits = ExtractHistoryBits(cursor);
  ASSIGN_OR_RETURN(const LogIndex version, ConsumeCursorToken(cursor, call.cluster_id));
  if (history_bits != 0) {
    options.mutable_cursor_position()->set_index(version);
    options.mutable_cursor_position()->set_history_id(history_bits);
  }
  return version;
}

std::string GetCursorContext(const EndpointCall& call) {
  if (!call.scope.IsLimited()) return "";
  const auto has_value = [&](std::string_view name, std::string_view expected) {
    const std::string* const value = call.parameters.FindValue(name);
    return value != nullptr && *value == expected;
  };
  return fmt::format("{} {} {}", has_value("order", "desc"), has_value("source", "latest"),
                     call.path_argument);
}

Status ReadParameterText(JsonReader& reader, JsonValue& value, std::string_view& text) {
  if (value.IsString()) return reader.ReadString(value, text);
  text = value.token;
  return ParseJsonNumber(text) ? OkStatus() : MakeTypeError("a string or a number", value);
}

Status ReadJsonBody(EndpointCall& call, JsonReader& reader,
                    std::initializer_list<std::string_view> member_names, MemberVisitor visit) {
  const std::string& body = call.request.body;
  if (body.size() > kMaxJsonBodySize) {
    return MakeError(StatusCode::kOutOfRange, "the request body has {} bytes; the limit is {}",
                     body.size(), kMaxJsonBodySize);
  }
  std::set<std::string_view> visited_keys;
  return reader.ReadDocument(body, body.size(), [&](std::string_view key, JsonValue& value) {
    const std::string context = "member " + QuoteText(key);
    if (value.IsNull()) {
      // A client has neither before its first page or write. Any other null may be a caller's
      // missing value, and the default of a limit is no limit.
      if (key == "cursor" || key == "token") return OkStatus();
      return AddContext(absl::InvalidArgumentError("it is null; omit it for its default"), context);
    }
    if (std::ranges::find(member_names, key) != member_names.end()) {
      const bool is_first = visited_keys.insert(key).second;
      return AddContext(is_first ? visit(key, value) : absl::InvalidArgumentError("duplicate key"),
                        context);
    }
    std::string_view text;
    const Status text_status = ReadParameterText(reader, value, text);
    // An unknown name is the more helpful error.
    RETURN_IF_ERROR(call.parameters.AddValue(key, std::string(text), member_names));
    return AddContext(text_status, context);
  });
}

Status AddBooleanParameter(EndpointCall& call, std::string_view key, const JsonValue& value) {
  if (value.token != "true" && value.token != "false") return MakeTypeError("a boolean", value);
  return call.parameters.AddValue(key, std::string(value.token));
}

Status ReadBodyParameters(EndpointCall& call, std::initializer_list<std::string_view> flag_names) {
  JsonReader reader;
  return ReadJsonBody(call, reader, flag_names, [&](std::string_view key, JsonValue& value) {
    return AddBooleanParameter(call, key, value);
  });
}

Status ReadShipmentIds(EndpointCall& call, absl::FunctionRef<void(std::string_view)> add_id,
                       std::optional<std::string_view> flag_name) {
  JsonReader reader;
  bool has_ids = false;
  int id_count = 0;
  const auto read_id = [&](JsonValue& element) {
    if (++id_count > kMaxShipmentIdCount) {
      return MakeError(StatusCode::kOutOfRange, "the limit is {} ids", kMaxShipmentIdCount);
    }
    std::string_view shipment_id;
    if (const Status status = ReadShipmentId(reader, element, shipment_id); !status.ok()) {
      return AddContext(status, fmt::format("index {}", id_count - 1));
    }
    add_id(shipment_id);
    return OkStatus();
  };
  const auto read_member = [&](std::string_view key, JsonValue& value) {
    if (key == flag_name) return AddBooleanParameter(call, key, value);
    has_ids = true;
    return reader.ReadElements(value, read_id);
  };
  RETURN_IF_ERROR(flag_name ? ReadJsonBody(call, reader, {"shipment_ids", *flag_name}, read_member)
                            : ReadJsonBody(call, reader, {"shipment_ids"}, read_member));
  return has_ids ? OkStatus() : absl::InvalidArgumentError(R"(member "shipment_ids" is required)");
}

std::string MakeJsonBuffer(std::string_view rows, size_t row_count) {
  // The keys of one event, and the scratch space that rendering the last event needs.
  constexpr size_t kOverheadPerRow = 200;
  constexpr size_t kScratchSize = 2 * kKiB;
  std::string buffer;
  buffer.reserve(rows.size() + row_count * kOverheadPerRow + kScratchSize);
  return buffer;
}

}  // namespace waybill
