#pragma once

#include <span>
#include <string_view>

#include "base/buffer.h"

namespace weir::client {

/// A TCP connection that never blocks. All bytes pass through receive() and send(), so this is where TLS would go.
class Socket {
 public:
  /// Starts connecting to HOST:PORT or [IPV6]:PORT. Only looking up a host's name may block.
  explicit Socket(std::string_view address);
  ~Socket();
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;

  /// Negative if connecting failed at once.
  int fd() const { return fd_; }

  struct Received {
    Bytes bytes;
    bool closed = false;
  };
  Received receive(std::span<char> into);

  /// Sends and consumes what it can. If the connection is broken it drops all, and leaves receive() to report that,
  /// after the broker's last words.
  void send(Buffer& output);

 private:
  int fd_ = -1;
};

}  // namespace weir::client
