#include "simulation/mixed_version/release1_runtime.h"

#include <utility>
#include <vector>

namespace waybill {
namespace {

Callback MakeEvent(Callback callback) {
  return [callback = std::move(callback)]() mutable {
    callback();
    callback = nullptr;  // Its destructor may notify a coroutine too.
    release1::RunReadyCoroutines();
  };
}

class ClockAdapter final : public release1::Clock {
 public:
  explicit ClockAdapter(waybill::Clock& clock) : clock_(clock) {}

  TimePoint GetTime() const override { return clock_.GetTime(); }
  int64_t GetWallTimeUs() const override { return clock_.GetWallTimeUs(); }
  release1::TimerId StartTimer(TimePoint deadline, Callback callback) override {
    const TimerId timer = clock_.StartTimer(deadline, MakeEvent(std::move(callback)));
    return {timer.deadline, timer.sequence};
  }
  void CancelTimer(release1::TimerId timer) override {
    clock_.CancelTimer({timer.deadline, timer.sequence});
  }

 private:
  waybill::Clock& clock_;
};

class WorkerPoolAdapter final : public release1::WorkerPool {
 public:
  explicit WorkerPoolAdapter(waybill::WorkerPool& workers) : workers_(workers) {}

  void SubmitJob(release1::Lane lane, Callback work, Callback on_done) override {
    // The simulator only distinguishes the lanes that use the disk from the others.
    const bool uses_disk = lane != release1::Lane::kCompute && lane != release1::Lane::kParse;
    auto owned_work = std::make_unique<Callback>(std::move(work));
    Callback run_work = [&work = *owned_work] { work(); };
    workers_.SubmitJob(uses_disk ? Lane::kBackground : Lane::kCompute, std::move(run_work),
                       MakeEvent([owned_work = std::move(owned_work),
                                  on_done = std::move(on_done)]() mutable { on_done(); }));
  }

 private:
  waybill::WorkerPool& workers_;
};

class ConnectionAdapter final : public release1::Connection, private ConnectionHandler {
 public:
  explicit ConnectionAdapter(std::unique_ptr<waybill::Connection> connection)
      : connection_(std::move(connection)) {}

  void SetHandler(release1::ConnectionHandler* handler) override {
    handler_ = handler;
    connection_->SetHandler(this);
  }
  void SendBytes(std::string_view bytes) override { connection_->SendBytes(bytes); }
  size_t GetQueuedByteCount() const override { return connection_->GetQueuedByteCount(); }
  void SetReadingEnabled(bool is_enabled) override { connection_->SetReadingEnabled(is_enabled); }

 private:
  // Each handler may destroy this.
  void HandleData(std::string_view bytes) override {
    handler_->HandleData(bytes);
    release1::RunReadyCoroutines();
  }
  void HandleClose(const Status& cause) override {
    handler_->HandleClose(cause);
    release1::RunReadyCoroutines();
  }
  void HandleDrain() override {
    handler_->HandleDrain();
    release1::RunReadyCoroutines();
  }

  const std::unique_ptr<waybill::Connection> connection_;
  release1::ConnectionHandler* handler_ = nullptr;
};

// For the interfaces that have only a destructor.
template <typename Interface, typename Handle>
StatusOr<std::unique_ptr<Interface>> AdaptHandle(StatusOr<std::unique_ptr<Handle>> handle) {
  struct Adapter final : Interface {
    std::unique_ptr<Handle> handle;
  };
  auto adapter = std::make_unique<Adapter>();
  ASSIGN_OR_RETURN(adapter->handle, std::move(handle));
  return adapter;
}

class NetworkAdapter final : public release1::Network {
 public:
  explicit NetworkAdapter(waybill::Network& network) : network_(network) {}

  std::unique_ptr<release1::Connection> Connect(const std::string& address) override {
    return std::make_unique<ConnectionAdapter>(network_.Connect(address));
  }
  StatusOr<std::unique_ptr<release1::Listener>> Listen(const std::string& address,
                                                       AcceptCallback on_accept) override {
    return AdaptHandle<release1::Listener>(network_.Listen(
        address, [on_accept = std::move(on_accept)](std::unique_ptr<Connection> accepted) mutable {
          on_accept(std::make_unique<ConnectionAdapter>(std::move(accepted)));
          release1::RunReadyCoroutines();
        }));
  }

 private:
  waybill::Network& network_;
};

class FileAdapter final : public release1::File {
 public:
  FileAdapter(std::unique_ptr<waybill::File> file, Callback on_write)
      : file_(std::move(file)), on_write_(std::move(on_write)) {}

  Status ReadAt(uint64_t offset, std::span<char> output, release1::ReadMode mode) const override {
    const bool is_blocking = mode == release1::ReadMode::kBlocking;
    return file_->ReadAt(offset, output, is_blocking ? ReadMode::kBlocking : ReadMode::kCachedOnly);
  }
  Status WriteAt(uint64_t offset, std::string_view bytes) override {
    on_write_();
    return file_->WriteAt(offset, bytes);
  }
  Status SyncData() override { return file_->SyncData(); }
  StatusOr<uint64_t> GetSize() const override { return file_->GetSize(); }

 private:
  const std::unique_ptr<waybill::File> file_;
  Callback on_write_;
};

OpenMode ConvertOpenMode(release1::OpenMode mode) {
  switch (mode) {
    case release1::OpenMode::kRead:
      return OpenMode::kRead;
    case release1::OpenMode::kReadDirect:
      return OpenMode::kReadDirect;
    case release1::OpenMode::kWrite:
      return OpenMode::kWrite;
    case release1::OpenMode::kTruncate:
      return OpenMode::kTruncate;
    case release1::OpenMode::kWriteDirect:
      return OpenMode::kWriteDirect;
  }
}

class FileSystemAdapter final : public release1::FileSystem {
 public:
  FileSystemAdapter(waybill::FileSystem& disk, Release1Runtime::ChangeObserver on_file_change)
      : disk_(disk), on_file_change_(std::move(on_file_change)) {}

