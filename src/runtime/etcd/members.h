#pragma once

#include <vector>

#include "runtime/etcd/interruptions.h"
#include "runtime/http/client.h"

namespace weir::etcd {

/// Tracks the nearest etcd member that works, by checking its status every second. A watch is silent both when nothing
/// changes and when its member is frozen or partitioned, and these checks tell the two apart. EtcdStore owns it, and it
/// runs on the HTTP client's thread.
class Members {
 public:
  using Notice = std::function<void(std::string_view what, std::string_view detail)>;

  /// `addresses` are nearest first. `moved` is called when current() is found to work, after a failure or a change.
  Members(http::Client& http, std::vector<os::Address> addresses, Notice notice, std::function<void()> moved);

  std::size_t size() const { return addresses_.size(); }
  const os::Address& operator[](std::size_t index) const { return addresses_[index % size()]; }
  std::size_t current() const { return current_; }
  /// Any code that sends a request to a member must record the outcome here.
  Interruptions& interruptions() { return interruptions_; }

  /// How long the last check that was answered took.
  Duration round_trip() const { return round_trip_; }
  /// How long a working member may take over a simple request, on a connection that has yet to be made.
  Duration timeout() const;

  /// Starts the regular checks.
  void keep_checking();
  /// Checks the current member now, without waiting for the next regular check.
  void check();

 private:
  void probe(std::size_t index, std::function<void(bool works)> done);
  void on_checked(bool works);
  void try_nearest();
  void move_to(std::size_t index);

  http::Client& http_;
  std::vector<os::Address> addresses_;
  Notice notice_;
  std::function<void()> moved_;
  std::size_t current_ = 0, failures_in_a_row_ = 0, rounds_ = 0;
  Duration round_trip_{};
  bool checking_ = false;
  Interruptions interruptions_;
};

}  // namespace weir::etcd
