#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

namespace weir::os {

/// Writes log lines from a thread of its own, so that whoever logs never waits for the disk or pipe behind stderr. That
/// may be the very disk whose hanging is being reported. Lines keep their order. While too many bytes are waiting,
/// further lines are dropped, and a later line says how many. Any thread may call add().
class BackgroundLog {
 public:
  using Writer = std::function<void(std::string_view lines)>;
  static constexpr std::size_t kMostWaitingBytes = 1 << 20;

  explicit BackgroundLog(Writer writer) : writer_(std::move(writer)) {}
  /// Writes what is still waiting.
  ~BackgroundLog();

  void add(std::string_view line);

 private:
  void run();

  const Writer writer_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::string waiting_;
  std::size_t dropped_ = 0;
  bool is_stopping_ = false;
  std::thread thread_{&BackgroundLog::run, this};
};

}  // namespace weir::os
