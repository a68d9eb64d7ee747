#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>

namespace weir::os {

/// Whether a socket's error means that the other end has closed or reset the connection, and not that it fell silent.
inline bool is_reset(int error) { return error == ECONNRESET || error == EPIPE; }

/// Whether TCP was resending in vain when the connection ended. A reset then follows a silence. It comes from a client
/// that gave up on the connection while it was cut off, and it overtakes whatever that client said last.
inline bool was_resending(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 && info.tcpi_retransmits > 0;
}

}  // namespace weir::os
