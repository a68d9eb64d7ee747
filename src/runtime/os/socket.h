#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "base/time.h"
#include "runtime/os/descriptor.h"
#include "weir/error.h"

namespace weir::os {

/// HOST:PORT, where the host is a name, an IPv4 address, or an IPv6 address in brackets.
struct Address {
  std::string host;
  std::uint16_t port = 0;

  static std::optional<Address> parse(std::string_view text);
  std::string text() const;
  bool operator==(const Address&) const = default;
};

/// An address as the kernel takes it.
struct Endpoint {
  sockaddr_storage storage{};
  socklen_t length = 0;

  /// Never waits, and so yields nothing for a host name.
  static std::optional<Endpoint> numeric(const Address& address);
  /// May wait for DNS.
  static Result<Endpoint> resolve(const Address& address);

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  int family() const { return storage.ss_family; }
  bool is_loopback() const;
  /// The host in digits.
  Address address() const;
};

// All these sockets are non-blocking, send without delay, and notice a machine that has vanished.

/// 0.0.0.0 stands for every address of the machine, so it becomes :: if the name in `own` has only IPv6 addresses. It
/// may wait for DNS.
std::string listen_host_for(const std::string& configured, const Address& own);

/// Accepted sockets inherit the listener's options.
Result<Descriptor> listen_on(const Address& address);

/// Makes a socket that is not yet connected. It is bound to `source`, if `target` can be reached from there, so that
/// firewalls can tell brokers on one machine apart. The result is empty on failure.
Descriptor socket_toward(const Endpoint& target, const std::optional<Endpoint>& source);

/// Tries all the addresses at once, and says which took a connection in time. The kernel takes one for a process that
/// is paused, too.
std::vector<bool> are_listening(const std::vector<Address>& addresses, Duration patience);

/// Has the kernel note when the socket's input arrives.
void stamp_input(const Descriptor& socket);
/// How long ago the next byte of such a socket arrived, if there is one. It takes a system call.
std::optional<Duration> age_of_input(const Descriptor& socket);

Address local_address(const Descriptor& socket);
/// For a line of the log.
std::string remote_host(const Descriptor& socket);

}  // namespace weir::os
