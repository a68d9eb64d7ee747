#include "runtime/os/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "runtime/os/process.h"

#include "base/tcp.h"

namespace weir::os {
namespace {

Result<Endpoint> look_up(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int failure = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found)) {
    return Error{Code::unavailable, "cannot resolve " + address.host + ": " + gai_strerror(failure)};
  }
  // Prefer IPv4, so that a listener and its clients choose the same address.
  const addrinfo* chosen = found;
  while (chosen && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (!chosen) chosen = found;
  Endpoint endpoint{.length = chosen->ai_addrlen};
  std::memcpy(&endpoint.storage, chosen->ai_addr, chosen->ai_addrlen);
  freeaddrinfo(found);
  return endpoint;
}

void set_option(const Descriptor& socket, int level, int name, int value) {
  setsockopt(*socket, level, name, &value, sizeof value);
}

Descriptor tcp_socket(int family) {
  Descriptor made(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made) return made;
  tune_for_latency(*made);
  set_option(made, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(made, IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(made, IPPROTO_TCP, TCP_KEEPINTVL, 3);
  set_option(made, IPPROTO_TCP, TCP_KEEPCNT, 4);
  return made;
}

}  // namespace

std::optional<Address> Address::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == text.npos) return std::nullopt;
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find_first_of(":[]/ ") != host.npos) {
    return std::nullopt;
  }
  Address address{std::string(host)};
  const auto [end, failure] = std::from_chars(text.begin() + colon + 1, text.end(), address.port);
  if (host.empty() || failure != std::errc() || end != text.end()) return std::nullopt;
  return address;
}

std::string Address::text() const {
  return (host.find(':') == host.npos ? host : '[' + host + ']') + ':' + std::to_string(port);
}

std::optional<Endpoint> Endpoint::numeric(const Address& address) {
  const auto endpoint = look_up(address, AI_NUMERICHOST);
  return endpoint ? std::optional(*endpoint) : std::nullopt;
}

Result<Endpoint> Endpoint::resolve(const Address& address) { return look_up(address, 0); }

bool Endpoint::is_loopback() const {
  const std::string host = address().host;
  return host.starts_with("127.") || host == "::1";
}

Address Endpoint::address() const {
  char host[NI_MAXHOST] = "", port[NI_MAXSERV] = "0";
  getnameinfo(get(), length, host, sizeof host, port, sizeof port, NI_NUMERICHOST | NI_NUMERICSERV);
  return {host, static_cast<std::uint16_t>(std::atoi(port))};
}

std::string listen_host_for(const std::string& configured, const Address& own) {
  if (configured != "0.0.0.0") return configured;
  const auto endpoint = Endpoint::resolve(own);
  return endpoint && endpoint->family() == AF_INET6 ? "::" : configured;
}

Result<Descriptor> listen_on(const Address& address) {
  const auto endpoint = Endpoint::resolve(address);
  if (!endpoint) return endpoint.error();
  const std::string doing = "cannot listen on " + address.text();
  Descriptor listener = tcp_socket(endpoint->family());
  if (!listener) return last_error(doing);
  set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  constexpr int kBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.
  if (bind(*listener, endpoint->get(), endpoint->length) != 0 || listen(*listener, kBacklog) != 0) {
    return last_error(doing);
  }
  return listener;
}

Descriptor socket_toward(const Endpoint& target, const std::optional<Endpoint>& source) {
  Descriptor made = tcp_socket(target.family());
  if (!made || !source || source->family() != target.family()) return made;
  if (source->is_loopback() && !target.is_loopback()) return made;
  set_option(made, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);  // Lets connections to different targets share a port.
  return bind(*made, source->get(), source->length) == 0 ? std::move(made) : Descriptor();
}

std::vector<bool> are_listening(const std::vector<Address>& addresses, Duration patience) {
  std::vector<Descriptor> sockets;
  for (const Address& address : addresses) {
    const auto target = Endpoint::resolve(address);
    Descriptor made = target ? tcp_socket(target->family()) : Descriptor();
    const bool has_begun = made && (connect(*made, target->get(), target->length) == 0 || errno == EINPROGRESS);
    sockets.push_back(has_begun ? std::move(made) : Descriptor());
  }
  const Instant deadline = Instant::clock::now() + patience;
  std::vector<bool> listening;
  for (const Descriptor& socket : sockets) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Instant::clock::now());
    pollfd outcome{.fd = *socket, .events = POLLOUT};
    listening.push_back(socket && poll(&outcome, 1, std::max(0, static_cast<int>(left.count()))) == 1 &&
                        !(outcome.revents & POLLERR));
  }
  return listening;
}

void stamp_input(const Descriptor& socket) {
  const int on = 1;
  setsockopt(*socket, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
}

std::optional<Duration> age_of_input(const Descriptor& socket) {
  char byte;
  iovec first{&byte, 1};
  timespec stamp{};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof stamp)];
  msghdr message{.msg_iov = &first, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  if (recvmsg(*socket, &message, MSG_PEEK) != 1) return std::nullopt;
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (!header || header->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - stamp.tv_sec * 1s - stamp.tv_nsec * 1ns;
  return std::clamp<Duration>(age, 0s, 1min);  // The time of day may have been set meanwhile.
}

std::string remote_host(const Descriptor& socket) {
  Endpoint endpoint{.length = sizeof endpoint.storage};
  const bool is_known = getpeername(*socket, reinterpret_cast<sockaddr*>(&endpoint.storage), &endpoint.length) == 0;
  return is_known ? endpoint.address().host : "an unknown host";
}

Address local_address(const Descriptor& socket) {
  Endpoint endpoint{.length = sizeof endpoint.storage};
  getsockname(*socket, reinterpret_cast<sockaddr*>(&endpoint.storage), &endpoint.length);
  return endpoint.address();
}

}  // namespace weir::os
