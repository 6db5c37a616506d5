#include "simulation/world/simulated_disk.h"

#include <algorithm>
#include <utility>

namespace waybill {
namespace {

constexpr size_t kSectorSize = 512;

// Removes repeated and trailing separators. The root directory is the empty string.
std::string NormalizePath(std::string_view path) {
  std::string normalized;
  for (const char character : path) {
    if (character != '/' || !normalized.ends_with('/')) normalized += character;
  }
  if (normalized.ends_with('/')) normalized.pop_back();
  return normalized;
}

std::string GetParentPath(const std::string& path) {
  const size_t separator = path.rfind('/');
  return separator == std::string::npos ? "" : path.substr(0, separator);
}

Status MakeNotFoundError(const std::string& path) {
  return MakeError(StatusCode::kNotFound, "{}: No such file or directory", path);
}

Status MakeCrashedError(const std::string& path) {
  return MakeError(StatusCode::kInternal, "{}: the simulated process has crashed", path);
}

bool IsUpdate(OpenMode mode) {
  return mode == OpenMode::kUpdate || mode == OpenMode::kUpdateDirect;
}
bool IsDirectWrite(OpenMode mode) {
  return mode == OpenMode::kWriteDirect || mode == OpenMode::kUpdateDirect;
}
bool IsReadOnly(OpenMode mode) {
  return mode == OpenMode::kRead || mode == OpenMode::kReadDirect || mode == OpenMode::kPath;
}

}  // namespace

struct SimulatedDisk::Inode {
  std::string cached;
  std::string durable;
  std::set<size_t> dirty_sectors;
  uint64_t unreadable_offset = UINT64_MAX;

  void Write(size_t offset, std::string_view bytes) {
    if (bytes.empty()) return;
    const size_t end = offset + bytes.size();
    const size_t first_dirty_offset = std::min(offset, cached.size());
    if (end > cached.size()) cached.resize(end);
    cached.replace(offset, bytes.size(), bytes);
    for (size_t sector = first_dirty_offset / kSectorSize; sector * kSectorSize < end; ++sector) {
      dirty_sectors.insert(dirty_sectors.end(), sector);
    }
  }

  void PersistSector(size_t sector) {
    const size_t offset = sector * kSectorSize;
    const size_t end = std::min({offset + kSectorSize, cached.size(), durable.size()});
    if (offset < end) durable.replace(offset, end - offset, cached, offset, end - offset);
  }

  void PersistAll() {
    durable.resize(cached.size());
    for (const size_t sector : dirty_sectors) PersistSector(sector);
    dirty_sectors.clear();
  }
};

class SimulatedDisk::Handle final : public File {
 public:
  Handle(SimulatedDisk& disk, std::string path, std::shared_ptr<Inode> inode, OpenMode mode)
      : disk_(disk),
        generation_(disk.handle_generation_),
        path_(std::move(path)),
        inode_(std::move(inode)),
        mode_(mode) {}

  Status ReadAt(uint64_t offset, std::span<char> output, ReadMode mode) const override {
    RETURN_IF_ERROR(CheckAccess(offset, output.size()));
    if (mode == ReadMode::kBlocking) {
      RETURN_IF_ERROR(AddContext(disk_.options_.read_error, path_));
      RETURN_IF_ERROR(disk_.WaitForDevice(path_));
      ++disk_.read_count_;
      disk_.transferred_byte_count_ += output.size();
    } else if (disk_.scheduler_.GetRandom().DrawBool(disk_.options_.would_block_probability)) {
      disk_.scheduler_.IncrementCounter("disk.would_block");
      return MakeWouldBlockError();
    }
    if (output.empty()) return OkStatus();
    const size_t size = inode_->cached.size();
    if (offset > size || output.size() > size - offset) {
      return MakeError(StatusCode::kDataLoss,
                       "{}: read of {} bytes at offset {} passes the end at {}", path_,
                       output.size(), offset, size);
    }
    if (inode_->unreadable_offset - offset < output.size()) {
      return MakeError(StatusCode::kInternal, "{}: {}", path_, kIoErrorMessage);
    }
    inode_->cached.copy(output.data(), output.size(), offset);
    return OkStatus();
  }

