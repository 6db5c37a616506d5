// Runs each seed in a child process, so that an abort or an endless loop is attributed to its seed.
#include "simulation/cluster/seed_runner.h"

#include <absl/strings/str_split.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "common/status.h"

namespace waybill {
namespace {

// CPU time, so that the load of the machine does not fail a seed.
constexpr rlim_t kMaxSeedCpuSeconds = 300;

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = std::max(1U, std::thread::hardware_concurrency());
  unsigned min_seconds = 0;
  bool is_verbose = false;
  bool should_keep_going = false;
  std::string stop_pattern = "^safety violation";
  bool requires_counters = false;
};

struct Child {
  uint64_t seed;
  std::FILE* result_file;
};

void RunChild(const SimulatorDefinition& simulator, const Arguments& arguments,
              const Child& child) {
  const rlim_t max_cpu_seconds = kMaxSeedCpuSeconds + arguments.min_seconds;
  const rlimit cpu_limit{.rlim_cur = max_cpu_seconds, .rlim_max = max_cpu_seconds + 1};
  WAYBILL_CHECK(setrlimit(RLIMIT_CPU, &cpu_limit) == 0);
  const SimulationResult result =
      simulator.run_seed(child.seed, arguments.is_verbose, arguments.min_seconds * 1s);
  nlohmann::json json = {{"trace_hash", result.trace_hash}, {"counters", result.counters}};
  if (result.violation) json["violation"] = {result.violation->kind, result.violation->description};
  fmt::print(child.result_file, "{}",
             json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  std::fflush(child.result_file);
}

SimulationResult ReadChildResult(const Child& child, int wait_status) {
  if (wait_status != 0) {
    const std::string cause = WIFSIGNALED(wait_status)
                                  ? strsignal(WTERMSIG(wait_status))
                                  : fmt::format("exit status {}", WEXITSTATUS(wait_status));
    return {.violation = Violation{ViolationKind::kLiveness, "the run ended abnormally: " + cause}};
  }
  WAYBILL_CHECK(std::fseek(child.result_file, 0, SEEK_SET) == 0);
  const nlohmann::json json = nlohmann::json::parse(child.result_file);
  SimulationResult result{.trace_hash = json["trace_hash"], .counters = json["counters"]};
  if (json.contains("violation")) result.violation = {json["violation"][0], json["violation"][1]};
  return result;
}

class SeedRunner {
 public:
  SeedRunner(const SimulatorDefinition& simulator, const Arguments& arguments,
             std::string replay_command)
      : simulator_(simulator),
        arguments_(arguments),
        replay_command_(std::move(replay_command)),
        stop_pattern_(arguments.stop_pattern) {}

  // Returns whether every seed passed, and every required counter was reached.
  bool RunSeeds() {
    for (uint64_t index = 0; index < arguments_.seed_count && !should_stop_; ++index) {
      StartChild(arguments_.first_seed + index);
      if (children_.size() == arguments_.job_count) WaitForChild();
    }
    while (!children_.empty()) WaitForChild();
    PrintCounters();
    std::vector<std::string> unreached_counters;
    if (arguments_.requires_counters)
      unreached_counters = simulator_.list_unreached_counters(counters_, arguments_.seed_count);
    for (const std::string& name : unreached_counters) fmt::print("no seed reached {}\n", name);
    fmt::print("{} of {} seeds failed; trace hash {:016x}\n", failed_count_, finished_count_,
               trace_hash_sum_);
    return failed_count_ == 0 && unreached_counters.empty();
  }

 private:
  // The aimed faults have hundreds of counters, so it prints their total for each step.
  void PrintCounters() const {
    CounterMap totals;
    for (const auto& [name, count] : counters_) {
      const std::vector<std::string> words = absl::StrSplit(name, '.');
      totals[words[0] == "aimed" ? fmt::format("aimed.{}.{}", words[1], words[2]) : name] += count;
    }
    for (const auto& [name, count] : totals) fmt::print("{:>14}  {}\n", count, name);
  }

  void StartChild(uint64_t seed) {
    const Child child{seed, std::tmpfile()};
    WAYBILL_CHECK(child.result_file != nullptr);
    std::fflush(stdout);
    const pid_t pid = fork();
    WAYBILL_CHECK(pid >= 0);
    if (pid == 0) {
      RunChild(simulator_, arguments_, child);
      std::exit(EXIT_SUCCESS);
    }
    children_.emplace(pid, child);
  }

  void WaitForChild() {
    int wait_status = 0;
    const Child child = children_.extract(wait(&wait_status)).mapped();
    const SimulationResult result = ReadChildResult(child, wait_status);
    std::fclose(child.result_file);
    ++finished_count_;
    trace_hash_sum_ += result.trace_hash;
    for (const auto& [name, count] : result.counters) counters_[name] += count;
    if (!result.violation) return;
    ++failed_count_;
    should_stop_ |= !arguments_.should_keep_going &&
                    std::regex_search(result.violation->description, stop_pattern_);
    fmt::print("seed {}: {}\n  replay: {} --seed {} --verbose\n", child.seed,
               result.violation->description, replay_command_, child.seed);
  }

  const SimulatorDefinition& simulator_;
  const Arguments arguments_;
  const std::string replay_command_;
  const std::regex stop_pattern_;
  std::map<pid_t, Child> children_;
  CounterMap counters_;
  uint64_t trace_hash_sum_ = 0;
  uint64_t finished_count_ = 0;
  uint64_t failed_count_ = 0;
  bool should_stop_ = false;
};

}  // namespace

int RunSimulator(const SimulatorDefinition& simulator, int argc, char** argv) {
  Arguments arguments;
  CLI::App app(simulator.description);
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", arguments.first_seed, "The first seed");
  app.add_option("--seeds", arguments.seed_count, "The number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", arguments.job_count, "The number of seeds that run at once")
      ->check(CLI::PositiveNumber);
  app.add_flag("--verbose", arguments.is_verbose, "Print the log; seeds then run one at a time");
  app.add_option("--stop-at", arguments.stop_pattern,
                 "Start no more seeds after a violation that matches this regular expression");
  app.add_flag("--keep-going", arguments.should_keep_going, "Continue after every violation");
  app.add_flag("--require-counters", arguments.requires_counters,
               "Fail unless the seeds reach every fault and recovery path");
  if (!simulator.min_duration_help.empty()) {
    app.add_option("--min-seconds", arguments.min_seconds, simulator.min_duration_help);
  }
  CLI11_PARSE(app, argc, argv);
  if (arguments.is_verbose) arguments.job_count = 1;
  std::string replay_command = argv[0];
  if (arguments.min_seconds > 0)
    replay_command += fmt::format(" --min-seconds {}", arguments.min_seconds);
  return SeedRunner(simulator, arguments, replay_command).RunSeeds() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace waybill
