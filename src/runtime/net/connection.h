#pragma once

#include "base/buffer.h"
#include "ports/network.h"
#include "runtime/os/descriptor.h"
#include "runtime/tls/stream.h"

namespace weir::net {

/// One socket, with its input and output buffers. TcpNetwork owns it and uses it only on the event loop's thread.
/// receive() and send() hide whether the connection uses TLS.
struct Connection {
  ConnectionId id{};
  Buffer output;
  Port port = Port::client;
  os::Descriptor socket;             ///< Empty while a host name is being resolved.
  Buffer input;                      ///< Bytes not yet reported: part of a frame, or frames that a pause held back.
  std::unique_ptr<tls::Stream> tls;  ///< Null for plain TCP.

  std::size_t with_socket_writer = 0;  ///< Bytes handed to the SocketWriter, which precede `output`.

  InputGroup input_group = 0;
  Instant queued_to_read_at;

  bool readable = false;  ///< There may be input or an end of stream that epoll will not report again.
  bool writable = false;  ///< The kernel took all of the last write, or has since announced room.
  bool hung_up = false;   ///< The other side will send no more.
  bool broken = false;    ///< Nothing more can be sent.
  bool closed = false;    ///< It has been closed, and is destroyed at its next write.
  bool paused = false;
  bool unreported = false;  ///< `input` may hold whole frames.
  bool queued_to_read = false, queued_to_write = false;

  std::size_t backlog() const { return with_socket_writer + output.size() + (tls ? tls->outgoing().size() : 0); }
  bool has_to_send() const { return tls ? tls->has_to_send(output) : !output.empty(); }

  /// Appends one read of at most `most` bytes. Returns false at the end of the stream.
  bool receive(Buffer& into, std::size_t most);

  /// Writes as much of `output` as the kernel takes, and returns the number of bytes sent.
  std::size_t send();
};

}  // namespace weir::net