  Status WriteAt(uint64_t offset, std::string_view bytes) override {
    RETURN_IF_ERROR(CheckAccess(offset, bytes.size()));
    WAYBILL_CHECK(!IsReadOnly(mode_));
    RETURN_IF_ERROR(disk_.BeginMutation(path_));
    const uint64_t end = offset + bytes.size();
    const uint64_t size = inode_->cached.size();
    const std::string& full_path_prefix = disk_.options_.full_path_prefix;
    if ((end > size && disk_.GetUsedBytes() + (end - size) > disk_.options_.capacity_bytes) ||
        (!full_path_prefix.empty() && path_.starts_with(full_path_prefix))) {
      disk_.scheduler_.IncrementCounter("disk.full");
      return MakeError(StatusCode::kResourceExhausted, "{}: {}", path_, kFullMessage);
    }
    disk_.scheduler_.AddToTrace(bytes);
    disk_.transferred_byte_count_ += bytes.size();
    inode_->Write(offset, bytes);
    return OkStatus();
  }

  Status SyncData() override {
    RETURN_IF_ERROR(CheckAccess());
    Status status = disk_.BeginMutation(path_);
    if (status.ok()) {
      ++disk_.sync_count_;
      inode_->PersistAll();
    } else if (!disk_.owner_.is_halted && !IsDirectWrite(mode_)) {
      inode_->dirty_sectors.clear();
    }
    return status;
  }

  StatusOr<uint64_t> GetSize() const override {
    RETURN_IF_ERROR(CheckAccess());
    return inode_->cached.size();
  }

  // A directory has no inode, and is identified by how often its path has been erased.
  Status CheckPath() const override {
    RETURN_IF_ERROR(CheckAccess());
    const auto file = disk_.files_.find(path_);
    const bool is_named = inode_ == nullptr
                              ? disk_.erased_directories_.count(path_) == erasure_count_
                              : file != disk_.files_.end() && file->second == inode_;
    return is_named ? OkStatus() : MakeReplacedPathError(path_);
  }

 private:
  Status CheckAccess(uint64_t offset = 0, size_t size = 0) const {
    WAYBILL_CHECK(!IsDirectWrite(mode_) ||
                  (offset % kDiskBlockSize == 0 && size % kDiskBlockSize == 0));
    if (generation_ != disk_.handle_generation_) return MakeCrashedError(path_);
    return disk_.BeginAccess(path_);
  }

  SimulatedDisk& disk_;
  const uint64_t generation_;
  const std::string path_;
  const std::shared_ptr<Inode> inode_;
  const OpenMode mode_;
  const size_t erasure_count_ = disk_.erased_directories_.count(path_);
};

class SimulatedDisk::Lock final : public DirectoryLock {
 public:
  Lock(SimulatedDisk& disk, std::string path)
      : disk_(disk), generation_(disk.handle_generation_), path_(std::move(path)) {}
  ~Lock() override {
    if (generation_ == disk_.handle_generation_) disk_.locked_paths_.erase(path_);
  }

