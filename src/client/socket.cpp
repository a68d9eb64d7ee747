#include "client/socket.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <memory>
#include <string>

#include "base/tcp.h"
#include "client/forks.h"
#include "client/host_lookup.h"

namespace weir::client {
namespace {

using Candidates = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

std::string host_of(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  return std::string(host.starts_with('[') && host.ends_with(']') ? host.substr(1, host.size() - 2) : host);
}

Candidates parse(const std::string& numeric_host, const std::string& port) {
  addrinfo* found = nullptr;
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  if (getaddrinfo(numeric_host.c_str(), port.c_str(), &hints, &found) != 0) found = nullptr;
  return {found, freeaddrinfo};
}

bool is_loopback(const addrinfo& host) {
  if (host.ai_family == AF_INET6)
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(host.ai_addr)->sin6_addr);
  return ntohl(reinterpret_cast<const sockaddr_in*>(host.ai_addr)->sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
}

/// Where this cannot be done, the system chooses the source as usual.
void bind_source(int fd, const std::string& source_host, const addrinfo& target) {
  addrinfo* found = nullptr;
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_family = target.ai_family, .ai_socktype = SOCK_STREAM};
  if (getaddrinfo(source_host.c_str(), nullptr, &hints, &found) != 0) return;
  const Candidates source(found, freeaddrinfo);
  if (is_loopback(*source) && !is_loopback(target)) return;
  const int yes = 1;  // Lets connections to different targets share a port.
  ::setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &yes, sizeof yes);
  std::ignore = ::bind(fd, source->ai_addr, source->ai_addrlen);
}

bool try_later() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

struct Socket::Destination {
  std::string host, port, source_host;
  tls::Context context;
  HostLookup lookup{host};
};

Socket::Socket(std::string_view address, const tls::Context& context, const std::string& source_host) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string_view::npos) return;
  destination_ = std::make_unique<Destination>(
      Destination{host_of(address), std::string(address.substr(colon + 1)), source_host, context});
}

void Socket::connect_if_resolved() {
  if (!destination_ || !destination_->lookup.is_done()) return;
  const std::unique_ptr<Destination> destination = std::move(destination_);
  const auto& [host, port, source_host, context, lookup] = *destination;
  const Candidates target = parse(lookup.address(), port);
  if (!target) return;
  unanswered_ = lookup;
  fd_ = open_unshared_socket(target->ai_family);
  if (fd_ < 0) return;
  tune_for_latency(fd_);
  if (!source_host.empty()) bind_source(fd_, source_host, *target);
  if (::connect(fd_, target->ai_addr, target->ai_addrlen) != 0 && errno != EINPROGRESS) {
    close_unshared_socket(fd_);
    fd_ = -1;
  }
  const ForkGuard guard;
  if (context && fd_ >= 0) tls_ = std::make_unique<tls::Stream>(context, host, port);
}

Socket::~Socket() {
  if (unanswered_) unanswered_->pass_over();
  if (fd_ < 0) return;
  ::shutdown(fd_, SHUT_WR);  // A child that is being spawned has the descriptor too, until it runs its program.
  close_unshared_socket(fd_);
  const ForkGuard guard;
  tls_.reset();
}

Duration Socket::round_trip() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(fd_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_state != TCP_ESTABLISHED) return {};
  return std::chrono::microseconds(info.tcpi_rtt);
}

/// The time since the last acknowledgement would not do, because every heartbeat repeats an old one. But TCP doubles
/// its time-out whenever it resends in vain, so the earlier time-outs add up to nearly the present one.
Duration Socket::unacknowledged_for() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(fd_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_state != TCP_ESTABLISHED) return {};
  return std::chrono::microseconds(info.tcpi_rto - (info.tcpi_rto >> std::min<int>(info.tcpi_retransmits, 31)));
}

ssize_t Socket::receive_tls(Buffer& plain, std::size_t most_bytes) {
  const ForkGuard guard;
  return tls_->receive(fd_, plain, most_bytes);
}

Socket::Received Socket::receive(Buffer& scratch) {
  constexpr std::size_t kMost = 256 << 10;
  scratch.clear();
  const ssize_t count = tls_ ? receive_tls(scratch, kMost) : ::recv(fd_, scratch.room(kMost), kMost, 0);
  if (count > 0) unanswered_.reset();
  if (count > 0 && !tls_) scratch.commit(count);
  if (count > 0) return {.bytes = scratch.view(), .more = static_cast<std::size_t>(count) == kMost};
  return {.closed = count == 0 || !try_later(), .more = errno == EINTR};
}

void Socket::send(Buffer& output) {
  if (tls_) {
    const ForkGuard guard;
    if (tls_->send(fd_, output) >= 0) return;
    tls_->outgoing().clear();
  } else {
    const ssize_t count = ::send(fd_, output.data(), output.size(), MSG_NOSIGNAL);
    if (count >= 0) return output.consume(count);
    if (try_later()) return;
  }
  output.clear();
  ::shutdown(fd_, SHUT_RDWR);  // Nothing may follow bytes that were dropped.
}

}  // namespace weir::client
