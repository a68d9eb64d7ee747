#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "weir/error.h"

namespace weir::bench {

/// Is called periodically during a wait, which ends if it returns false.
using KeepWaiting = std::function<bool()>;

/// Owns a socket between shards. Its calls block, but a KeepWaiting callback can cancel them.
class Socket {
 public:
  enum class Kind { stream, datagram };

  Socket() = default;
  Socket(Socket&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Socket& operator=(Socket&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Socket();

  static Result<Socket> listen(Kind kind, const std::string& host, std::uint16_t port);
  static Result<Socket> connect(Kind kind, const std::string& host, std::uint16_t port);

  explicit operator bool() const { return fd_ >= 0; }
  int fd() const { return fd_; }
  std::uint16_t port() const;
  bool readable(int within_ms) const;

  std::optional<Socket> accept(const KeepWaiting& keep_waiting) const;
  /// Messages on a stream have their length in front.
  bool send(std::string_view message, const KeepWaiting& keep_waiting) const;
  std::optional<std::string> receive(const KeepWaiting& keep_waiting) const;

 private:
  explicit Socket(int fd) : fd_(fd) {}
  static Result<Socket> open(Kind kind, const std::string& host, std::uint16_t port, bool listening);
  bool await(short events, const KeepWaiting& keep_waiting) const;
  bool write(std::string_view bytes, const KeepWaiting& keep_waiting) const;
  std::optional<std::string> read(std::size_t count, const KeepWaiting& keep_waiting) const;

  int fd_ = -1;
};

}  // namespace weir::bench