 private:
  SimulatedDisk& disk_;
  const uint64_t generation_;
  const std::string path_;
};

void SimulatedDisk::EntryChange::Apply(FileTable& files) const {
  if (!removed_path.empty()) files.erase(removed_path);
  if (!added_path.empty()) files[added_path] = inode;
}

SimulatedDisk::SimulatedDisk(Scheduler& scheduler, const EventOwner& owner)
    : scheduler_(scheduler), owner_(owner) {}

StatusOr<std::unique_ptr<File>> SimulatedDisk::OpenFile(const std::string& path, OpenMode mode) {
  if (IsMounted(path)) return mounted_disk_->OpenFile(path, mode);
  RETURN_IF_ERROR(BeginAccess(path));
  const std::string name = NormalizePath(path);
  if (directories_.contains(name)) {
    if (mode == OpenMode::kPath) return std::make_unique<Handle>(*this, name, nullptr, mode);
    return MakeError(StatusCode::kInternal, "{}: Is a directory", path);
  }
  if (!files_.contains(name)) {
    if (IsReadOnly(mode) || IsUpdate(mode)) return MakeNotFoundError(path);
    RETURN_IF_ERROR(CheckDirectory(GetParentPath(name)));
    RETURN_IF_ERROR(BeginMutation(path));
    ChangeEntry({.added_path = name, .inode = std::make_shared<Inode>()});
  } else if (mode == OpenMode::kTruncate) {
    RETURN_IF_ERROR(BeginMutation(path));
    files_.at(name)->cached.clear();
  }
  return std::make_unique<Handle>(*this, name, files_.at(name), mode);
}

Status SimulatedDisk::RenameFile(const std::string& source_path, const std::string& target_path) {
  if (IsMounted(source_path)) return mounted_disk_->RenameFile(source_path, target_path);
  if (!files_.contains(NormalizePath(source_path))) return MakeNotFoundError(source_path);
  const std::string target = NormalizePath(target_path);
  RETURN_IF_ERROR(CheckDirectory(GetParentPath(target)));
  RETURN_IF_ERROR(BeginMutation(source_path));
  const auto source = files_.find(NormalizePath(source_path));
  if (source == files_.end()) return MakeNotFoundError(source_path);  // The hook has removed it.
  RETURN_IF_ERROR(CheckDirectory(GetParentPath(target)));
  ChangeEntry({.removed_path = source->first, .added_path = target, .inode = source->second});
  return OkStatus();
}

Status SimulatedDisk::RemoveFile(const std::string& path) {
  if (IsMounted(path)) return mounted_disk_->RemoveFile(path);
  const std::string name = NormalizePath(path);
  if (!files_.contains(name)) return MakeNotFoundError(path);
  RETURN_IF_ERROR(BeginMutation(path));
  ChangeEntry({.removed_path = name});
  return OkStatus();
}

Status SimulatedDisk::CreateDirectories(const std::string& path) {
  if (IsMounted(path)) return mounted_disk_->CreateDirectories(path);
  RETURN_IF_ERROR(BeginAccess(path));
  const std::string name = NormalizePath(path);
  if (name.empty() || directories_.contains(name)) return OkStatus();
  if (files_.contains(name)) return MakeError(StatusCode::kInternal, "{}: File exists", path);
  RETURN_IF_ERROR(CreateDirectories(GetParentPath(name)));
  RETURN_IF_ERROR(BeginMutation(path));
  directories_.insert(name);
  return OkStatus();
}

Status SimulatedDisk::RemoveDirectory(const std::string& path) {
  if (IsMounted(path)) return mounted_disk_->RemoveDirectory(path);
  RETURN_IF_ERROR(BeginMutation(path));
  ASSIGN_OR_RETURN(const auto entries, ListDirectory(path));
  if (!entries.empty()) return MakeError(StatusCode::kInternal, "{}: Directory not empty", path);
  const std::string name = NormalizePath(path);
  PersistEntryChanges(
      [&](const EntryChange& change) { return GetParentPath(change.removed_path) == name; });
  directories_.erase(name);
  return OkStatus();
}

StatusOr<std::vector<DirectoryEntry>> SimulatedDisk::ListDirectory(const std::string& path) {
  if (IsMounted(path)) return mounted_disk_->ListDirectory(path);
  const std::string name = NormalizePath(path);
  RETURN_IF_ERROR(CheckDirectory(name));
  std::vector<DirectoryEntry> entries;
  const auto add_if_child = [&](const std::string& child, uint64_t size, bool is_directory) {
    if (GetParentPath(child) != name) return;
    entries.push_back({child.substr(child.rfind('/') + 1), size, is_directory});
  };
  for (const std::string& directory : directories_) add_if_child(directory, 0, true);
  for (const auto& [file_path, inode] : files_)
    add_if_child(file_path, inode->cached.size(), false);
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  return entries;
}

Status SimulatedDisk::SyncDirectory(const std::string& path) {
  if (IsMounted(path)) return mounted_disk_->SyncDirectory(path);
  const std::string name = NormalizePath(path);
  RETURN_IF_ERROR(CheckDirectory(name));
  RETURN_IF_ERROR(BeginMutation(path));
  ++sync_count_;
  const auto is_child = [&](const std::string& child) {
    return !child.empty() && GetParentPath(child) == name;
  };
  PersistEntryChanges([&](const EntryChange& change) {
    return is_child(change.removed_path) || is_child(change.added_path);
  });
  return OkStatus();
}

StatusOr<std::unique_ptr<DirectoryLock>> SimulatedDisk::LockDirectory(const std::string& path) {
  const std::string name = NormalizePath(path);
  RETURN_IF_ERROR(CheckDirectory(name));
  if (!locked_paths_.insert(name).second) {
    return MakeError(StatusCode::kFailedPrecondition, "{} is locked by another process", path);
  }
  return std::make_unique<Lock>(*this, name);
}

StatusOr<uint64_t> SimulatedDisk::GetAvailableBytes(const std::string& path) {
  RETURN_IF_ERROR(BeginAccess(path));
  return options_.capacity_bytes - std::min(options_.capacity_bytes, GetUsedBytes());
}

StatusOr<uint64_t> SimulatedDisk::GetCapacityBytes(const std::string& path) {
  RETURN_IF_ERROR(BeginAccess(path));
  return options_.capacity_bytes;
}

uint64_t SimulatedDisk::GetUsedBytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [path, inode] : files_) used_bytes += inode->cached.size();
  return used_bytes;
}

