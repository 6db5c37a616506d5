#include "server/etcd_launcher/member_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <cstring>
#include <deque>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>

#include "common/bytes.h"
#include "common/hash.h"
#include "process/system.h"
#include "server/etcd_launcher/etcd_version.h"
#include "server/etcd_launcher/log_tail.h"

namespace waybill {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSectorSize = 512;
constexpr uint64_t kMaxRecordSize = 10 * kMiB;
constexpr size_t kReadSize = 256 * kKiB;
// About 20 s of appends at the highest rate.
constexpr size_t kMaxTailEntryCount = 4096;

using Crc32c = boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>;

// What matters here of the records in a write-ahead log.
struct WalContents {
  etcd::WalMetadata metadata;
  uint64_t commit_index = 0;
  uint64_t last_term = 0;
  uint64_t last_index = 0;
  std::vector<etcd::WalSnapshot> snapshots;
  std::map<uint64_t, etcd::MembershipChange> changes_by_index;
  std::deque<etcd::RaftEntry> last_entries;  // Consecutive.
};

template <typename Message>
Status ParseMessage(std::string_view bytes, Message& message) {
  if (message.ParseFromArray(bytes.data(), int(bytes.size()))) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "a {} is malformed", message.GetTypeName());
}

Status ApplyEntry(const std::string& data, WalContents& contents) {
  etcd::RaftEntry entry;
  RETURN_IF_ERROR(ParseMessage(data, entry));
  // An entry replaces those at and after its index.
  auto& changes = contents.changes_by_index;
  changes.erase(changes.lower_bound(entry.index()), changes.end());
  auto& entries = contents.last_entries;
  while (!entries.empty() && entries.back().index() + 1 != entry.index()) entries.pop_back();
  if (entries.size() == kMaxTailEntryCount) entries.pop_front();
  entries.push_back(entry);
  contents.last_term = entry.term();
  contents.last_index = entry.index();
  if (entry.type() != etcd::RaftEntry::MEMBERSHIP_CHANGE) return OkStatus();
  return ParseMessage(entry.data(), changes[entry.index()]);
}

Status ApplyRecord(const etcd::WalRecord& record, WalContents& contents) {
  switch (record.type()) {
    case etcd::WalRecord::METADATA:
      return ParseMessage(record.data(), contents.metadata);
    case etcd::WalRecord::ENTRY:
      return ApplyEntry(record.data(), contents);
    case etcd::WalRecord::SNAPSHOT:
      return ParseMessage(record.data(), contents.snapshots.emplace_back());
    case etcd::WalRecord::HARD_STATE: {
      etcd::HardState state;
      RETURN_IF_ERROR(ParseMessage(record.data(), state));
      contents.commit_index = state.commit_index();
      return OkStatus();
    }
    default:
      return OkStatus();
  }
}

// Reads a file on demand, because most of the last log file is preallocated space.
class FileReader {
 public:
  FileReader(FileDescriptor file, std::string path)
      : file_(std::move(file)), path_(std::move(path)) {}

  // Returns fewer than size bytes only at the end of the file. The next call invalidates them.
  StatusOr<std::string_view> ReadBytes(size_t size) {
    while (buffer_.size() - position_ < size) {
      buffer_.erase(0, std::exchange(position_, 0));
      ASSIGN_OR_RETURN(const size_t read_size, AppendFromFile(file_, path_, kReadSize, buffer_));
      if (read_size == 0) break;
    }
    const std::string_view bytes = std::string_view(buffer_).substr(position_, size);
    position_ += bytes.size();
    offset_ += bytes.size();
    return bytes;
  }
  size_t GetOffset() const { return offset_; }

 private:
  FileDescriptor file_;
  std::string path_;
  std::string buffer_;
  size_t position_ = 0;  // In buffer_.
  size_t offset_ = 0;    // In the file.
};

// Whether an interrupted write explains a bad record, by the test that etcd uses to drop it.
bool HasUnwrittenSector(std::string_view bytes, size_t offset) {
  for (size_t size = kSectorSize - offset % kSectorSize; !bytes.empty(); size = kSectorSize) {
    const std::string_view sector = bytes.substr(0, size);
    if (sector.find_first_not_of('\0') == std::string_view::npos) return true;
    bytes.remove_prefix(sector.size());
  }
  return false;
}

// A CHECKSUM record starts each file, and gives the value that checksum continues from.
bool DecodeRecord(std::string_view bytes, Crc32c& checksum, etcd::WalRecord& record) {
  if (!ParseMessage(bytes, record).ok()) return false;
  if (record.type() == etcd::WalRecord::CHECKSUM) {
    checksum.reset(__builtin_bitreverse32(~record.checksum()));
  }
  checksum.process_bytes(record.data().data(), record.data().size());
  return checksum.checksum() == record.checksum();
}

