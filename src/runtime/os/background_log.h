#pragma once

#include <atomic>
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
  /// Returns whether it wrote them all.
  using Writer = std::function<bool(std::string_view lines)>;
  /// Returns whether what has been written would outlast a power cut.
  using Flusher = std::function<bool()>;
  static constexpr std::size_t kMostWaitingBytes = 1 << 20;

  explicit BackgroundLog(
      Writer writer, Flusher flusher = [] { return true; })
      : writer_(std::move(writer)), flusher_(std::move(flusher)) {}
  /// Writes what is still waiting.
  ~BackgroundLog();

  void add(std::string_view line);
  /// Such a line is never dropped, and is tried again until it is written and flushed. Lines that are added meanwhile
  /// may pass it. Returns its number.
  std::uint64_t add_for_sure(std::string_view line);
  bool has_written(std::uint64_t number) const { return sure_written_ >= number; }

 private:
  void run();

  const Writer writer_;
  const Flusher flusher_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::string waiting_, sure_waiting_;
  std::uint64_t sure_added_ = 0;
  std::atomic<std::uint64_t> sure_written_ = 0;
  std::size_t dropped_ = 0;
  bool is_stopping_ = false;
  std::thread thread_{&BackgroundLog::run, this};
};

}  // namespace weir::os
