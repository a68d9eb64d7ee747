#pragma once

#include "base/time.h"
#include "runtime/os/descriptor.h"

namespace weir::os {

/// Measures how long the thread that created it has run, and how long it has waited for a processor.
class ThreadMeter {
 public:
  struct Reading {
    Duration ran{}, queued{};
  };

  ThreadMeter();
  /// Returns the times since the last call. They are zero if the kernel does not report them.
  Reading take();

 private:
  Descriptor file_;
  Reading total_;
};

}  // namespace weir::os
