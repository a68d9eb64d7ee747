#pragma once

#include "core/log/replication/replicator.h"

namespace weir {

/// Judges a learner by its progress, and not by its heartbeats, until it has flushed the log's tail. A Replica owns it.
/// It follows one broker through any number of invitations, since a broker that declines is soon invited again.
class LearnerWatch {
 public:
  /// Call it in every turn while there is a learner. Returns true once that has gone on declining for `patience`, or
  /// has done nothing for several times as long. The watch then begins again.
  bool has_stalled(const Replicator& learner, Instant now, Duration patience) {
    if (learner.link().peer != broker_ || now - last_look_ > patience) last_progress_ = now;  // We were not watching.
    broker_ = learner.link().peer;
    last_look_ = now;
    if (learner.progress().flushed != 0 || learner.slices_acknowledged() > slices_) last_progress_ = now;
    slices_ = learner.slices_acknowledged();
    if (now - last_progress_ <= (learner.is_gone() ? patience : 4 * patience)) return false;
    last_progress_ = now;
    return true;
  }

 private:
  BrokerId broker_ = kNoBroker;
  Instant last_look_, last_progress_;
  std::uint64_t slices_ = 0;
};

}  // namespace weir
