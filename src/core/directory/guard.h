#pragma once

#include <deque>
#include <set>

#include "core/directory/held_answers.h"
#include "core/directory/peer_poll.h"
#include "core/directory/rebuild.h"
#include "core/directory/witness_keeper.h"

namespace weir::directory {

/// What the guard needs from whoever runs the broker.
struct Runtime {
  std::optional<std::uint64_t> cluster;  ///< The identity of the cluster that the disk has served, if any.
  /// Hears the cluster's identity, once the journal has its membership.
  std::function<void(std::uint64_t cluster)> on_joined = [](std::uint64_t) {};
  /// etcd holds another cluster than the one that the disk has served. The broker will not start.
  std::function<void()> on_foreign_etcd = [] {};
  /// The broker holds values in memory that the cluster does not share. It does nothing more, and must be made anew.
  std::function<void()> on_must_restart = [] {};
  /// Another process has taken this broker's name. This one does nothing more, and must exit.
  std::function<void(std::string why)> on_replaced = [](std::string) {};
};

/// Implements the Directory, which never goes back in time, on top of etcd, which does if it is restored from a backup
/// or loses its disks. The Broker owns it. docs/architecture.md explains the scheme.
///
/// Every operation requires etcd to have the newest write that this broker knows of. After any interruption of contact
/// with etcd, answers are held back until it has been *checked*: the witnesses have said what they know, and etcd has
/// shown that it has that too. If etcd lacks a write, the directory is unreachable to its users until the brokers have
/// rebuilt it.
///
/// For that to work, the witnesses must know of a write before anyone relies on it. So no value is passed on, to its
/// writer or to any reader, until its write has been *confirmed*: the witnesses have been told of it, and etcd has
/// answered once more without an interruption. That confirms all earlier writes too. Brokers tell each other how far
/// writes are confirmed, so a reader seldom has to poll.
///
/// If etcd has forked, a higher revision says nothing about a lower one. So a poll ends only when etcd has shown the
/// poller's write together with every write that other polls have left at the witnesses. All confirmed writes are then
/// on one branch, and a broker that is answered from another finds a write missing.
///
///     starting --> checking <--> in use
///        ^  \         |            |
///        |   +--------+------------+--> rebuilding
///        +----------------------------------+
class Guard final : public Directory, private Rebuild::Owner {
 public:
  using Names = std::function<std::optional<Entries>()>;

  /// `name` is this broker's. `names` is as Rebuild::Owner::names().
  Guard(Context& context, Store& store, Peers& peers, Journal& journal, std::string name, Runtime runtime, Names names);

  void get(std::string key, Done done) override;
  void swap(std::string key, Revision expected, std::string bytes, Done done) override;
  void swap_unconfirmed(std::string key, Revision expected, std::string bytes, Done done) override;
  void watch(std::string prefix, Changed changed) override;
  void catch_up(const std::string& prefix, std::function<void(bool reached)> done) override;
  void remember(const std::string& key, const Value& value) override;
  /// Calls `done` once every value that is remembered now is on this broker's disk, or with false if that takes long.
  void await_flush(std::function<void(bool is_flushed)> done);
  void expect_change() override;
  Revision rebuilt_at() const override { return revision_of(generation(), 0); }
  void set_unreadable(const std::string& key, bool is_unreadable) override;

  /// Does for one key what a rebuild does: it writes the value, with its revision, unless the key has one at least as
  /// new. A value of the present generation is never written. If the answer has an older value, ask again.
  void put_back(std::string key, Value value, Done done);
  using Revisions = std::map<std::string, Revision>;
  /// Finds the keys under the prefix, or some of them if etcd fails. Only an ordinary read that succeeds afterwards
  /// shows that etcd was fit for use. `found` has those of earlier pages.
  void list_unchecked(const std::string& prefix, const std::function<void(const Revisions&)>& done,
                      Revisions found = {});

