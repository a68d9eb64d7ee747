#include "client/forks.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <set>
#include <thread>

namespace weir::client {
namespace {

/// There is one, which is never destroyed, since clients' threads may outlast main().
struct ForkState {
  static ForkState& of_process();

  void prepare() {
    fork_mutex.lock();
    is_forking = true;
    while (guards > 0) std::this_thread::yield();
  }

  void finish() {
    is_forking = false;
    fork_mutex.unlock();
  }

  void finish_in_child() {
    ++depth;
    guards = 0;
    // The numbers stay in use, because the child's copies of the Sockets still have them.
    for (const int fd : sockets) {
      ::close(fd);
      const int unconnected = ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
      if (unconnected == fd) continue;
      ::dup3(unconnected, fd, O_CLOEXEC);
      ::close(unconnected);
    }
    sockets.clear();
    finish();
  }

  std::atomic<unsigned> depth = 0, guards = 0;
  std::atomic<bool> is_forking = false;
  std::mutex fork_mutex;     ///< It is held for as long as `is_forking`.
  std::mutex sockets_mutex;  ///< It is taken only under a ForkGuard.
  std::set<int> sockets;
};

ForkState& ForkState::of_process() {
  static ForkState* const state = [] {
    ::pthread_atfork([] { of_process().prepare(); }, [] { of_process().finish(); },
                     [] { of_process().finish_in_child(); });
    return new ForkState;
  }();
  return *state;
}

}  // namespace

unsigned fork_depth() { return ForkState::of_process().depth.load(std::memory_order_relaxed); }

ForkGuard::ForkGuard() {
  ForkState& state = ForkState::of_process();
  for (++state.guards; state.is_forking; ++state.guards) {
    --state.guards;
    const std::lock_guard until_forked(state.fork_mutex);
  }
}

ForkGuard::~ForkGuard() { --ForkState::of_process().guards; }

int open_unshared_socket(int family) {
  ForkState& state = ForkState::of_process();
  const ForkGuard guard;
  const int fd = ::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const std::lock_guard lock(state.sockets_mutex);
  if (fd >= 0) state.sockets.insert(fd);
  return fd;
}

void close_unshared_socket(int fd) {
  ForkState& state = ForkState::of_process();
  const ForkGuard guard;
  {
    const std::lock_guard lock(state.sockets_mutex);
    state.sockets.erase(fd);
  }
  ::close(fd);
}

}  // namespace weir::client