  StatusOr<std::unique_ptr<release1::File>> OpenFile(const std::string& path,
                                                     release1::OpenMode mode) override {
    if (mode >= release1::OpenMode::kWrite) on_file_change_(path);
    ASSIGN_OR_RETURN(auto file, disk_.OpenFile(path, ConvertOpenMode(mode)));
    return std::make_unique<FileAdapter>(std::move(file), [this, path] { on_file_change_(path); });
  }
  Status RenameFile(const std::string& source_path, const std::string& target_path) override {
    on_file_change_(source_path);
    return disk_.RenameFile(source_path, target_path);
  }
  Status RemoveFile(const std::string& path) override {
    on_file_change_(path);
    return disk_.RemoveFile(path);
  }
  Status CreateDirectories(const std::string& path) override {
    return disk_.CreateDirectories(path);
  }
  StatusOr<std::vector<release1::DirectoryEntry>> ListDirectory(const std::string& path) override {
    ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries, disk_.ListDirectory(path));
    std::vector<release1::DirectoryEntry> converted_entries;
    converted_entries.reserve(entries.size());
    for (const DirectoryEntry& entry : entries) {
      converted_entries.push_back({entry.name, entry.size, entry.is_directory});
    }
    return converted_entries;
  }
  Status SyncDirectory(const std::string& path) override { return disk_.SyncDirectory(path); }
  StatusOr<std::unique_ptr<release1::DirectoryLock>> LockDirectory(
      const std::string& path) override {
    return AdaptHandle<release1::DirectoryLock>(disk_.LockDirectory(path));
  }
  StatusOr<uint64_t> GetAvailableBytes(const std::string& path) override {
    return disk_.GetAvailableBytes(path);
  }
  StatusOr<uint64_t> GetCapacityBytes(const std::string& path) override {
    return disk_.GetCapacityBytes(path);
  }

 private:
  waybill::FileSystem& disk_;
  const Release1Runtime::ChangeObserver on_file_change_;
};

// A current coroutine must not resume one of release 1 directly: nothing would then run the
// coroutines that the latter notifies.
template <typename Value>
Task<> ForwardResult(Task<Value> task, release1::Future<Value> result, Clock& clock) {
  Value value = co_await task;
  clock.StartTimer({}, MakeEvent([result, value = std::move(value)]() mutable {
                     result.SetValue(std::move(value));
                   }));
}

class LogAdapter final : public release1::CoordinationLog {
 public:
  LogAdapter(waybill::CoordinationLog& log, Clock& clock) : log_(log), clock_(clock) {}

  release1::Task<StatusOr<release1::AppendResult>> Append(release1::LogAppend append) override {
    LogAppend converted{
        .expected_head = {append.expected_head.index, append.expected_head.record_checksum},
        .index = append.index,
        .record = std::move(append.record),
        .trim_before = append.trim_before,
        .should_delete_all_pages = append.should_delete_all_pages};
    for (const auto& page : append.pages) converted.pages.push_back({page.key, page.value});
    CO_ASSIGN_OR_RETURN(const AppendResult result,
                        co_await AwaitTask(log_.Append(std::move(converted))));
    co_return release1::AppendResult{result.is_appended,
                                     {result.head.index, result.head.record_checksum}};
  }

  release1::Task<StatusOr<std::vector<release1::StoredRecord>>> ReadRecords(
      LogIndex first_index) override {
    CO_ASSIGN_OR_RETURN(const auto records, co_await AwaitTask(log_.ReadRecords(first_index)));
    std::vector<release1::StoredRecord> converted;
    converted.reserve(records.size());
    for (const StoredRecord& record : records) converted.push_back({record.index, record.bytes});
    co_return converted;
  }

  release1::Task<StatusOr<release1::Checkpoint>> ReadCheckpoint() override {
    CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint, co_await AwaitTask(log_.ReadCheckpoint()));
    release1::Checkpoint converted{{checkpoint.head.index, checkpoint.head.record_checksum}};
    for (const auto& page : checkpoint.pages) converted.pages.push_back({page.key, page.value});
    co_return converted;
  }

 private:
  template <typename Value>
  release1::Task<Value> AwaitTask(Task<Value> task) {
    const release1::Future<Value> result;
    TaskScope scope;
    scope.Spawn(ForwardResult(std::move(task), result, clock_));
    co_return co_await result.TakeValue();
  }

  waybill::CoordinationLog& log_;
  Clock& clock_;
};

}  // namespace

Release1Runtime::Release1Runtime(Runtime& runtime, ChangeObserver on_file_change)
    : clock_(std::make_unique<ClockAdapter>(runtime.clock)),
      network_(std::make_unique<NetworkAdapter>(runtime.network)),
      file_system_(
          std::make_unique<FileSystemAdapter>(runtime.file_system, std::move(on_file_change))),
      workers_(std::make_unique<WorkerPoolAdapter>(runtime.workers)),
      runtime_{*clock_, *network_, *file_system_, *workers_, runtime.random} {}

std::unique_ptr<release1::CoordinationLog> CreateRelease1Log(CoordinationLog& log, Clock& clock) {
  return std::make_unique<LogAdapter>(log, clock);
}

}  // namespace waybill
