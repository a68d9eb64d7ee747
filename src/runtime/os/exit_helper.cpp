#include "runtime/os/exit_helper.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

namespace weir::os {

struct ExitHelper::Brief {
  int held, pipe;
  alignas(16) char stack[64 << 10];
};

// This shares even the thread-local variables of its parent, so it makes bare system calls and nothing else.
int ExitHelper::wait_for_death(void* argument) {
  const auto* brief = static_cast<const Brief*>(argument);
  const int low = std::min(brief->held, brief->pipe), high = std::max(brief->held, brief->pipe);
  const auto close_between = [](int above, int below) {
    return above + 1 == below || syscall(SYS_close_range, above + 1, below - 1, 0) == 0;
  };
  if (!close_between(-1, low) || !close_between(low, high) || !close_between(high, INT32_MAX)) return 1;
  syscall(SYS_prctl, PR_SET_NAME, "weir-exit");
  char never;
  return syscall(SYS_read, brief->pipe, &never, 1);
}

ExitHelper::ExitHelper([[maybe_unused]] int held) {
#ifndef WEIR_SANITIZED  // Sanitizers take any clone for a fork.
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return;
  const Descriptor reading(ends[0]);
  life_ = Descriptor(ends[1]);
  brief_ = std::make_unique<Brief>(Brief{held, *reading});
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);  // Our handlers must not run there.
  pid_ = clone(wait_for_death, std::end(brief_->stack), CLONE_VM, brief_.get());
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
#endif
}

ExitHelper::~ExitHelper() {
  if (pid_ < 0) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, __WALL) < 0 && errno == EINTR) continue;
}

}  // namespace weir::os
