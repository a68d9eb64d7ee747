#include "runtime/os/exit_helper.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

namespace weir::os {
namespace {

struct SocketPair {
  SocketPair() {
    int ends[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    ours = Descriptor(ends[0]);
    theirs = Descriptor(ends[1]);
  }
  bool is_closed(int flags) {
    char byte;
    return recv(*ours, &byte, 1, flags) == 0;
  }
  Descriptor ours, theirs;
};

TEST(ExitHelper, KeepsOpenOnlyWhatItWasGivenAndEndsWithItsProcess) {
#ifdef WEIR_SANITIZED
  GTEST_SKIP() << "sanitizers treat every clone() as a fork()";
#endif
  SocketPair before, held, after;
  const pid_t child = fork();
  if (child == 0) {
    const ExitHelper exit_helper(*held.theirs);
    held.theirs = {};
    before.theirs = {};
    after.theirs = {};
    pause();
  }
  held.theirs = {};
  before.theirs = {};
  after.theirs = {};
  EXPECT_TRUE(before.is_closed(0));
  EXPECT_TRUE(after.is_closed(0));
  EXPECT_FALSE(held.is_closed(MSG_DONTWAIT));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_TRUE(held.is_closed(0));
}

}  // namespace
}  // namespace weir::os
