// How a log's placement changes. Whatever the reason (a dead backup, a dead primary, a restart of both, a new log, a
// planned move) the steps are the same: enlist a recruit, wait until it is in step, and propose the pair.

#include "log/replica.h"

#include <fmt/format.h>

namespace weir {

using namespace replication;

namespace {
/// When every disk is full, the search for room must not link every broker to every other.
constexpr std::size_t kMostFullPassedOver = 6;
/// Nor must the search for another machine, when there is none.
constexpr std::size_t kMostWarmOnOurMachine = 2;
}  // namespace

Replica::Replica(Host& host, LogId id, std::unique_ptr<Chain> found, std::unique_ptr<Machine> machine,
                 std::function<void(bool)> on_leading)
    : context_(host.context),
      peers_(host.peers),
      placements_(host.placements),
      copy_(host, id, std::move(found), std::move(machine)),
      on_leading_(std::move(on_leading)),
      since_(context_.now) {}

void Replica::work() {
  if (const Placement& known = placements_.of(id()); known.revision > placement_.revision) adopt(known);
  copy_.work();
  if (proposal_) placements_.propose(id(), *proposal_);
  leading_ ? lead() : stand_by();
  if (recruit_ && !proposal_) advance_recruit();
  if (context_.chores && placement_.names(context_.self)) keep_links_warm();
}

/// A stand-in is no use in a hurry unless its link is already up.
void Replica::keep_links_warm() {
  peers_.reach(placement_.partner_of(context_.self));
  std::size_t wanted = 3, full = 0, on_our_machine = 0;
  for (const BrokerId holder : holders()) {
    if (shares_our_machine(holder) && on_our_machine == kMostWarmOnOurMachine) continue;
    peers_.reach(holder);
    if (peers_.is_down(holder)) continue;
    if (shares_our_machine(holder)) {  // The log may move there, but it would be a stand-in only as a last resort.
      ++on_our_machine;
      continue;
    }
    if (peers_.is_full(holder) ? ++full > kMostFullPassedOver : --wanted == 0) return;
  }
}

const std::vector<BrokerId>& Replica::holders() {
  if (std::exchange(holders_revision_, context_.roster_revision) == context_.roster_revision) return holders_;
  holders_ = context_.layout.holders(id());
  // The layout's list is short, and all on it may be dead.
  const std::size_t listed = holders_.size();
  for (std::uint32_t id = 0; id < context_.roster.members.size(); ++id)
    if (const BrokerId broker{id};
        !context_.roster[broker].draining && !std::count(holders_.begin(), holders_.begin() + listed, broker))
      holders_.push_back(broker);
  return holders_;
}

void Replica::hear(const Placement& placement) {
  placements_.learn(id(), placement);
  if (const Placement& known = placements_.of(id()); known.revision > placement_.revision) adopt(known);
}

void Replica::adopt(const Placement& next) {
  const BrokerId self = context_.self;
  const bool is_our_proposal = proposal_ && proposal_->ticket == next.ticket && proposal_->epoch == next.epoch;
  const auto title = titles_.find(next.partner_of(self));
  const bool we_were_recruited = title != titles_.end() && title->second == next.ticket &&
                                 (next.backup == self || (next.primary == self && chain().is_complete()));
  placement_ = next;
  proposal_.reset();
  forced_era_.reset();
  trusted_ = is_party_ = is_our_proposal || we_were_recruited;
  partner_restarted_ = false;
  since_ = context_.now;
  next_invite_ = next_offer_ = {};
  source_lock_ = {};

  if (backup_) std::exchange(backup_, nullptr)->part(placement_);
  if (is_our_proposal && next.primary == self) {
    backup_ = std::move(recruit_);
    peers_.send(backup_->link(), News{id(), placement_});
  }
  dismiss_recruit();
  if (following_ && (!trusted_ || next.primary != following_->link().peer)) {
    peers_.send(following_->link(), Part{id(), following_->ticket(), placement_});
    following_.reset();
  }
  if (!trusted_ || next.primary == self) titles_.clear();
  trusted_&& next.primary == self ? start_epoch() : stop_leading();
}

void Replica::enlist(BrokerId candidate) {
  const Link link = peers_.reach(candidate);
  if (!link) return;
  recruit_ = std::make_unique<Follower>(copy_, link, placement_, forced_era_.has_value());
  // Only the first try, or two brokers that keep taking one recruit from each other would never have read in time.
  if (enlisted_at_ < since_) enlisted_at_ = context_.now;
}

void Replica::enlist_stand_in() {
  if (!context_.due(next_invite_)) return;
  std::vector<BrokerId> elsewhere, on_our_machine;
  for (const BrokerId holder : holders())
    if (holder != context_.self) (shares_our_machine(holder) ? on_our_machine : elsewhere).push_back(holder);
  enlist_first_of(elsewhere);
  // With both copies on one machine the log can at least go on. It parts them again as soon as it can.
  if (!recruit_ &&
      (!can_reach_a_machine_besides(context_.self) || context_.due(since_ + 2 * context_.settings.silence)))
    enlist_first_of(on_our_machine);
  // A draining broker is on nobody's list, but is better than no partner at all.
  const auto is_down = [this](BrokerId holder) { return holder == context_.self || peers_.is_down(holder); };
  if (!std::ranges::all_of(holders(), is_down) && !context_.due(since_ + context_.settings.heartbeat)) return;
  for (std::uint32_t id = 0; id < context_.roster.members.size() && !recruit_; ++id)
    if (const BrokerId broker{id};
        broker != context_.self && context_.roster[broker].draining && !context_.roster[broker].retired)
      enlist(broker);
}

/// Enlists nobody if none is up, or if it is better to wait a moment for one that is being dialled.
void Replica::enlist_first_of(const std::vector<BrokerId>& candidates) {
  std::vector<BrokerId> full;
  for (const BrokerId holder : candidates) {
    if (peers_.is_full(holder)) {
      full.push_back(holder);
      if (full.size() < kMostFullPassedOver) continue;
      return enlist(full.front());
    }
    enlist(holder);
    // In a hurry take whoever is up, but do not go far afield just because a nearer link is still being dialled.
    if (recruit_ || (!peers_.is_down(holder) && !context_.due(since_ + context_.settings.heartbeat))) return;
  }
  if (!full.empty()) enlist(full.front());
}

/// Whether some broker that may hold the log, and is not on that one's machine, is up or has yet to be found down.
bool Replica::can_reach_a_machine_besides(BrokerId broker) {
  return std::ranges::any_of(holders(), [&](BrokerId holder) {
    if (holder == broker || context_.layout.share_a_machine(broker, holder)) return false;
    return holder == context_.self || peers_.reach(holder) || !peers_.is_down(holder);
  });
}

void Replica::dismiss_recruit() {
  if (recruit_) std::exchange(recruit_, nullptr)->part(placement_);
  recruit_counts_ = false;
}

/// A proposal cannot be taken back, and restricts us until it is decided. So none is made to a silent directory.
bool Replica::directory_is_answering() {
  const Instant read_at = placements_.read_at(id());
  const bool is_since_change = read_at >= std::max(since_, enlisted_at_);
  const Duration age = context_.now - read_at, lifetime = 4 * context_.settings.silence;
  // The next read begins early, so that the answer stays yes for as long as a far recruit or a far directory takes.
  if (!is_since_change || age > lifetime / 2) placements_.refresh(id());
  return is_since_change && age <= lifetime + 2 * std::min(placements_.read_took(id()), kLongestRoundTrip);
}

void Replica::advance_recruit() {
  if (recruit_->is_gone() || (backup_ && recruit_->progress().disk_nearly_full && !is_draining_a_holder())) {
    next_invite_ = context_.now + context_.settings.heartbeat / 4;
    return dismiss_recruit();
  }
  const Progress& progress = recruit_->progress();
  // While there is a working backup, it is not given up for anything less than a complete copy.
  const bool is_ready = backup_ ? progress.complete : recruit_->is_in_step();
  const bool counted = std::exchange(recruit_counts_, directory_is_answering() && is_ready);
  // Nor for a broker that may have died while we waited for the directory, so it is asked once more.
  if (leading_ && recruit_counts_ && !counted) recruit_->probe(recruit_round_ = confirm());
  if (backup_ && progress.round < recruit_round_) return;
  if (!recruit_counts_ || progress.head < (leading_ ? committed_ : chain().head())) return;
  // The holder that leaves may be the only one with the log on disk, and a power cut would then leave us nothing.
  if (!leading_ && (copy_.flushed() < chain().head() || !copy_.is_complete_on_disk())) return;
  if (placement_.revision == 0) {
    // The first placement vouches for a first entry, so that two empty disks can never pass for a new log.
    if (std::min(progress.flushed, copy_.flushed()) < chain().head()) return;
    chain().note_saved(chain().head());
  }
  propose(context_.self, *recruit_);
}

void Replica::propose(BrokerId primary, const Follower& partner) {
  const BrokerId self = context_.self, other = partner.link().peer;
  Placement next = placement_;
  next.epoch = std::max(placement_.epoch, epoch_of(chain().head())) + 1;
  next.primary = primary;
  next.backup = primary == self ? other : self;
  next.ticket = partner.title();
  next.saved = chain().saved();
  next.era = forced_era_.value_or(placement_.era);
  // The holder that is leaving is the best source of history besides us, unless it never got a complete copy itself.
  const BrokerId leaving = placement_.partner_of(self);
  if (leaving != other && (!leading_ || backup_was_complete_)) next.former = leaving;
  proposal_ = next;
  proposed_process_ = peers_.incarnation_of(other);
  placements_.propose(id(), next);
}

Follower* Replica::follower(Link link, Ticket ticket) {
  for (Follower* candidate : {backup_.get(), recruit_.get()})
    if (candidate && candidate->is(link, ticket)) return candidate;
  return nullptr;
}

void Replica::on(Link from, const Accept& accept) {
  // A new process cannot know whether the last one deposed us, or asked to with a swap that is still on its way. It
  // counts as a recruit, so that nothing commits until a swap of our own has ruled both out.
  if (backup_ && backup_->is(from, accept.ticket) && !accept.is_party) {
    if (proposal_) return backup_->part(placement_);
    dismiss_recruit();
    recruit_ = std::move(backup_);
  }
  if (Follower* paired = follower(from, accept.ticket)) return paired->on(accept);
  peers_.send(from, Part{id(), accept.ticket, placement_});
}

void Replica::on(Link from, const Progress& progress) {
  if (Follower* paired = follower(from, progress.ticket)) return paired->on(progress);
  peers_.send(from, Part{id(), progress.ticket, placement_});
}

void Replica::on(Link from, const Part& part) {
  if (Follower* paired = follower(from, part.ticket)) paired->on(part);
  if (following_ && following_->is(from, part.ticket)) following_->on(part);
}

void Replica::on(Link from, const News& news) {
  if (news.placement.revision < placement_.revision) peers_.send(from, News{id(), placement_});
}

Replica::Standing Replica::standing() const {
  const BrokerId self = context_.self;
  Standing standing{"spare", "keeping a copy", kNoBroker, chain().is_complete() && trusted_, false};
  if (following_) standing.state = "being recruited";
  if (!placement_.names(self)) return standing;
  standing.role = placement_.primary == self ? "primary" : "backup";
  standing.partner = placement_.partner_of(self);
  if (leading_) {
    standing.settled = backup_ && !backup_->is_gone() && backup_->progress().complete && !recruit_counts_ &&
                       !proposal_ && !handing_over_;
    standing.state = standing.settled ? "leading" : backup_ ? "waiting for the backup's copy" : "looking for a backup";
  } else if (following_) {
    standing.settled = trusted_ && following_->is_settled() && !following_->is_gone();
    standing.state = standing.settled ? "following" : "catching up";
  } else {
    standing.state = standing.complete ? "taking over" : "waiting for the other copy";
  }
  return standing;
}

void Replica::notice(std::string_view what, std::string_view detail) const {
  context_.notice(what, fmt::format("{} at epoch {}{}{}", context_.roster.name_of(id()), placement_.epoch,
                                    detail.empty() ? "" : ": ", detail));
}

}  // namespace weir
