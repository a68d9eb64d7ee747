#pragma once

#include "base/time.h"
#include "runtime/os/descriptor.h"

namespace weir::os {

/// Tells how the thread that made it has fared with the scheduler.
class ThreadMeter {
 public:
  struct Reading {
    Duration ran{}, queued{};
  };

  ThreadMeter();
  /// Since the last call. All zero if the kernel does not say.
  Reading take();

 private:
  Descriptor file_;
  Reading total_;
};

}  // namespace weir::os
