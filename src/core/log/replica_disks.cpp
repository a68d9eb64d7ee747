// Moving a log off a disk that hangs or crawls, while that disk's broker stays up.
//
// A slow backup is replaced as a dead one is, by a learner that need only hold the log's tail. A slow primary first
// hands the log over to its backup, which then replaces it in that way. Both are the ordinary changes of placement, and
// neither needs anything of the slow disk. Nothing is given up until the broker that takes its place has shown that it
// can flush, so a stall of every disk at once moves nothing.

#include "core/log/replica.h"

namespace weir {
namespace {
/// When every disk is slow, the search for a faster one must not link every broker to every other.
constexpr std::size_t kMostCandidates = 8;
}  // namespace

bool Replica::is_worth_leaving(BrokerId holder, BrokerId candidate) const {
  return weir::is_worth_leaving(peers_.disk_of(holder), peers_.disk_of(candidate), context_.settings.slow_disk);
}

/// Returns the best broker to take the place of `slow`, or kNoBroker if none would do much better.
BrokerId Replica::find_faster_than(BrokerId slow) {
  if (!peers_.disk_of(slow).is_slow()) return kNoBroker;
  std::vector<BrokerId> candidates = holders();
  // A draining broker is on nobody's list, but is better than a disk that hangs.
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size(); ++id)
    if (const Member& member = context_.cluster.membership[BrokerId{id}]; member.draining && !member.retired)
      candidates.push_back(BrokerId{id});

  std::vector<BrokerId> elsewhere, on_our_machine;
  for (const BrokerId candidate : candidates) {
    if (candidate == context_.cluster.self || candidate == slow || (backup_ && candidate == placement_.backup))
      continue;
    (shares_our_machine(candidate) ? on_our_machine : elsewhere).push_back(candidate);
  }
  if (const BrokerId faster = first_faster_than(slow, elsewhere); faster != kNoBroker) return faster;

  // As after a crash, both copies go on one machine only when no other machine will do, now or in a moment.
  const auto may_yet_do = [this](BrokerId candidate) {
    return !peers_.is_down(candidate) && !peers_.disk_of(candidate).is_slow();
  };
  return std::ranges::any_of(elsewhere, may_yet_do) ? kNoBroker : first_faster_than(slow, on_our_machine);
}

/// The first candidate with a much faster disk. A healthy one goes before one that has lately been slow, and that
/// before a full one.
BrokerId Replica::first_faster_than(BrokerId slow, const std::vector<BrokerId>& candidates) {
  // A stream on a full disk refuses publishes, which is better only than a disk that has all but stopped. A session
  // group refuses nothing there. It must not wait for room, since the other disks may be full for the very reason that
  // it saves its low watermark so slowly, and so holds back the trimming of every stream.
  const bool has_all_but_stopped = weir::is_worth_leaving(
      peers_.disk_of(slow), {.state = DiskHealth::State::recovering}, context_.settings.slow_disk);
  const bool would_a_full_one_do = has_all_but_stopped || !context_.cluster.membership.is_stream(id());
  BrokerId lately_slow = kNoBroker, full = kNoBroker;
  std::size_t tried = 0;
  for (const BrokerId candidate : candidates) {
    if (peers_.reach(candidate) && is_worth_leaving(slow, candidate)) {
      if (!is_last_resort(candidate)) return candidate;
      BrokerId& first_of_its_kind = peers_.is_full(candidate) ? full : lately_slow;
      if (first_of_its_kind == kNoBroker) first_of_its_kind = candidate;
    }
    if (!peers_.is_down(candidate) && ++tried == kMostCandidates) break;
  }
  return lately_slow == kNoBroker && would_a_full_one_do ? full : lately_slow;
}

/// As the primary, with a backup, and with no proposal undecided.
void Replica::leave_slow_disk() {
  if (evacuation_ && !is_worth_leaving(evacuation_->from, evacuation_->to)) dismiss_learner();
  // A planned handover would wait for ever for a backup whose disk has hung.
  if (handing_over_ && !evacuation_ && !is_fit_to_lead(placement_.backup)) handing_over_ = false;
  if (handing_over_) return;
  if (!evacuation_ && context_.clock.housekeeping) begin_evacuation();
  if (evacuation_ && evacuation_->from == context_.cluster.self) handing_over_ = may_evacuate_to(*backup_);
}

void Replica::begin_evacuation() {
  BrokerId from = context_.cluster.self, to = placement_.backup;
  if (backup_->progress().complete && is_worth_leaving(from, to)) {
    dismiss_learner();
  } else {
    from = placement_.backup;
    to = find_faster_than(from);
    if (to == kNoBroker || context_.clock.now < next_invite_) return;
    // The log may have been on its way there already.
    if (learner_ && learner_->link().peer != to) dismiss_learner();
    if (!learner_) enlist(to);
  }
  append({});
  evacuation_ = Evacuation{from, to, local_log().head(), context_.clock.now};
}

bool Replica::may_evacuate_to(const Replicator& successor) {
  // When a stall of all disks ends, one broker's heartbeat says so before another's does. So between two disks that
  // have both been slow, the difference must outlast a round of heartbeats.
  const bool is_confirmed = peers_.disk_of(evacuation_->to).is_healthy() ||
                            context_.clock.due(evacuation_->began + 3 * context_.settings.heartbeat);
  return directory_is_answering() && is_confirmed && successor.progress().flushed >= evacuation_->test_entry;
}

/// Gives up a learner whose disk has turned out to be slow, unless it is the best that we can get.
void Replica::replace_slow_learner() {
  const BrokerId learner = learner_->link().peer;
  if (evacuation_ || peers_.disk_of(learner).is_healthy()) return;
  if (backup_) {
    // This is a planned move, which can wait. Only a drain is worth going on with.
    if (!is_draining_a_holder() || is_worth_leaving(learner, context_.cluster.self)) dismiss_learner();
  } else if (const BrokerId faster = find_faster_than(learner); faster != kNoBroker) {
    dismiss_learner();
    enlist(faster);
  }
}

}  // namespace weir
