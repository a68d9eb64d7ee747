// Planned moves: toward the layout's choice, and away from brokers that are draining or whose disks are full.

#include "log/replica.h"

namespace weir {

/// Takes one step toward the best placement. There are two complete copies throughout.
void Replica::rebalance() {
  if (context_.now - since_ < 2 * context_.settings.heartbeat || context_.now < next_invite_) return;
  const std::vector<BrokerId> best = best_holders();
  if (best.empty()) return;
  if (best[0] == placement_.backup) {
    // A full primary may know of room that we do not, and would hand the log straight back.
    const bool has_room = !peers_.is_full(best[0]) || is_draining_a_holder();
    handing_over_ = has_room && is_fit_to_lead(best[0]) && peers_.is_steady(best[0]) && directory_is_answering();
  } else if (const BrokerId newcomer = best[0] == context_.self ? best.back() : best[0]; !placement_.names(newcomer)) {
    enlist(newcomer);
  }
}

std::vector<BrokerId> Replica::best_holders() {
  const auto first_two = [this](auto is_fit) {
    std::vector<BrokerId> best;
    for (const BrokerId holder : holders())
      if (best.size() < 2 && (placement_.names(holder) || peers_.is_steady(holder)) && is_fit(holder))
        best.push_back(holder);
    return best;
  };
  const auto is_healthy = [this](BrokerId holder) { return peers_.disk_of(holder).is_healthy(); };
  // A broker that the log has left has room again for that very reason, so it takes more than that to get it back.
  std::optional<std::uint64_t> needed;
  const auto has_room = [&](BrokerId holder) {
    if (placement_.names(holder)) return peers_.spare_bytes(holder) > 0;
    if (is_last_resort(holder)) return false;
    if (!needed) needed = 2 * chain().bytes();
    return peers_.spare_bytes(holder) > *needed;
  };
  if (auto best = first_two(has_room); best.size() == 2) return best;
  // One full disk refuses as many publishes as two, so a move would be for nothing.
  if (!is_draining_a_holder())
    return first_two([&](BrokerId holder) { return placement_.names(holder) || has_room(holder); });
  // A drain must go somewhere: to healthy disks if there are any, or else to any that are not far worse than ours.
  const auto best = first_two([&](BrokerId holder) { return placement_.names(holder) || is_healthy(holder); });
  if (best.size() == 2) return best;
  return first_two([&](BrokerId holder) { return !is_worth_leaving(holder, context_.self); });
}

/// Whether a planned handover may go to this backup, as far as the speed of its disk goes.
bool Replica::is_fit_to_lead(BrokerId backup) const {
  return peers_.disk_of(backup).is_healthy() || (is_draining_a_holder() && !is_worth_leaving(backup, context_.self));
}

bool Replica::is_draining_a_holder() const {
  const auto is_draining = [this](BrokerId holder) {
    return context_.roster.has(holder) && context_.roster[holder].draining;
  };
  return is_draining(placement_.primary) || is_draining(placement_.backup);
}

void Replica::hand_over() {
  if (!proposal_ && backup_->progress().complete && backup_->progress().head == chain().head()) {
    propose(placement_.backup, *backup_);
    resume_at_ = context_.now + context_.settings.heartbeat;
  }
  // Writers wait only so that the move is clean, which is not worth waiting out an outage of the directory. Whichever
  // way the swap went, what commits is on the same two brokers.
  if (proposal_ && context_.due(resume_at_)) handing_over_ = false;
}

}  // namespace weir
