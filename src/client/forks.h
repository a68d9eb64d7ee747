#pragma once

// What the library does when its process forks. The child has none of the parent's other threads, and shares its
// sockets.

namespace weir::client {

/// A number that is greater in a forked child than in its parent. Unlike getpid(), it needs no system call.
unsigned fork_depth();

/// While one lives, a fork() in any other thread waits. It goes around whatever takes a lock of the whole process, as
/// OpenSSL does, since nobody would release that in the child. A thread may have only one at a time, and must not run
/// the application's code meanwhile.
class ForkGuard {
 public:
  ForkGuard();
  ~ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
};

/// Makes a non-blocking TCP socket that no forked child shares, so that its peer sees a hang-up when this process dies.
/// In a child the descriptor is that of a socket which is not connected. Returns -1 if there is none to spare.
int open_unshared_socket(int family);
void close_unshared_socket(int fd);

}  // namespace weir::client
