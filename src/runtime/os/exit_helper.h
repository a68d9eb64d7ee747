#pragma once

#include <memory>

#include "runtime/os/descriptor.h"

namespace weir::os {

/// Makes this process's sockets close the moment that it dies, which is how its peers learn of a crash.
///
/// Linux frees a dead process's memory before it closes its files, which takes most of 100 ms if the process has used
/// AIO. That work falls to the last process that shares the memory, so this class starts a child that shares it and
/// only waits for its parent to exit. If the child cannot be started, sockets merely close later.
class ExitHelper {
 public:
  /// The child keeps the descriptor `held` open until the memory has been freed, by when any AIO write has ended.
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
