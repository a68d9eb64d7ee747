#include "bench/generator/shards/socket.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/buffer.h"

namespace weir::bench {

Socket::~Socket() {
  if (fd_ >= 0) ::close(fd_);
}

Result<Socket> Socket::listen(Kind kind, const std::string& host, std::uint16_t port) {
  return open(kind, host, port, true);
}
Result<Socket> Socket::connect(Kind kind, const std::string& host, std::uint16_t port) {
  return open(kind, host, port, false);
}

Result<Socket> Socket::open(Kind kind, const std::string& host, std::uint16_t port, bool listening) {
  const bool stream = kind == Kind::stream;
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = stream ? SOCK_STREAM : SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found))
    return Error{Code::unavailable, fmt::format("{}: {}", host, ::gai_strerror(error))};
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> address(found, ::freeaddrinfo);

  Socket socket(::socket(AF_INET, hints.ai_socktype | SOCK_CLOEXEC, 0));
  const int on = 1;
  const timeval connect_timeout{2, 0};
  ::setsockopt(socket.fd_, SOL_SOCKET, SO_SNDTIMEO, &connect_timeout, sizeof connect_timeout);
  if (stream) ::setsockopt(socket.fd_, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (stream) ::setsockopt(socket.fd_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if ((listening ? ::bind : ::connect)(socket.fd_, address->ai_addr, address->ai_addrlen) == 0 &&
      (!listening || !stream || ::listen(socket.fd_, SOMAXCONN) == 0))
    return socket;
  return Error{errno == EADDRINUSE ? Code::address_in_use : Code::unavailable,
               fmt::format("{}:{}: {}", host, port, std::strerror(errno))};
}

std::uint16_t Socket::port() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  ::getsockname(fd_, reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

bool Socket::readable(int within_ms) const {
  pollfd watched{fd_, POLLIN};
  return ::poll(&watched, 1, within_ms) > 0;
}

bool Socket::await(short events, const KeepWaiting& keep_waiting) const {
  for (pollfd watched{fd_, events}; ::poll(&watched, 1, 100) <= 0;)
    if (!keep_waiting()) return false;
  return true;
}

std::optional<Socket> Socket::accept(const KeepWaiting& keep_waiting) const {
  if (!await(POLLIN, keep_waiting)) return std::nullopt;
  Socket accepted(::accept4(fd_, nullptr, nullptr, SOCK_CLOEXEC));
  return accepted ? std::optional(std::move(accepted)) : std::nullopt;
}

bool Socket::send(std::string_view message, const KeepWaiting& keep_waiting) const {
  char length[sizeof(std::uint32_t)];
  store<std::uint32_t>(length, message.size());
  return write({length, sizeof length}, keep_waiting) && write(message, keep_waiting);
}

std::optional<std::string> Socket::receive(const KeepWaiting& keep_waiting) const {
  const auto length = read(sizeof(std::uint32_t), keep_waiting);
  return length ? read(load<std::uint32_t>(length->data()), keep_waiting) : std::nullopt;
}

bool Socket::write(std::string_view bytes, const KeepWaiting& keep_waiting) const {
  while (!bytes.empty() && await(POLLOUT, keep_waiting)) {
    const ssize_t written = ::send(fd_, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (written <= 0) return false;
    bytes.remove_prefix(written);
  }
  return bytes.empty();
}

std::optional<std::string> Socket::read(std::size_t count, const KeepWaiting& keep_waiting) const {
  std::string bytes;  // Grown as they come, so that a false length claims no memory.
  for (char chunk[1 << 16]; bytes.size() < count;) {
    if (!await(POLLIN, keep_waiting)) return std::nullopt;
    const ssize_t got = ::recv(fd_, chunk, std::min(sizeof chunk, count - bytes.size()), MSG_DONTWAIT);
    if (got <= 0) return std::nullopt;
    bytes.append(chunk, got);
  }
  return bytes;
}

}  // namespace weir::bench