  /// The journal's records must be restored into it before the first turn.
  LocalCopy& local_copy() { return local_; }
  /// Returns false if the frame is not for the guard.
  bool on_peer_frame(Link from, Bytes frame) { return poll_.on_frame(from, frame); }
  void work();
  /// Once this is true, the broker must neither send nor take any frame.
  bool must_restart() const { return must_restart_; }
  void restart_broker(std::string_view why);
  /// `by` finishes the sentence "This broker has been replaced by ...".
  void stop_as_replaced(const std::string& by);
  /// Another process seems to run as this broker, in the same tenure. This one records that on its disk and starts
  /// again, as a challenger (see MembershipWatcher).
  void step_aside();
  /// The tenure that this broker's disk belongs to.
  Enrolment last_enrolment() const;

  // ---- For operators ----

  std::uint64_t generation() const { return local_.header().newest.generation; }
  /// Null unless the directory is being rebuilt.
  const Rebuild* rebuild() const { return rebuild_.get(); }
  /// Rebuilds the directory even if nothing is known to be wrong with it, and retires those brokers if they are not
  /// done when all others are. Returns false if this broker may not begin a rebuild yet.
  bool order_rebuild(std::set<std::string> without);
  /// Whether etcd holds no cluster, and this broker knows of none.
  bool awaits_founding() const { return is_founding_ && !local_.header().has_cluster; }
  std::string trouble() const override;
  /// Why the witnesses tolerate fewer failures than they should. It is empty if there is no such reason, and at every
  /// broker but the one in charge of replacing them.
  std::string risk() const;
  /// The brokers that are draining, but may not be stopped yet because they are still needed as witnesses.
  std::vector<std::string> draining_witnesses() const;

 private:
  enum class State {
    starting,    ///< The root has not yet shown that etcd holds this broker's generation.
    checking,    ///< Contact with etcd has been interrupted, and the witnesses are being polled.
    in_use,      ///< etcd has all that the witnesses knew of, and contact has been unbroken since.
    rebuilding,  ///< etcd lacks something, or its root is not what this broker expects.
  };
  struct Watch {
    std::string prefix;
    Changed changed;
  };
  /// How things stood when a read of the root was sent.
  struct RootCheck {
    bool knew_cluster = false;
    std::uint64_t finished_poll = 0;  ///< The number of the poll that had enough replies, or zero.
    Store::Revision confirmed = 0;
    Store::Writes unconfirmed;  ///< Those that it requires.
    bool is_partial = false;    ///< There were more than one read can require.
  };
  /// A watched key that has changed. It is read once that write is known to be confirmed, or at the deadline.
  struct Unfetched {
    Store::Revision revision;
    Instant deadline;
  };
  using Then = std::function<void(const Store::Answer&)>;

  static constexpr const char* kNoCluster =
      "etcd holds no cluster, and this broker's disk is empty. If the cluster is new, found it with weir init --plan "
      "DIR; if not, start a broker that has its data";

  // Operations (guard.cpp).
  bool is_enrolled() const { return context_.cluster.self != kNoBroker; }
  bool is_just_rebuilt() const { return state_ == State::starting && has_been_in_use_; }
  void send_later(std::function<void()> send, Done done);
  bool fail_if_unusable(Done& done);
  Store::Writes required() const;
  /// Some broker has confirmed all writes up to this revision of etcd's own.
  Store::Revision confirmed() const { return local_.header().confirmed.revision; }
  Store::Done validated(Then then);
  void send_swap(const std::string& key, Revision expected, const std::string& bytes, const Store::Done& finish);
  Store::Done when_usable(const std::string& key, Done done, bool needs_confirming = true);
  void deliver_when_confirmed(Store::Revision revision, Store::Revision confirmed, HeldAnswers::Deliver deliver);
  void start_watch(const Watch& watch);
  void catch_up_after(const std::string& key, const std::string& prefix, const std::function<void(bool)>& done);
  void fetch_watched_keys();
  void fetch_watched(const std::string& key);
  void tell_watchers(const std::string& key, const Value& value);
  void tell_watchers_of_local_values();
  bool is_watched(std::string_view key) const;

  // Changes of state (guard_checks.cpp).
  void start();
  void note_write(const Store::WriteId& write);
  void tell_peers();
  void on_peers_known_write(const KnownWrite& theirs, const Store::WriteId& confirmed);
  void begin_checking();
  Store::Done expect_root(const RootCheck& check);
  void on_root(const Store::Answer& answer, const RootCheck& check);
  void begin_using();
  void begin_rebuilding();
  void obey_recorded_order();
  std::string rebuild_command() const;
  void enter(State state);

