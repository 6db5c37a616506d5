// Release 4.0 reads and writes the members "inode" and "positions". Later ones derive them from
// "files" and "last_position", which 4.0 ignores.
#include "cli/client/follow_checkpoint.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "process/output.h"

namespace waybill {
namespace {

constexpr int kFormatVersion = 1;

// The Parse functions throw Json::exception.
LogPrefix ParsePrefix(const Json& entry) {
  LogPrefix prefix{entry.at("size"), entry.at("head_hash"), entry.at("tail_hash")};
  if (entry.contains("checksum")) prefix.checksum = entry.at("checksum").get<uint64_t>();
  return prefix;
}

Json FormatPrefix(const LogPrefix& prefix) {
  Json entry = {
      {"size", prefix.size}, {"head_hash", prefix.head_hash}, {"tail_hash", prefix.tail_hash}};
  if (prefix.checksum) entry["checksum"] = *prefix.checksum;
  return entry;
}

FollowPosition ParsePosition(const Json& entry) {
  FollowPosition position{.prefix = ParsePrefix(entry), .line = entry.at("line")};
  if (entry.contains("csv")) {
    position.format = entry.at("csv").get<bool>() ? BatchFormat::kCsv : BatchFormat::kNdjson;
  }
  position.csv_header = entry.value("csv_header", "");
  position.csv_delimiter = entry.value("csv_delimiter", ",")[0];
  auto& size_masks = position.first_cell_shapes.size_masks;
  size_masks = entry.value("first_cell_sizes", size_masks);
  auto& inner_byte_masks = position.first_cell_shapes.inner_byte_masks;
  inner_byte_masks = entry.value("first_cell_bytes", inner_byte_masks);
  auto& suffix_size_masks = position.first_cell_shapes.suffix_size_masks;
  suffix_size_masks = entry.value("first_cell_suffix_sizes", suffix_size_masks);
  position.live_inode = entry.value("live_inode", uint64_t{0});
  return position;
}

Json FormatPosition(const FollowPosition& position) {
  Json entry = FormatPrefix(position.prefix);
  entry["line"] = position.line;
  if (position.format) entry["csv"] = position.format == BatchFormat::kCsv;
  if (position.csv_header.empty()) return entry;
  entry["csv_header"] = position.csv_header;
  entry["csv_delimiter"] = std::string(1, position.csv_delimiter);
  entry["first_cell_sizes"] = position.first_cell_shapes.size_masks;
  entry["first_cell_bytes"] = position.first_cell_shapes.inner_byte_masks;
  entry["first_cell_suffix_sizes"] = position.first_cell_shapes.suffix_size_masks;
  entry["live_inode"] = position.live_inode;
  return entry;
}

FollowedFile ParseFile(const Json& entry) {
  FollowedFile file{.id = {entry.at("inode"), entry.at("generation")},
                    .position = ParsePosition(entry.at("position")),
                    .first_position = ParsePosition(entry.at("first_position")),
                    .seen_text = ParsePrefix(entry.at("seen_text")),
                    .has_record = entry.at("has_record"),
                    .is_live = entry.at("live"),
                    .was_live = entry.at("was_live"),
                    .is_idle = entry.value("idle", false),
                    .follows_gap = entry.at("follows_gap"),
                    .last_line = entry.at("last_line"),
                    .is_finished = entry.at("finished"),
                    .stamp = entry.at("stamp")};
  if (entry.contains("last_object"))
    file.last_object_checksum = entry.at("last_object").get<uint64_t>();
  return file;
}

Json FormatFile(const FollowedFile& file) {
  Json entry = {{"inode", file.id.inode},
                {"generation", file.id.generation},
                {"position", FormatPosition(file.position)},
                {"first_position", FormatPosition(file.first_position)},
                {"seen_text", FormatPrefix(file.seen_text)},
                {"has_record", file.has_record},
                {"live", file.is_live},
                {"was_live", file.was_live},
                {"idle", file.is_idle},
                {"follows_gap", file.follows_gap},
                {"last_line", file.last_line},
                {"finished", file.is_finished},
                {"stamp", file.stamp}};
  if (file.last_object_checksum) entry["last_object"] = *file.last_object_checksum;
  return entry;
}

RotationNaming ParseNaming(const Json& document) {
  RotationNaming naming{.has_inner_numbers = document.value("inner_numbers", false)};
  for (const Json& entry : document.value("withheld_files", Json::array())) {
    naming.withheld_files[entry.at("name")] = {{entry.at("inode"), entry.at("generation")},
                                               ParsePrefix(entry.at("seen_text"))};
  }
  if (document.contains("newest_number")) {
    naming.newest_number = document.at("newest_number").get<uint32_t>();
  }
  return naming;
}

void FormatNaming(const RotationNaming& naming, Json& document) {
  document["inner_numbers"] = naming.has_inner_numbers;
  if (naming.newest_number) document["newest_number"] = *naming.newest_number;
  for (const auto& [name, file] : naming.withheld_files) {
    document["withheld_files"].push_back({{"name", name},
                                          {"inode", file.id.inode},
                                          {"generation", file.id.generation},
                                          {"seen_text", FormatPrefix(file.seen_text)}});
  }
}

void ParseOldPositions(const Json& document, FollowCheckpoint& checkpoint) {
  for (const Json& entry : document.at("positions")) {
    FollowPosition position = ParsePosition(entry);
    FollowedFile& file =
        checkpoint.files.emplace_back(FollowedFile{.id = {document.at("inode")},
                                                   .seen_text = position.prefix,
                                                   .has_record = true,
                                                   .was_live = position.format.has_value(),
                                                   .is_finished = entry.at("complete")});
    if (!position.format) continue;
    // The prefix of a compressed file is only its head, which line does not describe.
    if (position.prefix.tail_hash == 0) position.prefix = {};
    file.position = checkpoint.last_position = position;
  }
  // 4.0 does not record whether the last file has ended within a line.
  if (!checkpoint.files.empty() && checkpoint.files.back().was_live &&
      checkpoint.files.back().is_finished) {
    checkpoint.files.back().last_line = LastLine::kCut;
  }
}

void FormatOldPositions(const FollowCheckpoint& checkpoint, Json& document) {
  std::vector<FollowedFile> files = checkpoint.files;
  // 4.0 takes the last position for the newest.
  std::ranges::stable_sort(files, {}, [&](const FollowedFile& file) {
    return std::pair(file.position == checkpoint.last_position, !file.is_finished);
  });
  document["inode"] = 0;
  document["positions"] = Json::array();
  for (const FollowedFile& file : files) {
    const FollowPosition position =
        file.PrecedesFirstStart() ? FollowPosition{.prefix = file.seen_text} : file.position;
    // 4.0 skips every compressed file that has the head of a complete position.
    const bool is_complete =
        file.stamp != 0 && std::ranges::none_of(files, [&](const FollowedFile& other) {
          return !other.is_finished && other.seen_text.head_hash == position.prefix.head_hash;
        });
    if (position.prefix.size == 0 || (!position.format && !is_complete)) continue;
    document["positions"].emplace_back(FormatPosition(position))["complete"] = is_complete;
    if (!file.is_finished) document["inode"] = file.id.inode;
  }
}

}  // namespace

StatusOr<FollowCheckpoint> ReadFollowCheckpoint(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
  if (text.empty()) return absl::NotFoundError(path + " is empty");  // As mktemp leaves it.
  std::string cause;
  try {
    const Json document = Json::parse(text);
    if (document.at("version") == kFormatVersion) {
      FollowCheckpoint checkpoint{document.at("file")};
      if (!document.contains("files")) {
        ParseOldPositions(document, checkpoint);
        checkpoint.is_from_old_release = true;
        return checkpoint;
      }
      for (const Json& entry : document.at("files")) checkpoint.files.push_back(ParseFile(entry));
      checkpoint.last_position = ParsePosition(document.at("last_position"));
      checkpoint.naming = ParseNaming(document);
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
                   {"files", Json::array()},
                   {"last_position", FormatPosition(checkpoint.last_position)}};
  for (const FollowedFile& file : checkpoint.files) document["files"].push_back(FormatFile(file));
  FormatNaming(checkpoint.naming, document);
  FormatOldPositions(checkpoint, document);
  return ReplaceFile(path, document.dump(2) + '\n', Durability::kSynced);
}

}  // namespace waybill
