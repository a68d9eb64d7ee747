#pragma once

#include <memory>
#include <string>

namespace weir::client {

/// Finds the numeric address of a host without blocking, since many clients may share the caller's thread.
///
/// The process remembers each name's last address. That is used at once, while a thread of its own looks the name up
/// again, so only the first use of a name has to wait for a name server.
class HostLookup {
 public:
  explicit HostLookup(const std::string& host);

  bool is_done() const;
  /// Call it once is_done(). It is empty if the host is unknown.
  const std::string& address() const;

  struct Outcome;

 private:
  std::shared_ptr<const Outcome> outcome_;
};

}  // namespace weir::client
