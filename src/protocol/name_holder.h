#pragma once

#include "protocol/client/opening.h"

namespace weir {

/// What a log records of the process that holds a name. Streams and session groups judge an Open by the same rule.
struct NameHolder {
  enum class Verdict : std::uint8_t {
    obey,
    outdated,    ///< The sender has not seen the present claim. It is told that, and may ask again if it is alive.
    fenced,      ///< The sender had the name and another process has taken it, or it is outranked.
    other_life,  ///< What the sender meant is gone, and the name has been created again.
  };

  std::uint64_t instance = 0;
  wire::Claim stored_claim = wire::kNoClaim;  ///< There is none in a record that an older release wrote.
  wire::Rank rank = wire::kNoRank;            ///< The highest that has held the name.

  wire::Claim claim() const {
    return stored_claim == wire::kNoClaim ? instance | (wire::kUnclaimed + 1) : stored_claim;
  }

  Verdict judge(const wire::Open& open) const {
    const bool is_other_life = wire::are_of_different_lives(open.claim, stored_claim);
    if (open.erase && is_other_life) return Verdict::other_life;
    if (open.rank != wire::kNoRank && open.rank < rank) return Verdict::fenced;
    if (!open.resuming) return open.claim == claim() ? Verdict::obey : Verdict::outdated;
    if (open.instance != instance) return Verdict::fenced;
    // A late copy of this same process's first Open may have created the name again.
    if (is_other_life) return Verdict::other_life;
    const bool has_changed_hands =
        wire::is_held(open.claim) && wire::is_held(stored_claim) && open.claim != stored_claim;
    return has_changed_hands ? Verdict::fenced : Verdict::obey;
  }

  /// Whether the sender is known to have held the name all along, so that the log has recorded all its requests.
  bool is_unbroken_for(const wire::Open& open) const {
    return open.resuming && open.instance == instance && wire::is_held(open.claim) && open.claim == stored_claim;
  }

  /// Whether the sender was given the name after this holder, or in its place, so that the log has lost the record of
  /// that.
  bool has_forgotten(const wire::Open& open) const {
    return open.resuming && (wire::is_later(open.claim, stored_claim) || wire::are_rivals(open.claim, stored_claim));
  }

  /// Returns the holder once the Open has been obeyed. The holder of a new name starts as NameHolder{}.
  template <class Random>
  NameHolder after(const wire::Open& open, Random& random) const {
    if (instance == open.instance) return {instance, stored_claim, std::max(rank, open.rank)};
    return {open.instance, wire::next_claim(instance == 0 ? wire::kUnclaimed : claim(), random),
            std::max(rank, open.rank)};
  }
};

}  // namespace weir
