#pragma once

#include <atomic>
#include <memory>
#include <string>

namespace weir::client {

/// Finds a numeric address of a host without blocking, since many clients may share the caller's thread.
///
/// The process remembers each name's last address. That is used at once, while a thread of its own looks the name up
/// again, so only the first use of a name has to wait for a name server.
class HostLookup {
 public:
  explicit HostLookup(const std::string& host);

  bool is_done() const;
  /// Call it once is_done(). It is empty if the host is unknown.
  std::string address() const;
  /// Nobody answered at that address, so later look-ups of the name give its next one.
  void pass_over() const;

  struct Outcome;

 private:
  std::shared_ptr<const Outcome> outcome_;
  /// How many of the name's addresses have been passed over, and how many had been when this began.
  std::shared_ptr<std::atomic<std::size_t>> passed_over_;
  std::size_t position_ = 0;
};

}  // namespace weir::client
