#include "runtime/os/exit_helper.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

namespace weir::os {

struct ExitHelper::ChildState {
  int held, pipe;
  alignas(16) char stack[64 << 10];
};

// This shares even the thread-local variables of its parent, so it makes bare system calls and nothing else.
int ExitHelper::wait_for_parent_exit(void* argument) {
  const auto* state = static_cast<const ChildState*>(argument);
  const int low = std::min(state->held, state->pipe), high = std::max(state->held, state->pipe);
  const auto close_between = [](int above, int below) {
    return above + 1 == below || syscall(SYS_close_range, above + 1, below - 1, 0) == 0;
  };
  if (!close_between(-1, low) || !close_between(low, high) || !close_between(high, INT32_MAX)) return 1;
  syscall(SYS_prctl, PR_SET_NAME, "weir-exit");
  char byte;
  return syscall(SYS_read, state->pipe, &byte, 1);
}

ExitHelper::ExitHelper([[maybe_unused]] int held) {
#ifndef WEIR_SANITIZED  // Sanitizers treat every clone() as a fork().
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return;
  const Descriptor reading(ends[0]);
  pipe_write_end_ = Descriptor(ends[1]);
  child_state_ = std::make_unique<ChildState>(ChildState{held, *reading});
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);  // Our handlers must not run there.
  pid_ = clone(wait_for_parent_exit, std::end(child_state_->stack), CLONE_VM, child_state_.get());
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
#endif
}

ExitHelper::~ExitHelper() {
  if (pid_ < 0) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, __WALL) < 0 && errno == EINTR) continue;
}

}  // namespace weir::os
