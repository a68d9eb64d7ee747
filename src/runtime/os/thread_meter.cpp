#include "runtime/os/thread_meter.h"

#include <fcntl.h>

#include <cstdlib>

namespace weir::os {

ThreadMeter::ThreadMeter() : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) { take(); }

ThreadMeter::Reading ThreadMeter::take() {
  char text[80] = {}, *rest = text;
  if (pread(*file_, text, sizeof text - 1, 0) <= 0) return {};
  const auto next = [&] { return std::chrono::nanoseconds(std::strtoll(rest, &rest, 10)); };
  const Reading before = total_;
  total_.ran = next();
  total_.queued = next();
  return {total_.ran - before.ran, total_.queued - before.queued};
}

}  // namespace weir::os
