#pragma once

#include <coroutine>
#include <cstdint>
#include <exception>
#include <utility>

#include "matching/filter/cost.h"

namespace weir::match {

/// A long computation that runs in slices. It is a coroutine that says `co_yield work` after each small piece.
class Sliced {
 public:
  struct promise_type {
    Sliced get_return_object() { return Sliced(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(Work work) {
      done += work;
      return {};
    }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    Work done = 0;
  };

  Sliced(Sliced&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Sliced() {
    if (handle_) handle_.destroy();
  }

  bool is_done() const { return handle_.done(); }
  /// Runs the next piece, and returns its estimated work.
  Work advance() {
    handle_.resume();
    return std::exchange(handle_.promise().done, 0);
  }

 private:
  explicit Sliced(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace weir::match
