#pragma once

#include "core/log/storage/local_log.h"

namespace weir {

/// A binary search of a log for the last entry that is *before* some point. It never waits for the disk, and the log
/// may grow or be trimmed between its steps.
class LogSearch {
 public:
  /// Whether the entry is before the point, or nothing if it does not tell. The next entry is then asked instead.
  using Test = std::function<std::optional<bool>(Bytes entry)>;
  enum class Progress { done, awaits_disk, out_of_budget };
  static constexpr std::int64_t kWorkOfAnEntry = 2000;

  LogSearch(Offset through, Test is_before)
      : is_before_(std::move(is_before)), through_(through), before_the_rest_(through) {}

  /// The budget is in nanoseconds.
  Progress run(LocalLog& log, std::int64_t& budget);
  /// The last entry that has been found to be before the point, or zero.
  Offset last_before() const { return last_before_; }
  /// The entry before the first that has been found not to be, or else the end of the range.
  Offset before_the_rest() const { return before_the_rest_; }

 private:
  Test is_before_;
  Offset last_before_ = 0, through_;  ///< The entries between these are left.
  Offset before_the_rest_;
  /// The upper half of those begins after `middle_`, and its entries up to `silent_through_` did not tell.
  std::optional<Offset> middle_;
  Offset silent_through_ = 0;
};

}  // namespace weir
