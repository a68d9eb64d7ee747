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
  // A peer's heartbeat must not queue behind thousands of clients, so take all that there is.
  if (full_) events_.resize(2 * events_.size());
  int count;
  do {  // Being stopped and continued interrupts the wait; a turn that then saw no input would find every peer silent.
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
    has_fine_timeouts_ = false;  // Before Linux 5.11, or refused by a container's filter.
  }
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return epoll_wait(*epoll_, events_.data(), events_.size(), milliseconds);
}

}  // namespace weir::net
