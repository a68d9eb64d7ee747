#include "runtime/net/poller.h"

#include <algorithm>

#include "base/check.h"

namespace weir::net {

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)), events_(1024) { WEIR_CHECK(epoll_); }

bool Poller::add(int descriptor, std::uint32_t events, std::uint64_t tag) {
  epoll_event event{.events = events | EPOLLET, .data = {.u64 = tag}};
  return epoll_ctl(*epoll_, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

std::span<const epoll_event> Poller::wait(Instant deadline) {
  // The array grows when it was filled, so that a peer's heartbeat does not wait behind thousands of clients.
  if (full_) events_.resize(2 * events_.size());
  int count;
  do {  // SIGSTOP and SIGCONT interrupt the wait. Retry, or the turn would see no input and think every peer silent.
    const Instant now = Instant::clock::now();
    count = wait_for(std::clamp(deadline, now, now + 1h) - now);
  } while (count < 0 && errno == EINTR);
  WEIR_CHECK(count >= 0);
  full_ = static_cast<std::size_t>(count) == events_.size();
  return {events_.data(), static_cast<std::size_t>(count)};
}

int Poller::wait_for(Duration timeout) {
  if (has_fine_timeouts_) {
    const timespec fine{timeout / 1s, timeout % 1s / 1ns};
    const int count = epoll_pwait2(*epoll_, events_.data(), events_.size(), &fine, nullptr);
    if (count >= 0 || errno == EINTR) return count;
    has_fine_timeouts_ = false;  // The kernel is older than 5.11, or seccomp forbids the call.
  }
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return epoll_wait(*epoll_, events_.data(), events_.size(), milliseconds);
}

}  // namespace weir::net
