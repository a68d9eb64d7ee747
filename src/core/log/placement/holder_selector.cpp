#include "core/log/placement/holder_selector.h"

#include <algorithm>

#include "core/cluster/settings.h"
#include "core/log/settings.h"

namespace weir {
namespace {
/// This limits the search for a better disk, which would link every broker to every other if all were full or slow.
constexpr std::size_t kMostPassedOver = 6;
/// This limits the search for another domain in the same way, in case there is none.
constexpr std::size_t kMostLinksInOurDomain = 2;
/// This limits the search for a faster disk in the same way.
constexpr std::size_t kMostCandidates = 8;
}  // namespace

const std::vector<BrokerId>& HolderSelector::holders() {
  if (holders_revision_ == context_.cluster.membership_revision) return holders_;
  holders_revision_ = context_.cluster.membership_revision;
  holders_ = context_.cluster.layout.holders(log_);
  // The layout's list is short, and all on it may be dead, so every other broker is added after it.
  const std::size_t listed = holders_.size();
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size(); ++id)
    if (const BrokerId broker{id}; !context_.cluster.membership[broker].draining &&
                                   !std::count(holders_.begin(), holders_.begin() + listed, broker))
      holders_.push_back(broker);
  return holders_;
}

/// A failover is quick only if the link to the replacement is already up.
void HolderSelector::keep_links_open() {
  peers_.reach(placement_.partner_of(context_.cluster.self));
  if (context_.cluster.layout.keeps_copies_in_two_sites()) keep_link_to_a_third_site();
  std::size_t wanted = 3, passed_over = 0, in_our_domain = 0;
  for (const BrokerId holder : holders()) {
    if (shares_our_domain(holder) && in_our_domain == kMostLinksInOurDomain) continue;
    peers_.reach(holder);
    if (peers_.detector().is_down(holder)) continue;
    if (shares_our_domain(holder)) {  // The log may move there, but only as a last resort after a failure.
      ++in_our_domain;
      continue;
    }
    if (is_last_resort(holder) || is_too_small(holder) || was_passed_over(holder, context_.clock.now))
      ++passed_over;
    else
      --wanted;
    if (passed_over > kMostPassedOver || wanted == 0) return;
  }
}

/// The partner's whole site may go with it.
void HolderSelector::keep_link_to_a_third_site() {
  const Layout& layout = context_.cluster.layout;
  for (const BrokerId holder : holders()) {
    if (placement_.names(holder) || layout.may_fail_together(holder, placement_.primary) ||
        layout.may_fail_together(holder, placement_.backup))
      continue;
    peers_.reach(holder);
    if (!peers_.detector().is_down(holder)) return;
  }
}

Link HolderSelector::choose_replacement(Instant missing_since) {
  std::vector<BrokerId> elsewhere, in_our_domain;
  for (const BrokerId holder : holders())
    if (holder != context_.cluster.self && may_pair_with(holder))
      (shares_our_domain(holder) ? in_our_domain : elsewhere).push_back(holder);
  Link link = first_replacement(elsewhere, missing_since);
  // Fall back on our own domain, so that the log can go on. The MovePlanner separates the copies again as soon as it
  // can.
  if (!link && (!can_reach_a_domain_besides(context_.cluster.self) ||
                context_.clock.due(missing_since + 2 * context_.settings[setting::heartbeat_timeout])))
    link = first_replacement(in_our_domain, missing_since);
  // holders() leaves out draining brokers, but one of those is better than no partner at all.
  const auto is_down = [this](BrokerId holder) {
    return holder == context_.cluster.self || !may_pair_with(holder) || peers_.detector().is_down(holder);
  };
  if (!std::ranges::all_of(holders(), is_down) &&
      !context_.clock.due(missing_since + context_.settings[setting::heartbeat]))
    return link;
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size() && !link; ++id)
    if (const BrokerId broker{id}; broker != context_.cluster.self && context_.cluster.membership[broker].draining &&
                                   !context_.cluster.membership[broker].retired)
      link = was_passed_over(broker, missing_since) ? Link{} : reach_as_partner(broker);
  return link ? link : longest_passed_over(missing_since);
}

/// When no other broker is left, those that have failed as learners are tried again in turn.
Link HolderSelector::longest_passed_over(Instant missing_since) {
  Link link;
  for (const auto& [broker, failures] : failures_) {
    if (!was_passed_over(broker, missing_since) || context_.cluster.membership[broker].retired) continue;
    if (reach_as_partner(broker) && (!link || failures.latest < failures_.at(link.peer).latest))
      link = peers_.reach(broker);
  }
  return link;
}

