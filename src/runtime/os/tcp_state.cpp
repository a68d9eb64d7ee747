#include "runtime/os/tcp_state.h"

#include <linux/sockios.h>
#include <linux/tcp.h>  // The C library's tcp_info lacks the later fields.
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace weir::os {

std::uint64_t unacknowledged_bytes(const Descriptor& socket) {
  int bytes = 0;
  return ioctl(*socket, SIOCOUTQ, &bytes) == 0 ? bytes : 0;
}

Duration shortest_round_trip(const Descriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(*socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? 1us * info.tcpi_min_rtt : 0us;
}

}  // namespace weir::os
