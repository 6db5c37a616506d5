// Follows a RotatedLogModel through stops, kills and outages, on a simulated clock. A long run:
//   WAYBILL_FIRST_SEED=1000000 WAYBILL_SEED_COUNT=10000 build/cli_test --gtest_filter='*LogModel*'
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "cli/client/followed_log.h"
#include "unit/cli/rotated_log_model.h"

namespace waybill {
namespace {

using std::chrono::milliseconds;
using Naming = LogScenario::Naming;

size_t CountDescriptors() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
}

class FollowRun final : public FollowEnvironment {
 public:
  explicit FollowRun(uint64_t seed) : random_(seed) {}

  void RunScenario() {
    const size_t descriptor_count = CountDescriptors();
    StartFollower();
    DrainLog(milliseconds(2000));  // A file without a header needs an earlier one.
    is_log_active_ = true;
    for (size_t count = 20 + random_.DrawBelow(150); count > 0 && !HasFailed(); --count) RunStep();
    is_log_active_ = false;
    log_.FinishWriting();
    if (!stream_) StartFollower();
    DrainLog(milliseconds(40'000));
    if (HasFailed()) return;
    if (lease_mode_ != LeaseMode::kAlwaysRefused && !log_.GetGenerations().back().text.empty()) {
      EXPECT_LE(CountDescriptors(), descriptor_count + 4);
    }
    CheckLines();
    CheckRestartSendsNothing();
  }

  // The log also changes within the follower's steps.
  Time GetTime() const override {
    if (is_log_active_ && has_races_ && self_->random_.DrawOneIn(25)) self_->RunLogStep();
    return Time() + absl::ToChronoMilliseconds(now_ - absl::UnixEpoch());
  }
  absl::Time GetWallTime() const override { return now_; }
  void Sleep(milliseconds duration) override { AdvanceTime(duration * 10); }
  std::optional<bool> HasWriter(const FileDescriptor& file) const override {
    if (lease_mode_ == LeaseMode::kUnavailable) return std::nullopt;
    return lease_mode_ == LeaseMode::kAlwaysRefused ? true : FollowEnvironment::HasWriter(file);
  }
  std::shared_ptr<void> StartPeriodicTask(std::function<void()> task) override {
    periodic_task_ = std::move(task);
    return nullptr;
  }

 private:
  enum class LeaseMode : uint8_t { kAvailable, kUnavailable, kAlwaysRefused };

  struct SkippedLine {
    size_t number = 0;  // In its file, from 1.
    std::string text;
  };

  static bool HasFailed() { return testing::Test::HasFailure(); }

  void AdvanceTime(milliseconds duration) {
    now_ += absl::FromChrono(duration);
    // The tool stays within the follower's timeouts.
    if (!log_.HasUnwrittenRange()) {
      last_whole_time_ = now_;
    } else if (now_ - last_whole_time_ > absl::Seconds(5)) {
      while (log_.HasUnwrittenRange()) log_.RunStep();
    }
  }

  void RunLogStep() {
    AdvanceTime(milliseconds(1));
    log_.RunStep();
  }

  void RunStep() {
    AdvanceTime(milliseconds(random_.DrawBelow(random_.DrawOneIn(5) ? 3000 : 50)));
    if (random_.DrawOneIn(20)) has_outage_ = !has_outage_;
    if (random_.DrawOneIn(2)) RunLogStep();
    if (!stream_) {
      if (random_.DrawOneIn(15)) StartFollower();
      return;
    }
    if (periodic_task_) periodic_task_();
    if (has_stops_ && random_.DrawOneIn(15)) return StopFollower(/*is_kill=*/random_.DrawOneIn(2));
    if (pending_batches_.size() < 3) ReadBatch();
    while (!has_outage_ && !pending_batches_.empty() && !random_.DrawOneIn(4)) ConfirmBatch();
  }

  void StartFollower() {
    auto stream = OpenFollowedLog(log_.GetFollowedPath(), log_.GetCheckpointPath(), {},
                                  1 + random_.DrawBelow(30), *this);
    ASSERT_EQ(stream.status(), OkStatus());
    stream_ = *std::move(stream);
    TakeGaps();
  }

  void StopFollower(bool is_kill) {
    if (!is_kill) {
      stream_->CloseSource();
      while (!has_outage_ && !pending_batches_.empty()) ConfirmBatch();
      stream_->CloseSource();
      ReleaseBatches();
    }
    pending_batches_.clear();
    unreleased_lines_.clear();
    periodic_task_ = nullptr;
    stream_.reset();
  }

  void TakeGaps() {
    for (std::string& gap : stream_->TakeGaps()) gaps_.push_back(std::move(gap));
  }

  void ReadBatch() {
    StatusOr<InputBatch> batch = stream_->ReadBatch();
    TakeGaps();
    ASSERT_EQ(batch.status(), OkStatus());
    pending_batches_.push_back(*std::move(batch));
  }

  void ConfirmBatch() {
    const InputBatch& batch = pending_batches_.front();
    for (size_t index = 0; index < batch.record_offsets.size(); ++index) {
      const std::string text(batch.GetRecordText(index));
      ++record_count_;
      if (!batch.event_error.ok()) {
        EXPECT_TRUE(absl::IsAborted(batch.event_error)) << batch.event_error;
        rejected_texts_.insert(text);
        continue;
      }
      EXPECT_EQ(batch.GetPrefix().find(RotatedLogModel::kCsvHeader) != std::string_view::npos,
                scenario_.is_csv);
      stored_lines_.emplace(text, stored_lines_.size());
      unreleased_lines_.insert(text);
    }
    pending_batches_.pop_front();
    ReleaseBatches();
  }

  void ReleaseBatches() {
    const uint64_t end_index = stream_->GetBatchIndex() - pending_batches_.size();
    if (!stream_->CanReleaseBatches(end_index)) return;
    EXPECT_EQ(stream_->ReleaseBatches(end_index), OkStatus());
    released_lines_.merge(unreleased_lines_);
  }

  void DrainLog(milliseconds duration) {
    const absl::Time end_time = now_ + absl::FromChrono(duration);
    for (size_t count = 0; now_ < end_time && !HasFailed(); ++count) {
      ASSERT_LT(count, 10'000) << "the follower makes no progress";
      ReadBatch();
      while (!pending_batches_.empty()) ConfirmBatch();
    }
  }

  bool HasKnownNames() const { return scenario_.naming < Naming::kOtherName; }

  // The new text can have the head and the tail of the old, until the follower sees the copy.
  bool MayHideTruncation() const {
    return scenario_.truncates && scenario_.repeated_line_count > 1;
  }

  // Whether a checkpoint has shown that the generation had lines, and no other file has had them.
  bool HasEvidence(const RotatedLogModel::Generation& generation) const {
    return !scenario_.has_backups && !MayHideTruncation() &&
           std::ranges::any_of(released_lines_, [&](const auto& line) {
             return std::ranges::count(repeated_lines_, line) == 0 &&
                    generation.text.find(line + '\n') != std::string::npos;
           });
  }

  void CheckLines() {
    const std::vector<std::string>& lines = log_.GetLines();
    std::set<std::string> written_lines(lines.begin(), lines.end());
    written_lines.insert(repeated_lines_.begin(), repeated_lines_.end());
    std::multiset<size_t> gap_line_numbers = ListGapLineNumbers();
    bool may_have_gap = has_stops_ && !HasKnownNames();
    bool is_previous_unknown = false;
    bool is_previous_cut = false;
    for (const RotatedLogModel::Generation& generation : log_.GetGenerations()) {
      const bool is_gone = generation.path.empty() || !HasKnownNames();
      // Only an open descriptor keeps a file that is gone.
      const bool may_be_lost = is_gone && (has_stops_ || has_races_ || scenario_.truncates);
      const bool is_cut = generation.copied_size < generation.text.size();
      may_have_gap |= may_be_lost || is_cut;
      // An old backup that is replaced during a stop is a missing file too.
      may_have_gap |= scenario_.has_backups && has_stops_;
      const std::string first_line = generation.text.substr(0, generation.text.find('\n'));
      // The server rejects a row with too few cells, or without an id. Any other rest of a row is
      // stored only after a file that has left no trace: see the known issues in README.md.
      const bool lacks_cell =
          std::ranges::count(first_line, ',') < 2 || first_line.starts_with(',');
      if (scenario_.is_csv && (((is_previous_cut || is_previous_unknown) && lacks_cell) ||
                               (is_previous_unknown && gaps_.empty()))) {
        written_lines.insert(first_line);
      }
      const bool has_evidence = HasEvidence(generation);
      if (!generation.text.empty()) {
        is_previous_unknown = may_be_lost && !has_evidence;
        is_previous_cut = is_cut;
      }
      const std::optional<SkippedLine> skipped = FindSkippedLine(generation);
      if (!skipped || (may_be_lost && !has_evidence)) continue;
      // Each lost generation needs its own gap, which starts no later than the loss.
      const auto gap = gap_line_numbers.upper_bound(skipped->number);
      ASSERT_TRUE(may_be_lost && gap != gap_line_numbers.begin())
          << "skipped: line " << skipped->number << " of " << generation.path << ": "
          << skipped->text.substr(0, 80) << "; gaps: " << testing::PrintToString(gaps_);
      gap_line_numbers.erase(std::prev(gap));
    }
    for (const auto& [line, index] : stored_lines_) {
      EXPECT_TRUE(written_lines.contains(line)) << "invented: " << line.substr(0, 80);
    }
    if (!MayHideTruncation()) CheckOrder();
    if (may_have_gap) return;
    // A hidden truncation gives a checksum of two texts, which no file has after a stop.
    if (!(has_stops_ && MayHideTruncation())) EXPECT_EQ(gaps_, std::vector<std::string>());
    if (scenario_.has_buffer && !scenario_.notices_rotation) return;
    for (const std::string& line : lines) {
      ASSERT_TRUE(stored_lines_.contains(line)) << "rejected: " << line.substr(0, 80);
    }
  }

  // The first line of each gap that names one.
  std::multiset<size_t> ListGapLineNumbers() const {
    std::multiset<size_t> numbers;
    for (const std::string& gap : gaps_) {
      constexpr std::string_view kPrefix = " line ";
      const size_t offset = gap.find(kPrefix);
      if (offset != gap.npos) numbers.insert(std::stoul(gap.substr(offset + kPrefix.size())));
    }
    return numbers;
  }

  void CheckOrder() const {
    size_t previous_index = 0;
    for (const std::string& line : log_.GetLines()) {
      const auto stored = stored_lines_.find(line);
      if (stored == stored_lines_.end()) continue;
      ASSERT_GE(stored->second, std::exchange(previous_index, stored->second))
          << "reordered: " << line.substr(0, 80);
    }
  }

  // The first line that is not stored. Only the first and a cut last one may be rejected instead.
  std::optional<SkippedLine> FindSkippedLine(const RotatedLogModel::Generation& generation) const {
    const std::string text = generation.text.substr(0, generation.copied_size);
    for (size_t offset = 0, number = 1; offset < text.size(); ++number) {
      const size_t end = std::min(text.find('\n', offset), text.size());
      const std::string line = text.substr(offset, end - offset);
      const bool is_last_cut = end == text.size();
      // The live file had the rest of a line that its copy cuts.
      const std::string live_line =
          generation.text.substr(offset, generation.text.find('\n', offset) - offset);
      // Without evidence that the writer has closed the file, its cut line stays unread.
      const bool is_sent =
          line.empty() || line == "," || line == RotatedLogModel::kCsvHeader ||
          stored_lines_.contains(line) || stored_lines_.contains(live_line) ||
          ((offset == 0 || is_last_cut) && rejected_texts_.contains(line)) ||
          (is_last_cut && (lease_mode_ != LeaseMode::kAvailable || scenario_.has_backups));
      if (!is_sent) return SkippedLine{number, line};
      offset = end + 1;
    }
    return std::nullopt;
  }

  void CheckRestartSendsNothing() {
    has_outage_ = false;
    StopFollower(/*is_kill=*/false);
    const size_t record_count = record_count_;
    StartFollower();
    DrainLog(milliseconds(3000));
    EXPECT_EQ(record_count_, record_count);
  }

  FollowRun* self_ = this;
  ModelRandom random_;
  absl::Time now_ = absl::FromUnixSeconds(1772716680);
  absl::Time last_whole_time_ = now_;
  LogScenario scenario_{random_};
  LeaseMode lease_mode_ = LeaseMode(random_.DrawBelow(5) % 3);
  bool has_stops_ = !random_.DrawOneIn(4);
  bool has_races_ = random_.DrawOneIn(2);
  RotatedLogModel log_{scenario_, random_, now_};
  const std::vector<std::string> repeated_lines_ = log_.ListRepeatedLines();
  bool is_log_active_ = false;
  bool has_outage_ = false;

  std::function<void()> periodic_task_;
  std::unique_ptr<BatchStream> stream_;
  std::deque<InputBatch> pending_batches_;
  size_t record_count_ = 0;
  std::map<std::string, size_t> stored_lines_;  // With the order of their first arrival.
  std::set<std::string> unreleased_lines_;
  std::set<std::string> released_lines_;
  std::set<std::string> rejected_texts_;
  std::vector<std::string> gaps_;
};

uint64_t ReadSetting(const char* name, uint64_t default_value) {
  const char* const text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? default_value : std::stoull(text);
}

TEST(FollowedLogModelTest, EveryLineIsSentOrItsGapIsReported) {
  const uint64_t first_seed = ReadSetting("WAYBILL_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + ReadSetting("WAYBILL_SEED_COUNT", 100);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FollowRun(seed).RunScenario();
  }
}

TEST(FollowedLogModelTest, SeedsThatHaveFailedPass) {
  for (const uint64_t seed : {9'004'113, 9'203'150, 9'301'119, 9'406'194}) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FollowRun(seed).RunScenario();
  }
}

}  // namespace
}  // namespace waybill
