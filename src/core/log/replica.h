#pragma once

#include <optional>

#include "core/log/backfill.h"
#include "core/log/follower.h"
#include "core/log/replicator.h"
#include "core/log/source_lock.h"
#include "weir/error.h"

namespace weir {

/// So many of a new log's first choices of holder take it up, and may found it.
inline constexpr std::size_t kPossibleFounders = 3;

/// This broker's part in one replicated log, whichever part that is just now.
///
/// Safety rests on two rules, and on no timeout:
/// - An entry commits only when every broker that could be the backup holds it, and it is on a disk.
/// - A placement is proposed only by a *trusted* broker, one known to hold every committed entry, and it names a
///   partner that is already in step. Trust lives in memory, so a restarted process has none, whatever its disk says.
class Replica {
 public:
  /// `found` is what the disk held, if anything. `on_leading` hears when this broker starts and stops leading.
  Replica(Host& host, LogId id, std::unique_ptr<LocalLog> found, std::unique_ptr<StateMachine> machine,
          std::function<void(bool)> on_leading);

  LogId id() const { return copy_.id(); }
  LocalLog& local_log() const { return copy_.local_log(); }
  StateMachine& machine() const { return copy_.machine(); }
  const Placement& placement() const { return placement_; }

  // ---- For the primary's roles ----

  /// False while the log is being handed over.
  bool can_append() const { return leading_ && !handing_over_; }
  /// Whether so much is unsaved that writers should be held back.
  bool is_congested() const {
    return unsaved_bytes_ > context_.settings.unsaved_bytes && unsaved_.size() >= kEntriesAlwaysAllowed;
  }
  /// Whether we have been without a partner for so long that clients are better off asking elsewhere.
  bool is_stranded() const;
  bool is_disk_nearly_full() const;
  /// How far the log's two holders need it trimmed.
  Shortage shortage() const;
  /// Calls `saved` once the entry may be acknowledged, unless we stop leading first.
  void append(Bytes body, std::function<void()> saved = {});
  Offset committed() const { return committed_; }
  /// Begins a round of asking the backup whether we still lead. When confirmed() has reached the number returned,
  /// committed() is beyond every entry that any primary acknowledged before this call.
  std::uint64_t confirm() { return ++round_; }
  std::uint64_t confirmed() const { return confirmed_; }
  void trim(Offset offset) { local_log().trim(std::min(offset, local_log().saved())); }

  // ---- For the broker ----

  template <class Message>
  void receive(Link from, const Message& message) {
    if constexpr (requires { message.placement; }) hear(message.placement);
    on(from, message);
  }
  void work();
  /// Takes an operator's word that the other copy is gone for good, and leads with this one, or with none if `empty`.
  Error force(bool empty);
  /// Whether this broker has nothing more to do with the log.
  bool is_finished() const;

  struct Standing {
    std::string_view role, state;
    BrokerId partner;
    bool complete, settled;
  };
  Standing standing() const;
  /// The broker that we are preparing to become a holder, if any.
  BrokerId learner() const { return learner_ ? learner_->link().peer : kNoBroker; }
  /// As the primary: the bytes that a copy needs, if one ought to move and no broker that we can reach has so many.
  std::optional<std::uint64_t> room_that_nobody_has();

  // ---- For the health check (replica_goals.cpp) ----

  /// A primary has reached it once all that it held then is saved, and its backup has answered it since.
  struct Goal {
    Epoch epoch;
    Offset head;
    std::uint64_t round;
  };
  bool is_leading() const { return leading_; }
  Goal set_goal();
  bool has_reached(const Goal& goal) const;
  /// Ends the sentence "writes are waiting for...".
  std::string obstacle_to(const Goal& goal) const;

 private:
  /// So many entries may be unsaved however large they are, or a log would save only one in each round trip.
  static constexpr std::size_t kEntriesAlwaysAllowed = 8;

  struct Unsaved {
    Offset offset;
    std::size_t bytes;
    std::function<void()> saved;
  };
  /// The primary's attempt to move its own role, or its backup's, off a slow disk.
  struct Evacuation {
    BrokerId from, to;
    Offset test_entry;  ///< Appended when the attempt began. `to` shows that its disk works by flushing it.
    Instant began;
  };

  /// What a broker must have to spare, for a copy to move there.
  struct RoomNeeded {
    std::uint64_t least;  ///< If the copy has to move, and no broker has more.
    std::uint64_t ample;  ///< If the move only suits the layout.
  };

  void check_invariants() const;

  // Changes of placement (replica.cpp).
  void hear(const Placement& placement);
  void adopt(const Placement& next);
  void enlist(BrokerId candidate);
  void enlist_stand_in();
  void enlist_first_of(const std::vector<BrokerId>& candidates);
  bool shares_our_machine(BrokerId broker) const {
    return context_.cluster.layout.share_a_machine(context_.cluster.self, broker);
  }
  bool can_reach_a_machine_besides(BrokerId broker);
  bool is_last_resort(BrokerId broker) const;
  void dismiss_learner();
  bool is_learner_leaving();
  void advance_learner();
  void propose(BrokerId primary, const Replicator& partner);
  bool directory_is_answering();
  void keep_links_warm();
  const std::vector<BrokerId>& holders();
  Replicator* follower(Link link, replication::ReplicationId replication_id);
  void notice(std::string_view what, std::string_view detail = {}) const;

