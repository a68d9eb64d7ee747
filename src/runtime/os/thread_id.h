#pragma once

#include <pthread.h>
#include <unistd.h>

#include <ctime>

namespace weir::os {

/// What the kernel calls a thread, and the clock of its processor time. Any thread may use both while that one lives.
struct ThreadId {
  static ThreadId of_this_thread() {
    ThreadId id{gettid()};
    pthread_getcpuclockid(pthread_self(), &id.clock);
    return id;
  }

  pid_t number = 0;
  clockid_t clock{};
};

}  // namespace weir::os
