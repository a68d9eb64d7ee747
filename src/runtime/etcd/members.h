#pragma once

#include <atomic>
#include <vector>

#include "runtime/etcd/interruptions.h"
#include "runtime/http/client.h"

namespace weir::etcd {

/// Tracks the nearest etcd member that works, by checking its status every second. A watch is silent both when nothing
/// changes and when its member is frozen or partitioned, and these checks tell the two apart. A member
/// whose disk hangs still answers them, so it must also have applied what the others had a second ago. EtcdStore owns
/// it, and it runs on the HTTP client's thread.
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

  /// Records the newest write that an answer from that member has shown.
  void note_revision(std::size_t member, std::uint64_t revision) {
    latest_ = {member % size(), revision};
    has_answered_ |= latest_.by == current_;
  }

  /// How long the last check that was answered took.
  Duration round_trip() const { return round_trip_; }
  /// How long a working member may take over a simple request, on a connection that has yet to be made.
  Duration timeout() const;

  /// Starts the regular checks.
  void keep_checking();
  /// Checks the current member now, without waiting for the next regular check.
  void check();

  /// The least wait between checks, and before a request counts as late. Any thread may set it.
  std::atomic<Duration> pace{};
  Duration paced(Duration usual) const { return std::max(usual, pace.load()); }

 private:
  struct Shown {
    std::size_t by = 0;
    std::uint64_t revision = 0;
  };

  bool lags(std::size_t index, std::uint64_t applied, std::uint64_t due) const;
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
  Instant last_round_at_;
  Shown latest_;
  std::uint64_t shown_at_last_round_ = 0, due_ = 0;  ///< `latest_` at the last regular check, and at the one before.
  bool checking_ = false;
  bool has_answered_ = false;  ///< The current member has answered a transaction since the last regular check.
  Interruptions interruptions_;
};

}  // namespace weir::etcd
