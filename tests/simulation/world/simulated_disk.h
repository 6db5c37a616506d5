#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "common/bytes.h"
#include "runtime/file_system.h"
#include "simulation/world/scheduler.h"

namespace waybill {

struct DiskOptions {
  uint64_t capacity_bytes = 1024 * 1024 * kMiB;
  // For each ReadMode::kCachedOnly read.
  double would_block_probability = 0;
  // For each blocking read, and for each mutation. The error is kInternal.
  double io_error_probability = 0;
  // Unless it is OK, each blocking read fails with it.
  Status read_error;
  // Unless it is empty, each write to a file whose path starts with it fails as on a full disk.
  std::string full_path_prefix;
};

// What a power loss does to unsynced data and directory entries.
enum class UnsyncedData : uint8_t {
  kRandom,  // Each file is dropped, kept or torn by sector; each entry change is lost or kept.
  kDropped,
  kKept,
};

struct DiskSnapshot {
  std::set<std::string> directories;
  std::map<std::string, std::string> files;

  bool operator==(const DiskSnapshot&) const = default;
};

// A machine's file system, with its page cache. Tests may call it directly, outside any job.
//
// A mutation is an OpenFile that creates or truncates, WriteAt, SyncData, RenameFile, RemoveFile,
// CreateDirectories, RemoveDirectory or SyncDirectory. Unaligned direct I/O aborts.
class SimulatedDisk final : public FileSystem {
 public:
  static constexpr std::string_view kIoErrorMessage = "Input/output error";
  static constexpr std::string_view kFullMessage = "No space left on device";

  SimulatedDisk(Scheduler& scheduler, const EventOwner& owner);

  StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override;
  Status RenameFile(const std::string& source_path, const std::string& target_path) override;
  Status RemoveFile(const std::string& path) override;
  Status CreateDirectories(const std::string& path) override;
  Status RemoveDirectory(const std::string& path) override;
  StatusOr<std::vector<DirectoryEntry>> ListDirectory(const std::string& path) override;
  Status SyncDirectory(const std::string& path) override;
  StatusOr<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) override;
  StatusOr<uint64_t> GetAvailableBytes(const std::string& path) override;
  StatusOr<uint64_t> GetCapacityBytes(const std::string& path) override;

  // The paths below mount_point then belong to disk, as with a network file system. Null unmounts.
  void Mount(std::string mount_point, SimulatedDisk* disk) {
    mount_point_ = std::move(mount_point);
    mounted_disk_ = disk;
  }

  DiskOptions& GetOptions() { return options_; }
  uint64_t GetMutationCount() const { return mutation_count_; }
  uint64_t GetSyncCount() const { return sync_count_; }
  // Of the blocking reads, and for the bytes also of the writes.
  uint64_t GetReadCount() const { return read_count_; }
  uint64_t GetTransferredByteCount() const { return transferred_byte_count_; }
  uint64_t GetIoErrorCount() const { return io_error_count_; }
  bool HasHadIoError(const std::string& path) const { return io_error_paths_.contains(path); }
  uint64_t GetRestoreCount() const { return restore_count_; }
  uint64_t GetUsedBytes() const;
  // The blocking reads and mutations that the process's events made outside a job.
  uint64_t GetEventLoopWaitCount() const { return event_loop_wait_count_; }

  // Lets skipped_count mutations pass, then fails one with error. A failed SyncData forgets that
  // the data in the page cache is unsynced, as Linux does.
  void FailMutation(uint64_t skipped_count, Status error);
  // Lets skipped_count mutations pass, then calls hook before the next one. Null removes the hook.
  void SetMutationHook(uint64_t skipped_count, std::function<void()> hook);
  // Inverts one byte, in the page cache and on the disk.
  void CorruptByte(const std::string& path, uint64_t offset);
  // From now on, each read of the file that includes this byte fails with an I/O error.
  void MakeByteUnreadable(const std::string& path, uint64_t offset);
  bool HasUnreadableByte(const std::string& path) const;
  // Each acts durably and without faults, as damage or an operator would. Open handles see the new
  // bytes, and keep an erased file.
  void OverwriteFile(const std::string& path, std::string bytes);
  void EraseFile(const std::string& path);
  void EraseDirectory(const std::string& path);

  // Called before each rename, and with an empty target_path before each removal. A rename first
  // removes the file that it replaces. bytes is the contents of source_path.
  using MoveObserver = std::function<void(const std::string& source_path,
                                          const std::string& target_path, std::string_view bytes)>;
  void SetMoveObserver(MoveObserver observer) { move_observer_ = std::move(observer); }

  // The contents that a running process sees.
  DiskSnapshot TakeSnapshot() const;
  // The same for one file, or nothing if it does not exist. Valid until the next mutation.
  std::string_view GetCachedContents(const std::string& path) const;
  // Replaces all contents, durably. For open handles, it is like a mount over the old ones.
  void RestoreSnapshot(const DiskSnapshot& snapshot);
  void Wipe() { RestoreSnapshot({}); }

  // The synced contents of each file that has a name whatever a power loss does now. The views are
  // valid until the next mutation.
  std::map<std::string, std::string_view> GetDurableFiles() const;
  // Unlike GetDurableFiles, false for the target of an unsynced rename.
  bool HasSyncedEntry(const std::string& path) const { return durable_files_.contains(path); }

  // For SimulatedProcess.
  void InvalidateHandles();
  void LosePower(UnsyncedData unsynced_data);

 private:
  class Handle;
  class Lock;
  struct Inode;
  using FileTable = std::map<std::string, std::shared_ptr<Inode>>;

  // A creation, a removal or, with both paths, a rename.
  struct EntryChange {
    std::string removed_path;
    std::string added_path;
    std::shared_ptr<Inode> inode;

    void Apply(FileTable& files) const;
  };

  bool IsMounted(const std::string& path) const {
    return mounted_disk_ != nullptr && !owner_.is_halted && path.starts_with(mount_point_);
  }
  Status BeginAccess(const std::string& path) const;
  Status BeginMutation(const std::string& path);
  Status WaitForDevice(const std::string& path);
  Status CheckDirectory(const std::string& path) const;
  void ChangeEntry(EntryChange change);
  // Also persists the earlier changes to the same paths.
  void PersistEntryChanges(const std::function<bool(const EntryChange&)>& is_selected);
  void TearUnsyncedData(Inode& inode);

  Scheduler& scheduler_;
  const EventOwner& owner_;
  DiskOptions options_;
  std::string mount_point_;
  SimulatedDisk* mounted_disk_ = nullptr;
  std::set<std::string> directories_;
  std::multiset<std::string> erased_directories_;
  FileTable files_;
  FileTable durable_files_;
  std::vector<EntryChange> unsynced_changes_;
  std::set<std::string> locked_paths_;
  uint64_t handle_generation_ = 0;
  uint64_t mutation_count_ = 0;
  uint64_t sync_count_ = 0;
  uint64_t read_count_ = 0;
  uint64_t transferred_byte_count_ = 0;
  uint64_t restore_count_ = 0;
  uint64_t io_error_count_ = 0;
  std::set<std::string> io_error_paths_;
  uint64_t event_loop_wait_count_ = 0;
  std::map<uint64_t, Status> injected_errors_;  // By mutation index.
  uint64_t hook_mutation_index_ = 0;
  std::function<void()> mutation_hook_;
  MoveObserver move_observer_;
};

}  // namespace waybill
