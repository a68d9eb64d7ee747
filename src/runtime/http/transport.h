#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <optional>

#include "runtime/tls/context.h"

namespace weir::http {

/// A socket that may have TLS on it, in the form that Beast reads and writes. It cannot be moved.
class Transport {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using executor_type = Socket::executor_type;

  explicit Transport(Socket socket) : socket_(std::move(socket)) {}
  Transport(Transport&&) = delete;

  Socket& socket() { return socket_; }
  executor_type get_executor() { return socket_.get_executor(); }

  /// Does the handshake, if `context` is for TLS, and calls `done` with an error code. Only a client names a `host`.
  template <class Done>
  void secure(const tls::Context& context, const std::string& host, Done done) {
    if (!context) return done(boost::system::error_code());
    tls_.emplace(socket_, context.begin(host));
    tls_->async_handshake(SSL_is_server(tls_->native_handle()) ? tls_->server : tls_->client, std::move(done));
  }

  /// It is empty without TLS.
  std::optional<std::chrono::seconds> peer_validity_left() {
    return tls_ ? tls::peer_validity_left(tls_->native_handle()) : std::nullopt;
  }

  /// Takes over OpenSSL's state for a connection whose handshake is done.
  void adopt(ssl_st* established) { tls_.emplace(socket_, established); }

  template <class Buffers, class Done>
  void async_read_some(const Buffers& into, Done&& done) {
    if (tls_) {
      tls_->async_read_some(into, std::forward<Done>(done));
    } else {
      socket_.async_read_some(into, std::forward<Done>(done));
    }
  }

  template <class Buffers, class Done>
  void async_write_some(const Buffers& from, Done&& done) {
    if (tls_) {
      tls_->async_write_some(from, std::forward<Done>(done));
    } else {
      socket_.async_write_some(from, std::forward<Done>(done));
    }
  }

 private:
  Socket socket_;
  std::optional<boost::asio::ssl::stream<Socket&>> tls_;
};

}  // namespace weir::http
