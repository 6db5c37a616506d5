// A writer and a rotation tool on real files, which act in small steps that a seed selects.
#pragma once

#include <absl/time/time.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <functional>
#include <random>

#include "process/system.h"
#include "support/encoded_text.h"
#include "support/temporary_directory.h"

namespace waybill {

class ModelRandom {
 public:
  explicit ModelRandom(uint64_t seed) : engine_(seed) {}

  size_t DrawBelow(size_t limit) { return engine_() % limit; }
  bool DrawOneIn(size_t count) { return DrawBelow(count) == 0; }

 private:
  std::mt19937_64 engine_;
};

struct LogScenario {
  enum class Naming : uint8_t {
    kNumber,
    kDate,
    kNumberBeforeExtension,
    kOtherName,
    kOtherDirectory
  };

  explicit LogScenario(ModelRandom& random)
      : is_csv(random.DrawOneIn(2)),
        truncates(random.DrawOneIn(2)),
        naming(Naming(random.DrawBelow(truncates ? 3 : 5))),
        encoding(ContentEncoding(random.DrawBelow(3))),
        delays_compression(random.DrawOneIn(2)),
        kept_count(random.DrawOneIn(4) ? random.DrawBelow(3) : 100),
        has_link(random.DrawOneIn(4)),
        has_buffer(random.DrawOneIn(2)),
        notices_rotation(random.DrawOneIn(2)),
        repeated_line_count(notices_rotation && random.DrawOneIn(3) ? 1 + 17 * random.DrawBelow(2)
                                                                    : 0),
        appends(random.DrawOneIn(2)),
        preallocates(!truncates && !appends && random.DrawOneIn(2)),
        reorders_writes(!appends && random.DrawOneIn(2)),
        has_backups(random.DrawOneIn(4)) {}

  bool is_csv;
  bool truncates;  // As copytruncate. Otherwise it renames.
  Naming naming;
  ContentEncoding encoding;
  bool delays_compression;
  size_t kept_count;
  bool has_link;
  bool has_buffer;  // So a file may end within a line.
  // The writer then ends a file with a whole line, and starts the next with any header.
  bool notices_rotation;
  size_t repeated_line_count;  // At the start of each file. 18 exceed a head.
  bool appends;                // With O_APPEND.
  bool preallocates;
  bool reorders_writes;  // As they appear on a network file system.
  bool has_backups;
};

class RotatedLogModel {
 public:
  // The text between two rotations.
  struct Generation {
    std::string text;
    std::string path;         // Empty once it is deleted.
    size_t copied_size = -1;  // copytruncate loses the rest.
  };

  static constexpr std::string_view kCsvHeader = "shipment_id,event_time,description";

  RotatedLogModel(const LogScenario& scenario, ModelRandom& random, const absl::Time& now)
      : scenario_(scenario), random_(random), now_(now) {
    std::filesystem::create_directories(directory_ + "/old");
    if (scenario.has_link) std::filesystem::create_symlink("logs/scans.log", GetFollowedPath());
    WriteFile(path_ + ".99", FormatLine("history", 10) + '\n', now_ - absl::Hours(1));
    OpenWriter();
    buffer_ = FormatFileStart();
    AddLine();
    FlushBuffer(buffer_.size());
  }

  std::string GetFollowedPath() const {
    return scenario_.has_link ? root_.GetPath() + "/link" : path_;
  }
  std::string GetCheckpointPath() const { return root_.GetPath() + "/checkpoint"; }
  const std::vector<Generation>& GetGenerations() const { return generations_; }
  const std::vector<std::string>& GetLines() const { return lines_; }
  // The lines at the start of each file.
  std::vector<std::string> ListRepeatedLines() const {
    std::vector<std::string> lines;
    lines.reserve(scenario_.repeated_line_count);
    for (size_t index = 0; index < scenario_.repeated_line_count; ++index) {
      lines.push_back(FormatLine(fmt::format("R{}", index), 4000));
    }
    return lines;
  }

  void RunStep() {
    if (!steps_.empty() && !random_.DrawOneIn(3)) return RunQueuedStep();
    if (steps_.empty() && random_.DrawOneIn(6)) return QueueRotation();
    if (steps_.empty() && scenario_.has_backups && random_.DrawOneIn(8)) return CopyLiveFile();
    if (steps_.empty() && scenario_.reorders_writes && random_.DrawOneIn(4)) return ReorderWrites();
    if (is_writer_blocked_) return;
    for (size_t count = 1 + random_.DrawBelow(8); count > 0; --count) AddLine();
    // A cut within the first cell leaves a valid row.
    const size_t last_line_size = lines_.back().size() + 1;
    const size_t kept_size = random_.DrawOneIn(2) ? last_line_size - 1 - random_.DrawBelow(5)
                                                  : random_.DrawBelow(last_line_size);
    FlushBuffer(buffer_.size() - (scenario_.has_buffer ? kept_size : 0));
  }

