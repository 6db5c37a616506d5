#pragma once

#include <cstddef>
#include <memory>
#include <utility>

namespace waybill {

// A limited quantity, such as bytes in flight, that requests share. Event loop thread only.
class Budget {
 public:
  // Reservations of up to small_amount may exceed limit by small_allowance in total, so that large
  // ones cannot starve them.
  explicit Budget(size_t limit, size_t small_amount = 0, size_t small_allowance = 0)
      : state_(std::make_shared<State>(limit, small_amount, small_allowance)) {}

  size_t GetLimit() const { return state_->limit; }
  size_t GetReservedAmount() const { return state_->reserved; }

 private:
  friend class Reservation;

  struct State {
    size_t limit = 0;
    size_t small_amount = 0;
    size_t small_allowance = 0;
    size_t reserved = 0;
  };

  std::shared_ptr<State> state_;
};

// A share of a Budget, released on destruction. It may outlive the budget.
class Reservation {
 public:
  Reservation() = default;
  Reservation(Reservation&& other) noexcept
      : state_(std::move(other.state_)), amount_(std::exchange(other.amount_, 0)) {}
  Reservation& operator=(Reservation&& other) noexcept {
    std::swap(state_, other.state_);
    std::swap(amount_, other.amount_);
    return *this;
  }
  ~Reservation() {
    if (state_) state_->reserved -= amount_;
  }

  // Raises this share of budget to amount. The only holder may exceed the limit, so that a retry
  // of any amount can succeed. Every call names the same budget.
  [[nodiscard]] bool TryGrow(const Budget& budget, size_t amount) {
    state_ = budget.state_;
    return TryGrow(amount);
  }
  // The same, for the budget of an earlier call.
  [[nodiscard]] bool TryGrow(size_t amount) {
    if (amount <= amount_) return true;
    const size_t other_amount = state_->reserved - amount_;
    const size_t allowance = amount <= state_->small_amount ? state_->small_allowance : 0;
    if (other_amount > 0 && other_amount + amount > state_->limit + allowance) return false;
    state_->reserved = other_amount + amount;
    amount_ = amount;
    return true;
  }

 private:
  std::shared_ptr<Budget::State> state_;
  size_t amount_ = 0;
};

}  // namespace waybill
