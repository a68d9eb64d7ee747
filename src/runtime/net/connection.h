#pragma once

#include "base/buffer.h"
#include "ports/network.h"
#include "runtime/os/descriptor.h"
#include "runtime/tls/stream.h"

namespace weir::net {

/// One socket and the bytes on their way in and out. receive() and send() are the only places where bytes cross to
/// the kernel, and so the only ones that know of TLS.
struct Connection {
  ConnectionId id{};
  Buffer output;
  Port port = Port::client;
  os::Descriptor socket;  ///< Empty while a host name is being resolved.
  Buffer input;           ///< Only what could not be reported when read: part of a frame, or frames after a pause.
  std::unique_ptr<tls::Stream> tls;  ///< Null for plain TCP.

  std::size_t with_socket_writer = 0;  ///< Bytes that go before `output`.

  bool readable = false;  ///< The kernel may hold bytes, or an end, that it will not announce again.
  bool writable = false;  ///< The kernel took all of the last write, or has since announced room.
  bool hung_up = false;   ///< The other side will send no more.
  bool broken = false;    ///< Nothing more can be sent.
  bool closed = false;    ///< The protocol is done with it, and it goes when the turn ends.
  bool paused = false;
  bool unreported = false;  ///< `input` may hold whole frames.
  bool queued_to_read = false, queued_to_write = false;

  std::size_t backlog() const { return with_socket_writer + output.size() + (tls ? tls->outgoing().size() : 0); }
  bool has_to_send() const { return tls ? tls->has_to_send(output) : !output.empty(); }

  /// Appends one read of at most `most` bytes. Returns false at the end of the stream.
  bool receive(Buffer& into, std::size_t most);

  /// One write of as much of `output` as the kernel takes. Returns how much that was.
  std::size_t send();
};

}  // namespace weir::net
