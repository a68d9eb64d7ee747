#pragma once

#include <string_view>

#include "base/buffer.h"
#include "base/time.h"
#include "client/host_lookup.h"
#include "runtime/tls/stream.h"

namespace weir::client {

/// A non-blocking TCP connection, which uses TLS unless the context is empty. The Driver owns it.
class Socket {
 public:
  /// Prepares to connect to HOST:PORT or [IPV6]:PORT. It never blocks. The connection comes
  /// from `source_host`, if that is given and the address can be reached from there.
  Socket(std::string_view address, const tls::Context& context, const std::string& source_host = {});
  ~Socket();
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;

  /// Whether it has yet to begin connecting. Call connect_if_resolved() now and then until it has, since the host's
  /// name may have to be looked up.
  bool is_pending() const { return destination_ != nullptr; }
  void connect_if_resolved();

  /// Negative while it is pending, or if connecting failed at once.
  int fd() const { return fd_; }

  /// As the kernel has measured it. Zero until it is connected.
  Duration round_trip() const;
  /// See Network::unacknowledged_for().
  Duration unacknowledged_for() const;

  struct Received {
    Bytes bytes;
    bool closed = false;
    bool more = false;  ///< The socket may not be empty yet.
  };
  /// The bytes replace whatever `scratch` held.
  Received receive(Buffer& scratch);

  /// Sends and consumes as much as it can. If the connection is broken it drops all the output. receive() reports the
  /// failure later, after whatever the broker had sent.
  void send(Buffer& output);

  bool has_to_send(const Buffer& output) const { return tls_ ? tls_->has_to_send(output) : !output.empty(); }
  /// Null for plain TCP.
  const tls::Stream* tls() const { return tls_.get(); }

 private:
  struct Destination;

  ssize_t receive_tls(Buffer& plain, std::size_t most_bytes);

  std::unique_ptr<Destination> destination_;
  std::optional<HostLookup> unanswered_;  ///< From when its address is tried until something is received.
  int fd_ = -1;
  std::unique_ptr<tls::Stream> tls_;
};

}  // namespace weir::client
