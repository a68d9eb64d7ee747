#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "base/time.h"
#include "runtime/os/descriptor.h"

namespace weir::net {

/// An edge-triggered epoll set, which EventLoop owns. It reports a descriptor once each time that it becomes readable
/// or writable.
class Poller {
 public:
  Poller();

  /// Closing the descriptor removes it. Returns false if the kernel has no room.
  bool add(int descriptor, std::uint32_t events, std::uint64_t tag);

  /// Sleeps until something happens or `deadline` comes. The span is good until the next wait.
  std::span<const epoll_event> wait(Instant deadline);

 private:
  int wait_for(Duration timeout);

  os::Descriptor epoll_;
  std::vector<epoll_event> events_;
  bool full_ = false;
  bool has_fine_timeouts_ = true;
};

}  // namespace weir::net