// Each record follows a little-endian word with its size, and its padding in the highest byte.
Status ReadWalFile(const std::string& path, bool is_last_file, WalContents& contents) {
  ASSIGN_OR_RETURN(FileDescriptor file, OpenFileDescriptor(path, O_RDONLY));
  FileReader reader(std::move(file), path);
  Crc32c checksum;
  etcd::WalRecord record;
  while (true) {
    uint64_t header = 0;
    ASSIGN_OR_RETURN(std::string_view bytes, reader.ReadBytes(sizeof header));
    if (bytes.size() == sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
    if (header == 0) return OkStatus();
    const uint64_t size = header << 8 >> 8;
    const uint64_t padded_size = size + (header >> 56 & 7);
    const size_t offset = reader.GetOffset();
    if (size < kMaxRecordSize) {
      ASSIGN_OR_RETURN(bytes, reader.ReadBytes(padded_size));
      const bool is_complete = bytes.size() == padded_size;
      if (is_complete && DecodeRecord(bytes.substr(0, size), checksum, record)) {
        RETURN_IF_ERROR(ApplyRecord(record, contents));
        continue;
      }
      if (is_last_file && (!is_complete || HasUnwrittenSector(bytes, offset))) return OkStatus();
    }
    return MakeError(StatusCode::kDataLoss, "{} has a corrupt record at offset {}", path, offset);
  }
}

// These two throw nlohmann::json::exception.
etcd::Member ParseMember(uint64_t id, const nlohmann::json& object) {
  using Urls = std::vector<std::string>;
  etcd::Member member;
  member.set_id(id);
  member.set_name(object.value("name", ""));
  member.set_is_learner(object.value("isLearner", false));
  for (const std::string& url : object.at("peerURLs").get<Urls>()) member.add_peer_urls(url);
  for (const std::string& url : object.value("clientURLs", Urls())) member.add_client_urls(url);
  return member;
}

Status LoadStore(const nlohmann::json& store, etcd::DirectorySummary& summary) {
  const nlohmann::json& root = store.at("Root").at("Children").at("0").at("Children");
  if (root.contains("version")) {
    RETURN_IF_ERROR(CheckEtcdClusterVersion(root.at("version").at("Value").get<std::string>()));
  }
  const auto parse_id = [](const std::string& key) {
    return std::strtoull(key.c_str(), nullptr, 16);
  };
  for (const auto& [key, node] : root.at("members").at("Children").items()) {
    const std::string attributes = node.at("Children").at("raftAttributes").at("Value");
    *summary.add_members() = ParseMember(parse_id(key), nlohmann::json::parse(attributes));
  }
  if (!root.contains("removed_members")) return OkStatus();
  for (const auto& entry : root.at("removed_members").at("Children").items()) {
    summary.add_removed_member_ids(parse_id(entry.key()));
  }
  return OkStatus();
}

// Ignores a change that etcd rejects when it applies it. Throws nlohmann::json::exception.
void ApplyChange(const etcd::MembershipChange& change, etcd::DirectorySummary& summary) {
  EtcdMembers& members = *summary.mutable_members();
  const auto existing = std::ranges::find(members, change.member_id(), &etcd::Member::id);
  if (change.type() == etcd::MembershipChange::REMOVE) {
    if (existing == members.end()) return;
    members.erase(existing);
    summary.add_removed_member_ids(change.member_id());
    return;
  }
  const auto context = nlohmann::json::parse(change.context());
  if (context.value("isPromote", false)) {
    if (existing != members.end()) existing->set_is_learner(false);
    return;
  }
  etcd::Member member = ParseMember(change.member_id(), context);
  if (FindMemberByPeerUrl(members, GetPeerUrl(member)) != nullptr) return;
  if (change.type() == etcd::MembershipChange::UPDATE) {
    if (existing != members.end()) *existing->mutable_peer_urls() = member.peer_urls();
  } else if (existing == members.end() &&
             std::ranges::count(summary.removed_member_ids(), member.id()) == 0 &&
             !(member.is_learner() && CountVoters(members) < size_t(members.size()))) {
    members.Add(std::move(member));
  }
}

// Loads the latest committed snapshot whose file exists, and returns its position.
StatusOr<etcd::WalSnapshot> LoadSnapshot(const std::string& path, const WalContents& contents,
                                         etcd::DirectorySummary& summary) {
  for (auto position = contents.snapshots.rbegin(); position != contents.snapshots.rend();
       ++position) {
    if (position->index() == 0) return *position;  // The log starts at its first entry.
    if (position->index() > contents.commit_index) continue;
    const StatusOr<std::string> bytes = ReadWholeFile(fmt::format(
        "{}/member/snap/{:016x}-{:016x}.snap", path, position->term(), position->index()));
    if (absl::IsNotFound(bytes.status())) continue;
    RETURN_IF_ERROR(bytes.status());
    etcd::SnapshotFile file;
    RETURN_IF_ERROR(ParseMessage(*bytes, file));
    RETURN_IF_ERROR(LoadStore(nlohmann::json::parse(file.snapshot().store()), summary));
    return *position;
  }
  return MakeError(StatusCode::kDataLoss, "{} lacks the snapshot that its log starts from", path);
}

StatusOr<std::vector<std::string>> ListWalFiles(const std::string& path) {
  std::vector<std::string> paths;
  std::error_code error;
  for (fs::directory_iterator entry(path + "/member/wal", error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == ".wal") paths.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeError(StatusCode::kInternal, "cannot list {}/member/wal: {}", path, error.message());
  }
  std::ranges::sort(paths);
  return paths;
}

Status ReadSummary(const std::string& path, etcd::DirectorySummary& summary, etcd::LogTail* tail) {
  ASSIGN_OR_RETURN(const std::vector<std::string> wal_paths, ListWalFiles(path));
  WalContents contents;
  for (const std::string& wal_path : wal_paths) {
    RETURN_IF_ERROR(ReadWalFile(wal_path, wal_path == wal_paths.back(), contents));
  }
  if (!wal_paths.empty() && contents.metadata.member_id() == 0) {
    return MakeError(StatusCode::kDataLoss, "the log in {} names no member", path);
  }
  // Without a commit, the member was stopped during its first start and knows no membership.
  summary.set_state(etcd::DirectorySummary::EMPTY);
  if (contents.commit_index == 0) return OkStatus();
  if (access((path + "/member/snap/db").c_str(), F_OK) != 0) {
    return MakeError(StatusCode::kDataLoss, "{}/member/snap/db is missing", path);
  }

  ASSIGN_OR_RETURN(const etcd::WalSnapshot snapshot, LoadSnapshot(path, contents, summary));
  for (const auto& [index, change] : contents.changes_by_index) {
    if (index > snapshot.index() && index <= contents.commit_index) ApplyChange(change, summary);
  }
  // A snapshot from the leader replaces the whole log.
  const bool has_later_entry = contents.last_index > snapshot.index();
  summary.set_state(etcd::DirectorySummary::INTACT);
  summary.set_cluster_id(contents.metadata.cluster_id());
  summary.set_member_id(contents.metadata.member_id());
  summary.set_last_term(has_later_entry ? contents.last_term : snapshot.term());
  summary.set_last_index(has_later_entry ? contents.last_index : snapshot.index());
  summary.set_commit_index(contents.commit_index);
  if (tail == nullptr) return OkStatus();
  if (contents.last_index >= snapshot.index()) {
    *tail = ReplayAppends(contents.last_entries, contents.commit_index);
  }
  for (const etcd::RaftEntry& entry : contents.last_entries) {
    if (entry.index() <= snapshot.index()) continue;
    const uint64_t checksum = ComputeChecksum(entry.data()) ^ entry.term();
    tail->add_entry_checksums(checksum);
    if (entry.index() == contents.commit_index) summary.set_commit_checksum(checksum);
  }
  *tail->mutable_directory() = summary;
  return OkStatus();
}

}  // namespace

