#pragma once

#include <memory>
#include <string>

namespace weir::client {

/// Finds a numeric address of a host without blocking, since many clients may share the caller's thread.
///
/// All clients of a process share one dns::Resolver, so only the first use of a name has to wait for a name server.
class HostLookup {
 public:
  explicit HostLookup(const std::string& host);

  bool is_done() const;
  /// Call it once is_done(). It is empty if the host is unknown.
  std::string address() const;
  /// Nobody answered at that address, so later look-ups of the name give its next one.
  void pass_over() const;

 private:
  struct Outcome;

  std::string host_;
  std::shared_ptr<Outcome> outcome_;
};

}  // namespace weir::client