  // As the primary (replica_primary.cpp).
  void start_epoch();
  void stop_leading();
  void lead();
  void keep_backup();
  void keep_proposed_learner();
  Offset durable_enough(const replication::Progress& partners) const;
  void commit();
  void acknowledge();

  // Planned moves (replica_moves.cpp).
  void rebalance();
  BrokerId first_on_another_machine(const std::vector<BrokerId>& brokers) const;
  replication::Intent intent_if_leading();
  bool would_soon_be_handed_back() const;
  void begin_handing_over();
  void make_way_for(const std::vector<BrokerId>& best);
  RoomNeeded room_needed() const;
  std::vector<BrokerId> best_holders();
  bool is_draining_a_holder() const;
  bool is_fit_to_lead(BrokerId backup) const;
  void hand_over();

  // Disks that hang or crawl (replica_disks.cpp).
  bool is_worth_leaving(BrokerId holder, BrokerId candidate) const;
  BrokerId find_faster_than(BrokerId slow);
  BrokerId first_faster_than(BrokerId slow, const std::vector<BrokerId>& candidates);
  void leave_slow_disk();
  void begin_evacuation();
  bool may_evacuate_to(const Replicator& successor);
  void replace_slow_learner();

  // As anything else (replica_standby.cpp).
  void stand_by();
  void take_over();
  void found_log();
  void offer();
  bool follows_another_than(BrokerId source) const;
  bool may_accept(Link from, const replication::Invite& invite) const;

  void on(Link from, const replication::Invite& invite);
  void on(Link from, const replication::Accept& accept);
  void on(Link from, const replication::Begin& begin);
  void on(Link from, const replication::Progress& progress);
  void on(Link from, const replication::SnapshotAck& ack);
  void on(Link from, const replication::Part& part);
  void on(Link from, const replication::Offer& offer);
  void on(Link from, const replication::Release& release);
  void on(Link from, const replication::News& news);
  void on(Link from, const replication::Fetch& fetch) { backfill_.on(from, fetch); }
  void on(Link from, const replication::Fetched& fetched) { backfill_.on(from, fetched); }
  /// What only a source sends.
  template <class Message>
  void on(Link from, const Message& message) {
    if (follower_ && follower_->is(from, message.replication_id)) return follower_->on(message);
    peers_.send(from, replication::Part{id(), message.replication_id, placement_});
  }

  Context& context_;
  Peers& peers_;
  Placements& placements_;
  const Placement& latest_known_;  ///< What `placements_` knows of this log. It is adopted in the next turn.
  Copy copy_;
  Backfill backfill_{copy_};
  const std::function<void(bool)> on_leading_;

  Placement placement_;
  std::optional<Placement> proposal_;  ///< Sent to the directory, and so possibly in force already.
  bool trusted_ = false, leading_ = false;
  bool is_party_ = false;  ///< This process, and not an earlier one on this broker, entered into the placement.
  Instant since_;          ///< When the placement, or our pairing under it, last changed.
  std::vector<BrokerId> holders_;
  std::uint64_t holders_revision_ = 0;

  std::unique_ptr<Replicator> backup_, learner_;
  std::uint64_t proposed_process_ = 0;  ///< The incarnation of the partner that the proposal names.
  bool learner_counts_ = false;         ///< Commits wait for the learner too, since it is about to be proposed.
  bool handing_over_ = false, backup_was_complete_ = false;
  Instant next_invite_, enlisted_at_, partnered_at_, resume_at_;
  Instant next_making_way_;  ///< Until then we do not again hand over just to make way for a broker on our machine.
  int times_made_way_ = 0;   ///< Each time doubles that wait, up to a limit.
  Offset epoch_start_ = 0, committed_ = 0;
  std::uint64_t round_ = 0, confirmed_ = 0, learner_round_ = 0;
  std::deque<Unsaved> unsaved_;
  std::size_t unsaved_bytes_ = 0;
  std::size_t acknowledged_early_ = 0;  ///< How many at the front of `unsaved_`, with `acknowledge_before_flush`.
  std::optional<Evacuation> evacuation_;

  std::optional<Follower> follower_;
  SourceLock source_lock_;
  /// By source, the pairing that it may have proposed. It may die just afterwards, and the other holder learner us
  /// before we hear. They are void once our copy has lacked a committed entry.
  std::map<BrokerId, replication::ReplicationId> proposal_tokens_;
  bool partner_restarted_ = false;
  std::optional<std::uint32_t> forced_era_;
  Instant next_offer_;
};

}  // namespace weir
