#pragma once

#include <csignal>
#include <memory>

namespace weir::os {

/// While it exists, signal handlers of the thread that made it have a stack of their own, so that one can still run
/// after a stack overflow.
class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = memory_.get(), .ss_size = kBytes};
    sigaltstack(&stack, &before_);
  }
  ~SignalStack() { sigaltstack(&before_, nullptr); }

 private:
  static constexpr std::size_t kBytes = 256 << 10;

  std::unique_ptr<char[]> memory_ = std::make_unique_for_overwrite<char[]>(kBytes);
  stack_t before_{};
};

}  // namespace weir::os
