// Coroutines and their owners.
//
// Cancellation is destruction: destroying a Task or TaskScope destroys the suspended frames, and
// every awaiter unregisters itself in its destructor. A coroutine takes by value each argument
// that its caller does not keep alive, and a lambda with captures is never itself a coroutine.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace waybill {

namespace internal {

using AutoUnlinkHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// A suspended coroutine, linked into at most one list.
struct SuspendedCoroutine : AutoUnlinkHook {
  std::coroutine_handle<> handle;
};
using CoroutineList =
    boost::intrusive::list<SuspendedCoroutine, boost::intrusive::constant_time_size<false>>;

template <typename Value>
struct ResultStorage {
  std::optional<Value> result;
  template <typename Source = Value>
  void return_value(Source&& value) {
    result.emplace(std::forward<Source>(value));
  }
  Value TakeResult() { return std::move(*result); }
};

template <>
struct ResultStorage<void> {
  void return_void() {}
  void TakeResult() {}
};

}  // namespace internal

// A coroutine that starts when it is awaited or spawned.
template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::ResultStorage<Value> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  Value await_resume() { return handle_.promise().TakeResult(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// Owns background tasks. Declare it as the last member, so that its tasks are destroyed before the
// state that they use. A task must not destroy or cancel the scope that owns it.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelTasks(); }

  // Runs task until its first suspension, then returns.
  void Spawn(Task<> task);
  void CancelTasks();
  bool IsEmpty() const { return tasks_.empty(); }

 private:
  internal::CoroutineList tasks_;
};

}  // namespace waybill
