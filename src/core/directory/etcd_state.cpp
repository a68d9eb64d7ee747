#include "core/directory/etcd_state.h"

#include <fmt/format.h>

#include "core/directory/listed.h"
#include "protocol/directory_value.h"

namespace weir::directory {
namespace {

constexpr std::string_view kStaleMembership = "it got its membership from an etcd that had lost writes";

}  // namespace

EtcdState::EtcdState(Context& context, Store& store, Peers& peers, LocalCopy& local, BrokerLifetime& lifetime,
                     Watches& watches, Names names, WantedMove wanted_move, std::function<void(State)> on_entered)
    : context_(context),
      store_(store),
      peers_(peers),
      local_(local),
      lifetime_(lifetime),
      watches_(watches),
      names_(std::move(names)),
      wanted_move_(std::move(wanted_move)),
      on_entered_(std::move(on_entered)) {
  peers_.gossip().on_known_write = [this](const KnownWrite& theirs, const Store::WriteId& confirmed) {
    on_peers_known_write(theirs, confirmed);
  };
}

/// The journal has been loaded by the first turn.
void EtcdState::start() {
  if (lifetime_.runtime().cluster && !local_.header().has_cluster) local_.set_cluster(*lifetime_.runtime().cluster);
  tell_peers();
  store_.watch(RebuildOrder::kKey, [this](const std::string&, const Store::Value& stored) {
    recorded_order_ = decode_directory_value<RebuildOrder>(stored.bytes);
  });
}

Store::Writes EtcdState::required() const {
  return {local_.header().newest.write, local_.header().confirmed, state_ == State::in_use ? seen_ : Store::WriteId{}};
}

/// Wraps `then` in a check of whether the answer shows an interruption or a lost write, which starts a check or a
/// rebuild. If the answer cannot be used, `then` is told that etcd was not reached.
Store::Done EtcdState::validated(Then then) {
  return [this, rebuilds = rebuilds_, then = std::move(then)](const Store::Answer& answer) {
    refusal_ = answer.refusal;
    if (!refusal_.empty() && std::exchange(logged_refusal_, refusal_) != refusal_)
      context_.telemetry.notice("etcd_refused", refusal_);
    if (!answer.reached || rebuilds != rebuilds_ || answer.interruptions < interruptions_) return then({});
    if (answer.lacks_required) {
      begin_rebuilding();
      return then({});
    }
    if (answer.interruptions > interruptions_ || answer.newest.revision > seen_.revision) seen_ = answer.newest;
    if (answer.interruptions > interruptions_) {
      interruptions_ = answer.interruptions;
      if (state_ != State::starting) begin_checking();
    }
    then(answer);
  };
}

void EtcdState::tell_peers() {
  context_.names_listed_in = std::max(generation(), local_.header().contributed_to);
  // Until the root has been read, nothing is known to be intact.
  if (std::exchange(context_.listing.generation, generation()) != generation())
    context_.listing.intact_since = context_.listing.placed_since = context_.listing.remembered_since = generation();
  peers_.gossip().set_known_write(local_.header().newest, local_.header().confirmed);
}

void EtcdState::note_write(const Store::WriteId& write) {
  if (write.revision <= local_.header().newest.write.revision) return;
  local_.set_newest({generation(), write});
  tell_peers();
}

void EtcdState::note_confirmed(const Store::WriteId& write) {
  if (write.revision <= confirmed()) return;
  local_.set_confirmed(write);
  tell_peers();
}

/// A broker passes on only writes that it has checked, so a peer that knows of any belongs to a real cluster.
void EtcdState::on_peers_known_write(const KnownWrite& theirs, const Store::WriteId& confirmed) {
  if (lifetime_.must_restart() || theirs == KnownWrite{} || theirs.generation < generation()) return;
  if (local_.header().has_cluster && local_.header().identity != context_.cluster.membership.identity)
    return lifetime_.restart_broker(kStaleMembership);
  local_.set_cluster(context_.cluster.membership.identity);
  if (theirs.generation > generation()) on_generation(theirs.generation);
  note_write(theirs.write);
  note_confirmed(confirmed);
}

bool EtcdState::accept_root(const std::optional<Root>& root) {
  if (!local_.header().has_cluster) {
    if (!root) {
      on_foreign_root();
      return false;
    }
    if (is_enrolled() && root->cluster != context_.cluster.membership.identity) {
      lifetime_.restart_broker(kStaleMembership);
      return false;
    }
    local_.set_cluster(root->cluster);
  }
  // If this broker took part in a rebuild that the root does not show, others may have finished it and gone on.
  const LocalCopy::Header& header = local_.header();
  const bool is_expected = root && root->cluster == header.identity && root->generation == generation() &&
                           root->is_complete && !root->is_in_doubt && header.contributed_to <= generation();
  if (!is_expected) begin_rebuilding();
  return is_expected && folder_check_.has_passed(generation());
}

void EtcdState::enter(State state) {
  if (state == State::rebuilding || state == State::starting) {
    ++rebuilds_;
    seen_ = {};
    set_awaiting_comparisons(false);
  }
  state_ = state;
  context_.clock.wake_at(context_.clock.now);
  on_entered_(state);
}

void EtcdState::begin_using() {
  has_been_in_use_ = true;
  local_.set_left_behind(false);
  peers_.identities().settle_start();
  // The membership with which this broker enrolled was read before any check, and so was not remembered then.
  local_.remember(Membership::kKey, {context_.cluster.membership_bytes, context_.cluster.membership_revision});
  enter(State::in_use);
}

void EtcdState::begin_rebuilding() {
  // A cluster that is still being founded has nothing to rebuild.
  if (state_ == State::rebuilding || !local_.header().has_cluster) return;
  rebuild_ = std::make_unique<Rebuild>(context_, store_, local_, lifetime_.name(), static_cast<Rebuild::Owner&>(*this));
  enter(State::rebuilding);
}

bool EtcdState::order_rebuild(std::set<std::string> without) {
  // A rebuild can end only if some broker has a membership to write, and in a new cluster there may be none that has.
  if (local_.is_any_membership_on_disk()) begin_rebuilding();
  if (rebuild_) rebuild_->go_without(std::move(without));
  return rebuild_ != nullptr;
}

void EtcdState::obey_recorded_order() {
  if (!recorded_order_) return;
  const RebuildOrder& order = *recorded_order_;
  if (order.cluster != local_.header().identity || order.replaces > generation()) return;
  if (order.replaces < generation() || order_rebuild({order.without.begin(), order.without.end()}))
    recorded_order_.reset();
}

/// In a secure cluster, a broker that has never used etcd admits nobody, so the order has to go through etcd.
std::string EtcdState::rebuild_command() const {
  return context_.tenants.is_secure() && !has_been_in_use_ ? "weir rebuild-etcd --plan DIR" : "weir rebuild-etcd";
}

bool EtcdState::is_out_of_reach(const std::string& broker) {
  const BrokerId id = is_enrolled() ? context_.cluster.membership.find(broker) : kNoBroker;
  return id == kNoBroker || (!peers_.reach(id) && peers_.detector().is_down(id));
}

bool EtcdState::is_known_to_share_history() const {
  return has_been_in_use_ || has_joined_a_rebuild_ || (is_enrolled() && !has_only_its_own_membership_);
}

void EtcdState::set_awaiting_comparisons(bool is_awaiting) {
  is_awaiting_comparisons_ = is_awaiting;
  peers_.refuse_new_links(is_awaiting);
}

void EtcdState::on_awaiting_comparisons() {
  if (is_awaiting_comparisons_) return;
  set_awaiting_comparisons(true);
  context_.telemetry.notice("awaiting_brokers",
                            fmt::format("etcd cannot show that this folder has missed no restore, so every broker must "
                                        "start, with an empty folder if need be, or be left out with {} --without",
                                        rebuild_command()));
  if (is_enrolled()) return;
  has_only_its_own_membership_ = true;
  watches_.tell_watchers_of_local_values();
}

void EtcdState::on_foreign_root() {
  if (!is_enrolled()) return lifetime_.runtime().on_foreign_etcd();
  if (!is_known_to_share_history()) return lifetime_.restart_broker("etcd now holds another cluster");
  if (!std::exchange(is_etcd_foreign_, true))
    context_.telemetry.notice("foreign_membership", "etcd now holds another cluster");
}

/// A broker may have saved a cluster's identity and nothing else, if power failed while that was being founded. If all
/// are like that, nobody could finish a rebuild. So such a broker goes on as an empty one. That is safe, because any
/// founder that has more prevents a new cluster.
bool EtcdState::on_empty_etcd() {
  if (lifetime_.runtime().cluster || local_.values().contains(Membership::kKey)) return true;
  if (is_enrolled()) {
    lifetime_.restart_broker("etcd lost its data before this broker had used it");
    return false;
  }
  const bool has_logs = !names_();
  if (has_logs) return true;
  local_.forget_cluster();
  tell_peers();
  rebuild_.reset();
  enter(State::starting);
  return false;
}

void EtcdState::on_rebuild_joined() {
  has_joined_a_rebuild_ = true;
  set_awaiting_comparisons(false);
  is_etcd_foreign_ = false;
  peers_.identities().raise_start(revision_of(generation() + 1, 0));
  context_.telemetry.notice("etcd_rebuilding",
                            "failover and new names wait until every broker has written what it knows");
  if (!has_been_in_use_ && context_.cluster.membership_revision > local_.revision_of(Membership::kKey))
    return lifetime_.restart_broker(kStaleMembership);
  watches_.tell_watchers_of_local_values();
}

void EtcdState::on_membership(const Directory::Value& membership) {
  local_.remember(Membership::kKey, membership);
  watches_.tell_watchers(Membership::kKey, membership);
}

/// A broker that was left out of a rebuild may know of a placement that no other broker did. The cluster has gone on
/// without that placement, so it must never be acted on, nor written into a later generation.
void EtcdState::on_generation(std::uint64_t generation) {
  const bool was_left_out = local_.header().contributed_to != generation;
  if (was_left_out) {
    folder_check_.note_what_is_known();
    local_.forget_values();
  }
  local_.set_newest({generation});
  tell_peers();
  if (rebuild_ && rebuild_->has_joined())
    context_.telemetry.notice("etcd_rebuilt", fmt::format("generation {}", generation));
  rebuild_.reset();
  enter(State::starting);
  if (was_left_out && is_enrolled()) lifetime_.restart_broker("etcd was rebuilt without it");
}

std::string EtcdState::trouble() const {
  if (is_etcd_foreign_) return "etcd holds another cluster";
  if (rebuild_) {
    std::string text = "etcd has lost writes, or an operator asked for a rebuild, and the brokers are rebuilding it";
    if (rebuild_->waiting_for().empty()) return text;
    return fmt::format("{}; they are waiting for {} (see {})", text, listed(rebuild_->waiting_for()),
                       rebuild_command());
  }
  return {};
}

}  // namespace weir::directory