void SimulatedDisk::FailMutation(uint64_t skipped_count, Status error) {
  injected_errors_[mutation_count_ + skipped_count] = std::move(error);
}

void SimulatedDisk::SetMutationHook(uint64_t skipped_count, std::function<void()> hook) {
  hook_mutation_index_ = mutation_count_ + skipped_count;
  mutation_hook_ = std::move(hook);
}

void SimulatedDisk::MakeByteUnreadable(const std::string& path, uint64_t offset) {
  files_.at(NormalizePath(path))->unreadable_offset = offset;
}

void SimulatedDisk::CorruptByte(const std::string& path, uint64_t offset) {
  Inode& inode = *files_.at(NormalizePath(path));
  inode.cached.at(offset) = char(~inode.cached.at(offset));
  if (offset < inode.durable.size()) inode.durable[offset] = char(~inode.durable[offset]);
}

bool SimulatedDisk::HasUnreadableByte(const std::string& path) const {
  const auto file = files_.find(path);
  return file != files_.end() && file->second->unreadable_offset < file->second->cached.size();
}

void SimulatedDisk::OverwriteFile(const std::string& path, std::string bytes) {
  std::shared_ptr<Inode>& inode = files_[path];
  if (inode == nullptr) {
    inode = std::make_shared<Inode>();
    unsynced_changes_.push_back({.added_path = path, .inode = inode});
  }
  *inode = {.cached = bytes, .durable = std::move(bytes)};
  PersistEntryChanges([&](const EntryChange& change) { return change.added_path == path; });
}

void SimulatedDisk::EraseFile(const std::string& path) {
  files_.erase(path);
  unsynced_changes_.push_back({.removed_path = path});
  PersistEntryChanges([&](const EntryChange& change) { return change.removed_path == path; });
}

void SimulatedDisk::EraseDirectory(const std::string& path) {
  const auto is_within = [&](const std::string& other) {
    return (other + '/').starts_with(path + '/');
  };
  for (const auto& [file_path, inode] : FileTable(files_)) {
    if (is_within(file_path)) EraseFile(file_path);
  }
  PersistEntryChanges([&](const EntryChange& change) { return is_within(change.removed_path); });
  for (const std::string& directory : directories_) {
    if (is_within(directory)) erased_directories_.insert(directory);
  }
  std::erase_if(directories_, is_within);
}

DiskSnapshot SimulatedDisk::TakeSnapshot() const {
  DiskSnapshot snapshot{.directories = directories_};
  for (const auto& [path, inode] : files_) snapshot.files.emplace(path, inode->cached);
  return snapshot;
}

std::string_view SimulatedDisk::GetCachedContents(const std::string& path) const {
  const auto file = files_.find(path);
  return file == files_.end() ? std::string_view() : file->second->cached;
}

void SimulatedDisk::RestoreSnapshot(const DiskSnapshot& snapshot) {
  ++restore_count_;
  erased_directories_.insert(directories_.begin(), directories_.end());
  directories_ = snapshot.directories;
  files_.clear();
  for (const auto& [path, bytes] : snapshot.files) {
    files_.emplace(path, std::make_shared<Inode>(Inode{.cached = bytes, .durable = bytes}));
  }
  durable_files_ = files_;
  unsynced_changes_.clear();
}

std::map<std::string, std::string_view> SimulatedDisk::GetDurableFiles() const {
  FileTable surviving_files = durable_files_;
  for (const EntryChange& change : unsynced_changes_) {
    // A rename is atomic, so a durable file survives under one name or the other.
    if (surviving_files.contains(change.removed_path)) {
      change.Apply(surviving_files);
    } else if (const auto replaced = surviving_files.find(change.added_path);
               replaced != surviving_files.end() &&
               replaced->second->durable != change.inode->durable) {
      surviving_files.erase(replaced);
    }
  }
  std::map<std::string, std::string_view> contents;
  for (const auto& [path, inode] : surviving_files) contents.emplace(path, inode->durable);
  return contents;
}

void SimulatedDisk::InvalidateHandles() {
  ++handle_generation_;
  locked_paths_.clear();
}

