#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <csignal>
#include <ctime>
#include <functional>
#include <new>
#include <optional>
#include <thread>
#include <vector>

#include "base/time.h"
#include "core/cluster/crash_report.h"
#include "runtime/dns/resolver.h"
#include "runtime/os/signal_stack.h"
#include "runtime/os/socket.h"
#include "runtime/os/thread_id.h"
#include "runtime/tls/context.h"

namespace weir::server {

/// Reports a crash or a hang inside one filter to the broker that would take over the filter's session, so that the
/// same filter does not bring that broker down too. A crash anywhere else, or a signal from another process, is not
/// reported.
///
/// Signal handlers on the threads that run filters only copy the report, and a separate thread sends it. A crashing
/// process waits a few seconds at most for that, with its sockets still open, so the report arrives before failover
/// begins.
///
/// The broker process owns it. It must be created and destroyed on the broker's thread, and there may be only one.
class CrashReporter {
 public:
  struct Options {
    /// The threads that may run filters. The next two are given an index into this.
    std::vector<os::ThreadId> threads = {os::ThreadId::of_this_thread()};
    /// Called in signal handlers on that thread, so it must neither allocate nor lock.
    std::function<std::optional<Suspect>(std::size_t thread)> suspect;
    /// Rises whenever that thread begins or finishes a filter. Called in those handlers too, and on another thread.
    std::function<std::uint64_t(std::size_t thread)> progress;
    /// A filter that uses this much processor time has hung. A process that is paused or starved uses none.
    Duration hang{};
    /// A filter that takes this long by the clock is reported as stalled, since failover may begin before it is known
    /// to have hung.
    Duration stall{};
    std::optional<os::Endpoint> source;
    tls::Context tls;
    /// Where reports are likely to go. Their names are looked up now, in case the name server is slow then.
    std::vector<std::string> likely_targets;
  };

  explicit CrashReporter(Options options);
  ~CrashReporter();

 private:
  static constexpr std::array kFatalSignals{SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL};

  struct Watched {
    std::uint64_t progress_at_tick = 0;
    std::atomic<std::int64_t> ticks_without_progress = 0;
    std::optional<timer_t> timer;
  };
  /// A copy of a Suspect that needs no heap.
  struct PendingReport {
    CrashReport report;  ///< The session's name in it is a view of `text`, and so is `address`.
    Bytes address;
    std::array<char, 2048> text;
    std::size_t thread = 0;
    std::uint64_t progress = 0;
    /// A handler sets the first, fills in the rest, and sets the second. The sending thread clears both when it is
    /// done.
    std::atomic<bool> is_taken = false, is_pending = false;
  };

  static void on_fatal_signal(int number, siginfo_t* info, void*);
  static void on_tick(int);
  static void on_out_of_memory();
  /// Returns nothing on a thread that is not watched.
  std::optional<std::size_t> this_thread() const;
  bool has_hung(std::size_t thread) const;
  void start_ticks(std::size_t thread);
  void post(PendingReport& pending, std::size_t thread);
  void send_reports();
  void watch_hang();
  void send(const PendingReport& pending, CrashReport::Kind kind);
  std::optional<os::Endpoint> look_up(const os::Address& address, Instant deadline);

  const Options options_;
  dns::Resolver resolver_;
  std::vector<Watched> watched_;
  PendingReport crash_, hang_;
  std::atomic<bool> is_out_of_memory_ = false, is_stopping_ = false;

  std::array<struct sigaction, kFatalSignals.size()> actions_before_{};
  std::new_handler new_handler_before_ = nullptr;
  os::SignalStack signal_stack_;
  sem_t wake_;
  std::thread sender_;
};

}  // namespace weir::server
