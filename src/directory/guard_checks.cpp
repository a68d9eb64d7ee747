// The guard's changes of state: when etcd may be used, and when it must be rebuilt.

#include <fmt/format.h>

#include "base/codec.h"
#include "cluster/placements.h"
#include "directory/guard.h"
#include "directory/routine_interval.h"

namespace weir::directory {
namespace {

/// Even an idle broker reads the root this often, so that it soon notices a loss, or a rebuild that others have begun.
constexpr Duration kBetweenRootChecks = 1s;

constexpr std::string_view kMistakenRoster = "it got its roster from an etcd that had lost writes";

std::string listed(const std::vector<std::string>& names) {
  constexpr std::size_t kMostListed = 10;
  if (names.size() <= kMostListed) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.begin(), names.begin() + kMostListed, ", "),
                     names.size() - kMostListed);
}

}  // namespace

/// The journal has been loaded by the first turn.
void Guard::start() {
  has_started_ = true;
  if (shell_.cluster && !local_.header().has_cluster) local_.set_cluster(*shell_.cluster);
  peers_.set_known_write(local_.header().newest);
}

void Guard::note_write(const Store::WriteId& write) {
  if (write.revision <= required().revision) return;
  local_.set_newest({generation(), write});
  peers_.set_known_write(local_.header().newest);
}

/// A broker passes on only writes that it has checked, so a peer that knows of any belongs to a real cluster.
void Guard::hear(const KnownWrite& theirs) {
  if (state_ == State::checking) poll_.note_contact();
  if (must_restart_ || theirs == KnownWrite{} || theirs.generation < generation()) return;
  if (local_.header().has_cluster && local_.header().identity != context_.roster.identity)
    return restart_broker(kMistakenRoster);
  local_.set_cluster(context_.roster.identity);
  if (theirs.generation > generation()) on_generation(theirs.generation);
  note_write(theirs.write);
}

void Guard::enter(State state) {
  if (state == State::rebuilding || state == State::starting) ++rebuilds_;
  state_ = state;
  next_root_check_ = {};
  context_.wake_at(context_.now);
  announcing_.release(false);
  unannounced_.release(false);
  unchecked_.release(state == State::in_use);
}

void Guard::begin_checking() {
  poll_.restart();
  enter(State::checking);
}

void Guard::keep_checking() {
  if (announcing_.empty() && !unannounced_.empty()) {
    std::swap(announcing_, unannounced_);
    poll_.repeat();
  }
  if (is_polling()) poll_.work();
  if (is_reading_root_) return;
  const std::uint64_t finished_poll = is_polling() && poll_.has_enough_replies() ? poll_.number() : 0;
  const bool has_just_finished = finished_poll > last_finished_poll_;
  if (!has_just_finished && context_.now < next_root_check_) return;
  last_finished_poll_ = std::max(last_finished_poll_, finished_poll);

  const Duration heartbeat = context_.settings.heartbeat;
  // If nothing waits but for this read, it is soon tried again.
  if (state_ == State::starting || finished_poll != 0)
    next_root_check_ = context_.now + heartbeat;
  else
    next_root_check_ = context_.now + routine_interval(context_.roster, is_polling() ? heartbeat : kBetweenRootChecks);
  // The read requires the newest write that this broker knows of. After a poll, that includes what its peers knew.
  store_.get(Root::kKey, required(), expect_root({local_.header().has_cluster, finished_poll}));
  if (is_polling() && !finished_poll && poll_.is_overdue()) read_stream_holders();
}

/// These placements may be old ones. They serve only to choose whom to poll.
void Guard::read_stream_holders() {
  for (std::uint32_t number = 0; number < context_.roster.shape.streams; ++number) {
    const LogId stream{number};
    store_.get(prefix_of(generation()) + Placements::key_of(context_.roster, stream), required(),
               screened([this, stream](const Store::Answer& answer) {
                 if (const auto placement = decoded<Placement>(value_from(generation(), answer.value).bytes))
                   poll_.set_holders(stream, placement->primary, placement->backup);
               }));
  }
}

Store::Done Guard::expect_root(const RootCheck& check) {
  is_reading_root_ = true;
  return screened([this, check](const Store::Answer& answer) {
    is_reading_root_ = false;
    if (answer.reached) on_root(answer, check);
  });
}

