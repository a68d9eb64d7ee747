#pragma once

#include <list>
#include <map>

#include "client/session_channel.h"

namespace weir::client {

/// Tells the brokers what the application has handled. The Core owns it.
///
/// A broker's checkpoint stands for all that its connection has delivered, and confirming one is cheap. But they are up
/// to thousands of events apart. So the application may take checkpoints of its own between them, and what it has
/// confirmed is noted in each named session's bookmark. That is saved when the session is stopped, or when its broker's
/// next checkpoint is slow to be reached.
class Confirmations final : private Inbox::Observer {
 public:
  /// Without `on_checkpoint`, an event is handled once its callback has returned.
  Confirmations(std::function<void(Checkpoint)> on_checkpoint, Links& links, Inbox& inbox, const Instant& now);

  /// A new checkpoint, which stands for every delivery that has begun.
  Checkpoint issue() { return issued_ = Checkpoint{raw(issued_) + 1}; }
  /// Returns whether that calls for a turn.
  bool confirm(Checkpoint checkpoint);
  /// The session gets no more deliveries, and closes at what has been confirmed by now.
  void stop(SessionChannel& session);
  /// Call it before the session is destroyed.
  void forget(const SessionChannel& session);

  void on_opened(SessionChannel& session);
  void on_caught_up(SessionChannel& session) const { session.handled().on_caught_up(Checkpoint{raw(issued_) + 1}); }
  void on_checkpoint(Link& link, const wire::Checkpoint& sent);
  /// Tells the application of the latest checkpoint that has come from a broker, unless it has been told.
  void announce() {
    if (announced_ != received_) announce_received();
  }
  /// Sessions that have been released must have left their links first, or this would confirm their dropped events.
  void send();
  /// The same, for an application whose callbacks are slow.
  void send_during_callback();
  /// The next of a broker's checkpoints may take long to reach, so progress is noted event by event for a while.
  void expect_slow_progress();
  Instant due() const { return due_; }

 private:
  /// The number of the last delivery, by the session's serial and the name of the bookmark's line, and its series.
  using Marks = std::map<std::tuple<std::uint64_t, std::string, std::uint16_t>, std::uint64_t, std::less<>>;
  /// The deliveries that a checkpoint is the first to stand for.
  struct Interval {
    Checkpoint checkpoint;
    Marks marks;
  };
  /// A session whose bookmark says more than its broker has been told.
  struct Unsaved {
    Checkpoint through;
    Instant due;
  };

  void on_delivery(const Listener& listener, const Delivery& delivery, bool is_leave) override;
  void announce_received();
  void send_confirmed();
  void update_bookmarks();
  Checkpoint confirmable_on(const Link& link) const;
  void settle(const Link& link, const Link::Unconfirmed& confirmed);
  void on_confirmed(const Link& link, Checkpoint checkpoint);
  void save_due_bookmarks();

  std::function<void(Checkpoint)> on_checkpoint_;
  Links& links_;
  Inbox& inbox_;
  const Instant& now_;
  /// The latest checkpoint of all, the latest from a broker, the latest of those that the application has been told of,
  /// and the latest that it has confirmed.
  Checkpoint issued_{}, received_{}, announced_{}, confirmed_{};
  Instant due_ = kNever, observes_until_ = kNever;
  std::list<Interval> unconfirmed_;
  // These are all by the session's serial.
  std::map<std::uint64_t, SessionChannel*> sessions_;  ///< Those that the other members may name.
  std::map<std::uint64_t, Unsaved> unsaved_;
  std::map<std::uint64_t, Checkpoint> stopped_at_;
};

}  // namespace weir::client
