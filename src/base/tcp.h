#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <string_view>

namespace weir {

/// Sets a new socket up for small writes that must not wait. A listener passes this on to what it accepts.
inline void tune_for_latency(int socket) {
  const int yes = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  // Where BBR is the system's default, it spreads a burst out at the rate that it saw before the burst, and every ten
  // seconds all but stops the connection to measure the round trip. Reno is the one that every user may ask for.
  for (const std::string_view algorithm : {"cubic", "reno"})
    if (::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) == 0) return;
}

}  // namespace weir