void Guard::on_root(const Store::Answer& answer, const RootCheck& check) {
  // An interruption begins a new poll, so there has been none since the poll that this ends began.
  const bool ends_poll = check.finished_poll == poll_.number();
  const bool ends_check = ends_poll && state_ == State::checking;
  if (answer.value.revision == 0) {
    if (check.knew_cluster) return begin_rebuilding();
    // The cluster is being founded. It gets a root once enough of its founders have found each other.
    if (ends_check) {
      const Root root{context_.roster.identity, 0, true};
      return store_.swap(Root::kKey, 0, encoded(root), required(), expect_root(check));
    }
  } else {
    const std::optional<Root> root = decoded<Root>(answer.value.bytes);
    if (!local_.header().has_cluster) {
      if (!root) return on_foreign_root();
      if (is_enrolled() && root->cluster != context_.roster.identity) return restart_broker(kMistakenRoster);
      local_.set_cluster(root->cluster);
    }
    if (root != Root{local_.header().identity, generation(), true}) return begin_rebuilding();
  }

  if (state_ == State::starting) {
    if (std::exchange(watched_generation_, generation()) != generation())
      for (const Watch& watch : watches_) start_watch(watch);
    begin_checking();
  } else if (ends_check) {
    begin_using();
  } else if (ends_poll) {
    announcing_.release(true);
  }
  if (state_ == State::in_use) note_write(answer.newest);
}

void Guard::begin_using() {
  if (!std::exchange(has_been_in_use_, true)) shell_.on_joined(local_.header().identity);
  // The roster with which this broker enrolled was read before any check, and so was not remembered then.
  local_.remember(Roster::kKey, {encoded(context_.roster), context_.roster_revision});
  enter(State::in_use);
}

void Guard::begin_rebuilding() {
  // A cluster that is still being founded has nothing to rebuild.
  if (state_ == State::rebuilding || !local_.header().has_cluster) return;
  rebuild_ = std::make_unique<Rebuild>(context_, store_, local_, name_, static_cast<Rebuild::Owner&>(*this));
  enter(State::rebuilding);
}

void Guard::order_rebuild(std::set<std::string> without) {
  begin_rebuilding();
  if (rebuild_) rebuild_->go_without(std::move(without));
}

void Guard::on_foreign_root() {
  if (!is_enrolled()) return shell_.on_foreign_etcd();
  if (!std::exchange(is_etcd_foreign_, true)) context_.notice("foreign_roster", "etcd now holds another cluster");
}

void Guard::on_rebuild_joined() {
  is_etcd_foreign_ = false;
  context_.notice("etcd_rebuilding", "failover and new names wait until every broker has written what it knows");
  if (!has_been_in_use_ && context_.roster_revision > local_.revision_of(Roster::kKey))
    return restart_broker(kMistakenRoster);
  tell_watchers_of_local_values();
}

void Guard::on_roster(const Value& roster) {
  local_.remember(Roster::kKey, roster);
  tell_watchers(Roster::kKey, roster);
}

/// A broker that was left out of a rebuild may know of a placement that no other broker did. The cluster has gone on
/// without that placement, so it must never be acted on, nor written into a later generation.
void Guard::on_generation(std::uint64_t generation) {
  const bool was_left_out = local_.header().contributed_to != generation;
  if (was_left_out) local_.forget_values();
  local_.set_newest({generation});
  peers_.set_known_write(local_.header().newest);
  if (rebuild_ && rebuild_->has_joined()) context_.notice("etcd_rebuilt", fmt::format("generation {}", generation));
  rebuild_.reset();
  enter(State::starting);
  if (was_left_out && is_enrolled()) restart_broker("etcd was rebuilt without it");
}

void Guard::restart_broker(std::string_view why) {
  if (std::exchange(must_restart_, true)) return;
  context_.notice("broker_restarting", why);
  shell_.on_must_restart();
}

std::string Guard::trouble() const {
  if (is_etcd_foreign_) return "etcd holds another cluster";
  if (rebuild_) {
    std::string text = "etcd has lost writes, or an operator asked for a rebuild, and the brokers are rebuilding it";
    if (rebuild_->waiting_for().empty()) return text;
    return fmt::format("{}; they are waiting for {} (see weir rebuild-etcd)", text, listed(rebuild_->waiting_for()));
  }
  if (!is_polling() || !poll_.is_overdue() || poll_.has_enough_replies()) return {};
  std::vector<std::string> missing;
  for (const BrokerId broker : poll_.missing()) missing.push_back(context_.name_of(broker));
  return "too few brokers answer to confirm that etcd is up to date; there is no reply from " + listed(missing);
}

}  // namespace weir::directory
