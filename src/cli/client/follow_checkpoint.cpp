#include "cli/client/follow_checkpoint.h"

#include <nlohmann/json.hpp>

#include "process/output.h"

namespace waybill {
namespace {

constexpr int kFormatVersion = 1;

// Throws Json::exception.
FollowPosition ParsePosition(const Json& entry) {
  FollowPosition position{
      .prefix = {entry.at("size"), entry.at("head_hash"), entry.at("tail_hash")},
      .line = entry.at("line"),
      .is_complete = entry.at("complete")};
  if (entry.contains("csv")) {
    position.format = entry.at("csv").get<bool>() ? BatchFormat::kCsv : BatchFormat::kNdjson;
  }
  position.csv_header = entry.value("csv_header", "");
  position.csv_delimiter = entry.value("csv_delimiter", ",")[0];
  return position;
}

}  // namespace

StatusOr<FollowCheckpoint> ReadFollowCheckpoint(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
  if (text.empty()) return absl::NotFoundError(path + " is empty");  // As mktemp leaves it.
  std::string cause;
  try {
    const Json document = Json::parse(text);
    if (document.at("version") == kFormatVersion) {
      FollowCheckpoint checkpoint{document.at("file"), document.at("inode")};
      for (const Json& entry : document.at("positions")) {
        checkpoint.positions.push_back(ParsePosition(entry));
      }
      return checkpoint;
    }
    cause = fmt::format("its version is {}, not {}", document.at("version").dump(), kFormatVersion);
  } catch (const Json::exception& error) {
    cause = error.what();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is not a checkpoint of ingest --follow ({}); without one, the command sends "
                   "the file from its start, which stores no event twice",
                   path, cause);
}

Status WriteFollowCheckpoint(const std::string& path, const FollowCheckpoint& checkpoint) {
  Json document = {{"version", kFormatVersion},
                   {"file", checkpoint.file_name},
                   {"inode", checkpoint.live_inode},
                   {"positions", Json::array()}};
  for (const FollowPosition& position : checkpoint.positions) {
    Json& entry = document["positions"].emplace_back(Json{{"size", position.prefix.size},
                                                          {"head_hash", position.prefix.head_hash},
                                                          {"tail_hash", position.prefix.tail_hash},
                                                          {"line", position.line},
                                                          {"complete", position.is_complete}});
    if (position.format) entry["csv"] = position.format == BatchFormat::kCsv;
    if (position.csv_header.empty()) continue;
    entry["csv_header"] = position.csv_header;
    entry["csv_delimiter"] = std::string(1, position.csv_delimiter);
  }
  return ReplaceFile(path, document.dump(2) + '\n', Durability::kSynced);
}

}  // namespace waybill
