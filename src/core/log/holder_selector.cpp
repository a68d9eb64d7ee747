#include "core/log/holder_selector.h"

#include <algorithm>

namespace weir {
namespace {
/// When every disk is full or slow, the search for a better one must not link every broker to every other.
constexpr std::size_t kMostPassedOver = 6;
/// Nor must the search for another machine, when there is none.
constexpr std::size_t kMostWarmOnOurMachine = 2;
/// When every disk is slow, the search for a faster one must not link every broker to every other.
constexpr std::size_t kMostCandidates = 8;
}  // namespace

const std::vector<BrokerId>& HolderSelector::holders() {
  if (holders_revision_ == context_.cluster.membership_revision) return holders_;
  holders_revision_ = context_.cluster.membership_revision;
  holders_ = context_.cluster.layout.holders(log_);
  // The layout's list is short, and all on it may be dead.
  const std::size_t listed = holders_.size();
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size(); ++id)
    if (const BrokerId broker{id}; !context_.cluster.membership[broker].draining &&
                                   !std::count(holders_.begin(), holders_.begin() + listed, broker))
      holders_.push_back(broker);
  return holders_;
}

/// A stand-in is no use in a hurry unless its link is already up.
void HolderSelector::keep_links_warm() {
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

Link HolderSelector::choose_stand_in(Instant since) {
  std::vector<BrokerId> elsewhere, on_our_machine;
  for (const BrokerId holder : holders())
    if (holder != context_.cluster.self) (shares_our_machine(holder) ? on_our_machine : elsewhere).push_back(holder);
  Link link = first_stand_in(elsewhere, since);
  // With both copies on one machine the log can at least go on. It parts them again as soon as it can.
  if (!link && (!can_reach_a_machine_besides(context_.cluster.self) ||
                context_.clock.due(since + 2 * context_.settings.heartbeat_timeout)))
    link = first_stand_in(on_our_machine, since);
  // A draining broker is on nobody's list, but is better than no partner at all.
  const auto is_down = [this](BrokerId holder) { return holder == context_.cluster.self || peers_.is_down(holder); };
  if (!std::ranges::all_of(holders(), is_down) && !context_.clock.due(since + context_.settings.heartbeat)) return link;
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size() && !link; ++id)
    if (const BrokerId broker{id}; broker != context_.cluster.self && context_.cluster.membership[broker].draining &&
                                   !context_.cluster.membership[broker].retired)
      link = peers_.reach(broker);
  return link;
}

/// Returns no link if none is up, or if it is better to wait a moment for one that is being dialled.
Link HolderSelector::first_stand_in(const std::vector<BrokerId>& candidates, Instant since) {
  std::vector<BrokerId> passed_over;
  for (const BrokerId holder : candidates) {
    if (is_last_resort(holder)) {
      passed_over.push_back(holder);
      if (passed_over.size() < kMostPassedOver) continue;
      break;
    }
    if (const Link link = peers_.reach(holder)) return link;
    // In a hurry take whoever is up, but do not go far afield just because a nearer link is still being dialled.
    if (!peers_.is_down(holder) && !context_.clock.due(since + context_.settings.heartbeat)) return {};
  }
  // A disk that was slow a while ago is better than a full one, which at least answers, and that than a slow one.
  const auto drawback = [this](BrokerId broker) {
    const DiskHealth disk = peers_.disk_of(broker);
    return std::pair(disk.is_slow() ? 1 + std::uint64_t{disk.latency_ms} : 0, peers_.is_full(broker));
  };
  return passed_over.empty() ? Link{} : peers_.reach(std::ranges::min(passed_over, {}, drawback));
}

BrokerId HolderSelector::find_faster_than(BrokerId slow, BrokerId except) {
  if (!peers_.disk_of(slow).is_slow()) return kNoBroker;
  std::vector<BrokerId> candidates = holders();
  // A draining broker is on nobody's list, but is better than a disk that hangs.
  for (std::uint32_t id = 0; id < context_.cluster.membership.members.size(); ++id)
    if (const Member& member = context_.cluster.membership[BrokerId{id}]; member.draining && !member.retired)
      candidates.push_back(BrokerId{id});

  std::vector<BrokerId> elsewhere, on_our_machine;
  for (const BrokerId candidate : candidates) {
    if (candidate == context_.cluster.self || candidate == slow || candidate == except) continue;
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
BrokerId HolderSelector::first_faster_than(BrokerId slow, const std::vector<BrokerId>& candidates) {
  // A stream on a full disk refuses publishes, which is better only than a disk that has all but stopped. A session
  // group refuses nothing there. It must not wait for room, since the other disks may be full for the very reason that
  // it saves its low watermark so slowly, and so holds back the trimming of every stream.
  const bool has_all_but_stopped = weir::is_worth_leaving(
      peers_.disk_of(slow), {.state = DiskHealth::State::recovering}, context_.settings.slow_disk);
  const bool would_a_full_one_do = has_all_but_stopped || !context_.cluster.membership.is_stream(log_);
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

bool HolderSelector::can_reach_a_machine_besides(BrokerId broker) {
  return std::ranges::any_of(holders(), [&](BrokerId holder) {
    if (holder == broker || context_.cluster.layout.share_a_machine(broker, holder)) return false;
    return holder == context_.cluster.self || peers_.reach(holder) || !peers_.is_down(holder);
  });
}

bool HolderSelector::is_last_resort(BrokerId broker) const {
  return peers_.is_full(broker) || !peers_.disk_of(broker).is_healthy();
}

bool HolderSelector::is_worth_leaving(BrokerId holder, BrokerId candidate) const {
  return weir::is_worth_leaving(peers_.disk_of(holder), peers_.disk_of(candidate), context_.settings.slow_disk);
}

bool HolderSelector::is_draining_a_holder() const {
  const auto is_draining = [this](BrokerId holder) {
    return context_.cluster.membership.has(holder) && context_.cluster.membership[holder].draining;
  };
  return is_draining(placement_.primary) || is_draining(placement_.backup);
}

}  // namespace weir
