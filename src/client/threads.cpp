#include "client/threads.h"

#include <csignal>

namespace weir::client {
namespace {

/// A thread inherits its creator's mask. One that blocked signals itself would be open to them until it had.
class BlockedSignals {
 public:
  BlockedSignals() {
    sigset_t blocked;
    ::sigfillset(&blocked);
    // These concern what a thread itself does, so a callback has them as it would anywhere else.
    for (const int own :
         {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGABRT, SIGPIPE, SIGXFSZ, SIGTTIN, SIGTTOU, SIGPROF})
      ::sigdelset(&blocked, own);
    ::pthread_sigmask(SIG_BLOCK, &blocked, &before_);
  }
  ~BlockedSignals() { ::pthread_sigmask(SIG_SETMASK, &before_, nullptr); }
  BlockedSignals(const BlockedSignals&) = delete;
  BlockedSignals& operator=(const BlockedSignals&) = delete;

 private:
  sigset_t before_{};
};

}  // namespace

std::jthread start_library_thread(std::function<void(const std::stop_token&)> run) {
  const BlockedSignals blocked;
  return std::jthread(std::move(run));
}

}  // namespace weir::client
