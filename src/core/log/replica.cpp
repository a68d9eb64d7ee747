// How a log's placement changes. Whatever the reason (a dead backup, a dead primary, a restart of both, a new log, a
// planned move) the steps are the same: enlist a learner, wait until it is in step, and propose the pair.

#include "core/log/replica.h"

#include <fmt/format.h>

#include "base/check.h"

namespace weir {

using namespace replication;

namespace {
/// When every disk is full or slow, the search for a better one must not link every broker to every other.
constexpr std::size_t kMostPassedOver = 6;
/// Nor must the search for another machine, when there is none.
constexpr std::size_t kMostWarmOnOurMachine = 2;
}  // namespace

Replica::Replica(Host& host, LogId id, std::unique_ptr<LocalLog> found, std::unique_ptr<StateMachine> machine,
                 std::function<void(bool)> on_leading)
    : context_(host.context),
      peers_(host.peers),
      placements_(host.placements),
      latest_known_(placements_.of(id)),
      copy_(host, id, std::move(found), std::move(machine)),
      on_leading_(std::move(on_leading)),
      since_(context_.clock.now) {}

void Replica::work() {
  if (latest_known_.revision > placement_.revision) adopt(latest_known_);
  copy_.work();
  for (Replicator* follower : {backup_.get(), learner_.get()})
    if (follower) follower->work();
  if (proposal_) placements_.propose(id(), *proposal_);
  leading_ ? lead() : stand_by();
  if (learner_ && !proposal_ && context_.clock.housekeeping) replace_slow_learner();
  if (learner_ && !proposal_) advance_learner();
  if (context_.clock.housekeeping && placement_.names(context_.cluster.self)) keep_links_warm();
  if (context_.clock.housekeeping) check_invariants();
}

/// What must hold between one turn and the next, whatever part this broker has.
void Replica::check_invariants() const {
  const LocalLog& local_log = copy_.local_log();
  WEIR_CHECK(local_log.trimmed() <= local_log.saved());
  WEIR_CHECK(local_log.start() <= local_log.head());
  // We are a source or a follower, and never both.
  WEIR_CHECK(!follower_ || (!leading_ && !learner_ && !proposal_));
  WEIR_CHECK(!learner_counts_ || learner_);
  WEIR_CHECK(!proposal_ || proposal_->revision == placement_.revision);
  WEIR_CHECK(!evacuation_ || (backup_ && (evacuation_->from == context_.cluster.self) == !learner_));
  if (!leading_) {
    WEIR_CHECK(!backup_ && !handing_over_);
    WEIR_CHECK(unsaved_.empty() && unsaved_bytes_ == 0);
    return;
  }
  WEIR_CHECK(trusted_ && placement_.primary == context_.cluster.self);
  WEIR_CHECK(local_log.is_complete());
  WEIR_CHECK(epoch_of(local_log.head()) == placement_.epoch);
  WEIR_CHECK(!backup_ || backup_->link().peer == placement_.backup);
  WEIR_CHECK(!handing_over_ || backup_);
  WEIR_CHECK(unsaved_.empty() == (unsaved_bytes_ == 0));
  WEIR_CHECK(unsaved_.empty() ? local_log.saved() == local_log.head() : unsaved_.back().offset == local_log.head());
}

/// A stand-in is no use in a hurry unless its link is already up.
void Replica::keep_links_warm() {
  peers_.reach(placement_.partner_of(context_.cluster.self));
  std::size_t wanted = 3, passed_over = 0, on_our_machine = 0;
  for (const BrokerId holder : holders()) {
    if (shares_our_machine(holder) && on_our_machine == kMostWarmOnOurMachine) continue;
    peers_.reach(holder);
    if (peers_.is_down(holder)) continue;
    if (shares_our_machine(holder)) {  // The log may move there, but it would be a stand-in only as a last resort.
      ++on_our_machine;
      continue;
    }
    if (is_last_resort(holder) ? ++passed_over > kMostPassedOver : --wanted == 0) return;
  }
}

const std::vector<BrokerId>& Replica::holders() {
  if (std::exchange(holders_revision_, context_.cluster.membership_revision) == context_.cluster.membership_revision)
    return holders_;
  holders_ = context_.cluster.layout.holders(id());
  // The layout's list is short, and all on it may be dead.
  const std::size_t listed = holders_.size();
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size(); ++id)
    if (const BrokerId broker{id}; !context_.cluster.membership[broker].draining &&
                                   !std::count(holders_.begin(), holders_.begin() + listed, broker))
      holders_.push_back(broker);
  return holders_;
}