void HolderSelector::pass_over(BrokerId broker) {
  const Instant now = context_.clock.now;
  const Duration delay = context_.settings[setting::failback_delay];
  Failures& failures = failures_[broker];
  if (now > failures.left_out_until + failures.backoff.longest_wait(delay)) failures.backoff.reset();
  failures.backoff.lengthen();
  failures.latest = now;
  failures.left_out_until = now + failures.backoff.wait(delay);
}

bool HolderSelector::was_passed_over(BrokerId broker, Instant since) const {
  return failures_of(broker).left_out_until > since;
}

Duration HolderSelector::patience_with(Link learner) const {
  const Duration once = context_.settings[setting::heartbeat_timeout] + 2 * peers_.round_trip(learner);
  return failures_of(learner.peer).backoff.wait(once);
}

/// Returns no link if none is up, or if it is better to wait a moment for one that is being dialled.
Link HolderSelector::first_replacement(const std::vector<BrokerId>& candidates, Instant missing_since) {
  std::vector<BrokerId> passed_over;
  for (const BrokerId holder : candidates) {
    if (was_passed_over(holder, missing_since)) continue;
    if (is_last_resort(holder) || is_too_small(holder)) {
      passed_over.push_back(holder);
      if (passed_over.size() < kMostPassedOver) continue;
      break;
    }
    if (const Link link = peers_.reach(holder)) return link;
    // Wait up to a heartbeat for a better broker that is still being dialled. After that, take the first that is up.
    if (!peers_.detector().is_down(holder) &&
        !context_.clock.due(missing_since + context_.settings[setting::heartbeat]))
      return {};
  }
  // Prefer a disk that has recovered from being slow, then a full one, and then the fastest of those that are slow.
  // One that is too small for the history can still save new entries, so the log goes on.
  const auto drawback = [this](BrokerId broker) {
    const DiskHealth disk = peers_.gossip().disk_of(broker);
    return std::tuple(disk.is_slow() ? 1 + std::uint64_t{disk.latency_ms} : 0, is_too_small(broker),
                      peers_.gossip().is_full(broker), peers_.gossip().gives_up(broker, log_));
  };
  return passed_over.empty() ? Link{} : peers_.reach(std::ranges::min(passed_over, {}, drawback));
}

BrokerId HolderSelector::find_faster_than(BrokerId slow, BrokerId except) {
  const bool is_disk_slow = peers_.gossip().disk_of(slow).is_slow();
  if (!is_disk_slow && !peers_.gossip().gives_up(slow, log_)) return kNoBroker;
  std::vector<BrokerId> candidates = holders();
  // holders() leaves out draining brokers, but one of those is better than a disk that hangs.
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size(); ++id)
    if (const Member& member = context_.cluster.membership[BrokerId{id}]; member.draining && !member.retired)
      candidates.push_back(BrokerId{id});

  std::vector<BrokerId> elsewhere, in_our_domain;
  for (const BrokerId candidate : candidates) {
    if (candidate == context_.cluster.self || candidate == slow || candidate == except) continue;
    if (was_passed_over(candidate, context_.clock.now) || !may_pair_with(candidate)) continue;
    (shares_our_domain(candidate) ? in_our_domain : elsewhere).push_back(candidate);
  }
  if (const BrokerId faster = first_faster_than(slow, elsewhere); faster != kNoBroker) return faster;
  // A holder that merely lags still keeps a copy, which is worth more than speed.
  if (!is_disk_slow && !shares_our_domain(slow)) return kNoBroker;

  // As after a crash, both copies go in one domain only when no other domain will do, now or in a moment.
  const auto may_yet_do = [this](BrokerId candidate) {
    return !peers_.detector().is_down(candidate) && !peers_.gossip().disk_of(candidate).is_slow();
  };
  return std::ranges::any_of(elsewhere, may_yet_do) ? kNoBroker : first_faster_than(slow, in_our_domain);
}

/// Returns the first candidate with a much faster disk. It prefers a healthy disk, then one that has lately been slow,
/// and then a full one.
BrokerId HolderSelector::first_faster_than(BrokerId slow, const std::vector<BrokerId>& candidates) {
  // A stream on a full disk refuses publishes, which is better only than a disk that has all but stopped. A session
  // group refuses nothing there. It must not wait for room, since the other disks may be full for the very reason that
  // it saves its low watermark so slowly, and so holds back the trimming of every stream.
  const bool has_all_but_stopped = weir::is_worth_leaving(
      peers_.gossip().disk_of(slow), {.state = DiskHealth::State::recovering}, context_.settings[setting::slow_disk]);
  const bool would_a_full_one_do = has_all_but_stopped || !context_.cluster.membership.is_stream(log_);
  BrokerId lately_slow = kNoBroker, full = kNoBroker;
  std::size_t tried = 0;
  for (const BrokerId candidate : candidates) {
    if (peers_.reach(candidate) && is_worth_leaving(slow, candidate)) {
      const bool lacks_room = peers_.gossip().is_full(candidate) || is_too_small(candidate);
      if (!lacks_room && !is_last_resort(candidate)) return candidate;
      BrokerId& first_of_its_kind = lacks_room ? full : lately_slow;
      if (first_of_its_kind == kNoBroker) first_of_its_kind = candidate;
    }
    if (!peers_.detector().is_down(candidate) && ++tried == kMostCandidates) break;
  }
  return lately_slow == kNoBroker && would_a_full_one_do ? full : lately_slow;
}