  bool HasUnwrittenRange() const { return has_unwritten_range_; }
  void FinishSteps() {
    while (!steps_.empty()) RunQueuedStep();
  }
  void FinishWriting() {
    FinishSteps();
    FlushBuffer(buffer_.size());
  }

 private:
  void RunQueuedStep() {
    const std::function<void()> step = std::move(steps_.front());
    steps_.pop_front();
    step();
  }

  std::string FormatLine(const std::string& id, size_t padding_size) const {
    const std::string padding(padding_size, 'x');
    return scenario_.is_csv
               ? fmt::format("{},1772716680000,{}", id, padding)
               : fmt::format(R"({{"shipment_id":"{}","event_time":1772716680000,"a":"{}"}})", id,
                             padding);
  }

  std::string FormatFileStart() const {
    std::string text = scenario_.is_csv ? std::string(kCsvHeader) + '\n' : "";
    for (const std::string& line : ListRepeatedLines()) text += line + '\n';
    return text;
  }

  // Long lines make a file exceed its head, and two files have equal tails.
  void AddLine() {
    const size_t padding_size = random_.DrawOneIn(8) ? 20'000 : 1200 * random_.DrawBelow(2);
    buffer_ += lines_.emplace_back(FormatLine(fmt::format("S{:06}", lines_.size()), padding_size));
    buffer_ += '\n';
  }

  static void SetTime(const FileDescriptor& file, absl::Time time) {
    const std::array times{absl::ToTimespec(time), absl::ToTimespec(time)};
    WAYBILL_CHECK(futimens(file.Get(), times.data()) == 0);
  }

  static void WriteFile(const std::string& path, std::string_view bytes, absl::Time time) {
    const FileDescriptor file = OpenFileDescriptor(path, O_WRONLY | O_CREAT | O_TRUNC).value();
    WAYBILL_CHECK(WriteFileRange(file, path, 0, bytes).ok());
    SetTime(file, time);
  }

  void WriteRange(uint64_t offset, std::string_view bytes) {
    WAYBILL_CHECK(WriteFileRange(writer_, path_, offset, bytes).ok());
    SetTime(writer_, now_);
  }

