// How a primary shows a health check that its log is making progress, or says what it is waiting for.

#include "base/check.h"
#include "core/log/replica.h"

namespace weir {

Replica::Goal Replica::set_goal() {
  WEIR_CHECK(leading_);
  return {placement_.epoch, local_log().head(), confirm()};
}

bool Replica::has_reached(const Goal& goal) const {
  return can_append() && confirmed_ >= goal.round && local_log().saved() >= goal.head;
}

std::string Replica::obstacle_to(const Goal& goal) const {
  if (handing_over_) return "a handover to the backup";
  if (copy_.flushed() < goal.head) return "its own disk";
  if (!backup_) return "a backup to replace " + context_.cluster.name_of(placement_.backup);
  for (const Replicator* follower : {backup_.get(), learner_counts_ ? learner_.get() : nullptr}) {
    if (!follower) continue;
    const std::string name = context_.cluster.name_of(follower->link().peer);
    if (follower->is_gone() || follower->progress().round < goal.round) return "an answer from the backup " + name;
    if (follower->progress().flushed < goal.head) return "the disk of the backup " + name;
  }
  return "a change of holders to be settled in etcd";
}

}  // namespace weir
