#include "server/signals.h"

#include <unistd.h>
#include <atomic>
#include <csignal>
#include <thread>

namespace weir::server {
namespace {

std::atomic<bool> has_had_sighup;
std::atomic<loop::EventLoop*> running_loop;
/// The handler may run on any thread, and the loop must outlive its call.
std::atomic<bool> has_stopped_the_loop;

/// A broker recovers from any kind of exit, so an orderly stop gets only two seconds. A second signal exits at once.
void on_stop_signal(int) {
  loop::EventLoop* loop = running_loop.exchange(nullptr);
  if (!loop) _exit(0);
  loop->stop();
  has_stopped_the_loop = true;
  alarm(2);
}

}  // namespace

void handle_signals() {
  for (const int number : {SIGINT, SIGTERM, SIGALRM}) std::signal(number, on_stop_signal);
  std::signal(SIGHUP, [](int) { has_had_sighup = true; });
}

bool take_sighup() { return has_had_sighup && has_had_sighup.exchange(false); }

bool run_until_stopped(loop::EventLoop& loop, loop::Protocol& protocol) {
  running_loop = &loop;
  try {
    loop.run(protocol);
  } catch (...) {
    running_loop = nullptr;
    throw;
  }
  const bool was_signalled = running_loop.exchange(nullptr) == nullptr;
  while (was_signalled && !has_stopped_the_loop) std::this_thread::yield();
  return was_signalled;
}

}  // namespace weir::server
