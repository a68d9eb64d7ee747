#pragma once

#include <set>

#include "tests/sim/nodes/cluster.h"

namespace weir::sim {

/// The clients of a seed's run: a few applications that publish, change their subscriptions and race each other for as
/// long as the workload is running.
class Workload {
 public:
  /// A client's host, and the application now running on it.
  struct ClientHost {
    Host* host;
    App* app = nullptr;
    bool was_idle = false;  ///< The application had no connection when this round began.
  };

  explicit Workload(Cluster& cluster, bool uses_keys = false, bool has_days = false);

  void set_running(bool running) { running_ = running; }
  std::deque<ClientHost>& client_hosts() { return client_hosts_; }
  /// Whether every name has a process that has opened it, and nothing is still closing.
  bool all_present() const;
  /// The same, but a publisher that is still closing counts as present.
  bool all_present_or_closing() const;
  bool all_subscribers_present() const;
  /// Names a publisher or a session that is open but has no binding, so that its next process might start afresh.
  std::string why_not_bound() const;

  /// Call it as a round begins. An application that has no connection now cannot hear of new brokers. If every broker
  /// that it was ever told of then goes for good, it is started again with the present addresses.
  void note_idle_applications();
  /// Starts whatever application, publisher or subscriber is missing.
  void revive();
  /// A publisher and a session begin under names that have not been used.
  void add_names();
  /// One publisher or subscriber closes, or is dropped, and a successor follows.
  void reopen_one();
  /// A second process takes one name while the first still has it.
  void usurp_one();
  /// Starts another process under that name. The present one leaves, or is fenced out.
  void hand_over(const std::string& name);
  /// If the streams keep events, a new session begins at an earlier time. Every application must be alive.
  void add_replaying_session();
  /// One session is deleted, and a new one begun.
  void erase_one();
  /// For a while, one application is sent more than it can read, so that its sessions fall behind.
  void overload_one();
  /// Every session takes a flood of so many events, which are published evenly over that time if there is room.
  void flood_all(std::int64_t events, std::size_t payload_bytes, Duration lasts);
  /// Asks to remove every subscription that may exist. Returns false once none can.
  bool unsubscribe_all();

 private:
  Random& random(std::string_view choice) { return cluster_.world().random(fmt::format("workload.{}", choice)); }

  /// A publisher's name, and its current incarnation.
  struct PublisherSlot {
    std::string name;
    ClientHost* client_host;
    Publisher* publisher = nullptr;
    bool is_keyed = false;
    std::optional<std::int64_t> last_sequence;  ///< If it numbers its events.
    std::uint64_t sequence_epoch = 0;
    std::chrono::milliseconds key_ttl{};
  };
  /// A session, and its current subscriber.
  struct Session {
    SessionLife* life;
    ClientHost* client_host;
    Subscriber* subscriber = nullptr;
    std::map<SubscriptionId, Predicate> believed;  ///< Its subscriptions, if every change that was sent succeeds.
    std::set<SubscriptionId> maybe_live;
    bool erasing = false;
    bool is_at_fault = false;
  };

  void repeat(Duration mean_gap, void (Workload::*action)());
  void add_session();
  void open(PublisherSlot& slot);
  void open(Session& session);
  void mark_a_start();
  /// Whether no process could still be opening the name with the `resume_after` of its first day.
  bool is_established(const PublisherSlot& slot);
  std::uint64_t choose_epoch(PublisherSlot& slot);
  /// A feed closes for the night, or an operator deletes a name.
  void end_a_day();
  /// Each publisher that has ended gets a successor.
  void begin_days();
  EventContent content_for(PublisherSlot& slot, EventContent content);
  Session* free_session();
  /// Keeps each session's `time_at_fault` up to date from now on.
  void watch_for_faults();
  bool has_trouble(const Session& session);

  void publish_some();
  void change_some();
  void publish(EventContent content, Then then = {});
  void change(Session& session, ChangeOp op, SubscriptionId id, Predicate filter = {}, Then then = {});

  void subscribe_in_bulk(Session& session);
  void race();
  void switch_race(Session& session);
  void uncover_race(Session& coverer, Session& covered);
  std::pair<Predicate, EventContent> private_pair();

  Cluster& cluster_;
  const bool uses_keys_, has_days_;
  bool running_ = false;
  /// With no end to them, there might never be a moment at which every publisher is present.
  static constexpr int kDaysInARound = 6;
  int days_to_end_ = kDaysInARound;
  std::int64_t bulk_filters_ = 0;
  unsigned advertising_percent_;
  std::int64_t next_private_ = 100;
  std::vector<std::pair<LogicalTime, Time>> starts_;
  std::deque<ClientHost> client_hosts_;
  std::deque<PublisherSlot> publishers_;
  std::deque<Session> sessions_;
};

}  // namespace weir::sim