void Replica::hear(const Placement& placement) {
  placements_.learn(id(), placement);
  if (const Placement& known = placements_.of(id()); known.revision > placement_.revision) adopt(known);
}

void Replica::adopt(const Placement& next) {
  WEIR_CHECK(next.revision > placement_.revision);
  const BrokerId self = context_.cluster.self;
  const bool is_our_proposal = proposal_ && proposal_->replication_id == next.replication_id &&
                               proposal_->epoch == next.epoch && proposal_->primary == next.primary &&
                               proposal_->backup == next.backup;
  const auto proposal_token = proposal_tokens_.find(next.partner_of(self));
  const bool can_lead =
      local_log().is_complete() && next.epoch > epoch_of(std::max(local_log().head(), local_log().saved()));
  const bool we_were_recruited = proposal_token != proposal_tokens_.end() &&
                                 proposal_token->second == next.replication_id && next.primary != next.backup &&
                                 (next.backup == self || (next.primary == self && can_lead));
  placement_ = next;
  proposal_.reset();
  forced_era_.reset();
  trusted_ = is_party_ = is_our_proposal || we_were_recruited;
  partner_restarted_ = false;
  since_ = context_.clock.now;
  next_invite_ = next_offer_ = {};
  source_lock_ = {};

  if (backup_) std::exchange(backup_, nullptr)->part(placement_);
  if (is_our_proposal && next.primary == self) {
    WEIR_CHECK(learner_ && learner_->link().peer == next.backup);
    backup_ = std::move(learner_);
    peers_.send(backup_->link(), News{id(), placement_});
  }
  dismiss_learner();
  if (follower_ && (!trusted_ || next.primary != follower_->link().peer)) {
    peers_.send(follower_->link(), Part{id(), follower_->replication_id(), placement_});
    follower_.reset();
  }
  if (!trusted_ || next.primary == self) proposal_tokens_.clear();
  if (!trusted_ || next.primary != self) return stop_leading();
  start_epoch();
  // If the log was handed over to us, our backup was its primary, and has its history whatever state its disk is in.
  if (!is_our_proposal) backup_was_complete_ = true;
}

void Replica::enlist(BrokerId candidate) {
  // Only a broker that holds every committed entry may pass its copy on, or else the founder of a new log.
  WEIR_CHECK(trusted_ || placement_.revision == 0);
  WEIR_CHECK(!learner_ && !proposal_ && !follower_);
  const Link link = peers_.reach(candidate);
  if (!link) return;
  placements_.expect_change();
  learner_ = std::make_unique<Replicator>(copy_, link, placement_, forced_era_.has_value());
  // Only the first try, or two brokers that keep taking one learner from each other would never have read in time.
  if (enlisted_at_ < since_) enlisted_at_ = context_.clock.now;
}

bool Replica::is_last_resort(BrokerId broker) const {
  return peers_.is_full(broker) || !peers_.disk_of(broker).is_healthy();
}

void Replica::enlist_stand_in() {
  if (!context_.clock.due(next_invite_)) return;
  std::vector<BrokerId> elsewhere, on_our_machine;
  for (const BrokerId holder : holders())
    if (holder != context_.cluster.self) (shares_our_machine(holder) ? on_our_machine : elsewhere).push_back(holder);
  enlist_first_of(elsewhere);
  // With both copies on one machine the log can at least go on. It parts them again as soon as it can.
  if (!learner_ && (!can_reach_a_machine_besides(context_.cluster.self) ||
                    context_.clock.due(since_ + 2 * context_.settings.silence)))
    enlist_first_of(on_our_machine);
  // A draining broker is on nobody's list, but is better than no partner at all.
  const auto is_down = [this](BrokerId holder) { return holder == context_.cluster.self || peers_.is_down(holder); };
  if (!std::ranges::all_of(holders(), is_down) && !context_.clock.due(since_ + context_.settings.heartbeat)) return;
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size() && !learner_; ++id)
    if (const BrokerId broker{id}; broker != context_.cluster.self && context_.cluster.membership[broker].draining &&
                                   !context_.cluster.membership[broker].retired)
      enlist(broker);
}

