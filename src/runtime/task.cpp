#include "runtime/task.h"

namespace waybill {
namespace {

// A frame that destroys itself on completion, which also unlinks it from its scope.
struct RootTask {
  struct promise_type : internal::SuspendedCoroutine {
    RootTask get_return_object() {
      handle = std::coroutine_handle<promise_type>::from_promise(*this);
      return {this};
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }
  };

  promise_type* promise;
};

RootTask RunRootTask(Task<> task) { co_await task; }

}  // namespace

void TaskScope::Spawn(Task<> task) {
  internal::SuspendedCoroutine& root = *RunRootTask(std::move(task)).promise;
  tasks_.push_back(root);
  root.handle.resume();
}

void TaskScope::CancelTasks() {
  while (!tasks_.empty()) tasks_.back().handle.destroy();
}

}  // namespace waybill
