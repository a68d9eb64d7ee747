#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/cluster/peers.h"
#include "core/directory/witnesses.h"

namespace weir::directory {

/// Decides when witnesses should be replaced, so that brokers may die one after another without stopping the rest.
/// Every broker has one, but only the first witness that is up acts, and only if it reaches enough of the
/// others to have the change confirmed. Safety does not depend on this class: its owner, the WitnessReplacer, makes any
/// change safely.
class WitnessKeeper {
 public:
  WitnessKeeper(Context& context, Peers& peers) : context_(context), peers_(peers) {}

  /// Whether it is time to call the functions below. That is once in each heartbeat, which keeps the links by which
  /// witnesses watch each other, and more often while a witness is down.
  bool is_review_due(const Witnesses& witnesses);
  /// Looks for a draining broker that should be a witness all the same, because just two of those in service
  /// have been up for a while.
  void review_stand_in(const Witnesses& witnesses);
  /// What the last review found, or kNoBroker.
  BrokerId stand_in() const { return stand_in_; }
  /// Whether this broker is the first of the witnesses that is not lost.
  bool is_in_charge(const Witnesses& witnesses);
  /// For the broker in charge: a set without the witnesses that are lost, or a better one, if there is any.
  std::optional<WitnessSet> find_replacement(const WitnessSet& current);
  /// For the broker in charge, during a replacement: whether too many of the new set have been lost for it to finish,
  /// although the former set could go on alone.
  bool should_abandon_replacement(const Witnesses& witnesses);

 private:
  bool has_slow_disk(BrokerId broker) const;
  bool is_fit(BrokerId broker);
  bool is_out_of_reach(BrokerId broker);
  bool is_lost(BrokerId broker);
  bool are_too_few_up(const Witnesses& witnesses);
  bool have_newcomers_shown_life(const WitnessSet& current, const WitnessSet& choice);
  std::vector<BrokerId> find_candidates(std::vector<BrokerId> kept);
  bool is_worth_it(const WitnessSet& current, const WitnessSet& choice);

  Context& context_;
  Peers& peers_;
  std::map<BrokerId, Instant> unlinked_since_;
  Instant reviewed_at_;
  Instant searching_since_ = kNever;
  /// Since when some witness has been lost at every review, and none that is not among `seen_lost_`.
  Instant lost_since_ = kNever;
  std::set<BrokerId> seen_lost_;
  Instant too_few_since_ = kNever;
  BrokerId stand_in_ = kNoBroker;
  /// The set that has been the choice at every review since `chosen_at_`, and waits for its newcomers' signs of life.
  WitnessSet chosen_;
  Instant chosen_at_;
};

}  // namespace weir::directory
