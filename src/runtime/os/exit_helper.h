#pragma once

#include <memory>

#include "runtime/os/descriptor.h"

namespace weir::os {

/// Makes this process's sockets close the moment that it dies, which is how its peers learn of a crash.
///
/// Linux takes down a dead process's memory before it closes its files, and that takes most of 100 ms if it has used
/// AIO. The work falls to the last process that has the memory, so this starts one that shares it and does nothing
/// but outlive us. If it cannot be started, sockets merely close later.
class ExitHelper {
 public:
  /// The descriptor `held` is kept open until the memory is gone, and with it any write that was under way.
  explicit ExitHelper(int held);
  ~ExitHelper();

 private:
  struct ChildState;
  static int wait_for_parent_exit(void* state);

  std::unique_ptr<ChildState> child_state_;
  Descriptor pipe_write_end_;  ///< The writing end of a pipe, which the other process reads.
  pid_t pid_ = -1;
};

}  // namespace weir::os
