#include "simulation/mixed_version/previous_runtime.h"

#include <utility>
#include <vector>

namespace waybill {
namespace {

Callback MakeEvent(Callback callback) {
  return [callback = std::move(callback)]() mutable {
    callback();
    callback = nullptr;  // Its destructor may notify a coroutine too.
    previous_release::RunReadyCoroutines();
  };
}

// Both releases have the same enumerators, of which these are the last.
static_assert(int(previous_release::OpenMode::kPath) == int(OpenMode::kPath));
static_assert(int(previous_release::ReadMode::kCachedOnly) == int(ReadMode::kCachedOnly));

template <typename Target, typename Source>
Target ConvertEnum(Source value) {
  return Target(int(value));
}

// The simulator distinguishes only the jobs that wait for a disk.
Lane ConvertLane(previous_release::Lane lane) {
  using enum previous_release::Lane;
  return lane == kCompute || lane == kParse ? Lane::kCompute : Lane::kRead;
}

class ClockAdapter final : public previous_release::Clock {
 public:
  explicit ClockAdapter(waybill::Clock& clock) : clock_(clock) {}

  TimePoint GetTime() const override { return clock_.GetTime(); }
  int64_t GetWallTimeUs() const override { return clock_.GetWallTimeUs(); }
  previous_release::TimerId StartTimer(TimePoint deadline, Callback callback) override {
    const TimerId timer = clock_.StartTimer(deadline, MakeEvent(std::move(callback)));
    return {timer.deadline, timer.sequence};
  }
  void CancelTimer(previous_release::TimerId timer) override {
    clock_.CancelTimer({timer.deadline, timer.sequence});
  }

 private:
  waybill::Clock& clock_;
};

class WorkerPoolAdapter final : public previous_release::WorkerPool {
 public:
  explicit WorkerPoolAdapter(waybill::WorkerPool& workers) : workers_(workers) {}

  void SubmitJob(previous_release::Lane lane, Callback work, Callback on_done) override {
    auto owned_work = std::make_unique<Callback>(std::move(work));
    Callback run_work = [&work = *owned_work] { work(); };
    workers_.SubmitJob(ConvertLane(lane), std::move(run_work),
                       MakeEvent([owned_work = std::move(owned_work),
                                  on_done = std::move(on_done)]() mutable { on_done(); }));
  }

 private:
  waybill::WorkerPool& workers_;
};

class ConnectionAdapter final : public previous_release::Connection, private ConnectionHandler {
 public:
  explicit ConnectionAdapter(std::unique_ptr<waybill::Connection> connection)
      : connection_(std::move(connection)) {}

  void SetHandler(previous_release::ConnectionHandler* handler) override {
    handler_ = handler;
    connection_->SetHandler(this);
  }
  void SendBytes(std::string_view bytes) override { connection_->SendBytes(bytes); }
  size_t GetQueuedByteCount() const override { return connection_->GetQueuedByteCount(); }
  uint64_t GetRetransmissionCount() const override { return connection_->GetRetransmissionCount(); }
  void SetReadingEnabled(bool is_enabled) override { connection_->SetReadingEnabled(is_enabled); }

 private:
  // Each handler may destroy this.
  void HandleData(std::string_view bytes) override {
    handler_->HandleData(bytes);
    previous_release::RunReadyCoroutines();
  }
  void HandleClose(const Status& cause) override {
    handler_->HandleClose(cause);
    previous_release::RunReadyCoroutines();
  }
  void HandleDrain() override {
    handler_->HandleDrain();
    previous_release::RunReadyCoroutines();
  }

  const std::unique_ptr<waybill::Connection> connection_;
  previous_release::ConnectionHandler* handler_ = nullptr;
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

class NetworkAdapter final : public previous_release::Network {
 public:
  explicit NetworkAdapter(waybill::Network& network) : network_(network) {}

  std::unique_ptr<previous_release::Connection> Connect(const std::string& address) override {
    return std::make_unique<ConnectionAdapter>(network_.Connect(address));
  }
  StatusOr<std::unique_ptr<previous_release::Listener>> Listen(const std::string& address,
                                                               AcceptCallback on_accept) override {
    return AdaptHandle<previous_release::Listener>(network_.Listen(
        address, [on_accept = std::move(on_accept)](std::unique_ptr<Connection> accepted) mutable {
          on_accept(std::make_unique<ConnectionAdapter>(std::move(accepted)));
          previous_release::RunReadyCoroutines();
        }));
  }

 private:
  waybill::Network& network_;
};

class FileAdapter final : public previous_release::File {
 public:
  FileAdapter(std::unique_ptr<waybill::File> file, Callback on_write)
      : file_(std::move(file)), on_write_(std::move(on_write)) {}

  Status ReadAt(uint64_t offset, std::span<char> output,
                previous_release::ReadMode mode) const override {
    return file_->ReadAt(offset, output, ConvertEnum<ReadMode>(mode));
  }
  Status WriteAt(uint64_t offset, std::string_view bytes) override {
    on_write_();
    return file_->WriteAt(offset, bytes);
  }
  Status SyncData() override { return file_->SyncData(); }
  StatusOr<uint64_t> GetSize() const override { return file_->GetSize(); }
  Status CheckPath() const override { return file_->CheckPath(); }

