#include "server/connection.h"

#include <sys/socket.h>

namespace weir::server {

bool Connection::receive(Buffer& into, std::size_t most) {
  const ssize_t count = recv(*socket, into.room(most), most, 0);
  if (count <= 0) {
    readable = false;
    return count < 0 && errno == EAGAIN && !broken;
  }
  into.commit(count);
  // A short read has emptied the socket, which saves asking again. But an end that came with the bytes is still there.
  readable = static_cast<std::size_t>(count) == most || hung_up || broken;
  return true;
}

std::size_t Connection::send() {
  if (broken) output.clear();
  if (!writable || output.empty()) return 0;
  const ssize_t count = ::send(*socket, output.data(), output.size(), MSG_NOSIGNAL);
  if (count < 0 && errno != EAGAIN) broken = readable = true;
  if (count > 0) output.consume(count);
  writable = output.empty();
  return std::max<ssize_t>(count, 0);
}

}  // namespace weir::server