  void OpenWriter() {
    writer_ = OpenFileDescriptor(path_, O_WRONLY | O_CREAT).value();
    if (scenario_.preallocates) WAYBILL_CHECK(ftruncate(writer_.Get(), 300'000) == 0);
    SetTime(writer_, now_);
    offset_ = 0;
    generations_.push_back({.path = path_});
  }

  void FlushBuffer(size_t size) {
    if (size == 0) return;
    WriteRange(std::exchange(offset_, offset_ + size), buffer_.substr(0, size));
    generations_.back().text += buffer_.substr(0, size);
    buffer_.erase(0, size);
  }

  void ReorderWrites() {
    if (generations_.back().text.empty())
      return;  // Leading NUL bytes are the hole of a truncation.
    for (int count = 0; count < 3; ++count) AddLine();
    const std::string text = std::exchange(buffer_, {});
    const size_t size = 2 + random_.DrawBelow(text.size() - 2);
    const uint64_t offset = std::exchange(offset_, offset_ + text.size());
    generations_.back().text += text;
    WriteRange(offset + size, text.substr(size));
    has_unwritten_range_ = true;
    steps_.emplace_back([=, this] {
      WriteRange(offset, text.substr(0, size));
      has_unwritten_range_ = false;
    });
  }

  // An operator's backup, or a replacement by a copy, as by rsync.
  void CopyLiveFile() {
    const bool replaces = !scenario_.truncates && random_.DrawOneIn(2);
    const std::string path = path_ + (replaces ? ".tmp" : ".old");
    unlink(path.c_str());
    WriteFile(path, ReadWholeFile(path_).value(), now_);
    if (!replaces) return;
    std::filesystem::rename(path, path_);
    writer_ = OpenFileDescriptor(path_, O_WRONLY).value();
  }

  std::string FormatRotatedPath(size_t index, size_t newest_index) const {
    const size_t number = newest_index - index + 1;
    switch (scenario_.naming) {
      case LogScenario::Naming::kNumber:
        return fmt::format("{}.{}", path_, number);
      case LogScenario::Naming::kDate:
        return fmt::format("{}-{}", path_, 20260301 + index);
      case LogScenario::Naming::kNumberBeforeExtension:
        return fmt::format("{}/scans.{}.log", directory_, number);
      case LogScenario::Naming::kOtherName:
        return fmt::format("{}/archive{}", directory_, index);
      default:
        return fmt::format("{}/old/scans.log.{}", directory_, number);
    }
  }

  std::string_view GetExtension() const {
    return scenario_.encoding == ContentEncoding::kGzip ? ".gz" : ".zst";
  }

  void QueueRotation() {
    const size_t newest_index = generations_.size() - 1;
    for (size_t index = 0; index < newest_index; ++index) {
      steps_.emplace_back([=, this] {
        std::string& path = generations_[index].path;
        if (path.empty()) return;
        std::string new_path = FormatRotatedPath(index, newest_index);
        if (path.ends_with(GetExtension())) new_path += GetExtension();
        std::filesystem::rename(std::exchange(path, new_path), new_path);
      });
    }
    const std::string new_path = FormatRotatedPath(newest_index, newest_index);
    if (scenario_.truncates) {
      QueueTruncation(new_path);
    } else {
      QueueRename(new_path);
    }
    if (scenario_.encoding != ContentEncoding::kIdentity &&
        newest_index >= size_t{scenario_.delays_compression}) {
      QueueCompression(newest_index - scenario_.delays_compression);
    }
    if (newest_index < scenario_.kept_count) return;
    steps_.emplace_back([this, index = newest_index - scenario_.kept_count] {
      unlink(std::exchange(generations_[index].path, {}).c_str());
    });
  }

  void QueueRename(const std::string& new_path) {
    steps_.emplace_back([=, this] {
      std::filesystem::rename(path_, generations_.back().path = new_path);
      if (random_.DrawOneIn(2)) WriteFile(path_, "", now_);
    });
    steps_.emplace_back([this] {
      if (scenario_.notices_rotation) FlushBuffer(buffer_.size());
      OpenWriter();
      if (scenario_.notices_rotation) buffer_ = FormatFileStart();
      if (random_.DrawOneIn(2)) FlushBuffer(buffer_.size());
    });
  }

  void QueueTruncation(const std::string& new_path) {
    steps_.emplace_back([=, this] {
      if (scenario_.notices_rotation) FlushBuffer(buffer_.size());
      const std::string bytes = ReadWholeFile(path_).value();
      WriteFile(new_path, bytes.substr(0, random_.DrawBelow(bytes.size() + 1)), now_);
    });
    steps_.emplace_back([=, this] {
      // The copy then ends with a whole line, and the truncation loses a part of a first cell.
      const bool cuts_first_cell = scenario_.has_buffer && random_.DrawOneIn(3);
      if (scenario_.notices_rotation || cuts_first_cell) FlushBuffer(buffer_.size());
      const FileDescriptor copy = OpenFileDescriptor(new_path, O_WRONLY).value();
      WAYBILL_CHECK(WriteFileRange(copy, new_path, 0, ReadWholeFile(path_).value()).ok());
      SetTime(copy, now_);
      generations_.back().copied_size = generations_.back().text.size();
      is_writer_blocked_ = !random_.DrawOneIn(4);
      if (!cuts_first_cell) return;
      AddLine();
      FlushBuffer(1 + random_.DrawBelow(6));
    });
    steps_.emplace_back([=, this] {
      is_writer_blocked_ = false;
      WAYBILL_CHECK(ftruncate(writer_.Get(), 0) == 0);
      SetTime(writer_, now_);
      if (scenario_.appends) offset_ = 0;
      generations_.back().path = new_path;
      generations_.push_back({.path = path_});
      if (scenario_.notices_rotation) buffer_ = FormatFileStart();
    });
  }

  void QueueCompression(size_t index) {
    for (const int phase : {0, 1, 2}) {
      steps_.emplace_back([=, this] {
        std::string& path = generations_[index].path;
        struct stat status{};
        if (stat(path.c_str(), &status) != 0) return;
        const std::string output_path = path + std::string(GetExtension());
        if (phase == 2) return void(unlink(std::exchange(path, output_path).c_str()));
        std::string bytes = CompressText(ReadWholeFile(path).value(), scenario_.encoding);
        if (phase == 0) bytes.resize(random_.DrawBelow(bytes.size()));
        WriteFile(output_path, bytes, phase == 0 ? now_ : absl::TimeFromTimespec(status.st_mtim));
        has_unwritten_range_ = phase == 0;
      });
    }
  }

  const LogScenario& scenario_;
  ModelRandom& random_;
  const absl::Time& now_;
  TemporaryDirectory root_;
  std::string directory_ = root_.GetPath() + "/logs";
  std::string path_ = directory_ + "/scans.log";
  std::deque<std::function<void()>> steps_;
  FileDescriptor writer_;
  uint64_t offset_ = 0;
  std::string buffer_;
  bool is_writer_blocked_ = false;
  bool has_unwritten_range_ = false;  // Or a compressor has written only a part of its output.
  std::vector<std::string> lines_;
  std::vector<Generation> generations_;
};

}  // namespace waybill