  // Waiting for a cluster to be founded (guard_founding.cpp).
  void record_empty_disk();
  bool on_empty_etcd() override;

  // Polls and witnesses (guard_polls.cpp).
  bool is_polling() const { return is_enrolled() && (state_ == State::checking || announced_); }
  void want_confirmed(Store::Revision revision);
  void note_confirmed(const Store::WriteId& write);
  void start_or_stop_confirming();
  void keep_polling();
  void read_root_if_due();
  void read_membership_if_it_lacks_a_witness();
  void keep_witnesses();
  void swap_witnesses(const Witnesses& next);
  std::vector<BrokerId> members_yet_to_reply() const;
  std::vector<std::string> names_of(const std::vector<BrokerId>& brokers) const;
  std::string trouble_with_poll() const;

  std::optional<Entries> names() override { return names_(); }
  bool is_out_of_reach(const std::string& broker) override;
  void on_foreign_root() override;
  void on_generation(std::uint64_t generation) override;
  void on_rebuild_joined() override;
  void on_membership(const Value& membership) override;

  Context& context_;
  Store& store_;
  Peers& peers_;
  const std::string name_;
  const Runtime runtime_;
  const Names names_;
  LocalCopy local_;
  PeerPoll poll_;
  WitnessKeeper keeper_;
  std::unique_ptr<Rebuild> rebuild_;

  State state_ = State::starting;
  bool has_started_ = false, has_been_in_use_ = false, is_etcd_foreign_ = false, must_restart_ = false;
  bool has_reported_joining_ = false, has_reported_no_cluster_ = false;
  /// It starts again only once its disk says so. A process that did not know would take the name from its rival.
  bool is_stepping_aside_ = false;
  bool is_founding_ = false;           ///< etcd had no root when it was last read, and this broker knew of no cluster.
  std::uint64_t empty_disk_poll_ = 0;  ///< The poll during which the empty disk was last recorded in etcd, or is being.
  std::optional<RebuildOrder> recorded_order_;  ///< As etcd last showed it, until it is obeyed.
  std::uint64_t interruptions_ = 0;             ///< The highest count in any answer so far.
  std::uint64_t rebuilds_ = 0;  ///< Rises when one begins or ends, which voids all operations in flight.

  bool is_reading_root_ = false;  ///< Or swapping it. There is one such request at a time.
  RootCheck last_root_check_;
  Instant next_root_check_, next_root_swap_;
  Root root_;                          ///< As it was last read.
  Witnesses witnesses_;                ///< As that root names them.
  Store::Revision root_revision_ = 0;  ///< Of that root.
  bool is_keeper_ = false;             ///< This broker is in charge of replacing witnesses.
  bool is_review_due_ = false;         ///< It has not looked for a replacement since it last found itself in charge.

  // These are etcd's own revisions, within the present generation.
  Store::WriteId seen_;                      ///< The newest write in any answer since the last interruption.
  Store::Revision confirmed_at_root_ = 0;    ///< Confirmed, and etcd has answered a read of the root since.
  Store::Revision wanted_ = 0;               ///< This broker polls until confirmed() has reached it.
  std::optional<Store::WriteId> announced_;  ///< What the poll under way will confirm.

  HeldAnswers unsent_;       ///< Operations that wait for the first read of the root after a rebuild.
  HeldAnswers unchecked_;    ///< They came after an interruption.
  HeldAnswers unconfirmed_;  ///< They depend on a write that was not known to be confirmed when they were asked for.
  HeldAnswers unflushed_;    ///< Each is held under a mark in the journal, and not under a revision.
  std::vector<std::function<void()>> next_turn_;  ///< Callbacks that may not run inside the call that caused them.
  std::deque<Watch> watches_;
  std::optional<std::uint64_t> watched_generation_;
  std::map<std::string, Revision> reported_revisions_;  ///< The revision of each watched key that the watchers have.
  std::map<std::string, Unfetched> unfetched_;
  std::set<std::string> unreadable_keys_;  ///< The first few whose values this build cannot decode.
};

}  // namespace weir::directory
