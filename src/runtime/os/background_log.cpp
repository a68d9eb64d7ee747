#include "runtime/os/background_log.h"

#include <utility>

#include "runtime/os/process.h"

namespace weir::os {

BackgroundLog::~BackgroundLog() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  wake_.notify_one();
  thread_.join();
}

void BackgroundLog::add(std::string_view line) {
  std::unique_lock lock(mutex_);
  if (waiting_.size() >= kMostWaitingBytes) {
    ++dropped_;
    return;
  }
  waiting_ += line;
  lock.unlock();
  wake_.notify_one();
}

std::uint64_t BackgroundLog::add_for_sure(std::string_view line) {
  const std::lock_guard lock(mutex_);
  sure_waiting_ += line;
  wake_.notify_one();
  return ++sure_added_;
}

void BackgroundLog::run() {
  constexpr std::chrono::milliseconds kBetweenTries{100};
  name_this_thread("weir-log");
  for (bool may_be_torn = false;;) {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return is_stopping_ || !waiting_.empty() || !sure_waiting_.empty(); });
    if (waiting_.empty() && sure_waiting_.empty()) return;
    std::string lines = (may_be_torn ? "\n" : "") + std::exchange(waiting_, {}) + sure_waiting_;
    const std::size_t dropped = std::exchange(dropped_, 0), sure_bytes = sure_waiting_.size();
    const std::uint64_t sure_through = sure_added_;
    lock.unlock();
    if (dropped > 0) lines += log_line("log_lines_dropped", std::to_string(dropped));
    may_be_torn = !writer_(lines) || (sure_bytes > 0 && !flusher_());
    lock.lock();
    if (!may_be_torn) {
      sure_waiting_.erase(0, sure_bytes);
      sure_written_ = sure_through;
    } else if (wake_.wait_for(lock, kBetweenTries, [this] { return is_stopping_; })) {
      return;
    }
  }
}

}  // namespace weir::os
