// The guard's changes of state: when etcd may be used, and when it must be rebuilt.

#include <fmt/format.h>

#include "core/directory/guard.h"

#include "core/directory/listed.h"
#include "protocol/directory_value.h"

namespace weir::directory {
namespace {

constexpr std::string_view kStaleMembership = "it got its membership from an etcd that had lost writes";

}  // namespace

/// The journal has been loaded by the first turn.
void Guard::start() {
  has_started_ = true;
  if (runtime_.cluster && !local_.header().has_cluster) local_.set_cluster(*runtime_.cluster);
  tell_peers();
  store_.watch(RebuildOrder::kKey, [this](const std::string&, const Store::Value& stored) {
    recorded_order_ = decode_directory_value<RebuildOrder>(stored.bytes);
  });
}

void Guard::tell_peers() {
  context_.names_listed_in = std::max(generation(), local_.header().contributed_to);
  // Until the root has been read, nothing is known to be intact.
  if (std::exchange(context_.listing.generation, generation()) != generation())
    context_.listing.intact_since = generation();
  peers_.set_known_write(local_.header().newest, local_.header().confirmed);
}

void Guard::note_write(const Store::WriteId& write) {
  if (write.revision <= local_.header().newest.write.revision) return;
  local_.set_newest({generation(), write});
  tell_peers();
}

/// A broker passes on only writes that it has checked, so a peer that knows of any belongs to a real cluster.
void Guard::on_peers_known_write(const KnownWrite& theirs, const Store::WriteId& confirmed) {
  if (must_restart_ || theirs == KnownWrite{} || theirs.generation < generation()) return;
  if (local_.header().has_cluster && local_.header().identity != context_.cluster.membership.identity)
    return restart_broker(kStaleMembership);
  local_.set_cluster(context_.cluster.membership.identity);
  if (theirs.generation > generation()) on_generation(theirs.generation);
  note_write(theirs.write);
  note_confirmed(confirmed);
}

void Guard::enter(State state) {
  if (state == State::rebuilding || state == State::starting) {
    ++rebuilds_;
    seen_ = {};
  }
  state_ = state;
  next_root_check_ = {};
  context_.clock.wake_at(context_.clock.now);
  wanted_ = 0;
  announced_.reset();
  unconfirmed_.release_all(false);
  unchecked_.release_all(state == State::in_use);
  unsent_.release_all(state == State::checking);
}

void Guard::begin_checking() {
  poll_.begin(PeerPoll::Purpose::check, seen_);
  enter(State::checking);
}

Store::Done Guard::expect_root(const RootCheck& check) {
  is_reading_root_ = true;
  return validated([this, check](const Store::Answer& answer) {
    is_reading_root_ = false;
    if (answer.reached) on_root(answer, check);
  });
}

void Guard::on_root(const Store::Answer& answer, const RootCheck& check) {
  // An interruption begins a new poll, so there has been none since the poll that this ends began.
  bool ends_poll = check.finished_poll == poll_.number() && !check.is_partial;
  local_.merge_unconfirmed(check.unconfirmed);
  if (check.is_partial) next_root_check_ = {};
  is_founding_ = answer.value.revision == 0 && !check.knew_cluster;
  if (answer.value.revision == 0) {
    if (check.knew_cluster) return begin_rebuilding();
    if (awaits_founding()) record_empty_disk();
  } else {
    const std::optional<Root> root = read_directory_value<Root>(*this, Root::kKey, answer.value.bytes);
    if (!local_.header().has_cluster) {
      if (!root) return on_foreign_root();
      if (is_enrolled() && root->cluster != context_.cluster.membership.identity)
        return restart_broker(kStaleMembership);
      local_.set_cluster(root->cluster);
    }
    // If this broker took part in a rebuild that the root does not show, others may have finished it and gone on.
    const LocalCopy::Header& header = local_.header();
    const bool is_expected = root && root->cluster == header.identity && root->generation == generation() &&
                             root->is_complete && header.contributed_to <= generation();
    if (!is_expected) return begin_rebuilding();
    root_ = *root;
    root_revision_ = answer.value.revision;
    context_.listing.intact_since = root->generation - root->intact_rebuilds;
    context_.listing.lost_writes_in = root->lost_writes_in;
    // A poll counts only if it was of the witnesses that the root still names afterwards. If not, it goes on.
    if (witnesses_ != root->witnesses) {
      witnesses_ = root->witnesses;
      ends_poll = false;
      last_root_check_ = {};
      is_review_due_ = false;  // That review was of other witnesses.
    }
  }

  peers_.raise_start(revision_of(generation(), answer.newest.revision));
  if (state_ == State::starting) {
    if (watched_generation_ != generation()) {
      watched_generation_ = generation();
      for (const Watch& watch : watches_) start_watch(watch);
    }
    begin_checking();
  } else if (ends_poll && state_ == State::checking && !is_founding_) {
    begin_using();
  } else if (ends_poll && announced_) {
    note_confirmed(*announced_);
    // The witnesses pass this on to any broker that is polling for the same writes.
    for (const BrokerId witness : witnesses_.all()) peers_.tell_known_write(peers_.reach(witness));
    confirmed_at_root_ = std::max(confirmed_at_root_, announced_->revision);
  }
  if (state_ != State::in_use) return;
  note_write(answer.newest);
  confirmed_at_root_ = std::max(confirmed_at_root_, check.confirmed);
  unconfirmed_.release_through(confirmed_at_root_);
}

void Guard::begin_using() {
  has_been_in_use_ = true;
  peers_.settle_start();
  // The membership with which this broker enrolled was read before any check, and so was not remembered then.
  local_.remember(Membership::kKey, {context_.cluster.membership_bytes, context_.cluster.membership_revision});
  enter(State::in_use);
}

void Guard::begin_rebuilding() {
  // A cluster that is still being founded has nothing to rebuild.
  if (state_ == State::rebuilding || !local_.header().has_cluster) return;
  rebuild_ = std::make_unique<Rebuild>(context_, store_, local_, name_, static_cast<Rebuild::Owner&>(*this));
  enter(State::rebuilding);
}

bool Guard::order_rebuild(std::set<std::string> without) {
  // A rebuild can end only if some broker has a membership to write, and in a new cluster there may be none that has.
  if (local_.is_any_membership_on_disk()) begin_rebuilding();
  if (rebuild_) rebuild_->go_without(std::move(without));
  return rebuild_ != nullptr;
}

void Guard::obey_recorded_order() {
  const RebuildOrder& order = *recorded_order_;
  if (order.cluster != local_.header().identity || order.replaces > generation()) return;
  if (order.replaces < generation() || order_rebuild({order.without.begin(), order.without.end()}))
    recorded_order_.reset();
}

/// In a secure cluster, a broker that has never used etcd admits nobody, so the order has to go through etcd.
std::string Guard::rebuild_command() const {
  return context_.tenants.is_secure() && !has_been_in_use_ ? "weir rebuild-etcd --plan DIR" : "weir rebuild-etcd";
}

bool Guard::is_out_of_reach(const std::string& broker) {
  const BrokerId id = is_enrolled() ? context_.cluster.membership.find(broker) : kNoBroker;
  return id == kNoBroker || (!peers_.reach(id) && peers_.is_down(id));
}

void Guard::on_foreign_root() {
  if (!is_enrolled()) return runtime_.on_foreign_etcd();
  if (!std::exchange(is_etcd_foreign_, true))
    context_.telemetry.notice("foreign_membership", "etcd now holds another cluster");
}

void Guard::on_rebuild_joined() {
  is_etcd_foreign_ = false;
  peers_.raise_start(revision_of(generation() + 1, 0));
  context_.telemetry.notice("etcd_rebuilding",
                            "failover and new names wait until every broker has written what it knows");
  if (!has_been_in_use_ && context_.cluster.membership_revision > local_.revision_of(Membership::kKey))
    return restart_broker(kStaleMembership);
  tell_watchers_of_local_values();
}

void Guard::on_membership(const Value& membership) {
  local_.remember(Membership::kKey, membership);
  tell_watchers(Membership::kKey, membership);
}

/// A broker that was left out of a rebuild may know of a placement that no other broker did. The cluster has gone on
/// without that placement, so it must never be acted on, nor written into a later generation.
void Guard::on_generation(std::uint64_t generation) {
  const bool was_left_out = local_.header().contributed_to != generation;
  if (was_left_out) local_.forget_values();
  local_.set_newest({generation});
  confirmed_at_root_ = 0;
  tell_peers();
  if (rebuild_ && rebuild_->has_joined())
    context_.telemetry.notice("etcd_rebuilt", fmt::format("generation {}", generation));
  rebuild_.reset();
  enter(State::starting);
  if (was_left_out && is_enrolled()) restart_broker("etcd was rebuilt without it");
}

void Guard::restart_broker(std::string_view why) {
  if (std::exchange(must_restart_, true)) return;
  context_.telemetry.notice("broker_restarting", why);
  runtime_.on_must_restart();
}

void Guard::stop_as_replaced(const std::string& by) {
  if (std::exchange(must_restart_, true)) return;
  const std::string why = fmt::format("the broker {} has been replaced by {}", name_, by);
  context_.telemetry.notice("broker_replaced", why);
  runtime_.on_replaced(why);
}

void Guard::step_aside() {
  is_stepping_aside_ = true;
  Enrolment enrolment = last_enrolment();
  enrolment.is_displaced = true;
  local_.set_enrolment(enrolment);
}

/// A folder that has served a cluster but records no tenure counts as of the first, so that damage cannot make a
/// replaced broker look like a new one.
Enrolment Guard::last_enrolment() const {
  const Enrolment& recorded = local_.header().enrolment;
  return recorded.cluster != 0 ? recorded : Enrolment{runtime_.cluster.value_or(0)};
}

void Guard::set_unreadable(const std::string& key, bool is_unreadable) {
  constexpr std::size_t kMostKeys = 100;
  if (!is_unreadable)
    unreadable_keys_.erase(key);
  else if (unreadable_keys_.size() < kMostKeys && unreadable_keys_.insert(key).second)
    context_.telemetry.notice("etcd_value_unreadable", key + ", which another version of Weir may have written");
}

std::string Guard::trouble() const {
  if (!unreadable_keys_.empty())
    return fmt::format("this build cannot read what etcd holds under {}; another version of Weir may have written it",
                       listed({unreadable_keys_.begin(), unreadable_keys_.end()}));
  if (is_etcd_foreign_) return "etcd holds another cluster";
  if (rebuild_) {
    std::string text = "etcd has lost writes, or an operator asked for a rebuild, and the brokers are rebuilding it";
    if (rebuild_->waiting_for().empty()) return text;
    return fmt::format("{}; they are waiting for {} (see {})", text, listed(rebuild_->waiting_for()),
                       rebuild_command());
  }
  return awaits_founding() ? kNoCluster : trouble_with_poll();
}

}  // namespace weir::directory