void SimulatedDisk::LosePower(UnsyncedData unsynced_data) {
  const bool is_random = unsynced_data == UnsyncedData::kRandom;
  PersistEntryChanges([&](const EntryChange&) {
    return is_random ? scheduler_.GetRandom().DrawBool(0.5) : unsynced_data == UnsyncedData::kKept;
  });
  scheduler_.IncrementCounter("disk.lost_entry_change", unsynced_changes_.size());
  unsynced_changes_.clear();
  files_ = durable_files_;
  for (const auto& [path, inode] : files_) {
    if (unsynced_data == UnsyncedData::kKept) inode->PersistAll();
    if (is_random) TearUnsyncedData(*inode);
    inode->dirty_sectors.clear();
    inode->cached = inode->durable;
  }
}

Status SimulatedDisk::BeginAccess(const std::string& path) const {
  return owner_.is_halted ? MakeCrashedError(path) : OkStatus();
}

Status SimulatedDisk::BeginMutation(const std::string& path) {
  if (mutation_hook_ && mutation_count_ >= hook_mutation_index_) {
    std::exchange(mutation_hook_, nullptr)();
  }
  RETURN_IF_ERROR(BeginAccess(path));
  if (const auto error = injected_errors_.extract(mutation_count_++)) {
    ++io_error_count_;
    io_error_paths_.insert(path);
    return AddContext(error.mapped(), path);
  }
  return WaitForDevice(path);
}

Status SimulatedDisk::WaitForDevice(const std::string& path) {
  if (scheduler_.GetRunningOwner() == &owner_ && !owner_.is_running_job) ++event_loop_wait_count_;
  if (!scheduler_.GetRandom().DrawBool(options_.io_error_probability)) return OkStatus();
  ++io_error_count_;
  io_error_paths_.insert(path);
  return MakeError(StatusCode::kInternal, "{}: {}", path, kIoErrorMessage);
}

Status SimulatedDisk::CheckDirectory(const std::string& path) const {
  RETURN_IF_ERROR(BeginAccess(path));
  return path.empty() || directories_.contains(path) ? OkStatus() : MakeNotFoundError(path);
}

void SimulatedDisk::ChangeEntry(EntryChange change) {
  if (move_observer_ && !change.removed_path.empty()) {
    if (const auto replaced = files_.find(change.added_path); replaced != files_.end()) {
      move_observer_(change.added_path, "", replaced->second->cached);
    }
    move_observer_(change.removed_path, change.added_path, files_.at(change.removed_path)->cached);
  }
  change.Apply(files_);
  unsynced_changes_.push_back(std::move(change));
}

void SimulatedDisk::PersistEntryChanges(
    const std::function<bool(const EntryChange&)>& is_selected) {
  std::vector<bool> is_persisted(unsynced_changes_.size());
  std::set<std::string> persisted_paths;
  for (size_t index = unsynced_changes_.size(); index-- > 0;) {
    const EntryChange& change = unsynced_changes_[index];
    is_persisted[index] = is_selected(change) || persisted_paths.contains(change.removed_path) ||
                          persisted_paths.contains(change.added_path);
    if (!is_persisted[index]) continue;
    persisted_paths.insert({change.removed_path, change.added_path});
    persisted_paths.erase("");
  }
  std::vector<EntryChange> changes = std::exchange(unsynced_changes_, {});
  for (size_t index = 0; index < changes.size(); ++index) {
    if (is_persisted[index]) {
      changes[index].Apply(durable_files_);
    } else {
      unsynced_changes_.push_back(std::move(changes[index]));
    }
  }
}

void SimulatedDisk::TearUnsyncedData(Inode& inode) {
  if (inode.dirty_sectors.empty() && inode.cached.size() == inode.durable.size()) return;
  Random& random = scheduler_.GetRandom();
  switch (random.DrawIndex(3)) {
    case 0:
      scheduler_.IncrementCounter("disk.dropped_write");
      return;
    case 1:
      scheduler_.IncrementCounter("disk.kept_write");
      inode.PersistAll();
      return;
    default:
      scheduler_.IncrementCounter("disk.torn_write");
      inode.durable.resize(random.DrawChoice(
          {inode.cached.size(),
           std::max(inode.durable.size(),
                    random.DrawIndex(inode.cached.size() / kSectorSize + 1) * kSectorSize)}));
      const double keep_probability = random.DrawChoice({0.5, 0.9});
      for (const size_t sector : inode.dirty_sectors) {
        if (random.DrawBool(keep_probability)) inode.PersistSector(sector);
      }
  }
}

}  // namespace waybill
