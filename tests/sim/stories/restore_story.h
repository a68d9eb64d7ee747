#pragma once

#include "tests/sim/stories/story.h"

namespace weir::sim {

/// The fixture of stories in which disks and etcd go back to a backup.
class Restore : public Story {
 protected:
  void back_up_all() {
    pass(1s);
    cluster->etcd().back_up();
    for (Machine* machine : cluster->machines()) machine->drive().back_up();
  }
  void restart_all(const std::function<void()>& meanwhile = [] {}) {
    pass(1s);
    for (Machine* machine : cluster->machines()) machine->crash();
    meanwhile();
    restarted_at_ = cluster->history().now();
    for (Machine* machine : cluster->machines()) machine->start();
    pass(10s);
  }
  /// Copies of the files have broken seals, so the brokers notice this restore by themselves.
  void put_back_all() {
    restart_all([this] {
      for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::put_back);
      cluster->etcd().restore();
    });
  }
  /// This rolls the disks' blocks back, which only some record of what was lost can show.
  void restore_all() {
    restart_all([this] {
      for (Machine* machine : cluster->machines()) machine->drive().damage(Damage::rolled_back);
      cluster->etcd().restore();
    });
  }
  void fail_over_and_back(Machine& machine) {
    machine.crash();
    pass(3s);
    machine.start();
    pass(15s);
  }

  /// The session is owed every event, and may be told of a loss.
  Subscriber& reader(std::string name, Predicate filter = everything()) {
    Subscriber& sub = subscriber(std::move(name));
    sub.life().may_end_with = Code::data_lost;
    acknowledged(sub.subscribe(1, std::move(filter)));
    return sub;
  }
  Subscriber& absent_reader(std::string name = "absent") {
    Subscriber& sub = reader(std::move(name));
    sub.app().kill();
    return sub;
  }
  Subscriber& accept_gap(Subscriber& earlier) {
    return app_near("b2").subscriber(earlier.life(), OpenMode::either, /*accept_gap=*/true);
  }
  /// The checkers must know the session to have exactly those subscriptions. They take each to have been asked for at
  /// the last restart, where the gap is.
  Subscriber& accept_gap(Subscriber& earlier, const std::map<SubscriptionId, Predicate>& filters) {
    Subscriber& next = app_near("b2").subscriber(
        earlier.life(), SessionOptions{.accept_gap = true, .gap_filters = static_cast<std::uint32_t>(filters.size())});
    for (const auto& [id, filter] : filters) {
      next.send({{}, ChangeOp::ensure, id, filter});
      earlier.life().incarnations.back().changes.back().sent = restarted_at_;
    }
    return next;
  }
  Publisher& feed(Sequencing sequencing = Sequencing::none, PublisherOptions options = {}) {
    cluster->history().lost_publishers.insert("feed");
    return app_near("a3").publisher("feed", {}, sequencing, std::move(options));
  }
  const Publication& publish_once(EventContent content = {"red"}, PublisherOptions options = {}) {
    Publisher& pub = feed(Sequencing::none, std::move(options));
    const Publication& event = acknowledged(pub.publish(std::move(content)));
    pub.app().kill();
    return event;
  }
  const Publication& quote(std::string topic, double level) {
    return publish_once({std::move(topic), level}, {.key = "topic"});
  }
  /// Opens a session with a snapshot and leaves of the levels from five up.
  Subscriber& screen(std::string name) {
    SessionLife& life = cluster->new_session(std::move(name));
    life.uses_keys = true;
    Subscriber& sub = app_near("b5").subscriber(life);
    acknowledged(sub.send({{}, ChangeOp::subscribe, 1, {{Clause{.at_least = 5}}}, false, {true, true}}));
    return sub;
  }
  /// Returns the rows of a snapshot that says that it is incomplete, which the checkers do not allow.
  std::set<std::uint64_t> incomplete_snapshot() {
    Subscriber& sub = screen("snapshot");
    sub.app().kill();
    const Snapshot& snapshot = sub.record().snapshots.at(0);
    EXPECT_EQ(snapshot.ending, Code::data_lost);
    std::set<std::uint64_t> serials;
    for (const Receipt& row : snapshot.rows) serials.insert(row.serial);
    cluster->history().sessions.back().incarnations.back().snapshots.clear();
    cluster->history().sessions.back().incarnations.back().changes.clear();
    return serials;
  }
  /// Has the checkers take the event for one that was never acknowledged, once the test has seen its loss told.
  void excuse(const Publication& lost) { cluster->history().events[lost.serial].answered = kNotYet; }

 private:
  LogicalTime restarted_at_ = 0;
};

}  // namespace weir::sim