/// Enlists nobody if none is up, or if it is better to wait a moment for one that is being dialled.
void Replica::enlist_first_of(const std::vector<BrokerId>& candidates) {
  std::vector<BrokerId> passed_over;
  for (const BrokerId holder : candidates) {
    if (is_last_resort(holder)) {
      passed_over.push_back(holder);
      if (passed_over.size() < kMostPassedOver) continue;
      break;
    }
    enlist(holder);
    // In a hurry take whoever is up, but do not go far afield just because a nearer link is still being dialled.
    if (learner_ || (!peers_.is_down(holder) && !context_.clock.due(since_ + context_.settings.heartbeat))) return;
  }
  // A disk that was slow a while ago is better than a full one, which at least answers, and that than a slow one.
  const auto drawback = [this](BrokerId broker) {
    const DiskHealth disk = peers_.disk_of(broker);
    return std::pair(disk.is_slow() ? 1 + std::uint64_t{disk.latency_ms} : 0, peers_.is_full(broker));
  };
  if (!passed_over.empty()) enlist(std::ranges::min(passed_over, {}, drawback));
}

/// Whether some broker that may hold the log, and is not on that one's machine, is up or has yet to be found down.
bool Replica::can_reach_a_machine_besides(BrokerId broker) {
  return std::ranges::any_of(holders(), [&](BrokerId holder) {
    if (holder == broker || context_.cluster.layout.share_a_machine(broker, holder)) return false;
    return holder == context_.cluster.self || peers_.reach(holder) || !peers_.is_down(holder);
  });
}

/// This also ends any attempt to leave a slow disk.
void Replica::dismiss_learner() {
  if (learner_) std::exchange(learner_, nullptr)->part(placement_);
  learner_counts_ = false;
  evacuation_.reset();
}

/// A proposal cannot be taken back, and restricts us until it is decided. So none is made to a silent directory.
bool Replica::directory_is_answering() {
  const Instant read_at = placements_.read_at(id());
  const bool is_since_change = read_at >= std::max(since_, enlisted_at_);
  const Duration age = context_.clock.now - read_at, lifetime = 4 * context_.settings.silence;
  // The next read begins early, so that the answer stays yes for as long as a far learner or a far directory takes.
  if (!is_since_change || age > lifetime / 2) placements_.refresh(id());
  return is_since_change && age <= lifetime + 2 * std::min(placements_.read_took(id()), kLongestRoundTrip);
}

/// Whether the learner has been told to leave since it was chosen. A draining broker will do in an emergency, but not
/// for a planned move.
bool Replica::is_learner_leaving() {
  const BrokerId broker = learner();
  if (!context_.cluster.membership.has(broker) || !context_.cluster.membership[broker].draining ||
      placement_.names(broker))
    return false;
  if (context_.cluster.membership[broker].retired) return true;
  return backup_ && !evacuation_ && std::ranges::count(holders(), broker) == 0;
}

void Replica::advance_learner() {
  const bool may_be_full = !backup_ || evacuation_ || is_draining_a_holder();
  if (learner_->is_gone() || is_learner_leaving() || (learner_->progress().disk_nearly_full && !may_be_full)) {
    next_invite_ = context_.clock.now + context_.settings.heartbeat / 4;
    return dismiss_learner();
  }
  const Progress& progress = learner_->progress();
  // While there is a working backup, it is not given up for anything less than a complete copy.
  bool is_ready = backup_ ? progress.complete : learner_->is_in_step();
  if (evacuation_) is_ready = may_evacuate_to(*learner_);
  const bool counted = std::exchange(learner_counts_, directory_is_answering() && is_ready);
  // Nor for a broker that may have died while we waited for the directory, so it is asked once more.
  if (leading_ && learner_counts_ && !counted) learner_->probe(learner_round_ = confirm());
  if (backup_ && progress.round < learner_round_) return;
  if (!learner_counts_ || progress.head < (leading_ ? committed_ : local_log().head())) return;
  // The holder that leaves may be the only one with the log on disk, and a power cut would then leave us nothing.
  if (!leading_ && (copy_.flushed() < local_log().head() || !copy_.is_complete_on_disk())) return;
  if (placement_.revision == 0) {
    // The first placement vouches for a first entry, so that two empty disks can never pass for a new log.
    if (std::min(progress.flushed, copy_.flushed()) < local_log().head()) return;
    local_log().note_saved(local_log().head());
  }
  propose(context_.cluster.self, *learner_);
}

