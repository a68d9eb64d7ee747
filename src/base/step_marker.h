#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

namespace weir {

/// Records what a thread is working on, so that a signal handler on that thread can name the cause of a crash or hang.
/// Only that thread writes it. Marking a step costs three plain stores. Steps do not nest.
template <class Subject>
class StepMarker {
 public:
  /// The step lasts until this object is destroyed.
  class Step {
   public:
    Step(StepMarker& marker, Subject subject) : marker_(marker) {
      marker_.subject_.store(subject, std::memory_order_relaxed);
      marker_.advance();
    }
    ~Step() { marker_.advance(); }
    Step(const Step&) = delete;
    Step& operator=(const Step&) = delete;

   private:
    StepMarker& marker_;
  };

  /// Returns nothing between steps.
  std::optional<Subject> subject() const {
    if (progress() % 2 == 0) return std::nullopt;
    return subject_.load(std::memory_order_relaxed);
  }
  /// Rises whenever a step begins or ends. Any thread may read it.
  std::uint64_t progress() const { return progress_.load(std::memory_order_relaxed); }

 private:
  /// The fences only keep the compiler from moving work into or out of the step.
  void advance() {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    progress_.store(progress() + 1, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  std::atomic<Subject> subject_{};
  std::atomic<std::uint64_t> progress_ = 0;
};

}  // namespace weir
