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

void BackgroundLog::run() {
  name_this_thread("weir-log");
  for (;;) {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return is_stopping_ || !waiting_.empty(); });
    if (waiting_.empty()) return;
    std::string lines = std::exchange(waiting_, {});
    const std::size_t dropped = std::exchange(dropped_, 0);
    lock.unlock();
    if (dropped > 0) lines += log_line("log_lines_dropped", std::to_string(dropped));
    writer_(lines);
  }
}

}  // namespace weir::os