StatusOr<etcd::DirectorySummary> ReadMemberDirectory(const std::string& path, etcd::LogTail* tail) {
  etcd::DirectorySummary summary;
  Status status;
  try {
    status = ReadSummary(path, summary, tail);
  } catch (const nlohmann::json::exception& error) {
    status = MakeError(StatusCode::kDataLoss, "{} has a malformed membership (JSON error {})", path,
                       error.id);
  }
  if (status.ok()) return summary;
  if (!absl::IsDataLoss(status)) return status;
  summary.Clear();
  summary.set_state(etcd::DirectorySummary::DAMAGED);
  summary.set_damage(std::string(GetMessage(status)));
  return summary;
}

Status ArchiveMemberDirectory(const std::string& path) {
  const std::string member_path = path + "/member";
  const std::string archive_path = path + "/previous-member";
  std::error_code error;
  if (!fs::exists(member_path, error) && !error) return OkStatus();
  if (!error) fs::remove_all(archive_path, error);
  if (!error) fs::rename(member_path, archive_path, error);
  if (error) {
    return MakeError(StatusCode::kInternal, "cannot move {} to {}: {}", member_path, archive_path,
                     error.message());
  }
  ASSIGN_OR_RETURN(const FileDescriptor directory, OpenFileDescriptor(path, O_RDONLY));
  return fsync(directory.Get()) == 0 ? OkStatus() : MakeSystemError("sync", path);
}

StatusOr<EtcdMembers> ParseMemberList(std::string_view text) {
  try {
    EtcdMembers members;
    for (const nlohmann::json& object : nlohmann::json::parse(text)) {
      members.Add(ParseMember(object.at("id"), object));
    }
    return members;
  } catch (const nlohmann::json::exception& error) {
    return MakeError(StatusCode::kUnavailable, "malformed member list: {}", error.what());
  }
}

}  // namespace waybill
