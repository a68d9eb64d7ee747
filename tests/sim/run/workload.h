#pragma once

#include <set>

#include "tests/sim/cast/cluster.h"

namespace weir::sim {

/// A few applications that publish, subscribe, change their minds and race each other, for as long as it is running.
class Workload {
 public:
  /// A client's host, and the application now running on it.
  struct Seat {
    Host* host;
    App* app = nullptr;
  };

  explicit Workload(Cluster& cluster);

  void set_running(bool running) { running_ = running; }
  std::deque<Seat>& seats() { return seats_; }
  /// Whether every name has a process that has opened it, and nothing is still closing.
  bool all_present() const;
  /// The same, but a publisher that is still closing counts as present.
  bool all_present_or_closing() const;
  bool all_subscribers_present() const;

  /// Starts whatever application, publisher or subscriber is missing.
  void revive();
  /// A publisher and a session begin under names that have not been used.
  void add_names();
  /// One publisher or subscriber closes, or is dropped, and a successor follows.
  void reopen_one();
  /// A second process takes one name while the first still has it.
  void usurp_one();
  /// One session is deleted, and a new one begun.
  void erase_one();
  /// For a while, one application is sent more than it can read. Its sessions fall behind, and stay so.
  void swamp_one();
  /// Asks to remove every subscription that may exist. Returns false once none can.
  bool unsubscribe_all();

 private:
  struct Feed {
    std::string name;
    Seat* seat;
    Publisher* publisher = nullptr;
  };
  struct Desk {
    SessionLife* life;
    Seat* seat;
    Subscriber* subscriber = nullptr;
    std::map<SubscriptionId, Predicate> believed;  ///< As it will be if all that was sent succeeds.
    std::set<SubscriptionId> maybe_live;
    bool erasing = false;
    bool is_at_fault = false;
  };

  void repeat(Duration mean_gap, void (Workload::*action)());
  void add_desk();
  void open(Feed& feed);
  void open(Desk& desk);
  Desk* free_desk();
  /// Keeps each session's `time_at_fault` up to date from now on.
  void watch_for_faults();
  bool has_trouble(const Desk& desk);

  void publish_some();
  void change_some();
  void publish(Fact fact, Then then = {});
  void change(Desk& desk, ChangeOp op, SubscriptionId id, Predicate filter = {}, Then then = {});

  void hoard(Desk& desk);
  void race();
  void switch_race(Desk& desk);
  void uncover_race(Desk& coverer, Desk& covered);
  std::pair<Predicate, Fact> private_pair();

  Cluster& cluster_;
  Random random_;
  bool running_ = false;
  std::int64_t hoarded_ = 0;
  unsigned advertising_percent_;
  std::int64_t next_private_ = 100;
  std::deque<Seat> seats_;
  std::deque<Feed> feeds_;
  std::deque<Desk> desks_;
};

}  // namespace weir::sim
