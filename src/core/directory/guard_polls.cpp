// How the guard uses the witnesses: to check etcd after an interruption, and to confirm writes. Either is a poll that
// ends with a read of the root. The witnesses are replaced from here too.

#include <fmt/format.h>

#include "core/cluster/settings.h"
#include "core/directory/guard.h"
#include "core/directory/routine_interval.h"
#include "protocol/directory_value.h"

namespace weir::directory {
namespace {
/// Even an idle broker reads the root this often, so that it soon notices a loss, or a rebuild that others have begun.
constexpr Duration kBetweenRootChecks = 1s;
}  // namespace

void Guard::expect_change() {
  if (!is_enrolled()) return;
  for (const BrokerId witness : witnesses_.all()) peers_.reach(witness);
}

void Guard::want_confirmed(Store::Revision revision) {
  wanted_ = std::max(wanted_, revision);
  context_.clock.wake_at(context_.clock.now);
}

void Guard::note_confirmed(const Store::WriteId& write) {
  if (write.revision <= confirmed()) return;
  local_.set_confirmed(write);
  tell_peers();
}

/// Writes that arrive during a poll share the next.
void Guard::start_or_stop_confirming() {
  if (wanted_ <= confirmed()) {
    announced_.reset();  // Another broker's poll may have been quicker than ours.
  } else if (!announced_ || announced_->revision <= confirmed()) {
    announced_ = seen_;
    poll_.begin(PeerPoll::Purpose::confirm, seen_);
    const Duration while_polling = routine_interval(context_.cluster.membership, context_.settings[setting::heartbeat]);
    next_root_check_ = std::min(next_root_check_, context_.clock.now + while_polling);
  }
}

void Guard::keep_polling() {
  // Until the cluster has a root, its founders poll the witnesses that the root will name, all as one group.
  if (is_enrolled() && witnesses_.current.empty())
    witnesses_.current = {{ideal_witnesses(context_.cluster.membership).all()}};
  if (state_ == State::in_use) start_or_stop_confirming();
  if (is_polling()) poll_.ask(witnesses_.all());
  // This is how a broker soon learns that it has been made a witness.
  if (poll_.take_was_asked() && !witnesses_.includes(context_.cluster.self)) next_root_check_ = {};
  if (is_enrolled() && keeper_.is_review_due(witnesses_)) {
    keeper_.review_stand_in(witnesses_);
    is_review_due_ = is_keeper_ = keeper_.is_in_charge(witnesses_);
  }
  if (is_keeper_ && state_ == State::in_use && !is_reading_root_) keep_witnesses();
  if (!is_reading_root_) read_root_if_due();
}

void Guard::read_root_if_due() {
  const std::uint64_t finished_poll = is_polling() && poll_.has_enough_replies(witnesses_) ? poll_.number() : 0;
  const bool is_awaited = finished_poll != 0 || unconfirmed_.has_any_through(confirmed());
  const bool has_changed = finished_poll > last_root_check_.finished_poll || confirmed() > last_root_check_.confirmed;
  if (!(is_awaited && has_changed) && context_.clock.now < next_root_check_) return;

  const Duration heartbeat = context_.settings[setting::heartbeat];
  // If nothing waits but for this read, it is soon tried again.
  if (state_ == State::starting || is_awaited)
    next_root_check_ = context_.clock.now + heartbeat;
  else
    next_root_check_ = context_.clock.now +
                       routine_interval(context_.cluster.membership, is_polling() ? heartbeat : kBetweenRootChecks);
  // The read requires the writes that this broker knows of. After a poll, that includes what the witnesses knew.
  Store::Writes writes = required();
  const Store::Writes& all = local_.header().unconfirmed;
  const Store::Writes newest(all.end() - std::min(all.size(), Store::kMostRequired - writes.size()), all.end());
  writes.insert(writes.end(), newest.begin(), newest.end());
  last_root_check_ = {local_.header().has_cluster, finished_poll, confirmed(), newest, newest.size() < all.size()};
  store_.get(Root::kKey, std::move(writes), expect_root(last_root_check_));
  if (is_polling() && !finished_poll) read_membership_if_it_lacks_a_witness();
}

/// A broker cannot poll a witness that joined while it was away. So it takes the membership unchecked, as at its start.
void Guard::read_membership_if_it_lacks_a_witness() {
  if (std::ranges::all_of(witnesses_.all(),
                          [this](BrokerId witness) { return context_.cluster.membership.has(witness); }))
    return;
  store_.get(prefix_of(generation()) + Membership::kKey, required(), validated([this](const Store::Answer& answer) {
               if (answer.value.revision != 0) tell_watchers(Membership::kKey, value_from(generation(), answer.value));
             }));
}

/// A replacement takes two writes. The first names both sets, and the second drops the old set once the first has been
/// confirmed. So if etcd goes back to a root that names only the old set, a check by that set still notices.
/// Until the second write, the old set has had a part in every poll, so it is always safe to go back to it.
void Guard::keep_witnesses() {
  if (!witnesses_.former.empty()) {
    if (confirmed() >= root_revision_) return swap_witnesses({.current = witnesses_.current});
    if (std::exchange(is_review_due_, false) && keeper_.should_abandon_replacement(witnesses_))
      return swap_witnesses({.current = witnesses_.former});
    if (wanted_ < root_revision_ && root_revision_ <= seen_.revision) want_confirmed(root_revision_);
  } else if (std::exchange(is_review_due_, false)) {
    if (const auto replacement = keeper_.find_replacement(witnesses_.current))
      swap_witnesses({.current = *replacement, .former = witnesses_.current});
  }
}

void Guard::swap_witnesses(const Witnesses& next) {
  if (context_.clock.now < next_root_swap_) return;
  Root root = root_;
  root.witnesses = next;
  const Store::Done finish = expect_root({.knew_cluster = true, .confirmed = confirmed()});
  store_.swap(Root::kKey, root_revision_, encode_directory_value(root), required(),
              [=, this](const Store::Answer& answer) {
                if (!answer.reached) next_root_swap_ = context_.clock.now + context_.settings[setting::heartbeat];
                if (answer.swapped && next.former.empty())
                  context_.telemetry.notice("witnesses_replaced",
                                            fmt::format("they are now {}", fmt::join(names_of(next.all()), ", ")));
                finish(answer);
              });
}

std::vector<BrokerId> Guard::members_yet_to_reply() const {
  std::vector<BrokerId> silent;
  const std::vector<Member>& members = context_.cluster.membership.members;
  for (std::uint32_t id = 0; id < members.size(); ++id)
    if (!members[id].retired && !poll_.has_replied(BrokerId{id})) silent.push_back(BrokerId{id});
  return silent;
}

/// An id that the membership does not have yet is left out.
std::vector<std::string> Guard::names_of(const std::vector<BrokerId>& brokers) const {
  std::vector<std::string> names;
  for (const BrokerId broker : brokers)
    if (context_.cluster.membership.has(broker)) names.push_back(context_.cluster.name_of(broker));
  return names;
}

std::string Guard::trouble_with_poll() const {
  if (!is_polling() || !poll_.is_overdue() || poll_.has_enough_replies(witnesses_)) return {};
  std::vector<BrokerId> silent = witnesses_.all();
  std::erase_if(silent, [this](BrokerId witness) { return poll_.has_replied(witness); });
  const std::vector<std::string> names = names_of(silent);
  std::string text = fmt::format(
      "too few brokers answer to confirm that etcd is up to date, so failover and new names wait; there is no reply "
      "from the witnesses {}",
      fmt::join(names, ", "));
  if (!local_.header().has_cluster || names.empty()) return text;
  return fmt::format("{} (start them, or if they are gone for good, run {} --without {})", text, rebuild_command(),
                     fmt::join(names, " --without "));
}

std::vector<std::string> Guard::draining_witnesses() const {
  const Membership& membership = context_.cluster.membership;
  const auto stays = [&](BrokerId broker) { return !membership.has(broker) || !membership[broker].draining; };
  // If no broker can take a witness's place, it stays one, and may go as long as the rest can do without it.
  const bool are_few =
      std::ranges::count(membership.members, false, &Member::draining) < std::ptrdiff_t{kFewestTolerantWitnesses};
  std::vector<BrokerId> draining = witnesses_.all();
  std::erase_if(draining, stays);
  const bool is_kept = draining.size() == 1 && std::ranges::count(possible_witnesses(membership), draining[0]) > 0;
  if ((are_few || is_kept) && witnesses_.can_check(stays)) return {};
  const auto stays_and_is_up = [&](BrokerId broker) { return stays(broker) && !peers_.detector().is_down(broker); };
  if (draining == std::vector{keeper_.stand_in()} && witnesses_.can_check(stays_and_is_up)) return {};
  return names_of(draining);
}

std::string Guard::risk() const {
  const Membership& membership = context_.cluster.membership;
  const auto is_known = [&membership](BrokerId witness) { return membership.has(witness); };
  if (!is_keeper_ || state_ != State::in_use || !std::ranges::all_of(witnesses_.all(), is_known)) return {};
  const Tolerance ideal = tolerance_of(membership, ideal_witnesses(membership).current);
  for (const WitnessSet& set : {witnesses_.current, witnesses_.former}) {
    if (set.empty()) continue;
    if (ideal.checks_without_any_broker && has_no_spare_in_service(membership, set))
      return "a retired broker is still a witness of etcd, so one more failure could stop failover";
    if (tolerance_of(membership, set) >= ideal) continue;
    return fmt::format("the only witnesses of etcd are {}, so one more failure could stop failover",
                       fmt::join(names_of(set.members()), ", "));
  }
  return {};
}

}  // namespace weir::directory