void HolderSelector::note_copy(BrokerId broker, std::uint64_t history_bytes) {
  former_copies_[broker] = {history_bytes, context_.clock.now};
}

std::uint64_t HolderSelector::bytes_kept_by(BrokerId broker) const {
  const auto copy = former_copies_.find(broker);
  const bool is_known = copy != former_copies_.end() &&
                        context_.clock.now - copy->second.heard_at < context_.settings[setting::heartbeat_timeout];
  return is_known ? copy->second.history_bytes : 0;
}

bool HolderSelector::is_too_small(BrokerId broker) const {
  if (placement_.names(broker) || !peers_.gossip().has_told_its_room(broker)) return false;
  return storage_.local_log().bytes() > peers_.gossip().spare_bytes(broker) + bytes_kept_by(broker);
}

BrokerId HolderSelector::find_roomier() {
  const std::uint64_t history_bytes = storage_.local_log().history_bytes();
  const bool may_share = !can_reach_a_domain_besides(context_.cluster.self);
  BrokerId nearly_complete = kNoBroker;
  for (const BrokerId holder : holders()) {
    if (placement_.names(holder) || (shares_our_domain(holder) && !may_share)) continue;
    if (was_passed_over(holder, context_.clock.now)) continue;
    if (!reach_as_partner(holder) || !peers_.detector().is_steady(holder) || !peers_.gossip().is_fit_for(holder, log_))
      continue;
    if (!is_too_small(holder)) return holder;
    // A former holder that lacks only a little may use its reserve for that.
    if (const std::uint64_t kept = bytes_kept_by(holder);
        kept > 0 && history_bytes <= kept + context_.settings[setting::disk_reserve_bytes] / 2)
      nearly_complete = holder;
  }
  return nearly_complete;
}

/// The former holder comes first, since it needs room only for what it has missed. We do not know how large the history
/// is, so any other broker has to find out for itself whether that fits. The partner is left alone, because it may have
/// the only complete copy, and can then take over by itself.
Link HolderSelector::choose_transferee() {
  const auto reach_if_fit = [this](BrokerId broker) {
    const Membership& membership = context_.cluster.membership;
    const bool is_fit = membership.has(broker) && !membership[broker].retired && !placement_.names(broker) &&
                        !was_passed_over(broker, context_.clock.now) && !peers_.gossip().disk_of(broker).is_slow();
    return is_fit ? reach_as_partner(broker) : Link{};
  };
  if (const Link link = reach_if_fit(placement_.former)) return link;
  for (const bool may_share : {false, true})
    for (const BrokerId holder : holders()) {
      if (shares_our_domain(holder) != may_share || peers_.gossip().is_full(holder) || is_too_small(holder)) continue;
      if (const Link link = reach_if_fit(holder)) return link;
    }
  return {};
}

bool HolderSelector::can_reach_a_domain_besides(BrokerId broker) {
  return std::ranges::any_of(holders(), [&](BrokerId holder) {
    if (holder == broker || context_.cluster.layout.may_fail_together(broker, holder)) return false;
    return holder == context_.cluster.self || peers_.reach(holder) || !peers_.detector().is_down(holder);
  });
}

bool HolderSelector::is_last_resort(BrokerId broker) const {
  return peers_.gossip().is_full(broker) || !peers_.gossip().is_fit_for(broker, log_);
}

bool HolderSelector::is_worth_leaving(BrokerId holder, BrokerId candidate) const {
  const PeerGossip& gossip = peers_.gossip();
  if (weir::is_worth_leaving(gossip.disk_of(holder), gossip.disk_of(candidate), context_.settings[setting::slow_disk]))
    return true;
  // A holder that lags still works, so it is left only for a broker that has no drawback at all.
  return gossip.gives_up(holder, log_) && !is_last_resort(candidate) && !gossip.pace_of(candidate).gives_up_streams() &&
         !context_.cluster.membership[candidate].draining;
}

bool HolderSelector::is_draining_a_holder() const {
  const auto is_draining = [this](BrokerId holder) {
    return context_.cluster.membership.has(holder) && context_.cluster.membership[holder].draining;
  };
  return is_draining(placement_.primary) || is_draining(placement_.backup);
}

}  // namespace weir
