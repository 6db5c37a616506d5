#include "process/process.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "process/system.h"

namespace waybill {
namespace {

constexpr Duration kTimeout = 60s;

class ProcessTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override {
    EXPECT_TRUE(StopProcesses({&process_, 1}, 0s).ok());
    std::filesystem::remove_all(directory_);
  }

  std::string GetPidPath() const { return directory_ + "/pid"; }
  std::string ReadLog() const { return ReadWholeFile(directory_ + "/log").value(); }

  const ProcessHandle& SpawnProgram(const std::string& path, std::vector<std::string> arguments) {
    return process_ = SpawnProcess({.executable_path = path,
                                    .arguments = std::move(arguments),
                                    .working_directory = directory_,
                                    .log_path = directory_ + "/log",
                                    .pid_path = GetPidPath()})
                          .value();
  }

  // Waits for the state change in options, such as WSTOPPED, and returns its signal.
  int WaitForSignal(int options) const {
    siginfo_t information{};
    EXPECT_EQ(waitid(P_PID, process_.pid, &information, options), 0);
    return information.si_status;
  }

 private:
  std::string directory_ = testing::TempDir() + "waybill-process-XXXXXX";
  ProcessHandle process_;
};

TEST_F(ProcessTest, ZombieIsStopped) {
  const ProcessHandle process = SpawnProgram("/bin/sh", {"-c", "head -n 1 pid"});
  ASSERT_TRUE(WaitUntilStopped({&process, 1}, kTimeout));
  EXPECT_EQ(kill(process.pid, 0), 0);
  EXPECT_EQ(ReadLog(), fmt::format("{}\n", process.pid)) << "the pid file precedes the program";
}

TEST_F(ProcessTest, OtherStartTimeIsNotSignalled) {
  const ProcessHandle process = SpawnProgram("/bin/sleep", {"600"});
  const ProcessHandle earlier_process{process.pid, process.start_time_ticks - 1};
  EXPECT_TRUE(earlier_process.IsStopped());
  EXPECT_TRUE(earlier_process.SendSignal(SIGKILL).ok());
  EXPECT_EQ(ReadPidFile(GetPidPath()).GetState(), ProcessState::kRunning);
}

TEST_F(ProcessTest, PidFileOfAnotherBootIsIgnored) {
  const ProcessHandle process = SpawnProgram("/bin/sleep", {"600"});
  const std::string text = fmt::format("{} {} other-boot", process.pid, process.start_time_ticks);
  ASSERT_TRUE(ReplaceFile(GetPidPath(), text, Durability::kPageCache).ok());
  EXPECT_TRUE(ReadPidFile(GetPidPath()).IsStopped());
}

TEST_F(ProcessTest, KilledProcessIsNeverRunning) {
  const ProcessHandle process = SpawnProgram("/bin/sleep", {"600"});
  ASSERT_TRUE(process.SendSignal(SIGKILL).ok());
  EXPECT_THAT(process.GetState(), testing::AnyOf(ProcessState::kExiting, ProcessState::kStopped));
}

TEST_F(ProcessTest, PausedProcessReceivesSigterm) {
  const ProcessHandle process = SpawnProgram("/bin/sh", {"-c", "kill -STOP $$; exec sleep 600"});
  ASSERT_EQ(WaitForSignal(WSTOPPED), SIGSTOP);
  EXPECT_EQ(process.GetState(), ProcessState::kPaused);
  ASSERT_TRUE(StopProcesses({&process, 1}, kTimeout).ok());
  EXPECT_EQ(WaitForSignal(WEXITED), SIGTERM);
}

TEST_F(ProcessTest, SigkillFollowsTheGracePeriod) {
  const ProcessHandle process =
      SpawnProgram("/bin/sh", {"-c", "trap '' TERM; kill -STOP $$; exec sleep 600"});
  ASSERT_EQ(WaitForSignal(WSTOPPED), SIGSTOP);
  ASSERT_TRUE(StopProcesses({&process, 1}, 10ms).ok());
  EXPECT_EQ(WaitForSignal(WEXITED), SIGKILL);
}

TEST_F(ProcessTest, FailedExecIsLogged) {
  const ProcessHandle process = SpawnProgram("./absent", {});
  ASSERT_TRUE(WaitUntilStopped({&process, 1}, kTimeout));
  EXPECT_EQ(ReadLog(), "cannot execute ./absent: No such file or directory\n");
}

}  // namespace
}  // namespace waybill
