#pragma once

#include "core/directory/founding_wait.h"
#include "core/directory/held_answers.h"
#include "core/directory/peer_poll.h"
#include "core/directory/witness_replacer.h"

namespace weir::directory {

/// Uses the witnesses to check etcd after an interruption, and to confirm writes. Either is a poll that ends with a
/// read of the root. It makes every request for the root, one at a time. The Guard owns it.
class Confirmer {
 public:
  struct Parts {
    LocalCopy& local;
    Watches& watches;
    EtcdState& etcd;
    FoundingWait& founding;
    WitnessReplacer& replacer;
  };

  /// The directory is told if the root cannot be read.
  Confirmer(Context& context, Store& store, Peers& peers, Directory& directory, const Parts& parts);

  /// Call it in every turn, except during a rebuild.
  void keep_polling();
  /// Gives up the answers that it holds, and begins a check if that is the new state.
  void on_entered(EtcdState::State state);
  void deliver_when_confirmed(Store::Revision revision, Store::Revision confirmed, HeldAnswers::Deliver deliver);
  void expire_answers() { unconfirmed_.expire(context_.clock.now); }
  PeerPoll& poll() { return poll_; }
  HeldAnswers& unconfirmed() { return unconfirmed_; }
  std::string trouble_with_poll() const;

 private:
  using State = EtcdState::State;

  /// How things stood when a read of the root was sent.
  struct RootCheck {
    bool knew_cluster = false;
    std::uint64_t finished_poll = 0;  ///< The number of the poll that had enough replies, or zero.
    Store::Revision confirmed = 0;
    Store::Writes unconfirmed;  ///< Those that it requires.
    bool is_partial = false;    ///< There were more than one read can require.
  };

  const Witnesses& witnesses() const { return replacer_.witnesses(); }
  bool is_polling() const { return etcd_.is_enrolled() && (etcd_.state() == State::checking || announced_); }
  bool must_mark_branch() const;
  void mark_branch();
  void want_confirmed(Store::Revision revision);
  void start_or_stop_confirming();
  void read_root_if_due();
  void read_membership_if_it_lacks_a_witness();
  Store::Done expect_root(const RootCheck& check);
  void on_root(const Store::Answer& answer, const RootCheck& check);
  void keep_witnesses();
  void swap_witnesses(const Witnesses& next);

  Context& context_;
  Store& store_;
  Peers& peers_;
  Directory& directory_;
  LocalCopy& local_;
  Watches& watches_;
  EtcdState& etcd_;
  FoundingWait& founding_;
  WitnessReplacer& replacer_;
  PeerPoll poll_;

  bool is_reading_root_ = false;  ///< Or swapping it. There is one such request at a time.
  RootCheck last_root_check_;
  bool is_marking_ = false;
  Instant next_root_check_, next_root_swap_, next_mark_;
  Root root_;                          ///< As it was last read.
  Store::Revision root_revision_ = 0;  ///< Of the root that named the witnesses.

  // These are etcd's own revisions, within the present generation.
  Store::Revision confirmed_at_root_ = 0;    ///< Confirmed, and etcd has answered a read of the root since.
  Store::Revision wanted_ = 0;               ///< This broker polls until confirmed() has reached it.
  std::optional<Store::WriteId> announced_;  ///< What the poll under way will confirm.

  HeldAnswers unconfirmed_;  ///< They depend on a write that was not known to be confirmed when they were asked for.
};

}  // namespace weir::directory