void Replica::propose(BrokerId primary, const Replicator& partner) {
  const BrokerId self = context_.cluster.self, other = partner.link().peer;
  WEIR_CHECK(trusted_ || placement_.revision == 0);
  WEIR_CHECK(!proposal_ && local_log().is_complete());
  WEIR_CHECK(primary == self || primary == other);
  // The partner has all that has been committed, and from now on nothing commits without it.
  WEIR_CHECK(partner.is_in_step() && (!leading_ || partner.progress().head >= committed_));
  WEIR_CHECK(&partner == backup_.get() || learner_counts_);
  Placement next = placement_;
  next.epoch = std::max(placement_.epoch, epoch_of(local_log().head())) + 1;
  next.primary = primary;
  next.backup = primary == self ? other : self;
  next.replication_id = partner.proposal_token();
  next.saved = local_log().saved();
  next.era = forced_era_.value_or(placement_.era);
  // The holder that is leaving is the best source of history besides us, unless it never got a complete copy itself.
  const BrokerId leaving = placement_.partner_of(self);
  if (leaving != other && (!leading_ || backup_was_complete_)) next.former = leaving;
  proposal_ = next;
  proposed_process_ = peers_.incarnation_of(other);
  placements_.propose(id(), next);
}

Replicator* Replica::follower(Link link, ReplicationId replication_id) {
  for (Replicator* candidate : {backup_.get(), learner_.get()})
    if (candidate && candidate->is(link, replication_id)) return candidate;
  return nullptr;
}

void Replica::on(Link from, const Accept& accept) {
  // A new process cannot know whether the last one deposed us, or asked to with a swap that is still on its way. It
  // counts as a learner, so that nothing commits until a swap of our own has ruled both out.
  if (backup_ && backup_->is(from, accept.replication_id) && !accept.is_party) {
    if (proposal_) return backup_->part(placement_);
    dismiss_learner();
    learner_ = std::move(backup_);
    partner_restarted_ = true;
  }
  if (Replicator* paired = follower(from, accept.replication_id)) return paired->on(accept);
  peers_.send(from, Part{id(), accept.replication_id, placement_});
}

void Replica::on(Link from, const Progress& progress) {
  Replicator* paired = follower(from, progress.replication_id);
  if (!paired) return peers_.send(from, Part{id(), progress.replication_id, placement_});
  if (progress.flushed > progress.head || progress.head > local_log().head() || progress.round > round_)
    return peers_.cut(from, "it claimed to have what we never sent");
  paired->on(progress);
}

void Replica::on(Link from, const SnapshotAck& ack) {
  if (Replicator* paired = follower(from, ack.replication_id)) return paired->on(ack);
  peers_.send(from, Part{id(), ack.replication_id, placement_});
}

void Replica::on(Link from, const Part& part) {
  if (Replicator* paired = follower(from, part.replication_id)) paired->on(part);
  if (follower_ && follower_->is(from, part.replication_id)) follower_->on(part);
}

void Replica::on(Link from, const News& news) {
  if (news.placement.revision < placement_.revision) peers_.send(from, News{id(), placement_});
}

Replica::Standing Replica::standing() const {
  const BrokerId self = context_.cluster.self;
  Standing standing{"spare", "keeping a copy", kNoBroker, local_log().is_complete() && trusted_, false};
  if (follower_) standing.state = "being recruited";
  if (!placement_.names(self)) return standing;
  standing.role = placement_.primary == self ? "primary" : "backup";
  standing.partner = placement_.partner_of(self);
  if (leading_) {
    standing.settled = backup_ && !backup_->is_gone() && backup_->progress().complete && !learner_counts_ &&
                       !proposal_ && !handing_over_;
    standing.state = standing.settled ? "leading" : backup_ ? "waiting for the backup's copy" : "looking for a backup";
  } else if (follower_) {
    standing.settled = trusted_ && follower_->is_settled() && !follower_->is_gone();
    standing.state = standing.settled ? "following" : "catching up";
  } else {
    standing.state = standing.complete ? "taking over" : "waiting for the other copy";
  }
  return standing;
}

void Replica::notice(std::string_view what, std::string_view detail) const {
  context_.telemetry.notice(what, fmt::format("{} at epoch {}{}{}", context_.cluster.membership.name_of(id()),
                                              placement_.epoch, detail.empty() ? "" : ": ", detail));
}

}  // namespace weir