 private:
  const std::unique_ptr<waybill::File> file_;
  Callback on_write_;
};

class FileSystemAdapter final : public previous_release::FileSystem {
 public:
  FileSystemAdapter(waybill::FileSystem& disk, PreviousRuntime::ChangeObserver on_file_change)
      : disk_(disk), on_file_change_(std::move(on_file_change)) {}

  StatusOr<std::unique_ptr<previous_release::File>> OpenFile(
      const std::string& path, previous_release::OpenMode mode) override {
    if (mode >= previous_release::OpenMode::kWrite && mode != previous_release::OpenMode::kPath)
      on_file_change_(path);
    ASSIGN_OR_RETURN(auto file, disk_.OpenFile(path, ConvertEnum<OpenMode>(mode)));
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
  StatusOr<std::vector<previous_release::DirectoryEntry>> ListDirectory(
      const std::string& path) override {
    ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries, disk_.ListDirectory(path));
    std::vector<previous_release::DirectoryEntry> converted_entries;
    converted_entries.reserve(entries.size());
    for (const DirectoryEntry& entry : entries) {
      converted_entries.push_back({entry.name, entry.size, entry.is_directory});
    }
    return converted_entries;
  }
  Status RemoveDirectory(const std::string& path) override { return disk_.RemoveDirectory(path); }
  Status SyncDirectory(const std::string& path) override { return disk_.SyncDirectory(path); }
  StatusOr<std::unique_ptr<previous_release::DirectoryLock>> LockDirectory(
      const std::string& path) override {
    return AdaptHandle<previous_release::DirectoryLock>(disk_.LockDirectory(path));
  }
  StatusOr<uint64_t> GetAvailableBytes(const std::string& path) override {
    return disk_.GetAvailableBytes(path);
  }
  StatusOr<uint64_t> GetCapacityBytes(const std::string& path) override {
    return disk_.GetCapacityBytes(path);
  }

 private:
  waybill::FileSystem& disk_;
  const PreviousRuntime::ChangeObserver on_file_change_;
};

// A current coroutine must not resume one of the previous release directly: nothing would then run
// the coroutines that the latter notifies.
template <typename Value>
Task<> ForwardResult(Task<Value> task, previous_release::Future<Value> result, Clock& clock) {
  Value value = co_await task;
  clock.StartTimer({}, MakeEvent([result, value = std::move(value)]() mutable {
                     result.SetValue(std::move(value));
                   }));
}

class LogAdapter final : public previous_release::CoordinationLog {
 public:
  LogAdapter(waybill::CoordinationLog& log, Clock& clock) : log_(log), clock_(clock) {}

  previous_release::Task<StatusOr<previous_release::AppendResult>> Append(
      previous_release::LogAppend append) override {
    LogAppend converted{
        .expected_head = {append.expected_head.index, append.expected_head.record_checksum},
        .index = append.index,
        .record = std::move(append.record),
        .trim_before = append.trim_before,
        .should_delete_all_pages = append.should_delete_all_pages};
    for (const auto& page : append.pages) converted.pages.push_back({page.key, page.value});
    CO_ASSIGN_OR_RETURN(const AppendResult result,
                        co_await AwaitTask(log_.Append(std::move(converted))));
    co_return previous_release::AppendResult{result.is_appended,
                                             {result.head.index, result.head.record_checksum}};
  }

  previous_release::Task<StatusOr<std::vector<previous_release::StoredRecord>>> ReadRecords(
      LogIndex first_index) override {
    CO_ASSIGN_OR_RETURN(const auto records, co_await AwaitTask(log_.ReadRecords(first_index)));
    std::vector<previous_release::StoredRecord> converted;
    converted.reserve(records.size());
    for (const StoredRecord& record : records) converted.push_back({record.index, record.bytes});
    co_return converted;
  }

  previous_release::Task<StatusOr<previous_release::Checkpoint>> ReadCheckpoint() override {
    CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint, co_await AwaitTask(log_.ReadCheckpoint()));
    previous_release::Checkpoint converted{
        {checkpoint.head.index, checkpoint.head.record_checksum}};
    for (const auto& page : checkpoint.pages) converted.pages.push_back({page.key, page.value});
    co_return converted;
  }

 private:
  template <typename Value>
  previous_release::Task<Value> AwaitTask(Task<Value> task) {
    const previous_release::Future<Value> result;
    TaskScope scope;
    scope.Spawn(ForwardResult(std::move(task), result, clock_));
    co_return co_await result.TakeValue();
  }

  waybill::CoordinationLog& log_;
  Clock& clock_;
};

}  // namespace

PreviousRuntime::PreviousRuntime(Runtime& runtime, ChangeObserver on_file_change)
    : clock_(std::make_unique<ClockAdapter>(runtime.clock)),
      network_(std::make_unique<NetworkAdapter>(runtime.network)),
      file_system_(
          std::make_unique<FileSystemAdapter>(runtime.file_system, std::move(on_file_change))),
      workers_(std::make_unique<WorkerPoolAdapter>(runtime.workers)),
      runtime_{*clock_, *network_, *file_system_, *workers_, runtime.random} {}

std::unique_ptr<previous_release::CoordinationLog> CreatePreviousLog(CoordinationLog& log,
                                                                     Clock& clock) {
  return std::make_unique<LogAdapter>(log, clock);
}

}  // namespace waybill
