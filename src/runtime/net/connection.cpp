#include "runtime/net/connection.h"

#include <sys/socket.h>

namespace weir::net {

bool Connection::receive(Buffer& into, std::size_t most) {
  const ssize_t count = tls ? tls->receive(*socket, into, most) : recv(*socket, into.room(most), most, 0);
  if (count <= 0) {
    readable = false;
    return count < 0 && errno == EAGAIN && !broken;
  }
  if (!tls) into.commit(count);
  // A short read means that the socket is empty, which saves a system call to find that out. But if the other side has
  // closed, one more read is needed to report the end of the stream.
  readable = static_cast<std::size_t>(count) == most || hung_up || broken;
  return true;
}

std::size_t Connection::send() {
  if (broken) {
    output.clear();
    return 0;
  }
  if (!writable || !has_to_send()) return 0;
  const ssize_t count = tls ? tls->send(*socket, output) : ::send(*socket, output.data(), output.size(), MSG_NOSIGNAL);
  if (count < 0 && (tls || errno != EAGAIN)) {
    broken = readable = true;
  }
  if (count > 0 && !tls) output.consume(count);
  writable = !has_to_send();
  return std::max<ssize_t>(count, 0);
}

}  // namespace weir::net
